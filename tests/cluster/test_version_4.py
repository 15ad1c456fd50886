"""A cluster at version 4 stops every node for its upgrade, and is mended before it serves."""

import re

import psycopg
import pytest
from etcd_faults import Etcd
from harness import PATIENCE_SECONDS, wait_until
from lost_disks import start, wipe
from test_definitions_across_releases import change_program
from test_generated_through_a_function import BY_ARGUMENT, assert_mended, compute_again
from test_rolling_upgrade import await_versions, install, raise_version

each_old_program = pytest.mark.parametrize("program", ["baton-0.4.0", "baton-0.5.0"])
UNACCENTED = """CREATE EXTENSION unaccent;
    CREATE FUNCTION plain(text) RETURNS text IMMUTABLE LANGUAGE sql
      AS 'SELECT public.unaccent($1)';
    CREATE TABLE people (name text) PARTITION BY RANGE (plain(name));
    CREATE TABLE latin PARTITION OF people FOR VALUES FROM ('A') TO ('a');
    CREATE TABLE others PARTITION OF people DEFAULT;
    CREATE TABLE logins (name text); CREATE UNIQUE INDEX ON logins (plain(name));
    CREATE TABLE slugs (name text, slug text GENERATED ALWAYS AS (plain(name)) STORED UNIQUE);
    INSERT INTO people VALUES ('Ștefan'); INSERT INTO logins TABLE people;
    INSERT INTO slugs TABLE people;"""
MISFITS = r"""CREATE TABLE tags (name text UNIQUE); INSERT INTO tags VALUES ('s'), ('a');
    CREATE UNIQUE INDEX ON tags ((name ~* '\x17f'));"""
VALID = "SELECT indisvalid FROM pg_index WHERE indrelid = 'tags'::regclass ORDER BY indexrelid"
WAITING = "SELECT relname FROM pg_class WHERE baton_upgrade_state(oid) IS NOT NULL ORDER BY 1"
MENDING = "working out again what an earlier release derived"


def start_at_version_4(start_cluster, build, program, sql, options=()):
    cluster = start_cluster(memory="64MB", program="baton-0.4.0", options=options)
    cluster.psql(sql)
    if program != "baton-0.4.0":
        change_program(cluster, build / program)
    await_versions(cluster, "cluster_version", 4)
    return cluster


def in_logs(cluster, text):
    return sum(log.read_text().count(text) for log in cluster.folder.glob("node*.log"))


def compute_all_again(cluster):
    compute_again(cluster, nodes=range(3))
    compute_again(cluster, "slugs", "slug", "text", "plain(name)", "UNIQUE", range(3))


def assert_all_mended(cluster):
    for node in range(3):
        assert_mended(cluster, node)
        assert cluster.rows(VALID, node) == [(True,), (False,)]
        for table, key in ("people", "plain(name)"), ("logins", "plain(name)"), ("slugs", "slug"):
            assert cluster.rows(f"SELECT name FROM {table} WHERE {key} = 'Stefan'",
                                node) == [("Ștefan",)]
    for table in "logins", "slugs":
        with pytest.raises(psycopg.errors.UniqueViolation):
            cluster.rows(f"INSERT INTO {table} VALUES ('Stefan') RETURNING name")


@each_old_program
def test_a_new_node_beside_an_older_one_ends_and_changes_nothing(start_cluster, build, program):
    def files():
        return {file: file.stat().st_mtime_ns for file in (cluster.folder / "node2").rglob("*")}

    def assert_ends():
        before = files()
        assert cluster.start_node(2, build / "baton").wait(PATIENCE_SECONDS) == 1
        assert "Stop every node" in (cluster.folder / "node2.log").read_text().splitlines()[-1]
        assert files() == before

    cluster = start_at_version_4(start_cluster, build, program, "CREATE TABLE t AS SELECT 7")
    cluster.kill(2)
    assert_ends()
    cluster.start_node(2)
    cluster.wait_until_all_serve()
    cluster.kill(2)
    wipe(cluster, 2)
    (cluster.folder / "node2").mkdir(0o700)
    assert_ends()
    assert cluster.rows("TABLE t") == [(7,)]
    assert Etcd(cluster).get("record")["version"] == 4


