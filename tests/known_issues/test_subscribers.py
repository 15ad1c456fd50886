"""Subscribers that differ while they say `following`, stop for nothing, or are harmed by a cure."""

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

    def should_be_right_or_stopped(self, table="t", name="s"):
        follows = self.follows(name)
        ours, theirs = (side.rows(f"TABLE {table} ORDER BY id") for side in (self.here, self.there))
        with bug():
            assert not follows or ours == theirs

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


@known_issue("A subscriber of PostgreSQL misses a partition's `TRUNCATE` in the transaction that "
             "made it")
def test_a_new_partition_that_is_truncated_is_noticed(pair):
    pair.both(ROOT)
    pair.follow(AS_ROOT)
    pair.here.psql(PARTITION)
    pair.there.psql(f"BEGIN; {PARTITION} {ROW} TRUNCATE t1; COMMIT")
    pair.should_be_right_or_stopped()


@known_issue("A subscriber of PostgreSQL can miss a partition's rows if they were written after "
             "the transaction that attaches it had locked a table, and an older transaction than "
             "their writer then writes to it")
def test_rows_that_an_older_transaction_attaches_are_noticed(pair):
    pair.both(ROOT)
    pair.follow(AS_ROOT)
    pair.here.psql(PARTITION)
    pair.there.psql("CREATE TABLE t1 (LIKE t INCLUDING ALL)")
    pair.here.psql(DISABLE)
    with pair.there.connect() as attacher, pair.there.connect() as writer:
        attacher.execute("BEGIN; LOCK TABLE t")
        writer.execute("BEGIN; SELECT pg_current_xact_id()")
        pair.there.psql("INSERT INTO t1 VALUES (1, 1)")
        attacher.execute("ALTER TABLE t ATTACH PARTITION t1 DEFAULT; COMMIT")
        writer.execute("INSERT INTO t VALUES (2, 2); COMMIT")
    pair.here.psql(ENABLE)
    pair.should_be_right_or_stopped()


@known_issue("A subscription stops after an empty partition that only the subscriber has is "
             "replaced")
def test_the_subscriber_may_replace_its_own_partition(pair):
    pair.both(ROOT)
    pair.there.psql(PARTITION)
    pair.here.psql("CREATE TABLE wide PARTITION OF t FOR VALUES FROM (0) TO (100)")
    pair.follow(AS_ROOT)
    pair.here.psql("DROP TABLE wide; CREATE TABLE narrow PARTITION OF t FOR VALUES FROM (0) TO (9)")
    pair.there.psql(ROW)
    pair.should_follow()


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


@known_issue("The comparison that the manual advises after a change of type is refused if the "
             "publisher is Baton")
def test_it_can_be_compared_after_a_change_of_type(batons):
    batons.both("CREATE TABLE t (id int PRIMARY KEY, n numeric)")
    batons.there.psql("INSERT INTO t VALUES (1, 1.5)")
    batons.follow()
    batons.both("ALTER TABLE t ALTER n TYPE bigint")
    batons.follows()
    with bug(psycopg.errors.ObjectNotInPrerequisiteState):
        assert batons.here.rows("SELECT is_equal FROM baton_compare_subscription('s')") == [(True,)]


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


@pytest.fixture
def routed(pair):
    pair.there.psql(f"{TABLE} CREATE TABLE t1 (PRIMARY KEY (id)) INHERITS (t); {ROW}")
    pair.here.psql(ROOT + PARTITION)
    pair.follow()
    return pair


@known_issue("`TRUNCATE` of an inheritance child on PostgreSQL also erases its parent's own rows, "
             "if the subscriber keeps them in that partition")
def test_truncating_a_child_keeps_its_parents_rows(routed):
    routed.there.psql("TRUNCATE t1")
    routed.should_be_right_or_stopped()
