"""The upgrade compares what is stored with what is computed, wherever a function may be called."""

import psycopg
import pytest
from harness import wait_until
from test_definitions_across_releases import change_program

STRAIGHT = ["baton"]
each_route = pytest.mark.parametrize("route", [STRAIGHT, ["baton-0.5.0", "baton"]],
                                     ids=["straight", "through 0.5.0"])
# No text shows the pattern, which matches an "s" only in 0.4.0.
BY_ARGUMENT = """
    CREATE FUNCTION f(v text, p text) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT v ~* p';
    CREATE TABLE t (v text, p text, derived bool GENERATED ALWAYS AS (f(v, p)) STORED);
    CREATE TABLE indexed AS SELECT NULL::text AS v, '' AS p FROM generate_series(1, 3000);
    CREATE INDEX ON indexed (f(v, p));
    CREATE TABLE checked (v text, p text CONSTRAINT matches CHECK (f(v, p)));
    CREATE TABLE parted (v text, p text) PARTITION BY LIST (f(v, p));
    CREATE TABLE yes PARTITION OF parted FOR VALUES IN (true);
    CREATE TABLE no PARTITION OF parted FOR VALUES IN (false);""" + "".join(
    rf"INSERT INTO {table} VALUES ('s', '\x17f');"
    for table in ("t", "indexed", "checked", "parted"))


def upgraded(start_cluster, build, sql, route=STRAIGHT):
    node = start_cluster(replicas=0, program="baton-0.4.0")
    node.psql(sql)
    before = node.rows("SELECT derived FROM t WHERE v IS NOT NULL")
    for program in route:
        change_program(node, build / program)
    return node, before


def assert_mended(cluster, node=None):
    for table, key in ("t", "derived"), ("indexed", "f(v, p)"), ("parted", "f(v, p)"):
        assert cluster.rows(f"SELECT v FROM {table} WHERE {key} = false", node) == [("s",)], table
    assert "_idx" in str(cluster.rows("EXPLAIN SELECT FROM indexed WHERE f(v, p) = false", node))
    assert cluster.rows("SELECT convalidated FROM pg_constraint WHERE conname = 'matches'",
                        node) == [(False,)]


def assert_waits(cluster, sql, node=None):
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="awaits its upgrade"):
        cluster.rows(sql, node)


def compute_again(cluster, table="t", column="derived", kind="bool", expression="f(v, p)", key="",
                  nodes=(None,)):
    """As the operator does, since what a function gave is never overwritten for them."""
    for node in nodes:
        assert_waits(cluster, f"SELECT {column} FROM {table}", node)
    cluster.psql(f"""ALTER TABLE {table} DROP {column},
                     ADD {column} {kind} GENERATED ALWAYS AS ({expression}) STORED {key}""")


@each_route
def test_a_pattern_may_come_from_a_column(start_cluster, build, route):
    node, before = upgraded(start_cluster, build, BY_ARGUMENT, route)
    assert before == [(True,)]
    compute_again(node)
    assert_mended(node)


@each_route
def test_values_that_would_break_a_key_are_not_read(start_cluster, build, route):
    node, _ = upgraded(start_cluster, build, r"""
        CREATE TABLE t (v text, derived bool GENERATED ALWAYS AS (v ~* '\x17f') STORED UNIQUE);
        INSERT INTO t VALUES ('s'), ('a')""", route)
    assert_waits(node, "SELECT derived FROM t")
    assert_waits(node, "INSERT INTO t VALUES ('b')")
    node.psql("DELETE FROM t WHERE v = 'a'")
    change_program(node, build / "baton")
    assert node.rows("TABLE t") == [("s", False)]


@pytest.mark.parametrize("body", ["SELECT max(n) FROM public.rate", "SELECT pg_backend_pid() + 9"],
                         ids=["table", "session"])
def test_values_that_cannot_be_had_again_are_not_overwritten(start_cluster, build, body):
    node, before = upgraded(start_cluster, build, f"""CREATE TABLE rate AS SELECT 1 AS n;
        CREATE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE sql AS '{body}';
        CREATE TABLE t (v int, derived int GENERATED ALWAYS AS (f(v)) STORED);
        INSERT INTO t VALUES (1); UPDATE rate SET n = 2""")
    assert_waits(node, "SELECT derived FROM t")
    node.psql("ALTER TABLE t ALTER derived DROP EXPRESSION")
    assert node.rows("SELECT derived FROM t") == before


@each_route
@pytest.mark.parametrize("change", [
    "CREATE OR REPLACE FUNCTION g(v text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT v'",
    "DROP FUNCTION g; CREATE FUNCTION g(v text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT v'"],
    ids=["replaced", "made again"])
