"""A publisher's disk is put back to before a first copy, and no transaction has been applied."""

import contextlib
import shutil
from types import SimpleNamespace

import publishers
import pytest
import test_subscriptions
from harness import wait_until
from publishers import catch_up, conninfo_of, subscribe
from relay import Relay
from test_subscriptions import TABLE

start_postgres, publisher = publishers.start_postgres, test_subscriptions.publisher

TABLES = TABLE + "CREATE TABLE late (n int);"


@contextlib.contextmanager
def going_back(node):
    node.stop()
    earlier = shutil.copytree(node.folder, node.folder.with_name("earlier"))
    node.start()
    yield
    node.stop()
    shutil.rmtree(node.folder)
    earlier.rename(node.folder)
    node.start()


@pytest.fixture
def subscriber(standalone, publisher):
    publisher.psql(TABLES + "CREATE PUBLICATION p FOR TABLE t")
    standalone.psql(TABLES)
    subscribe(standalone, publisher)
    catch_up(standalone, publisher)
    return standalone


def copy_late_table(subscriber, publisher):
    publisher.psql("INSERT INTO late VALUES (1); ALTER PUBLICATION p ADD TABLE late")
    subscriber.psql("ALTER SUBSCRIPTION s REFRESH PUBLICATION")
    wait_until(lambda: subscriber.rows("TABLE late"), "it is copied")
    subscriber.psql("ALTER SUBSCRIPTION s DISABLE")


def state_once_the_log_has_grown(subscriber, publisher):
    publisher.psql("""CREATE TABLE filler AS SELECT generate_series(1, 10000);
                      INSERT INTO t VALUES (2)""")
    subscriber.psql("ALTER SUBSCRIPTION s ENABLE")
    return wait_until(lambda: subscriber.rows("""SELECT state FROM baton_subscriptions
        WHERE error_code = '55000' OR error_code IS NULL AND EXISTS (SELECT FROM t WHERE id = 2)
          AND state <> 'checking'
        """), "it has tried")[0][0]


def deny_messages(subscriber, publisher):
    publisher.psql(f"""
        CREATE ROLE plain LOGIN REPLICATION PASSWORD '{publishers.PASSWORD}';
        GRANT SELECT ON t, late TO plain;
        SELECT format('REVOKE ALL ON FUNCTION %s FROM PUBLIC', oid::regprocedure) FROM pg_proc
          WHERE proname = 'pg_logical_emit_message' \\gexec""")
    subscriber.psql(f"ALTER SUBSCRIPTION s CONNECTION '{publisher.conninfo}?user=plain'")


def test_a_copy_of_lost_rows_stops_the_subscription(subscriber, publisher):
    is_postgres = isinstance(publisher, publishers.Postgres)
    with publisher.going_back() if is_postgres else going_back(publisher):
        copy_late_table(subscriber, publisher)
    assert state_once_the_log_has_grown(subscriber, publisher) == "stopped"
    subscriber.psql("ALTER SUBSCRIPTION s SET (slot_name = s)")
    catch_up(subscriber, publisher)


@pytest.mark.parametrize("publisher", ["postgresql"], indirect=True)
@pytest.mark.parametrize("is_lost", [True, False])
def test_a_publisher_that_takes_no_message(subscriber, publisher, is_lost):
    deny_messages(subscriber, publisher)
    with publisher.going_back() if is_lost else contextlib.nullcontext():
        copy_late_table(subscriber, publisher)
    publisher.stop()
    publisher.start()
    state = state_once_the_log_has_grown(subscriber, publisher)
    assert state == ("stopped" if is_lost else "following")


class WithoutPhysicalReplication(Relay):
    def pass_on(self, source, sink, until_action):
        def send(chunk):
            sink.sendall(chunk.replace(b"PHYSICAL", b"REFUSED!"))

        super().pass_on(source, SimpleNamespace(sendall=send, shutdown=sink.shutdown), until_action)


