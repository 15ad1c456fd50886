"""Seeded schedules of several sessions give the same replies and waits as on PostgreSQL 15.

BATON_SCHEDULES=101-5000 runs other seeds.
"""

import contextlib
import os
import time
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any

import psycopg
import pytest
from driver.cluster import Session
from harness import paused  # type: ignore[import]
from lockstep import Difference, Pause, Schedule, Server
from oracle import postgres_session

FIRST_SEED, LAST_SEED = map(int, os.environ.get("BATON_SCHEDULES", "1-100").split("-"))
PAUSE_SECONDS = 0.02


@contextlib.contextmanager
def server(connect: Callable[[], Session]) -> Iterator[Server]:
    with contextlib.ExitStack() as stack:
        observer, *sessions = (stack.enter_context(contextlib.closing(connect())) for _ in range(5))
        yield Server(observer, sessions)


@pytest.fixture(scope="module")
def postgres() -> Iterator[Server]:
    with postgres_session() as first, server(lambda: psycopg.connect(
            first.info.dsn, autocommit=True, options="-c deadlock_timeout=20ms")) as started:
        yield started


def compare(postgres: Server, baton: Server, pause_saving: Pause) -> None:
    tally: Counter[str] = Counter()
    differences = []
    for seed in range(FIRST_SEED, LAST_SEED + 1):
        try:
            Schedule(seed, postgres, baton, pause_saving).run(tally)
        except Difference as difference:
            differences.append(f"seed {seed}:\n{difference}")
    print(dict(tally))
    if differences:
        pytest.fail(f"{len(differences)} differ\n" + "\n\n".join(sorted(differences, key=len)[:8]),
                    pytrace=False)
    seeds = LAST_SEED + 1 - FIRST_SEED
    assert tally["wakes"] > seeds / 2 and tally["cut short"] < seeds / 4, tally


@pytest.mark.sanitize
def test_sessions_agree_with_postgresql(postgres: Server, standalone: Any) -> None:
    with server(standalone.connect) as baton:
        compare(postgres, baton, contextlib.nullcontext)


def test_they_agree_when_saving_is_slow(postgres: Server, cluster: Any) -> None:
    first, second = (node["pid"] for node in cluster.status() if node["role"] != "primary")

    @contextlib.contextmanager
    def pause_saving() -> Iterator[None]:
        with paused(first), paused(second):
            yield
            time.sleep(PAUSE_SECONDS)

    with server(cluster.connect) as baton:
        compare(postgres, baton, pause_saving)
