"""Keys that the releases work out differently, while the lead passes between them."""

import psycopg
import pytest
from harness import wait_until
from test_rolling_upgrade import install

KEY = r"regexp_replace(name, '\x17f', '', 'gi')"  # In 0.4.0 this also takes each "s" out.
LOGINS = f"CREATE TABLE logins (name text); CREATE UNIQUE INDEX ON logins ({KEY});"
LOOKUP = f"SELECT name FROM people WHERE {KEY} = '{{}}'"


def start_mixed(start_cluster, build, schema):
    """Only node0, which leads, has yet to be upgraded."""
    cluster = start_cluster(program="baton-0.4.0")
    cluster.psql(schema)
    for node in 2, 1:
        install(cluster, node, build / "baton")
    return cluster


def lead(cluster, node):
    wait_until(lambda: cluster.switch_over(node), f"node{node} leads")


def test_no_node_reads_an_index_that_the_old_primary_left_behind(start_cluster, build):
    cluster = start_mixed(start_cluster, build, LOGINS + f"""
        CREATE TABLE people AS SELECT id, 'n' || id AS name FROM generate_series(1, 3000) id;
        CREATE INDEX by_name ON people ({KEY})""")

    def is_right_by_index(node, name, former):
        plan = str(cluster.rows("EXPLAIN " + LOOKUP.format(name), node))
        assert cluster.rows(LOOKUP.format(name), node) == [(name,)]
        assert cluster.rows(LOOKUP.format(former), node) == []
        return "by_name" in plan

    lead(cluster, 1)
    wait_until(lambda: is_right_by_index(1, "n1", "new"), "node1 has mended the index")
    lead(cluster, 0)
    cluster.rows("UPDATE people SET name = 'new' WHERE id = 1 RETURNING id", 0)
    cluster.wait_for_replicas()
    assert not any(is_right_by_index(node, "new", "n1") for node in (1, 2))
    lead(cluster, 1)
    wait_until(lambda: is_right_by_index(1, "new", "n1"), "node1 has mended it again")


def test_writers_wait_for_the_mend(start_cluster, build):
    """Such tables are mended in the order of their creation, and `large` takes until it is told."""
    cluster = start_mixed(start_cluster, build, """CREATE TABLE hold_up ();
        CREATE FUNCTION pause() RETURNS void LANGUAGE plpgsql
          AS 'BEGIN WHILE EXISTS (TABLE public.hold_up) LOOP PERFORM pg_sleep(0.01); END LOOP; END';
        CREATE FUNCTION slowly(int) RETURNS int IMMUTABLE LANGUAGE sql
          AS 'SELECT public.pause(); SELECT $1';
        CREATE TABLE large AS SELECT 1 AS id;
        CREATE INDEX ON large ((slowly(id)::text ~ 'é'));
        CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 2';
        CREATE TABLE events (id int); CREATE INDEX ON events (twice(id));""" + LOGINS + f"""
        CREATE TABLE slugs (name text, slug text GENERATED ALWAYS AS ({KEY}) STORED UNIQUE);
        CREATE TABLE tags (name text); CREATE INDEX ON tags ({KEY});
        CREATE TABLE whole (name text) PARTITION BY LIST (name);
        CREATE TABLE part PARTITION OF whole DEFAULT; CREATE UNIQUE INDEX ON part ({KEY})""")
    inserts = [f"INSERT INTO {table} VALUES ('sam')" for table in ("logins", "slugs", "whole")]
    cluster.psql(";".join([*inserts, "INSERT INTO hold_up DEFAULT VALUES"]))
    with cluster.connect(1) as session, cluster.connect(1) as other:
        lead(cluster, 1)
        session.execute("SET lock_timeout = '50ms'")
        for sql in *inserts, "DELETE FROM logins":
            with pytest.raises(psycopg.errors.LockNotAvailable):
                session.execute(sql)
        with (pytest.raises(psycopg.errors.LockNotAvailable),
              session.cursor().copy("COPY logins FROM STDIN") as copy):
            copy.write_row(["sam"])
        session.execute("""RESET lock_timeout; CREATE TABLE fresh (LIKE slugs INCLUDING ALL);
                           INSERT INTO fresh VALUES ('a')""")
        # The mend wants this table too, but must not wait for it first.
        other.execute("BEGIN; INSERT INTO events VALUES (1)")
        session.execute("DELETE FROM hold_up")

        def is_refused(sql):
            with pytest.raises(psycopg.DatabaseError) as error:
                session.execute(sql)
            return error.value.sqlstate == "23505"

        wait_until(lambda: all(map(is_refused, inserts)), "the tables are mended")
        other.execute("COMMIT; INSERT INTO hold_up DEFAULT VALUES")
    with cluster.connect(2) as session, pytest.raises(psycopg.errors.LockNotAvailable):
        lead(cluster, 2)
        session.execute("SET lock_timeout = '50ms'; INSERT INTO tags VALUES ('a')")
