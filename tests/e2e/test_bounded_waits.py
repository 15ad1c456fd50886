"""A wait ends at its timeout or a cancel, and holds up nobody that it need not."""

import contextlib
import resource
import time

import psutil
import psycopg
import pytest
from harness import RANDOM_TEXT, wait_until
from log_devices import each_device
from waiting import HangingDisk, has_answer, outcome, send, slow_writers, until_waiting

ACCOUNTS = f"""CREATE TABLE account (id int PRIMARY KEY, balance int, note text);
               INSERT INTO account SELECT g, 0, {RANDOM_TEXT} FROM generate_series(1, %d) g"""
PARTITIONS = """CREATE TABLE t (n int) PARTITION BY LIST (n);
                CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1);
                CREATE TABLE t2 PARTITION OF t FOR VALUES IN (2)"""


@pytest.mark.parametrize("timeout", [0, 300])
@each_device(but=["log"])
def test_a_wait_for_pages_that_are_read_ahead_can_be_ended(device, start_cluster, tmp_path,
                                                           timeout):
    disk = HangingDisk(start_cluster, tmp_path, device, ACCOUNTS % 5000)
    with disk.node.connect() as session, disk.node.connect() as watcher:
        watcher.execute("TABLE pg_stat_activity")
        session.pgconn.prepare(b"pay", b"UPDATE account SET balance = 1 WHERE id = $1")
        session.pgconn.exec_prepared(b"pay", [b"2000"])
        session.execute(f"SET statement_timeout = {timeout}")
        with disk.hung():
            session.pgconn.send_query_prepared(b"pay", [b"2500"])
            if not timeout:
                until_waiting(watcher, "DataFileRead")
                session.cancel()
            assert outcome(session) == "57014"
    assert disk.node.rows("SELECT id FROM account WHERE balance = 1") == [(2000,)]


@each_device(but=["log"])
def test_a_cancel_in_a_rollback_to_a_savepoint_spares_the_transaction(device, start_cluster,
                                                                      tmp_path):
    disk = HangingDisk(start_cluster, tmp_path, device, ACCOUNTS % 50_000)
    with disk.node.connect() as session, disk.node.connect() as other:
        session.execute("""BEGIN; INSERT INTO account VALUES (0, 7); SAVEPOINT s;
                           UPDATE account SET balance = 1 WHERE id <= 2000""")
        other.execute("CHECKPOINT")
        other.execute("""DO $$ BEGIN FOR n IN 0..30000 LOOP
                           PERFORM note FROM account WHERE id = 3000 + n * 5 % 47000;
                         END LOOP; END $$; TABLE pg_stat_activity""")
        with disk.hung():
            send(session, "ROLLBACK TO s")
            until_waiting(other, "DataFileRead")
            for _ in range(4):
                session.cancel()
                time.sleep(0.3)
        assert outcome(session) in (None, "57014")
        session.execute("ROLLBACK TO s; COMMIT")
    assert disk.node.rows("SELECT sum(balance) FROM account") == [(7,)]


@pytest.mark.parametrize("write", ["UPDATE account SET balance = 5",
                                   "INSERT INTO account VALUES (2)"])
def test_a_holders_savepoints_do_not_restart_a_lock_timeout(standalone, write):
    standalone.psql(ACCOUNTS % 1)
    with standalone.connect() as waiter, standalone.connect() as holder:
        holder.execute("""BEGIN; UPDATE account SET balance = 1; INSERT INTO account VALUES (2);
                          SAVEPOINT s""")
        waiter.execute("SET lock_timeout = '1s'")
        send(waiter, write)
        wait_until(lambda: holder.execute("INSERT INTO account VALUES (3); ROLLBACK TO s")
                   and has_answer(waiter), "it has timed out")
        assert outcome(waiter) == "55P03"


@pytest.mark.parametrize("start", ["SET idle_session_timeout = '1s'",
                                   "SET idle_in_transaction_session_timeout = '1s'; COMMIT; BEGIN"])
def test_idle_timeouts_run_after_a_failed_copy(standalone, start):
    standalone.psql("CREATE TABLE t (n int)")
    with contextlib.closing(standalone.connect()) as session:
        is_there = f"SELECT 1 FROM pg_stat_activity WHERE pid = {session.info.backend_pid}"
        session.execute(start)
        with pytest.raises(psycopg.Error), session.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write("bad\n" + "1\n" * 200_000)
        wait_until(lambda: not standalone.rows(is_there), "the session has been ended")


@contextlib.contextmanager
def crowd_of(node, count):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(contextlib.closing(node.connect())) for _ in range(count)]


def test_blockers_of_a_crowd_can_be_listed_under_a_timeout(start_cluster):
    node = start_cluster(replicas=0, memory="512MB")
    node.psql(ACCOUNTS % 1)
    with crowd_of(node, 2002) as (holder, operator, *waiters):
        holder.execute("BEGIN; SELECT FROM account FOR UPDATE")
        for waiter in waiters:
            send(waiter, "SELECT FROM account WHERE id = 1 FOR KEY SHARE")
        until_waiting(operator, sessions=len(waiters))
        last = f"SELECT pg_blocking_pids({waiters[-1].info.backend_pid})"
        assert operator.execute(last).fetchone() == ([holder.info.backend_pid],)
        process = psutil.Process(node.status()[0]["pid"])
        operator.execute("SET statement_timeout = 300")
        before = process.cpu_times().user
        send(operator, "SELECT pg_blocking_pids(pid) FROM pg_stat_activity")
        assert outcome(operator) in (None, "57014")
        assert process.cpu_times().user - before < 5


