"""Seeded histories of LISTEN and NOTIFY bring a listener what PostgreSQL's do."""

import select
from random import Random
from typing import Any

import pytest
from driver.cluster import Session
from oracle import postgres_session
from outcomes import Statement, run


def transaction(random: Random) -> list[str]:
    def step() -> str:
        channel, payload = random.choice(["a", "B", '"B"']), random.choice(["", "x", "é"])
        return random.choice([
            *[f"NOTIFY {channel}, '{payload}'"] * 3, *[f"LISTEN {channel}"] * 2,
            f"SELECT count(pg_notify('{channel}', (i % 2)::text)) FROM generate_series(1, 3) i",
            f"DO $$ BEGIN NOTIFY {channel}; PERFORM 1 / {random.randrange(2)}; "
            "EXCEPTION WHEN division_by_zero THEN NOTIFY a, 'caught'; END $$",
            f"UNLISTEN {channel}", "SAVEPOINT s", "ROLLBACK TO s", "RELEASE s"])
    return ["BEGIN", "SAVEPOINT s", *(step() for _ in range(random.randrange(8))),
            random.choice(["COMMIT"] * 4 + ["ROLLBACK"]), "SELECT pg_listening_channels()"]


def replies(session: Session, seed: int) -> list[object]:
    """A mark follows each transaction, so that whatever it sent has come."""
    def has_mark() -> bool:
        session.pgconn.consume_input()
        told.extend((each.relname, each.extra) for each in iter(session.pgconn.notifies, None))
        return told[-1] == (b"mark", b"")

    random, told = Random(seed), list[object]()
    session.execute("LISTEN mark")
    for _ in range(60):
        told += [(sql, run(session, Statement(sql)))
                 for sql in (*transaction(random), "NOTIFY mark")]
        while not has_mark():
            assert select.select([session.fileno()], [], [], 120)[0], "the mark never came"
    return told


@pytest.mark.parametrize("seed", range(2))
def test_histories_match(standalone: Any, seed: int) -> None:
    with postgres_session() as postgres, standalone.connect() as baton:
        expected = replies(postgres, seed)
        assert (b"a", b"caught") in expected
        assert replies(baton, seed) == expected
