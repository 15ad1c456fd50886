"""Subscriptions and change streams."""

import shutil

import publishers
from driver.processes import run
from expected import bug, known_issue
from harness import wait_until
from test_changing_subscriptions import error_or_arrival
from test_subscriptions import TABLE, follow

start_postgres = publishers.start_postgres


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
