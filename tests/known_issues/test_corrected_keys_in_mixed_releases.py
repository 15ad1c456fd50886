"""Only indexes are kept apart while the two releases compute a function differently."""

import contextlib

import psycopg
import pytest
from expected import bug, known_issue
from harness import wait_until
from test_rolling_upgrade import install

SCHEMA = """CREATE EXTENSION unaccent;
    CREATE FUNCTION plain(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT public.unaccent($1)';
    CREATE TABLE people (name text) PARTITION BY RANGE (plain(name));
    CREATE TABLE latin PARTITION OF people FOR VALUES FROM ('A') TO ('a');
    CREATE TABLE others PARTITION OF people DEFAULT;
    CREATE TABLE logins (name text, login text GENERATED ALWAYS AS (plain(name)) STORED UNIQUE);
    INSERT INTO logins VALUES ('Ștefan')"""


@pytest.fixture
def mixed(start_cluster, build):
    """Only node1 is upgraded, and it leads."""
    cluster = start_cluster(program="baton-previous")
    cluster.psql(SCHEMA)
    install(cluster, 1, build / "baton")
    wait_until(lambda: cluster.switch_over(1), "node1 leads")
    wait_until(lambda: cluster.rows("SELECT login FROM logins") == [("Stefan",)], "all is mended")
    return cluster


@known_issue("A node of 0.4.0 misses rows that an upgraded primary put into a partition by a "
             "corrected function")
def test_an_old_replica_finds_a_row_in_its_partition(mixed):
    mixed.psql("INSERT INTO people VALUES ('Ștefan')")
    mixed.wait_for_replicas()
    with bug():
        assert mixed.rows("SELECT name FROM people WHERE plain(name) = plain('Ștefan')", 0)


@known_issue("A node of 0.4.0 that leads again takes duplicates of a unique generated column that "
             "the upgrade has recomputed")
def test_an_old_primary_refuses_a_duplicate(mixed):
    wait_until(lambda: mixed.switch_over(0), "node0 leads again")
    with contextlib.suppress(psycopg.DatabaseError):
        mixed.rows("INSERT INTO logins VALUES ('Ștefan') RETURNING name")
    with bug():
        assert mixed.rows("SELECT name FROM logins") == [("Ștefan",)]
