"""Each of PostgreSQL's functions and operators is either there or refused by name, and no text is
read as a date that PostgreSQL would refuse or read differently."""

from collections.abc import Iterator
from random import Random
from typing import Any

import pytest
from date_texts import date_text
from driver.cluster import Session
from oracle import postgres_session
from outcomes import Statement, run

NOT_SUPPORTED = "0A000"
UNDEFINED = "42883"
STAND_INS = {"anyelement": "int", "anynonarray": "int", "anycompatible": "int", '"any"': "int",
             "anyarray": "int[]", "anycompatiblearray": "int[]"}

# Leaves out what SQL cannot call.
FUNCTIONS = """
    SELECT proname, ARRAY(SELECT format_type(CASE WHEN n = pronargs AND provariadic <> 0
                                                  THEN provariadic ELSE t END, -1)
                          FROM unnest(proargtypes) WITH ORDINALITY AS a (t, n))
    FROM pg_proc WHERE pronamespace = 11 AND prokind <> 'w' AND proname NOT LIKE 'binary_upgrade%'
    AND NOT (proargtypes::regtype[] || prorettype::regtype) && '{internal, cstring, trigger}'
"""
OPERATORS = """
    SELECT oprname, ARRAY(SELECT format_type(t, -1) FROM unnest(ARRAY[oprleft, oprright]) AS t
                          WHERE t <> 0) FROM pg_operator
"""


@pytest.fixture(scope="module")
def postgres() -> Iterator[Session]:
    with postgres_session() as session:
        yield session


def nulls(types: list[str]) -> list[str]:
    return [f"NULL::{STAND_INS.get(name, name)}" for name in types]


def calls(postgres: Session) -> Iterator[str]:
    for name, types in postgres.execute(FUNCTIONS).fetchall():
        yield f'"{name}"({", ".join(nulls(types))})'
    for name, types in postgres.execute(OPERATORS).fetchall():
        *left, right = nulls(types)
        yield f"{''.join(left)} OPERATOR(pg_catalog.{name}) {right}"


def test_what_postgresql_has_is_never_said_not_to_exist(postgres: Session, standalone: Any) -> None:
    wrong, compared = [], 0
    with standalone.connect() as baton:
        for call in calls(postgres):
            statement = Statement(f"SELECT {call} WHERE false", check_rows=False)
            expected, actual = run(postgres, statement), run(baton, statement)
            if expected.columns and actual.sqlstate != NOT_SUPPORTED:
                compared += 1
                if actual.sqlstate == UNDEFINED or (actual.columns and expected != actual):
                    wrong.append(call)
        assert run(baton, Statement("SELECT no_such_function()")).sqlstate == UNDEFINED
    assert wrong == [], " ".join(wrong)
    assert compared > 900


@pytest.mark.parametrize("order", ["MDY", "DMY", "YMD"])
def test_a_date_is_read_as_postgresql_reads_it(
        postgres: Session, standalone: Any, order: str) -> None:
    random = Random(1)
    valid = read = 0
    postgres.execute("SET TimeZone = 'UTC'")
    with standalone.connect() as baton:
        for session in (postgres, baton):
            session.execute(f"SET DateStyle = {order}")
        for _ in range(4000):
            kind = random.choice(("date", "time", "timestamp", "timestamptz"))
            statement = Statement(f"SELECT '{date_text(random)}'::{kind}", exact=True)
            expected, actual = run(postgres, statement), run(baton, statement)
            assert not actual.rows or actual == expected, statement.sql
            valid += bool(expected.rows)
            read += bool(actual.rows)
    assert read > 0.97 * valid > 500  # PostgreSQL takes some nonsense for a POSIX time zone.
