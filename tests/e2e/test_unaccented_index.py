"""The previous release left some accents in the keys of such an index."""

from harness import wait_until

SEARCH = "SELECT id FROM person WHERE plain(name) = 'Nguyen'"


def test_the_upgrade_rebuilds_it(start_cluster, build):
    node = start_cluster(replicas=0, program="baton-0.4.0")
    node.psql("""CREATE EXTENSION unaccent;
        CREATE FUNCTION plain(text) RETURNS text IMMUTABLE LANGUAGE sql
          AS 'SELECT public.unaccent($1)';
        CREATE TABLE person AS SELECT id, id::text AS name FROM generate_series(1, 3000) id;
        INSERT INTO person VALUES (0, 'Nguy' || chr(7877) || 'n');
        CREATE INDEX by_name ON person (plain(name))""")
    assert node.rows(SEARCH) == []
    node.stop()
    node.program = build / "baton"
    node.start()
    wait_until(lambda: "by_name" in node.psql(f"EXPLAIN {SEARCH}"), "the index is used again")
    assert node.rows(SEARCH) == [(0,)]
