"""Generated checks are shown as PostgreSQL 15 shows them, and the shown text means the same."""

import re
from collections.abc import Iterator
from random import Random
from typing import Any

from driver.cluster import Session
from expressions import Expressions, Value
from outcomes import Outcome, Statement, run
from sqltypes import TYPES, Kind, quote
from test_differential import FIRST_SEED, LAST_SEED, postgres

__all__ = ["postgres"]

CHECKS_FOR_A_SEED = 100
SCOPE = [Value(f"c{number}", each.kind) for number, each in enumerate(TYPES)]
SHOWN = ("SELECT pg_get_expr(conbin, conrelid), pg_get_expr(conbin, conrelid, true) "
         "FROM pg_constraint WHERE conname = 'shown'")


def fill_table(session: Session) -> None:
    columns = ", ".join(f"{value.sql} {each.name}" for value, each in zip(SCOPE, TYPES))
    session.execute(f"SET TimeZone = UTC; CREATE TABLE t (id int, {columns})".encode())
    for row in range(12):
        values = ", ".join(quote(each.values[row % len(each.values)]) for each in TYPES)
        session.execute(f"INSERT INTO t VALUES ({row}, {values})".encode())


def generate(seed: int) -> Iterator[str]:
    expressions = Expressions(Random(seed), lambda kind, scope: "NULL")
    expressions.mistake_rate = 0.1  # For its literals that have no type.
    for _ in range(CHECKS_FOR_A_SEED):
        if expressions.chance(0.4):
            yield f"c0 OR {expressions.condition(SCOPE, 3)}"
        else:
            value = expressions.make(expressions.random.choice(list(Kind)), SCOPE, 2)
            yield f"concat({value}) <> ''"


def show(session: Session, check: str) -> list[str]:
    """The plain and the pretty text, or nothing if the check is refused."""
    with session.transaction(force_rollback=True):
        add = f"ALTER TABLE t ADD CONSTRAINT shown CHECK ({check}) NOT VALID"
        if run(session, Statement(add)).sqlstate:
            return []
        return [str(text).replace("NULL::unknown", "NULL")
                for text in run(session, Statement(SHOWN)).rows[0]]


def words_of(text: str) -> str:
    return re.sub("[()]", "", text)


def values_of(session: Session, check: str) -> Outcome:
    """Of the check, or of the expression that it only wraps."""
    wrapped = re.fullmatch(r"\(?concat\((.*)\) <> ''(::text\)?)?", check, re.S)
    return run(session, Statement(f"SELECT id, {wrapped[1] if wrapped else check} AS v FROM t",
                                  exact=True))


def test_shown_checks(postgres: Session, standalone: Any) -> None:
    compared = 0
    with standalone.connect() as baton:
        fill_table(postgres)
        fill_table(baton)
        for seed in range(FIRST_SEED, LAST_SEED + 1):
            for check in generate(seed):
                ours, theirs = show(baton, check), show(postgres, check)
                if not ours or not theirs:
                    continue
                compared += 1
                assert list(map(words_of, ours)) == list(map(words_of, theirs)), check
                # PostgreSQL shows some texts with fewer parentheses after a restore.
                assert ours[0] == theirs[0] or show(postgres, theirs[0]) != theirs, check
                assert show(baton, ours[0]) == ours, check
                for text in ours:
                    assert values_of(baton, text) == values_of(baton, check), check
    assert compared > (LAST_SEED - FIRST_SEED + 1) * CHECKS_FOR_A_SEED / 2
