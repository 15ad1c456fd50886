"""A primary whose worker asks a voter on a line of its own."""

import contextlib

import psutil
import psycopg
import pytest
from harness import paused, wait_until


@contextlib.contextmanager
def busy_session(cluster):
    primary = psutil.Process(cluster.status()[cluster.primary()]["pid"])
    with contextlib.closing(cluster.connect(cluster.primary())) as session:
        session.execute("SET statement_timeout = '2s'")
        before = {each.laddr for each in primary.connections() if each.raddr}

        def has_line():
            for _ in range(200):
                session.execute("TABLE t")
            return {each.laddr for each in primary.connections() if each.raddr} - before

        wait_until(has_line, "the worker has connected to a voter")
        yield session


@pytest.mark.parametrize("voter", [0, 1])
def test_either_voter_is_enough(cluster, voter):
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n")
    pid = cluster.status()[cluster.with_role("sync")[voter]]["pid"]
    with busy_session(cluster) as session, paused(pid):
        for _ in range(200):
            assert session.execute("TABLE t").fetchall() == [(1,)]


def test_no_voter_is_not_enough(cluster):
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n")
    first, second = (cluster.status()[node]["pid"] for node in cluster.with_role("sync"))
    with busy_session(cluster) as session, paused(first), paused(second):
        with pytest.raises(psycopg.OperationalError):
            session.execute("TABLE t")
