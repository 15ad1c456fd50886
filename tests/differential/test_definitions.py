"""Generated schema changes and constraints have the same effects on Baton and on PostgreSQL 15."""

from collections.abc import Callable, Iterator
from random import Random
from typing import Any

import pytest
from alterations import Alterations
from comparison import Difference
from driver.cluster import Session
from outcomes import Statement, run
from test_differential import FIRST_SEED, LAST_SEED, postgres

__all__ = ["postgres"]

ROUNDS = 10
SCRIPTS: dict[str, Callable[[Random], Iterator[str]]] = {
    "alterations": lambda random: Alterations(random).statements(),
}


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
                # Of several faults in a schema change, either server may report any.
                both_refuse = sql.startswith("ALTER") and expected.sqlstate and actual.sqlstate
                if expected != actual and not both_refuse:
                    pytest.fail(";\n".join([*done, str(Difference(statement, expected, actual))]),
                                pytrace=False)
                done.append(sql)
                statements += 1
                failures += bool(expected.sqlstate)
    assert statements / 50 < failures < statements / 2, "the statements prove too little"