def test_a_concurrent_gin_build_reads_an_edited_row_a_few_times(standalone):
    standalone.psql("""
        CREATE FUNCTION tags(n int) RETURNS int[] IMMUTABLE LANGUAGE plpgsql AS $$
        BEGIN RAISE NOTICE 'read'; RETURN ARRAY(SELECT generate_series(n, n + 299)); END $$;
        CREATE TABLE t (id int PRIMARY KEY, n int);
        INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)""")
    with standalone.connect() as builder, standalone.connect() as writer:
        reads = []
        builder.add_notice_handler(reads.append)
        writer.execute("BEGIN; UPDATE t SET n = 100 WHERE id < 3")
        send(builder, "CREATE INDEX CONCURRENTLY ON t USING gin (tags(n))")
        until_waiting(writer)
        writer.execute("COMMIT")
        assert outcome(builder) is None
        assert 0 < len(reads) < 30
    assert standalone.rows("SELECT baton_check('t')") == [([],)]


def test_a_change_that_waits_for_a_partition_lets_other_writers_pass(standalone):
    standalone.psql(PARTITIONS)
    with crowd_of(standalone, 3) as (slow, changer, writer):
        slow.execute("BEGIN; INSERT INTO t1 VALUES (1)")
        send(changer, "CREATE INDEX CONCURRENTLY ON t1 (n)")
        until_waiting(writer)
        send(writer, "INSERT INTO t VALUES (2)")
        assert outcome(writer) is None
        slow.execute("COMMIT")
        assert outcome(changer) is None


@pytest.mark.parametrize("change, write", [
    ("CREATE INDEX ON t1 (n)", "INSERT INTO t VALUES (2)"),
    # These writers would deadlock with a change that held t1 and waited long for t.
    ("TRUNCATE t1", "INSERT INTO t VALUES (2); SELECT pg_sleep(0.05); INSERT INTO t VALUES (1)")])
def test_a_change_of_a_partition_gets_its_turn_among_slow_writers(standalone, change, write):
    standalone.psql(PARTITIONS)
    with (crowd_of(standalone, 1) as (changer,),
          slow_writers(standalone, "INSERT INTO t1 VALUES (1)", write)):
        send(changer, change)
        assert outcome(changer) is None


def test_giving_way_does_not_restart_a_lock_timeout(standalone):
    standalone.psql("CREATE TABLE a (n int); CREATE TABLE b (n int)")
    with crowd_of(standalone, 3) as (changer, *writers):
        for writer, table in zip(writers, "ab", strict=True):
            writer.execute(f"BEGIN; INSERT INTO {table} VALUES (1)")

        def has_ended_after_a_round():
            for writer, table in zip(writers, "ab", strict=True):
                writer.execute(f"COMMIT; BEGIN; INSERT INTO {table} VALUES (1)")
            return has_answer(changer)

        changer.execute("SET lock_timeout = '1s'")
        send(changer, "CREATE PUBLICATION both_tables FOR TABLE a, b")
        wait_until(has_ended_after_a_round, "it has timed out")
        assert outcome(changer) == "55P03"


def test_an_upsert_keeps_no_lock_on_a_row_that_it_did_not_meet(standalone):
    standalone.psql("""CREATE TABLE job (id int PRIMARY KEY, name text UNIQUE, runs int);
                       INSERT INTO job VALUES (1, 'a')""")
    with crowd_of(standalone, 2) as (renamer, upserter):
        renamer.execute("BEGIN; UPDATE job SET name = 'x'")
        upserter.execute("BEGIN")
        send(upserter, "INSERT INTO job VALUES (2, 'x') ON CONFLICT (name) DO UPDATE SET runs = 1")
        until_waiting(renamer)
        renamer.execute("ROLLBACK")
        assert outcome(upserter) is None
        assert standalone.rows("SELECT id FROM job FOR UPDATE SKIP LOCKED") == [(1,)]


def test_a_delete_ends_in_many_partitions_that_refer_to_their_own_table(standalone):
    standalone.psql("CREATE TABLE t (id int PRIMARY KEY, parent int) PARTITION BY HASH (id);"
                    + "".join(f"""CREATE TABLE t{n} PARTITION OF t
                                  FOR VALUES WITH (MODULUS 256, REMAINDER {n});"""
                              for n in range(256)))
    standalone.psql("""CREATE INDEX ON t (parent); INSERT INTO t SELECT generate_series(1, 2000);
                       ALTER TABLE t ADD FOREIGN KEY (parent) REFERENCES t ON DELETE CASCADE;
                       SET statement_timeout = '100s'; DELETE FROM t WHERE id <= 500""")
    assert standalone.rows("SELECT count(*) FROM t") == [(1500,)]
