"""Only indexes are kept apart while the two releases compute an expression differently."""

import contextlib

import psycopg
import pytest
from expected import bug, known_issue
from harness import wait_until
from test_corrected_keys_in_a_roll import KEY
from test_rolling_upgrade import install

SCHEMA = f"""CREATE TABLE people (name text) PARTITION BY LIST ({KEY});
    CREATE TABLE sams PARTITION OF people FOR VALUES IN ('sam');
    CREATE TABLE others PARTITION OF people DEFAULT;
    CREATE TABLE logins (name text, login text GENERATED ALWAYS AS ({KEY}) STORED UNIQUE);
    INSERT INTO logins VALUES ('sam')"""


@pytest.fixture
def mixed(start_cluster, build):
    """Only node1 is upgraded, and it leads."""
    cluster = start_cluster(program="baton-0.4.0")
    cluster.psql(SCHEMA)
    install(cluster, 1, build / "baton")
    wait_until(lambda: cluster.switch_over(1), "node1 leads")
    wait_until(lambda: cluster.rows("SELECT login FROM logins") == [("sam",)], "all is mended")
    return cluster


@known_issue("A node of 0.4.0 misses rows that an upgraded primary put into a partition by a "
             "corrected pattern or comparison")
def test_an_old_replica_finds_a_row_in_its_partition(mixed):
    mixed.psql("INSERT INTO people VALUES ('sam')")
    mixed.wait_for_replicas()
    assert mixed.rows(f"SELECT {KEY} FROM people", 0) == [("am",)]
    with bug():
        assert mixed.rows(f"SELECT name FROM people WHERE {KEY} = 'am'", 0)


@known_issue("A node of 0.4.0 that leads again takes duplicates of a unique generated column that "
             "the upgrade has recomputed for a corrected pattern or comparison")
def test_an_old_primary_refuses_a_duplicate(mixed):
    wait_until(lambda: mixed.switch_over(0), "node0 leads again")
    with contextlib.suppress(psycopg.DatabaseError):
        mixed.rows("INSERT INTO logins VALUES ('sam') RETURNING name")
    with bug():
        assert mixed.rows("SELECT name FROM logins") == [("sam",)]
