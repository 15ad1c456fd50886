"""Formats and regular expressions give what PostgreSQL gives, or its error."""

import os
from collections.abc import Callable, Iterator
from random import Random
from typing import Any

import pytest
from driver.cluster import Session
from oracle import postgres_session
from outcomes import Statement, run
from pattern_calls import CALLS

COUNT = int(os.environ.get("BATON_PATTERNS", "1500"))


@pytest.fixture(scope="module")
def postgres() -> Iterator[Session]:
    with postgres_session() as session:
        yield session


@pytest.mark.parametrize("make_call", CALLS)
def test_a_pattern_means_what_it_means_to_postgresql(
        postgres: Session, standalone: Any, make_call: Callable[[Random], str]) -> None:
    random = Random(1)
    wrong, answered = [], 0
    with standalone.connect() as baton:
        for session in (postgres, baton):
            session.execute("SET TimeZone = 'America/St_Johns'")
        for _ in range(COUNT):
            statement = Statement(f"SELECT {make_call(random)}", exact=True)
            expected, actual = run(postgres, statement), run(baton, statement)
            answered += bool(actual.rows)
            if actual != expected:
                wrong.append(f"{statement.sql}: {expected.rows or expected.sqlstate}, "
                             f"not {actual.rows or actual.sqlstate}")
    assert not wrong, f"{len(wrong)} differ:\n" + "\n".join(sorted(wrong, key=len)[:20])
    assert answered > COUNT / 10
