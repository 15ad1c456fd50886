"""Generated schema changes and constraints have the same effects on Baton and on PostgreSQL 15."""

from collections.abc import Callable, Iterator
from random import Random
from typing import Any

import pytest
from alterations import Alterations
from comparison import Difference
from constraints import Constraints
from driver.cluster import Session
from outcomes import Outcome, Statement, run
from test_differential import FIRST_SEED, LAST_SEED, postgres

__all__ = ["postgres"]

ROUNDS = 10
SCRIPTS: dict[str, Callable[[Random], Iterator[str]]] = {
    "alterations": lambda random: Alterations(random).statements(),
    "constraints": lambda random: Constraints(random).statements(),
}


def has_two_faults(sql: str, expected: Outcome, actual: Outcome) -> bool:
    """Of several faults in a schema change, or several broken keys, either may be reported."""
    states = {expected.sqlstate, actual.sqlstate}
    return "" not in states if sql.startswith("ALTER") else states == {"23503", "23505"}


@pytest.mark.sanitize
@pytest.mark.parametrize("script", SCRIPTS)
def test_agrees_with_postgresql(script: str, postgres: Session, standalone: Any) -> None:
    statements = failures = 0
    with standalone.connect() as baton:
        for seed in range(FIRST_SEED * ROUNDS, (LAST_SEED + 1) * ROUNDS):
            done: list[str] = []
            for sql in SCRIPTS[script](Random(seed)):
                statement = Statement(sql, exact=True)
                expected, actual = run(postgres, statement), run(baton, statement)
                if expected != actual and not has_two_faults(sql, expected, actual):
                    pytest.fail(";\n".join([*done, str(Difference(statement, expected, actual))]),
                                pytrace=False)
                done.append(sql)
                statements += 1
                failures += bool(expected.sqlstate)
    assert statements / 50 < failures < statements / 2, "the statements prove too little"