@pytest.mark.parametrize("publisher", ["postgresql"], indirect=True)
@pytest.mark.parametrize("fault", ["none", "restart", "going back"])
def test_a_publisher_that_gives_no_fingerprint_either(subscriber, publisher, fault):
    deny_messages(subscriber, publisher)
    address = SimpleNamespace(host="127.0.0.1", port=publisher.port)
    with WithoutPhysicalReplication(address, None, None) as relay:
        subscriber.psql(f"""INSERT INTO t VALUES (1); ALTER SUBSCRIPTION s
            CONNECTION '{publisher.conninfo}?user=plain&port={relay.port}'""")
        publisher.psql("INSERT INTO t VALUES (1)")  # The slot stays before this.
        with publisher.going_back() if fault == "going back" else contextlib.nullcontext():
            copy_late_table(subscriber, publisher)
        for server in (subscriber, publisher) if fault == "restart" else (subscriber,):
            server.stop()
            server.start()
        subscriber.psql("DELETE FROM t")
        state = state_once_the_log_has_grown(subscriber, publisher)
        assert state == ("following" if fault == "none" else "stopped")
        if fault == "restart":
            assert subscriber.rows("""SELECT bool_and(is_equal)
                                      FROM baton_compare_subscription('s')""") == [(True,)]
            catch_up(subscriber, publisher)


@pytest.mark.parametrize("is_lost", [True, False])
def test_a_copy_from_a_replica(standalone, cluster, is_lost):
    cluster.psql(TABLES + "CREATE PUBLICATION p FOR TABLE t")
    standalone.psql(TABLES)
    subscribe(standalone, cluster)
    catch_up(standalone, cluster)
    standalone.psql("INSERT INTO t VALUES (1)")
    cluster.psql("INSERT INTO t VALUES (1)")  # The slot stays before this.
    with going_back(cluster) if is_lost else contextlib.nullcontext():
        cluster.psql("INSERT INTO late VALUES (1); ALTER PUBLICATION p ADD TABLE late")
        cluster.wait_for_replicas()
        standalone.psql(f"""ALTER SUBSCRIPTION s CONNECTION
            '{conninfo_of(cluster)} target_session_attrs=standby';
            ALTER SUBSCRIPTION s REFRESH PUBLICATION""")
        wait_until(lambda: standalone.rows("TABLE late"), "it is copied")
        standalone.psql("ALTER SUBSCRIPTION s DISABLE; DELETE FROM t")
    standalone.stop()
    standalone.start()
    state = state_once_the_log_has_grown(standalone, cluster)
    assert state == ("stopped" if is_lost else "following")


def test_a_restart_with_the_slot_still_before_the_copy_stops_nothing(subscriber, publisher):
    subscriber.psql("INSERT INTO t VALUES (1)")
    publisher.psql("INSERT INTO t VALUES (1)")
    copy_late_table(subscriber, publisher)
    publisher.stop()
    publisher.start()
    subscriber.psql("DELETE FROM t")
    assert state_once_the_log_has_grown(subscriber, publisher) == "following"


@pytest.mark.parametrize("publisher", ["postgresql"], indirect=True)
def test_the_backlog_before_a_copy_needs_no_temporary_file(subscriber, publisher):
    subscriber.psql("INSERT INTO t VALUES (10)")
    publisher.psql("""ALTER SYSTEM SET temp_file_limit = 1024; ALTER SYSTEM SET work_mem = 64;
                      INSERT INTO t SELECT generate_series(10, 5000), repeat('x', 1000)""")
    copy_late_table(subscriber, publisher)
    publisher.stop()
    publisher.start()
    subscriber.psql("DELETE FROM t; ALTER SUBSCRIPTION s ENABLE")
    wait_until(lambda: subscriber.rows("""SELECT FROM baton_subscriptions
        WHERE error_code = '53000' OR EXISTS (TABLE t)"""), "it has tried")
    assert subscriber.rows("SELECT count(*) FROM t") == [(4991,)]
