"""Subscribers that differ unnoticed, or stop for nothing."""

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

    def should_stop_or_be_equal(self):
        follows = self.follows()
        ours, theirs = (side.rows("SELECT t::text FROM t ORDER BY id")
                        for side in (self.here, self.there))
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


@known_issue("A subscription to Baton stops after an empty partition that only the subscriber has "
             "is replaced, if a row within its bounds comes before the table has been compared")
def test_the_subscriber_may_replace_its_own_partition(batons):
    batons.both(ROOT)
    batons.there.psql(PARTITION)
    batons.here.psql("CREATE TABLE wide PARTITION OF t FOR VALUES FROM (0) TO (100)")
    batons.follow(AS_ROOT)
    batons.here.psql(DISABLE)
    batons.here.psql("DROP TABLE wide; CREATE TABLE slim PARTITION OF t FOR VALUES FROM (0) TO (9)")
    batons.there.psql(ROW)
    batons.here.psql(ENABLE)
    batons.should_follow()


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


@known_issue("A subscriber misses generated values that PostgreSQL computed while a function had "
             "another body, if that is put back before the subscriber looks")
def test_a_body_that_is_put_back_is_noticed(pair):
    body = "CREATE OR REPLACE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE sql AS '{}';".format
    pair.both(body("SELECT $1")
              + "CREATE TABLE t (id int PRIMARY KEY, n int GENERATED ALWAYS AS (f(id)) STORED)")
    pair.follow()
    pair.there.psql(f"""BEGIN; {body("SELECT $1 * 2")} INSERT INTO t VALUES (1);
                        {body("SELECT $1")} COMMIT""")
    pair.should_stop_or_be_equal()


@known_issue("`keep_rows` also waives the schema changes that wait behind a stop, unless the "
             "subscription's own comparison raised that stop")
def test_keep_rows_waives_only_the_stop(batons):
    batons.both(TABLE)
    batons.there.psql(ROW)
    batons.follow()
    batons.there.psql("ALTER TABLE t ALTER n TYPE int USING 2")
    assert not batons.follows()
    batons.there.psql("ALTER TABLE t ALTER n TYPE int USING 3")
    batons.here.psql("""UPDATE t SET n = 2;
                        ALTER SUBSCRIPTION s REFRESH PUBLICATION WITH (keep_rows = 't')""")
    wait_until(batons.follows, "it has gone on")
    batons.should_stop_or_be_equal()


@known_issue("A subscriber that starts from a dump keeps the rows of a partition that was "
             "published under its own name, and dropped there before it subscribed")
def test_a_seeded_subscriber_notices_a_dropped_partition(batons):
    batons.both(ROOT + PARTITION + ROW)
    batons.there.psql("""CREATE PUBLICATION p FOR TABLE t;
        SELECT pg_create_logical_replication_slot('s', 'pgoutput'); DROP TABLE t1""")
    subscribe(batons.here, batons.there, "create_slot = false, copy_data = false")
    batons.should_stop_or_be_equal()


@known_issue("A subscriber rounds a value in a composite type's field, or in a domain of "
             "PostgreSQL's, that is narrower here than there")
def test_no_field_is_rounded(batons):
    for side, field in (batons.here, "numeric(12, 2)"), (batons.there, "numeric"):
        side.psql(f"CREATE TYPE c AS (x {field}); CREATE TABLE t (id int PRIMARY KEY, n c)")
    batons.follow()
    batons.there.psql("INSERT INTO t VALUES (1, '(1.234)')")
    batons.should_stop_or_be_equal()


@known_issue("A conversion of a column's values on a Baton publisher stops its subscriber until "
             "you compare, even if that has made the same one")
def test_the_same_conversion_on_both_sides_flows(batons):
    batons.both(TABLE)
    batons.there.psql(ROW)
    batons.follow()
    batons.here.psql(DISABLE)
    batons.both("ALTER TABLE t ALTER n TYPE bigint USING n * 100")
    batons.here.psql(ENABLE)
    batons.should_follow()


@known_issue("A new primary key here stops a subscribed table that has rows of its own")
def test_a_new_key_beside_own_rows_flows(batons):
    batons.both("CREATE TABLE t (id int, n int)")
    batons.follow()
    batons.here.psql(ROW + "ALTER TABLE t ADD PRIMARY KEY (id)")
    batons.should_follow()


@known_issue("A `TRUNCATE` that PostgreSQL's publication holds back stops the table, unless that "
             "is unpartitioned and listed by name")
def test_a_truncate_that_is_held_back_flows(pair):
    pair.both(TABLE)
    pair.there.psql(ROW)
    pair.follow("ALL TABLES WITH (publish = 'insert')")
    pair.there.psql("TRUNCATE t")
    pair.should_follow()
