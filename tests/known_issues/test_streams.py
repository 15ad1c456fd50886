"""Subscriptions and change streams."""

import shutil

import psycopg
import publishers
from driver.processes import run
from expected import bug, known_issue
from harness import wait_until
from test_changing_subscriptions import error_or_arrival
from test_slots import inserts, publish
from test_subscriptions import TABLE, follow

start_postgres = publishers.start_postgres


def assert_sent_or_stopped(standalone):
    with standalone.connect() as session:
        try:
            sent = inserts(session)
        except psycopg.errors.UndefinedObject:
            return
    with bug():
        assert sent == 1


@known_issue("A stream misses what a transaction writes between dropping its publication and "
             "making it again")
def test_a_write_while_the_publication_is_remade_is_not_skipped(standalone):
    publish(standalone).psql("""BEGIN; DROP PUBLICATION p; INSERT INTO t VALUES (1);
                                CREATE PUBLICATION p FOR TABLE t; COMMIT""")
    assert_sent_or_stopped(standalone)


@known_issue("If a publisher's disk is put back, a subscriber can keep lost rows that came in a "
             "first copy")
def test_a_copy_of_lost_rows_stops_the_subscription(standalone, start_postgres):
    source = start_postgres()
    source.psql(TABLE + "CREATE PUBLICATION p FOR TABLE t")
    standalone.psql(TABLE)
    publishers.subscribe(standalone, source)
    publishers.catch_up(standalone, source)
    standalone.psql("CREATE TABLE late (n int)")
    source.psql("CREATE TABLE late (n int)")
    source.run("pg_ctl", "stop")
    run(["cp", "--archive", source.folder / "data", source.folder / "earlier"])
    source.start()
    source.psql("INSERT INTO late VALUES (1); ALTER PUBLICATION p ADD TABLE late")
    standalone.psql("ALTER SUBSCRIPTION s REFRESH PUBLICATION")
    publishers.catch_up(standalone, source)
    standalone.psql("ALTER SUBSCRIPTION s DISABLE")
    source.stop()
    shutil.rmtree(source.folder / "data")
    (source.folder / "earlier").rename(source.folder / "data")
    source.start()
    source.psql("SELECT pg_switch_wal(); INSERT INTO t VALUES (1)")
    standalone.psql("ALTER SUBSCRIPTION s ENABLE")
    state = wait_until(lambda: standalone.rows("""SELECT state FROM baton_subscriptions
        WHERE error_code = '55000' OR error_code IS NULL AND EXISTS (TABLE t)"""), "it has tried")
    with bug():
        assert state == [("stopped",)]


@known_issue("A subscriber keeps the old values of a column that one statement drops and another "
             "adds again")
def test_a_column_that_is_replaced_in_two_steps_is_noticed(standalone, start_cluster):
    source = start_cluster(replicas=0)
    follow(standalone, source, first="INSERT INTO t VALUES (1, 'old');")
    source.psql("ALTER TABLE t DROP note; ALTER TABLE t ADD note text; INSERT INTO t VALUES (2)")
    if error_or_arrival(standalone) is None:
        with bug():
            assert standalone.rows("SELECT DISTINCT note FROM t") == [(None,)]


@known_issue("A stream misses writes after its publication's drop if an older publication is later "
             "given the table and the name")
def test_a_write_before_an_older_publication_takes_over_is_not_skipped(standalone):
    publish(standalone).psql("""CREATE PUBLICATION n; DROP PUBLICATION p; INSERT INTO t VALUES (1);
                                ALTER PUBLICATION n ADD TABLE t; ALTER PUBLICATION n RENAME TO p""")
    assert_sent_or_stopped(standalone)