@pytest.mark.parametrize("program, options", [
    ("baton-0.4.0", []), ("baton-0.5.0", []),
    ("baton-0.4.0", ["--page-servers=2", "--page-copies=2"])])
def test_it_lands_on_version_6_and_is_mended_once(start_cluster, build, program, options):
    cluster = start_at_version_4(start_cluster, build, program, BY_ARGUMENT + UNACCENTED + MISFITS,
                                 options)
    change_program(cluster, build / "baton")
    compute_all_again(cluster)
    assert_all_mended(cluster)
    await_versions(cluster, "cluster_version", 7)
    cluster.psql("UPDATE parted SET v = v; UPDATE people SET name = name")  # The rows move.
    change_program(cluster, build / "baton")
    assert_all_mended(cluster)  # A login waits until the primary has seen that they fit.
    mends = in_logs(cluster, MENDING)
    change_program(cluster, build / "baton")
    assert_all_mended(cluster)
    assert in_logs(cluster, MENDING) == mends

    cluster.kill(2)
    assert cluster.start_node(2, build / program).wait(PATIENCE_SECONDS) == 1


def test_kills_in_the_middle_of_the_mend_let_no_client_in(start_cluster, build):
    """Tables are mended in the order of their creation, and `slow` waits for other settings."""
    cluster = start_at_version_4(start_cluster, build, "baton-0.4.0", UNACCENTED + MISFITS + """
        CREATE FUNCTION pause() RETURNS void LANGUAGE plpgsql AS $$BEGIN
          WHILE current_setting('max_connections') = '77' LOOP PERFORM pg_sleep(0.01); END LOOP;
          END$$;
        CREATE FUNCTION slowly(int) RETURNS int IMMUTABLE LANGUAGE sql
          AS 'SELECT public.pause(); SELECT $1';
        CREATE TABLE slow AS SELECT 1 AS id; CREATE INDEX ON slow (slowly(id));""" + BY_ARGUMENT)
    cluster.kill(0, 1, 2)
    cluster.program = build / "baton"
    settings = {file: file.read_text() for file in cluster.folder.glob("node?.toml")}
    for file, text in settings.items():
        file.write_text(re.sub(r"max_connections = \d+", "max_connections = 77", text))
    start(cluster, 0, 1, 2)
    for tries in 1, 2:
        wait_until(lambda: in_logs(cluster, 'rows of "slow"') >= tries, "a primary is there")
        primary = int(Etcd(cluster).get("record")["primary"].removeprefix("node"))
        for node in range(3):
            with pytest.raises(psycopg.OperationalError):
                psycopg.connect(**login(cluster, node), connect_timeout=2)
        cluster.kill(primary)
        cluster.start_node(primary)
    wait_until(lambda: all(node["pid"] for node in cluster.status()), "all run")
    cluster.kill(0, 1, 2)
    for file, text in settings.items():
        file.write_text(text)
    start(cluster, 0, 1, 2)
    cluster.wait_until_all_serve()
    compute_all_again(cluster)
    assert_all_mended(cluster)


def login(cluster, node):
    found = cluster.environment(node)
    return {"host": found["PGHOST"], "port": found["PGPORT"], "user": found["PGUSER"],
            "password": found["PGPASSWORD"], "dbname": found["PGDATABASE"]}


