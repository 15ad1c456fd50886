"""A crowd waits before it takes memory, and others still get through."""

import contextlib
import resource
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import wait_until
from psycopg import pq

CROWD = 800
WAITING = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'Admission' ORDER BY pid"


@contextlib.contextmanager
def closing_wire(wire):
    try:
        yield wire
    finally:
        wire.finish()


def outcome(wire):
    states = [result.error_field(pq.DiagnosticField.SQLSTATE)
              for result in iter(wire.get_result, None)]
    return states[-1]


@pytest.fixture
def node(start_cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    node = start_cluster(replicas=0, memory="64MB")
    node.psql("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (0, 0), (1, 0)")
    return node


def test_a_crowd_behind_a_forgotten_lock_waits_outside_and_can_be_cancelled(node):
    with contextlib.ExitStack() as stack:
        holder, impatient = (stack.enter_context(node.connect()) for _ in range(2))
        address = f"{holder.info.dsn} password={holder.info.password}".encode()
        with ThreadPoolExecutor(4) as pool:
            crowd = {wire.backend_pid: stack.enter_context(closing_wire(wire))
                     for wire in pool.map(pq.PGconn.connect, [address] * CROWD)}
        impatient.execute("SET statement_timeout = 1")
        holder.execute("BEGIN; UPDATE t SET n = n + 1 WHERE id = 0")
        for wire in crowd.values():
            wire.send_query_params(
                b"UPDATE t SET n = n + 1 WHERE id = 0 AND $1::text IS NOT NULL", [b"x" * 40000])
        waiting = wait_until(lambda: node.psql(WAITING).split(), "some wait to be admitted")
        node.psql("UPDATE t SET n = 7 WHERE id = 1")
        with pytest.raises(psycopg.errors.QueryCanceled):
            impatient.execute("UPDATE t SET n = n + 1 WHERE id = 0")
        cancelled = crowd.pop(int(waiting[len(waiting) // 2]))
        cancelled.get_cancel().cancel()
        assert outcome(cancelled) == b"57014"
        holder.execute("COMMIT")
        assert {outcome(wire) for wire in crowd.values()} == {None}
    assert node.rows("SELECT n FROM t ORDER BY id") == [(CROWD,), (7,)]
