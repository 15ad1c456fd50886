"""A publisher's disk is put back to before a first copy, and no transaction has been applied."""

import contextlib
import shutil

import publishers
import pytest
import test_subscriptions
from harness import wait_until
from publishers import catch_up, subscribe
from test_subscriptions import TABLE

start_postgres, publisher = publishers.start_postgres, test_subscriptions.publisher

TABLES = TABLE + "CREATE TABLE late (n int);"


@contextlib.contextmanager
def going_back(node):
    node.stop()
    shutil.copytree(node.folder / "node0", node.folder / "earlier")
    node.start()
    yield
    node.stop()
    shutil.rmtree(node.folder / "node0")
    (node.folder / "earlier").rename(node.folder / "node0")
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
        """), "it has tried")[0][0]


def test_a_copy_of_lost_rows_stops_the_subscription(subscriber, publisher):
    is_postgres = isinstance(publisher, publishers.Postgres)
    with publisher.going_back() if is_postgres else going_back(publisher):
        copy_late_table(subscriber, publisher)
    assert state_once_the_log_has_grown(subscriber, publisher) == "stopped"
    subscriber.psql("ALTER SUBSCRIPTION s SET (slot_name = s)")
    catch_up(subscriber, publisher)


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
