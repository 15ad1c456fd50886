"""A slot moves only past what its consumer was given, and has one consumer at a time."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import psycopg
import pytest
from consumer import Consumer
from harness import RANDOM_BYTES, paused, wait_until

OPTIONS = "NULL, NULL, 'proto_version', '1', 'publication_names'"
GET = f"pg_logical_slot_get_binary_changes('s', {OPTIONS}, 'p')"
PEEK = GET.replace("_get_", "_peek_")
CREATE = "SELECT pg_create_logical_replication_slot('s', 'pgoutput')"


def publish(cluster, columns="id int PRIMARY KEY"):
    cluster.psql(f"CREATE TABLE t ({columns}); CREATE PUBLICATION p FOR TABLE t; {CREATE}")
    return cluster


def inserts(session, source=GET):
    return sum(data[:1] == b"I" for data, in session.execute(f"SELECT data FROM {source}"))


def stream(cluster, node=None, publication="p"):
    return Consumer(cluster.cluster(), cluster.address(node)).start("s", publication)


def take(consumer):
    return [str(change) for change in wait_until(consumer.poll, "a commit arrives").changes]


@pytest.mark.parametrize("failing", [
    f"SELECT 1 / (count(*) - count(*)) FROM {GET}",
    f"INSERT INTO copies SELECT 1 FROM {GET}",  # At its commit.
])
def test_a_statement_that_fails_consumes_nothing(standalone, failing):
    publish(standalone).psql("""INSERT INTO t VALUES (1), (2);
        CREATE TABLE copies (n int UNIQUE DEFERRABLE INITIALLY DEFERRED)""")
    with standalone.connect() as session:
        with pytest.raises((psycopg.errors.DivisionByZero, psycopg.errors.UniqueViolation)):
            session.execute(failing)
        assert [inserts(session), inserts(session)] == [2, 0]


def test_a_later_call_in_a_transaction_goes_on_from_an_earlier(standalone):
    publish(standalone).psql("INSERT INTO t VALUES (1)")
    count = f"SELECT count(*) FROM {GET};"
    assert standalone.run("psql", "-XAt", "-c", count * 2, "-c", count) == "4\n0\n0\n"
    standalone.psql("INSERT INTO t VALUES (2)")
    assert standalone.psql(f"BEGIN; {count} ROLLBACK; {count}") == "4\n0\n"


def test_a_limit_consumes_just_the_whole_commits_that_it_returned(standalone):
    publish(standalone).psql("INSERT INTO t VALUES (1); INSERT INTO t VALUES (2), (3)")
    with standalone.connect() as session:
        assert [inserts(session, f"{GET} LIMIT {rows}") for rows in (4, 3, 5, 5)] == [1, 1, 2, 0]


def test_an_idle_cursor_keeps_no_log(standalone):
    publish(standalone).psql("INSERT INTO t SELECT generate_series(1, 5000)")
    standalone.kill(0)
    settings = standalone.folder / "node0.toml"
    settings.write_text('slot_retention = "32MB"\n' + settings.read_text())
    standalone.start_node(0)
    standalone.wait_until_all_serve()
    with standalone.connect() as session:
        session.execute(f"BEGIN; DECLARE c CURSOR FOR SELECT * FROM {PEEK}; FETCH 1 FROM c")
        standalone.psql(f"CREATE TABLE bulk AS SELECT {RANDOM_BYTES} "
                        "FROM generate_series(1, 100000) n")

        def is_let_go():
            standalone.psql("CREATE TABLE more (); DROP TABLE more; CHECKPOINT")
            return not (standalone.folder / f"node0/log/{0:016x}").exists()
        wait_until(is_let_go, "the first log is gone")


def test_a_stream_follows_its_publication_through_a_rename(standalone):
    publish(standalone).psql("INSERT INTO t VALUES (1)")
    with stream(standalone) as consumer:
        assert take(consumer) == ["I t id=1"]
        standalone.psql("""ALTER PUBLICATION p RENAME TO q; INSERT INTO t VALUES (2);
                           ALTER PUBLICATION q RENAME TO p; INSERT INTO t VALUES (3);
                           ALTER PUBLICATION p RENAME TO q""")
        assert take(consumer) == ["I t id=2"]
    wait_until(lambda: standalone.rows("SELECT active FROM pg_replication_slots") == [(False,)],
               "the slot is free")
    with standalone.connect() as session:
        assert inserts(session, GET.replace("'p')", "'q')")) == 3


def test_each_change_has_a_position_of_its_own(standalone):
    publish(standalone).psql("INSERT INTO t SELECT generate_series(1, 9); DELETE FROM t")
    changes = f"SELECT lsn FROM {PEEK} WHERE chr(get_byte(data, 0)) IN ('I', 'D')"
    assert len(set(standalone.rows(changes))) == 18
    assert standalone.rows(changes) == standalone.rows(changes)


def test_a_generated_key_is_in_a_subscriber_s_copy_and_in_its_stream(standalone):
    publish(standalone, """n int, twice int GENERATED ALWAYS AS (2 * n) STORED PRIMARY KEY,
                           thrice int GENERATED ALWAYS AS (3 * n) STORED""")
    standalone.psql("""BEGIN; INSERT INTO t VALUES (1), (5); UPDATE t SET n = 2 WHERE n = 1;
                       DELETE FROM t WHERE n = 2; COMMIT""")
    with stream(standalone) as consumer:
        assert take(consumer) == ["I t n=1 twice=2", "I t n=5 twice=10",
                                  "U t twice=2 -> n=2 twice=4", "D t twice=4"]

    def as_subscriber(sql):
        return standalone.run("psql", "-XAt", "-d", "replication=database", "-c", sql)
    plain = """SELECT string_agg(attname, ',' ORDER BY attnum) FROM pg_attribute
               WHERE attrelid = 't'::regclass AND attnum > 0 AND attgenerated = ''"""
    assert standalone.rows(plain) == [("n",)]
    assert as_subscriber(plain) == "n,twice\n"
    assert as_subscriber("COPY t (n, twice) TO STDOUT") == "5\t10\n"


def test_consumers_give_a_large_row_s_memory_back(start_cluster):
    node = publish(start_cluster(replicas=0, memory="512MB"), "body text")
    process = psutil.Process(node.status()[0]["pid"])
    with contextlib.ExitStack() as stack:
        for number in range(12):
            node.psql(CREATE.replace("'s'", f"'s{number}'"))
        node.psql("INSERT INTO t SELECT repeat('y', 20000000)")
        before = process.memory_info().rss
        for number in range(12):
            consumer = Consumer(node.cluster(), node.address()).start(f"s{number}", "p")
            assert len(take(stack.enter_context(consumer))) == 1
        assert process.memory_info().rss < before + 200e6


def test_making_a_slot_waits_as_for_a_lock(standalone):
    standalone.psql("CREATE TABLE t (id int)")
    with standalone.connect() as writer, standalone.connect() as maker, \
            ThreadPoolExecutor() as pool:
        writer.execute("BEGIN; INSERT INTO t VALUES (1); SET LOCAL lock_timeout = '60s'")
        maker.execute("SET lock_timeout = 1; SET statement_timeout = '60s'")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            maker.execute(CREATE)

        maker.execute("RESET lock_timeout; SELECT pg_advisory_lock(1)")
        blockers = f"SELECT pg_blocking_pids({maker.info.backend_pid})"
        making = pool.submit(maker.execute, CREATE)
        wait_until(lambda: standalone.rows(blockers) == [([writer.info.backend_pid],)], "it waits")
        locking = pool.submit(writer.execute, "SELECT pg_advisory_lock(1)")
        failed, = wait_until(lambda: [each for each in (making, locking)
                                      if each.done() and each.exception()], "one side fails")
        assert failed.exception().sqlstate == "40P01"
        maker.execute("SELECT pg_advisory_unlock(1)")


def test_a_temporary_slot_leaves_a_lasting_one_of_its_name_alone(cluster):
    with cluster.connect(1) as replica, cluster.connect() as primary:
        replica.execute(CREATE.replace("'pgoutput'", "'pgoutput', true"))
        publish(cluster).psql("INSERT INTO t VALUES (1)")
        cluster.wait_for_replicas()
        assert inserts(replica) == 1
        assert inserts(primary) == 1


def test_a_drop_whose_outcome_is_unknown_is_not_called_a_failure(start_cluster):
    cluster = publish(start_cluster(replicas=3))
    voters = [cluster.status()[node]["pid"] for node in cluster.with_role("sync")]
    with cluster.connect(cluster.with_role("replica")[0]) as session:
        with paused(voters[0]), paused(voters[1]):
            result = session.pgconn.exec_(b"SELECT pg_drop_replication_slot('s')")
        was_refused = result.error_field(ord("C")) is not None
    cluster.wait_until_all_serve()
    assert not was_refused or cluster.rows("SELECT count(*) FROM pg_replication_slots") == [(1,)]


def test_a_reply_that_is_withdrawn_has_consumed_nothing(cluster):
    publish(cluster).psql("INSERT INTO t VALUES (1)")
    voters = [cluster.status()[node]["pid"] for node in cluster.with_role("sync")]
    with cluster.connect() as session, ThreadPoolExecutor() as pool:
        session.execute("BEGIN; SET LOCAL statement_timeout = 500")
        with paused(voters[0]), paused(voters[1]):
            reply = pool.submit(session.pgconn.exec_params, f"SELECT * FROM {GET}".encode(), [])
            time.sleep(0.8)  # Past the timeout, and short of a failover.
        state = reply.result().error_field(ord("C"))
    cluster.wait_until_all_serve()
    wait_until(lambda: cluster.rows("SELECT active FROM pg_replication_slots") == [(False,)],
               "the slot is free")
    with cluster.connect() as session:
        assert state != b"57014" or inserts(session) == 1


def test_a_slot_command_on_a_replica_obeys_its_timeout(cluster):
    publish(cluster).wait_for_replicas()
    with cluster.connect(1) as session:
        session.execute("SET statement_timeout = 200")
        with paused(cluster.status()[0]["pid"]), pytest.raises(psycopg.errors.QueryCanceled):
            session.execute("SELECT pg_drop_replication_slot('s')")


def test_a_new_primary_keeps_a_slot_for_its_consumer_on_a_replica(start_cluster):
    cluster = publish(start_cluster(replicas=3))
    cluster.wait_for_replicas()
    replica, = cluster.with_role("replica")
    successor = cluster.with_role("sync")[0]
    with stream(cluster, replica), paused(cluster.status()[replica]["pid"]), \
            cluster.connect(successor) as spare:
        began = time.monotonic()
        assert cluster.switch_over(successor)
        try:
            inserts(spare)
        except psycopg.errors.ObjectInUse:
            return
        assert time.monotonic() - began > 5, "it took the slot before the claim ran out"
