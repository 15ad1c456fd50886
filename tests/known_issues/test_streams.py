"""Subscriptions and change streams."""

import shutil

import psycopg
import publishers
from driver.processes import run
from expected import bug, known_issue
from harness import wait_until
from test_slots import inserts, publish
from test_subscriptions import TABLE

start_postgres = publishers.start_postgres


@known_issue("A stream misses what a transaction writes between dropping its publication and "
             "making it again")
def test_a_write_while_the_publication_is_remade_is_not_skipped(standalone):
    publish(standalone).psql("""BEGIN; DROP PUBLICATION p; INSERT INTO t VALUES (1);
                                CREATE PUBLICATION p FOR TABLE t; COMMIT""")
    with standalone.connect() as session:
        try:
            sent = inserts(session)
        except psycopg.errors.UndefinedObject:
            return
    with bug():
        assert sent == 1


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
