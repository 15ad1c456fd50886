"""What release 0.4.0's mistakes with domains and composites left in its catalog."""

import psycopg
import pytest
from test_definitions_across_releases import change_program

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
    cluster = start_cluster(program="baton-0.4.0")
    cluster.psql(DAMAGE)
    change_program(cluster, build / "baton")
    assert sorted(cluster.rows(HOLDERS)) == [("entry",), ("leaf",), ("middle",)]
    with cluster.connect() as session:
        for refused in ("INSERT INTO leaf VALUES (2, -1)", "INSERT INTO plain VALUES (2, -1)",
                        "ALTER DOMAIN cents VALIDATE CONSTRAINT positive"):
            with pytest.raises(psycopg.errors.CheckViolation):
                session.execute(refused)
    assert cluster.rows("TABLE entry") == [(1, -500)]


def test_a_view_of_a_split_composite_column_still_works(start_cluster, build):
    cluster = start_cluster(replicas=0, program="baton-0.4.0")
    cluster.psql("""
        CREATE TYPE place AS (city text, zip int);
        CREATE FUNCTION quote() RETURNS TABLE (dest place, fee int) LANGUAGE sql
          AS $$SELECT ROW('Oslo', 150)::place, 7$$;
        CREATE VIEW quoted AS SELECT * FROM quote() WHERE zip > 0""")
    cluster.stop()
    cluster.program = build / "baton"
    cluster.start()
    cluster.psql("CREATE VIEW restored AS " + cluster.psql("SELECT pg_get_viewdef('quoted')"))
    assert cluster.rows("TABLE quoted UNION ALL TABLE restored") == [("Oslo", 150, 7)] * 2
