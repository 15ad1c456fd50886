"""What open transactions take, and what a look at them takes, does not grow with their square."""

import contextlib
import resource

import pytest
from driver.processes import free_ports
from test_memory import peak_resident_mb
from test_monitoring import metrics
from waiting import outcome, send, until_waiting
from workers import restart_with_workers


@pytest.fixture
def port():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    return free_ports(1)


@pytest.fixture
def node(start_cluster, port):
    node = start_cluster(replicas=0, memory="256MB", options=[f"--http-port={port}"])
    restart_with_workers(node, 4)
    return node


def open_sessions(stack, node, count):
    return [stack.enter_context(contextlib.closing(node.connect())) for _ in range(count)]


def run(session, sql):
    """Gives the result. Unlike execute(), it works with any descriptor."""
    result = session.pgconn.exec_(sql.encode())
    assert not result.error_message
    return result


def test_snapshots_share_their_lists_of_open_writers(node, port):
    node.psql("CREATE TABLE account AS SELECT id, 0 AS n FROM generate_series(0, 3000) id;"
              "ALTER TABLE account ADD PRIMARY KEY (id)")
    with contextlib.ExitStack() as stack:
        other, *writers = open_sessions(stack, node, 3001)
        heap = []
        for number, writer in enumerate(writers, 1):
            if number % 500 == 1:
                heap.append(metrics(port)["baton_heap_bytes"])
            run(writer, "BEGIN ISOLATION LEVEL REPEATABLE READ;"
                        f"UPDATE account SET n = 1 WHERE id = {number}")
            other.execute("UPDATE account SET n = n + 1 WHERE id = 0")
        # Whole lists would take 8 MB more in the last step than in the second.
        assert metrics(port)["baton_heap_bytes"] - heap[-1] < heap[2] - heap[1] + (3 << 20)
        for writer in writers[::2]:
            run(writer, "COMMIT")
        assert run(writers[-1], "SELECT sum(n) FROM account").get_value(0, 0) == b"3000"
        assert other.execute("SELECT sum(n) FROM account").fetchone() == (4500,)


def test_a_look_at_many_waiters_for_many_holders(node):
    each = 1500
    node.psql("CREATE TABLE merchant (id int PRIMARY KEY); INSERT INTO merchant VALUES (0)")
    with contextlib.ExitStack() as stack:
        watcher, *sessions = open_sessions(stack, node, 2 * each + 1)
        holders, waiters = sessions[:each], sessions[each:]
        for holder in holders:
            run(holder, "BEGIN; SELECT FROM merchant FOR KEY SHARE")
        send(waiters[0], "SELECT FROM merchant FOR UPDATE")
        until_waiting(watcher)
        before = peak_resident_mb(node.status()[0]["pid"])
        for waiter in waiters[1:]:
            send(waiter, "SELECT FROM merchant FOR UPDATE")
        until_waiting(watcher, sessions=each)
        locks = "SELECT granted, count(*) FROM pg_locks WHERE locktype = 'tuple' GROUP BY 1"
        assert dict(watcher.execute(locks)) == {True: each, False: each}
        blockers, = watcher.execute("SELECT pg_blocking_pids(%s)",
                                    [waiters[0].info.backend_pid]).fetchone()
        assert sorted(blockers) == sorted(holder.info.backend_pid for holder in holders)
        assert peak_resident_mb(node.status()[0]["pid"]) - before < 80
        for holder in holders:
            run(holder, "COMMIT")
        assert {outcome(waiter) for waiter in waiters} == {None}


def test_row_locks_in_many_partitions_leave_room_for_advisory_ones(node):
    node.psql("""
        CREATE TABLE account (id int PRIMARY KEY) PARTITION BY HASH (id);
        DO $$ BEGIN FOR n IN 0..999 LOOP EXECUTE format('CREATE TABLE account%s PARTITION OF account
            FOR VALUES WITH (MODULUS 1000, REMAINDER %s)', n, n); END LOOP; END $$;
        INSERT INTO account SELECT generate_series(1, 100000)""")
    free = "SELECT count(*) FROM (SELECT FROM account WHERE id <= 3000 FOR UPDATE SKIP LOCKED) s"
    with contextlib.ExitStack() as stack:
        asker, *readers = open_sessions(stack, node, 8)
        for reader in readers:
            reader.execute("BEGIN; SELECT FROM account WHERE id % 10 <> 0 FOR SHARE")
        asker.execute("SELECT pg_advisory_xact_lock(n) FROM generate_series(1, 1000) n")
        assert asker.execute(free).fetchone() == (300,)
        readers[0].execute("SAVEPOINT s; SELECT FROM account WHERE id % 10 = 0 FOR UPDATE")
        assert asker.execute(free).fetchone() == (0,)
        readers[0].execute("ROLLBACK TO s; SELECT FROM account WHERE id % 20 = 0 FOR UPDATE")
        assert asker.execute(free).fetchone() == (150,)


def test_others_advisory_locks_leave_a_session_its_first(node):
    with contextlib.ExitStack() as stack:
        asker, *hoarders = open_sessions(stack, node, 4)
        for hoarder in hoarders:
            send(hoarder, "SELECT count(pg_advisory_lock_shared(n)) "
                          "FROM generate_series(1, 999999) n")
            assert outcome(hoarder) == "53200"
        assert asker.execute("SELECT pg_try_advisory_lock(0)").fetchone() == (True,)