def test_what_a_former_function_gave_is_not_overwritten(start_cluster, build, route, change):
    node, before = upgraded(start_cluster, build, """
        CREATE FUNCTION g(v text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper(v)';
        CREATE FUNCTION f(v text) RETURNS text IMMUTABLE LANGUAGE sql
          AS $$SELECT regexp_replace(public.g(v), ' ', '')$$;
        CREATE TABLE t (v text, derived text GENERATED ALWAYS AS (f(v)) STORED);
        CREATE TABLE renewed (LIKE t INCLUDING ALL);
        INSERT INTO t VALUES ('a'); INSERT INTO renewed VALUES ('a');""" + change, route)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="UPDATE.*DROP EXPR"):
        node.rows("SELECT derived FROM t")
    node.psql("ALTER TABLE t ALTER derived DROP EXPRESSION; UPDATE renewed SET v = v")
    assert node.rows("SELECT derived FROM t") == before == [("A",)]
    change_program(node, build / "baton")
    wait_until(lambda: node.rows("SELECT baton_upgrade_state('renewed'::regclass)") == [(None,)],
               "the primary has looked again")
    assert node.rows("SELECT derived FROM renewed") == [("a",)]


@pytest.mark.parametrize("body, change", [
    ("regexp_replace(v::text, '-', '_')", "ALTER TYPE state RENAME VALUE 'in-work' TO 'open'"),
    ("regexp_replace(v::text, '-', '_') || user", ""),
    ("(v::text ~* '-')::text", "ALTER TYPE state RENAME VALUE 'in-work' TO 'open'")],
    ids=["label", "user", "match"])
def test_no_text_of_a_body_lets_values_be_overwritten(start_cluster, build, body, change):
    node, before = upgraded(start_cluster, build, f"""CREATE TYPE state AS ENUM ('in-work');
        CREATE FUNCTION f(v state) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT {body}$$;
        CREATE TABLE t (v state, derived text GENERATED ALWAYS AS (f(v)) STORED);
        CREATE ROLE app SUPERUSER; SET ROLE app; INSERT INTO t VALUES ('in-work'); {change}""")
    assert_waits(node, "SELECT derived FROM t")
    node.psql("ALTER TABLE t ALTER derived DROP EXPRESSION")
    assert node.rows("SELECT derived FROM t") == before


def test_what_no_correction_concerns_is_not_touched(start_cluster, build):
    node, before = upgraded(start_cluster, build, """
        CREATE TABLE t (v numeric, derived numeric(10, 1) GENERATED ALWAYS AS (v / 3) STORED);
        INSERT INTO t VALUES (100); ALTER TABLE t ALTER derived TYPE numeric(10, 4);
        CREATE FUNCTION is_own(v text) RETURNS bool STABLE LANGUAGE sql
          AS $$SELECT v ~* current_setting('app.x')$$;
        CREATE TABLE own (v text CHECK (is_own(v)) CHECK (v = current_setting('app.x')));
        SET app.x = 'a'; INSERT INTO own VALUES ('a')""")
    assert node.rows("SELECT derived FROM t") == before
    assert node.rows("SELECT conname FROM pg_constraint WHERE NOT convalidated") == []


@each_route
def test_an_index_that_no_known_path_explains_waits_for_reindex(start_cluster, build, route):
    node, _ = upgraded(start_cluster, build, """CREATE SCHEMA app;
        CREATE FUNCTION app.norm(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
        CREATE FUNCTION public.norm(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper($1)';
        CREATE FUNCTION f(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT norm($1)';
        CREATE TABLE t AS SELECT 'Ab' || n AS v, 0 AS derived FROM generate_series(1, 3000) n;
        SET search_path = app, public; CREATE UNIQUE INDEX ON t (f(v))""", route)
    assert node.rows("SELECT v FROM t WHERE f(v) = 'AB1'") == [("Ab1",)]
    assert_waits(node, "INSERT INTO t VALUES ('aB1')")
    with node.connect() as session, pytest.raises(psycopg.errors.UniqueViolation):
        session.execute("SET search_path = app, public; REINDEX TABLE t")
        session.execute("INSERT INTO t VALUES ('aB1')")


@pytest.mark.parametrize("kind, body, value", [
    ("text", r"v ~* '\x17f'", "'s'"), ("price", "v = ROW(0, 'EUR')", "'(0,EUR)'")],
    ids=["pattern", "composite"])
