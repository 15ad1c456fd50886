"""Subscribers that stop for nothing."""

import publishers
import pytest
from expected import bug, known_issue
from harness import wait_until
from publishers import subscribe

start_postgres = publishers.start_postgres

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