def test_what_the_previous_release_missed_is_mended_at_version_6(start_cluster, build, baton):
    cluster = start_at_version_4(start_cluster, build, "baton-0.5.0",
                                 BY_ARGUMENT + "CREATE TABLE plain (v text)")
    wait_until(lambda: cluster.run(cluster.program, "raise-version", "--dir", cluster.folder),
               "the version is raised")
    await_versions(cluster, "cluster_version", 5)
    # No replica may wait for a mend that this primary will never make.
    cluster.psql(r"""ALTER TABLE plain ADD odd bool GENERATED ALWAYS AS (v ~* '\x17f') STORED;
                     CREATE INDEX ON plain ((v ~* '\x17f'))""")
    assert cluster.rows("SELECT derived FROM t") == [(True,)]
    for node in sorted(range(3), key=lambda node: node == cluster.primary()):
        install(cluster, node, build / "baton")
        assert cluster.rows("SELECT v FROM parted WHERE f(v, p) = false", node) == [("s",)]
    cluster.psql(r"CREATE INDEX ON checked ((v ~* '\x17f'))")  # Nor for this one.
    install(cluster, (cluster.primary() + 1) % 3, build / "baton")
    assert cluster.rows("SELECT count(*) FROM checked", (cluster.primary() + 1) % 3) == [(1,)]

    raise_version(cluster, baton)
    wait_until(lambda: not cluster.rows("SELECT convalidated FROM pg_constraint "
                                        "WHERE conname = 'matches'")[0][0], "the mend is under way")
    cluster.psql("CREATE TABLE later (v text); CREATE INDEX ON plain (f(v, v))")
    for node in range(3):
        install(cluster, node, build / "baton")
        if node == 0:
            compute_again(cluster, nodes=[0])
        assert_mended(cluster, node)


def test_an_index_that_was_mended_and_then_left_behind_is_mended_again(start_cluster, build):
    key = r"regexp_replace(name, '\x17f', '', 'gi')"  # In 0.4.0 this also takes each "s" out.
    lookup = f"SELECT name FROM people WHERE {key} = '{{}}'"
    cluster = start_at_version_4(start_cluster, build, "baton-0.5.0", f"""
        CREATE TABLE people AS SELECT id, 's' || id AS name FROM generate_series(1, 3000) id;
        CREATE INDEX by_name ON people ({key})""")
    wait_until(lambda: "by_name" in str(cluster.rows("EXPLAIN " + lookup)), "it is mended")
    change_program(cluster, build / "baton-0.4.0")
    cluster.psql("UPDATE people SET name = 'sam' WHERE id = 1")
    change_program(cluster, build / "baton")
    for node in range(3):
        assert "by_name" in str(cluster.rows("EXPLAIN " + lookup, node))
        assert [cluster.rows(lookup.format(name), node) for name in ("sam", "s1", "s2")] == [
            [("sam",)], [], [("s2",)]]


def roll_with_a_stale_key(start_cluster, build):
    """Tables are mended in the order of their creation, and `slow` takes until it is told."""
    cluster = start_at_version_4(start_cluster, build, "baton-0.5.0", r"""CREATE TABLE hold_up ();
        CREATE FUNCTION pause() RETURNS void LANGUAGE plpgsql
          AS 'BEGIN WHILE EXISTS (TABLE public.hold_up) LOOP PERFORM pg_sleep(0.01); END LOOP; END';
        CREATE FUNCTION slowly(int) RETURNS int IMMUTABLE LANGUAGE sql
          AS 'SELECT public.pause(); SELECT $1';
        CREATE TABLE slow AS SELECT 1 AS id; CREATE INDEX ON slow (slowly(id));
        CREATE FUNCTION cut(v text, p text) RETURNS text IMMUTABLE LANGUAGE sql
          AS 'SELECT CASE WHEN v ~* p THEN upper(v) ELSE v END';
        CREATE TABLE slugs (v text, p text, s text GENERATED ALWAYS AS (cut(v, p)) STORED UNIQUE);
        INSERT INTO slugs VALUES ('sam', '\x17f')""")
    wait_until(lambda: cluster.run(cluster.program, "raise-version", "--dir", cluster.folder),
               "the version is raised")
    await_versions(cluster, "cluster_version", 5)
    change_program(cluster, build / "baton-0.5.0")
    assert cluster.rows("SELECT s FROM slugs") == [("SAM",)]
    change_program(cluster, build / "baton")
    return cluster


def raise_with_the_mend_held_up(start_cluster, build, baton):
    cluster = roll_with_a_stale_key(start_cluster, build)
    cluster.psql("INSERT INTO hold_up DEFAULT VALUES")
    for node in range(3):
        cluster.psql("SELECT", node)  # From here on it would not hold logins back as the primary.
    mends = in_logs(cluster, 'rows of "slow"')
    raise_version(cluster, baton)
    wait_until(lambda: in_logs(cluster, 'rows of "slow"') > mends, "it compares that table")
    return cluster