def test_all_that_it_derived_is_mended(start_cluster, build, kind, body, value):
    node, before = upgraded(start_cluster, build, f"""CREATE TYPE price AS (n numeric, unit text);
        CREATE FUNCTION f(v {kind}) RETURNS bool IMMUTABLE STRICT LANGUAGE sql AS $$SELECT {body}$$;
        CREATE TABLE t (v {kind}, derived bool GENERATED ALWAYS AS (f(v)) STORED);
        CREATE TABLE indexed AS SELECT NULL::{kind} AS v FROM generate_series(1, 3000);
        CREATE INDEX ON indexed (f(v));
        CREATE TABLE parted (v {kind}) PARTITION BY LIST (f(v));
        CREATE TABLE yes PARTITION OF parted FOR VALUES IN (true);
        CREATE TABLE no PARTITION OF parted FOR VALUES IN (false);
        INSERT INTO t VALUES ({value}); INSERT INTO indexed VALUES ({value});
        INSERT INTO parted VALUES ({value})""")
    now = node.rows("SELECT f(v) FROM t")
    assert now != before
    compute_again(node, expression="f(v)")
    for table, key in ("t", "derived"), ("indexed", "f(v)"), ("parted", "f(v)"):
        assert node.rows(f"SELECT count(*) FROM {table} WHERE {key} = {now[0][0]}") == [(1,)], table


def test_other_functions_values_are_kept(start_cluster, build):
    node, before = upgraded(start_cluster, build, """SET TimeZone = 'Asia/Tokyo';
        CREATE FUNCTION f(v timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT v::date';
        CREATE TABLE t (v timestamptz, derived date GENERATED ALWAYS AS (f(v)) STORED);
        INSERT INTO t VALUES ('2020-01-01 01:00')""")
    assert node.rows("SELECT derived FROM t") == before != node.rows("SELECT f(v) FROM t")


def test_a_sound_index_on_a_setting_is_not_rebuilt_with_other_keys(start_cluster, build):
    node, _ = upgraded(start_cluster, build, """SET app.pepper = 'secret';
        CREATE FUNCTION blind(e text) RETURNS text IMMUTABLE LANGUAGE sql
          AS $$SELECT regexp_replace(concat(e, current_setting('app.pepper', true)), ' ', '')$$;
        CREATE TABLE t AS SELECT n || '@x' AS v, 0 AS derived FROM generate_series(1, 3000) n;
        CREATE UNIQUE INDEX ON t (blind(v))""")
    change_program(node, build / "baton")  # Nor by a later try.
    with node.connect() as session:
        session.execute("SET app.pepper = 'secret'")
        assert session.execute("SELECT v FROM t WHERE blind(v) = '7@xsecret'").fetchall() == [
            ("7@x",)]
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
            session.execute("INSERT INTO t VALUES ('7@x')")
        session.execute("REINDEX TABLE t")
        with pytest.raises(psycopg.errors.UniqueViolation):
            session.execute("INSERT INTO t VALUES ('7@x')")


@pytest.mark.parametrize("body, change", [
    ("SELECT a FROM public.known", "REFRESH MATERIALIZED VIEW known WITH NO DATA"),
    ("SELECT public.fetch_once(a)", "INSERT INTO switch VALUES ('gone')")],
    ids=["55000", "34000"])
def test_no_error_of_a_function_keeps_logins_out(start_cluster, build, body, change):
    node, _ = upgraded(start_cluster, build, f"""CREATE MATERIALIZED VIEW known AS SELECT 1 AS a;
        CREATE TABLE switch (name text);
        CREATE FUNCTION fetch_once(a int) RETURNS int LANGUAGE plpgsql AS $$
          DECLARE c refcursor := (SELECT name FROM public.switch);
          BEGIN IF c IS NOT NULL THEN CLOSE c; END IF; RETURN a; END$$;
        CREATE FUNCTION f(a int) RETURNS int IMMUTABLE LANGUAGE sql AS '{body}';
        CREATE TABLE t (v int CHECK (f(v) > 0), derived int GENERATED ALWAYS AS (f(v)) STORED);
        CREATE INDEX ON t (f(v));
        CREATE TABLE parted (v int) PARTITION BY LIST (f(v));
        CREATE TABLE one PARTITION OF parted FOR VALUES IN (1);
        INSERT INTO t VALUES (1); INSERT INTO parted VALUES (1); {change}""")
    assert node.rows("SELECT t.v FROM t JOIN parted USING (v)") == [(1,)]
    assert_waits(node, "SELECT derived FROM t")


def test_a_function_that_writes_to_a_later_table_keeps_no_login_out(start_cluster, build):
    node, before = upgraded(start_cluster, build, """
        CREATE FUNCTION note(v int) RETURNS int LANGUAGE plpgsql AS
          'BEGIN INSERT INTO public.seen VALUES (v) ON CONFLICT DO NOTHING; RETURN v; END';
        CREATE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT public.note($1)';
        CREATE FUNCTION g(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
        CREATE TABLE t (v int, derived int GENERATED ALWAYS AS (f(v)) STORED);
        CREATE INDEX ON t (f(v));
        CREATE TABLE seen (v int); CREATE UNIQUE INDEX ON seen (g(v)); INSERT INTO t VALUES (1)""")
    assert node.rows("SELECT derived FROM t") == before == [(1,)]
