"""Subscribers that differ unnoticed, or stop for nothing."""

import contextlib

import psycopg
import publishers
import pytest
from expected import bug, known_issue
from harness import wait_until
from publishers import subscribe

start_postgres = publishers.start_postgres

TABLE = "CREATE TABLE t (id int PRIMARY KEY, n int);"
ROOT = "CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);"
PARTITION = "CREATE TABLE t1 PARTITION OF t DEFAULT;"
LABELLED = "CREATE TYPE e AS ENUM ('a'); CREATE TABLE t (id int PRIMARY KEY, n e);"
AS_ROOT = "TABLE t WITH (publish_via_partition_root)"
ROW = "INSERT INTO t VALUES (1, 1);"
DISABLE, ENABLE = "ALTER SUBSCRIPTION s DISABLE;", "ALTER SUBSCRIPTION s ENABLE;"


class Pair:
    def __init__(self, here, there):
        self.here, self.there = here, there

    def both(self, sql):
        self.here.psql(sql)
        self.there.psql(sql)

    def follow(self, tables="ALL TABLES"):
        self.there.psql(f"CREATE PUBLICATION p FOR {tables}")
        subscribe(self.here, self.there)
        assert self.follows()

    def follows(self, name="s"):
        """Waits until it has caught up or stopped."""
        (position,), = self.there.rows("SELECT pg_logical_emit_message(true, 'end', '')::text")
        settled = f"""SELECT state FROM baton_subscriptions WHERE name = '{name}'
            AND (state = 'stopped' OR state = 'following' AND applied_lsn >= '{position}')"""
        return wait_until(lambda: self.here.rows(settled), "it has settled") == [("following",)]

    def copy_again(self):
        """A refusal would do no harm."""
        with contextlib.suppress(psycopg.OperationalError, psycopg.ProgrammingError):
            with self.here.connect() as session:
                session.execute("ALTER SUBSCRIPTION s REFRESH PUBLICATION WITH (copy_again = 't')")

    def should_follow(self):
        follows = self.follows()
        with bug():
            assert follows


@pytest.fixture
def pair(standalone, start_postgres):
    return Pair(standalone, start_postgres())


@pytest.fixture
def batons(standalone, start_cluster):
    return Pair(standalone, start_cluster(replicas=0))


@known_issue("A subscription to Baton stops after an empty partition that only the subscriber has "
             "is replaced")
def test_the_subscriber_may_replace_its_own_partition(batons):
    batons.both(ROOT)
    batons.there.psql(PARTITION)
    batons.here.psql("CREATE TABLE wide PARTITION OF t FOR VALUES FROM (0) TO (100)")
    batons.follow(AS_ROOT)
    batons.here.psql("DROP TABLE wide; CREATE TABLE slim PARTITION OF t FOR VALUES FROM (0) TO (9)")
    batons.there.psql(ROW)
    batons.should_follow()


@known_issue("A `TRUNCATE` on PostgreSQL stops its table if that is altered and its indexes are "
             "rebuilt before the subscriber looks")
def test_a_truncate_before_a_reindex_flows(pair):
    pair.both(TABLE)
    pair.follow()
    pair.here.psql(DISABLE)
    pair.there.psql("TRUNCATE t; REINDEX TABLE t; GRANT SELECT ON t TO PUBLIC")
    pair.here.psql(ENABLE)
    pair.should_follow()


@known_issue("Two new labels on PostgreSQL stop a subscriber that is behind, if a transaction that "
             "was already open uses one")
def test_two_new_labels_flow(pair):
    pair.both(LABELLED)
    pair.follow()
    pair.here.psql(DISABLE)
    with pair.there.connect() as writer:
        writer.execute("BEGIN; INSERT INTO t VALUES (1, 'a')")
        pair.both("ALTER TYPE e ADD VALUE 'b'; ALTER TYPE e ADD VALUE 'c'")
        writer.execute("INSERT INTO t VALUES (2, 'b'); COMMIT")
    pair.here.psql(ENABLE)
    pair.should_follow()


@known_issue("Where two sides follow each other, a row that is written here just after "
             "`copy_again` comes back in the copy, which stops with 23505")
def test_a_copy_passes_a_row_that_was_written_here(batons):
    batons.both(TABLE)
    batons.follow()
    batons.here.psql("ALTER SUBSCRIPTION s SET (origin = none); CREATE PUBLICATION p FOR TABLE t")
    subscribe(batons.there, batons.here, "origin = none, copy_data = false", name="back")
    batons.here.psql(DISABLE)
    batons.copy_again()
    batons.here.psql(ROW)
    assert Pair(batons.there, batons.here).follows("back")
    batons.here.psql(ENABLE)
    batons.should_follow()


@known_issue("`copy_again` leaves a table empty for as long as its copy fails on a row")
def test_a_copy_that_fails_keeps_the_old_rows(batons):
    batons.both(TABLE)
    batons.there.psql(ROW)
    batons.follow()
    batons.here.psql("ALTER TABLE t ADD CHECK (n > 0)")
    batons.there.psql("INSERT INTO t VALUES (2, -2)")
    assert not batons.follows()
    batons.copy_again()
    failed = "SELECT FROM baton_subscriptions WHERE error_context LIKE '%first copy%'"
    wait_until(lambda: batons.here.rows(failed), "the copy has failed")
    with bug():
        assert batons.here.rows("TABLE t") == [(1, 1)]
