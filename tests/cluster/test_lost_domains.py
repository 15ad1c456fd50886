"""The upgrade gives partitions the domains that the previous release left out."""

import psycopg
import pytest
from harness import wait_until
from test_rolling_upgrade import install

DAMAGE = """
    CREATE DOMAIN cents AS bigint CONSTRAINT positive CHECK (VALUE > 0);
    CREATE TABLE entry (id int, amount cents) PARTITION BY RANGE (id);
    CREATE TABLE middle PARTITION OF entry DEFAULT PARTITION BY RANGE (id);
    CREATE TABLE leaf PARTITION OF middle DEFAULT;
    INSERT INTO entry VALUES (1, -500);
    CREATE TABLE plain (id int, amount bigint) PARTITION BY RANGE (id);
    CREATE TABLE stricter (id int, amount cents);
    ALTER TABLE plain ATTACH PARTITION stricter DEFAULT"""
HOLDERS = "SELECT attrelid::regclass::text FROM pg_attribute WHERE atttypid = 'cents'::regtype"


def test_partitions_get_the_domains_of_their_table(start_cluster, build):
    cluster = start_cluster(program="baton-previous")
    cluster.psql(DAMAGE)
    primary = cluster.primary()
    for node in sorted(range(3), key=lambda node: node == primary):
        install(cluster, node, build / "baton")
    wait_until(lambda: sorted(cluster.rows(HOLDERS)) == [("entry",), ("leaf",), ("middle",)],
               "the partitions have their tables' types")
    with cluster.connect() as session:
        for refused in ("INSERT INTO leaf VALUES (2, -1)", "INSERT INTO plain VALUES (2, -1)",
                        "ALTER DOMAIN cents VALIDATE CONSTRAINT positive"):
            with pytest.raises(psycopg.errors.CheckViolation):
                session.execute(refused)
    assert cluster.rows("TABLE entry") == [(1, -500)]