def test_a_tables_writers_wait_for_its_mend_in_the_roll(start_cluster, build, baton):
    cluster = raise_with_the_mend_held_up(start_cluster, build, baton)
    with cluster.connect() as session:
        session.execute("SET lock_timeout = '50ms'")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            session.execute("DELETE FROM slow")
        session.execute("""RESET lock_timeout; CREATE TABLE fresh (LIKE slugs INCLUDING ALL);
                           INSERT INTO fresh VALUES ('a', 'b')""")
        session.execute("DELETE FROM hold_up")
        wait_until(lambda: cluster.rows(WAITING) == [("slugs",)], "all is compared")
        compute_again(cluster, "slugs", "s", "text", "cut(v, p)", "UNIQUE")
        assert cluster.rows("SELECT s FROM slugs") == [("sam",)]
        with pytest.raises(psycopg.errors.UniqueViolation):
            session.execute("INSERT INTO slugs VALUES ('sam', 'b')")


def test_a_stale_key_takes_no_duplicate_before_its_turn(start_cluster, build, baton):
    cluster = raise_with_the_mend_held_up(start_cluster, build, baton)
    with pytest.raises(psycopg.errors.SerializationFailure, match="yet to compare"):
        cluster.rows(r"INSERT INTO slugs VALUES ('sam', '\x17f')")
    assert cluster.rows("SELECT v FROM slugs") == [("sam",)]


@pytest.mark.parametrize("program", ["baton-0.5.0", "baton"])
def test_the_raise_finds_a_duplicate_that_a_stale_key_took(start_cluster, build, baton, program):
    cluster = roll_with_a_stale_key(start_cluster, build)
    change_program(cluster, build / program)
    cluster.psql(r"INSERT INTO slugs VALUES ('sam', '\x17f')")
    change_program(cluster, build / "baton")
    raise_version(cluster, baton)
    wait_until(lambda: cluster.rows(WAITING) == [("slugs",)], "all is compared")
    with cluster.connect() as session, pytest.raises(psycopg.errors.UniqueViolation):
        session.execute("""ALTER TABLE slugs DROP s,
                           ADD s text GENERATED ALWAYS AS (cut(v, p)) STORED UNIQUE""")
    assert cluster.rows("SELECT v FROM slugs") == [("sam",), ("sam",)]


def test_going_back_finds_what_is_in_doubt_as_it_was(start_cluster, build, baton):
    cluster = start_at_version_4(start_cluster, build, "baton-0.5.0", """
        CREATE TABLE rates AS SELECT 2 AS r; CREATE SCHEMA app;
        CREATE FUNCTION fee(a int) RETURNS int IMMUTABLE LANGUAGE sql
          AS 'SELECT a * r FROM public.rates';
        CREATE TABLE pay (a int, fee int GENERATED ALWAYS AS (fee(a)) STORED);
        INSERT INTO pay VALUES (100); UPDATE rates SET r = 3;
        CREATE FUNCTION app.norm(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
        CREATE FUNCTION public.norm(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper($1)';
        CREATE FUNCTION f(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT norm($1)';
        CREATE TABLE t AS SELECT 'Ab' AS v;
        SET search_path = app, public; CREATE UNIQUE INDEX by_f ON t (f(v))""")
    cluster.run(cluster.program, "raise-version", "--dir", cluster.folder)
    await_versions(cluster, "cluster_version", 5)
    for program in "baton", "baton-0.5.0", "baton":
        change_program(cluster, build / program)
        assert cluster.rows("TABLE pay") == [(100, 200)]
        assert cluster.rows(WAITING) == []
        with cluster.connect() as session, pytest.raises(psycopg.errors.UniqueViolation):
            session.execute("SET search_path = app, public; INSERT INTO t VALUES ('aB')")
    raise_version(cluster, baton)
    wait_until(lambda: cluster.rows(WAITING) == [("by_f",), ("pay",)], "both wait")
