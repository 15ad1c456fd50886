"""`unaccent` knows more letters than in 0.4.0, but only once the cluster's version is raised."""

import psycopg
import pytest
from harness import wait_until
from test_corrected_keys_in_a_roll import lead, start_mixed
from test_rolling_upgrade import install, raise_version

PLAIN = """CREATE EXTENSION unaccent;
    CREATE FUNCTION plain(text) RETURNS text IMMUTABLE LANGUAGE sql
      AS 'SELECT public.unaccent($1)';"""
TABLES = """CREATE TABLE people (name text) PARTITION BY RANGE (plain(name));
    CREATE TABLE latin PARTITION OF people FOR VALUES FROM ('A') TO ('a');
    CREATE TABLE others PARTITION OF people DEFAULT;
    CREATE TABLE logins (name text); CREATE UNIQUE INDEX ON logins (plain(name));
    CREATE TABLE slugs (name text, slug text GENERATED ALWAYS AS (plain(name)) STORED UNIQUE);"""
EVERY_LETTER = """SELECT md5(string_agg(unaccent(chr(n)), ' ' ORDER BY n))
    FROM generate_series(1, 131071) n WHERE n NOT BETWEEN 55296 AND 57343"""


def assert_all_agree(cluster):
    for table in "logins", "slugs":
        with pytest.raises(psycopg.errors.UniqueViolation):
            cluster.rows(f"INSERT INTO {table} VALUES ('Ștefan') RETURNING name")
    cluster.wait_for_replicas()
    for node in range(3):
        for table, key in ("people", "plain(name)"), ("logins", "plain(name)"), ("slugs", "slug"):
            lookup = f"SELECT name FROM {table} WHERE {key} = plain('Ștefan')"
            assert cluster.rows(lookup, node) == [("Ștefan",)]


@pytest.mark.parametrize("is_old", [True, False], ids=["old schema", "new schema"])
def test_both_releases_derive_the_same(start_cluster, build, baton, is_old):
    cluster = start_mixed(start_cluster, build, PLAIN + TABLES if is_old else "SELECT")
    lead(cluster, 1)
    if not is_old:
        cluster.psql(PLAIN + TABLES)
    for table in "people", "logins", "slugs":
        cluster.psql(f"INSERT INTO {table} VALUES ('Ștefan')")
    assert_all_agree(cluster)
    assert cluster.rows(EVERY_LETTER, 0) == cluster.rows(EVERY_LETTER, 1)
    lead(cluster, 0)
    cluster.psql("INSERT INTO logins VALUES ('bo')")
    assert_all_agree(cluster)

    install(cluster, 0, build / "baton")
    raise_version(cluster, baton, 5)
    wait_until(lambda: cluster.rows("SELECT unaccent('Ș')") == [("S",)], "it knows more letters")
    assert_all_agree(cluster)


def test_the_function_and_what_it_derived_change_at_once(start_cluster, build, baton):
    cluster = start_cluster(replicas=3, program="baton-0.4.0")
    cluster.psql(PLAIN + TABLES + """INSERT INTO slugs VALUES ('Ștefan');
        CREATE TABLE hold_up (); CREATE TABLE large AS SELECT 1 AS id;
        CREATE FUNCTION pause() RETURNS void LANGUAGE plpgsql
          AS 'BEGIN WHILE EXISTS (TABLE public.hold_up) LOOP PERFORM pg_sleep(0.01); END LOOP; END';
        CREATE FUNCTION slowly(int) RETURNS int IMMUTABLE LANGUAGE sql
          AS 'SELECT public.pause(); SELECT $1';
        CREATE INDEX ON large (slowly(id)); INSERT INTO hold_up DEFAULT VALUES""")
    for node in 3, 2, 1, 0:
        install(cluster, node, build / "baton")
    raise_version(cluster, baton, 5)
    both = "SELECT slug, plain('Ștefan') FROM slugs"
    with cluster.connect(3) as reader, cluster.connect(cluster.primary()) as writer:
        cluster.psql("""CREATE TABLE late (LIKE slugs INCLUDING ALL);
            INSERT INTO late VALUES ('Ștefan'); INSERT INTO logins VALUES ('Ștefan');
            INSERT INTO people VALUES ('Ștefan')""")
        for session in reader, writer:
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM slugs")
        cluster.psql("DELETE FROM hold_up")

        def has_changed():
            (slug, plain), = cluster.rows(both, 3)
            assert slug == plain
            return slug == "Stefan"

        wait_until(has_changed, "the function has its new body")
        assert reader.execute(both).fetchall() == [("Ștefan", "Ștefan")]
        with pytest.raises(psycopg.errors.SerializationFailure):
            writer.execute("INSERT INTO logins VALUES ('Ștefan')")
    assert cluster.rows("SELECT slug FROM late") == [("Stefan",)]
    assert_all_agree(cluster)
