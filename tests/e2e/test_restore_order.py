"""A restore makes each definition after all that it needs, and binds it to the same objects."""

import psycopg
import pytest
from test_dump_fidelity import assert_same
from test_dump_misfits import INVALID, copy_of, refusal, restore


def function(heading, body, options="IMMUTABLE"):
    language = "plpgsql" if body.startswith("BEGIN") else "sql"
    return f"CREATE OR REPLACE FUNCTION {heading} {options} LANGUAGE {language} AS $${body}$$;"


def forgiving(heading, value):
    return function(heading, f"BEGIN RETURN {value}; EXCEPTION WHEN OTHERS THEN RETURN -1; END")


TWICE = function("twice(int) RETURNS int", "SELECT 2 * $1")
OF_ROW = function("f(v int, r a DEFAULT NULL) RETURNS int", "SELECT 1")
ROWS = "CREATE TABLE t AS SELECT generate_series(1, 3000) AS n;"
LOOKUP = "SELECT n FROM {0}t WHERE {0}key(n) = 14"
# Each has its statements, and a query that must give the same afterwards.
SCHEMAS = {
    "a plain name in a body": (
        TWICE + forgiving("key(int) RETURNS int", "twice($1)") + ROWS
        + "CREATE UNIQUE INDEX ON t (key(n)); ALTER TABLE t ADD CHECK (key(n) > 0);"
          "CREATE MATERIALIZED VIEW m AS SELECT key(1)", LOOKUP.format("")),
    "the owner's own search path": (
        "CREATE ROLE o; CREATE SCHEMA s AUTHORIZATION o; ALTER ROLE o SET search_path = s;"
        "SET ROLE o; SET search_path = s;" + TWICE + forgiving("key(int) RETURNS int", "twice($1)")
        + ROWS + "CREATE UNIQUE INDEX ON t (key(n)); CREATE MATERIALIZED VIEW m AS SELECT key(1);"
        "CREATE DOMAIN d AS int CHECK (key(VALUE) > 0); CREATE TABLE u AS SELECT 1::d;"
        + function("every() RETURNS SETOF t", "TABLE s.t"), "TABLE s.m"),
    "grants that an index needs": (
        "CREATE ROLE o; CREATE ROLE g ROLE o; CREATE SCHEMA s; CREATE VIEW s.v AS SELECT 2 AS k;"
        "GRANT USAGE ON SCHEMA s TO PUBLIC; GRANT SELECT ON s.v TO g;" + ROWS
        + forgiving("key(int) RETURNS int", "$1 * (TABLE s.v)")
        + "ALTER TABLE t OWNER TO o; CREATE UNIQUE INDEX ON t (key(n))", LOOKUP.format("")),
    "a function of a row type": (
        "CREATE TABLE a (x int);" + function("f(numeric) RETURNS int", "SELECT 2") + OF_ROW
        + """CREATE TABLE b (v int, d int DEFAULT f(1), g int GENERATED ALWAYS AS (f(v)) STORED);
             CREATE INDEX ON b (f(v)); CREATE TABLE p (v int) PARTITION BY LIST (f(v));
             CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1); INSERT INTO p VALUES (5)""",
        "INSERT INTO b VALUES (1) RETURNING *"),
    "a newer overload": (
        "CREATE DOMAIN d AS int;"
        + "".join(function(f"{heading} RETURNS text", "SELECT $1::text") for heading in [
            "f(a numeric)", "g(bpchar)", "h(VARIADIC numeric[])", "i(d)"])
        + """CREATE TABLE t (n int, k d, d text DEFAULT f(5),
                             g text GENERATED ALWAYS AS (f(a => n)) STORED);
             CREATE INDEX ON t (i(k));
             CREATE VIEW v AS SELECT f(1) a, g('long'::varchar) b, h(1, 2) c, i(1) e;"""
        + "".join(function(f"{heading} RETURNS text", "SELECT 'newer'") for heading in [
            "f(a int)", "g(varchar)", "h(int, int)", "i(text)"]),
        "WITH i AS (INSERT INTO t VALUES (1) RETURNING *) SELECT * FROM i, v"),
    "an overload that needs a later view": (
        "CREATE VIEW caller AS SELECT 0 AS n; CREATE VIEW a AS SELECT 1;"
        + function("f(numeric) RETURNS int", "SELECT 2") + OF_ROW
        + "CREATE OR REPLACE VIEW caller AS SELECT f(1) AS n", "TABLE caller"),
    "an overload in a unique index": (
        function("f(varchar, numeric) RETURNS int", "SELECT 1")
        + function("f(int) RETURNS int", "SELECT 2")
        + """CREATE TABLE t AS SELECT 'a'::varchar(5) AS a, 1.5 AS n;
             CREATE UNIQUE INDEX ON t (f(a, n)) WHERE f(a, n) > 0""",
        "INSERT INTO t TABLE t ON CONFLICT (f(a, n)) WHERE f(a, n) > 0 DO NOTHING RETURNING a"),
    "an index that reads a partitioned table": (
        TWICE + ROWS + """CREATE TABLE p (a int) PARTITION BY LIST (twice(a));
                          CREATE TABLE p1 PARTITION OF p DEFAULT; INSERT INTO p VALUES (2);"""
        + function("key(int) RETURNS int", "SELECT $1 * (TABLE public.p)")
        + "CREATE UNIQUE INDEX ON t (key(n))", LOOKUP.format("")),
    "circles": (
        "CREATE DOMAIN id AS bigint NOT NULL; CREATE VIEW v AS SELECT 1 AS n;"
        + function("next_id() RETURNS id", "SELECT 7::id")
        + function("compute() RETURNS SETOF v", "SELECT 2")
        + function("f(a int = 1, b int[] = ARRAY[1, 2]) RETURNS int", "SELECT a",
                   "SECURITY DEFINER")
        + """ALTER DOMAIN id SET DEFAULT next_id(); CREATE TABLE t (i id);
             CREATE OR REPLACE VIEW v AS SELECT n FROM compute()""",
        "INSERT INTO t DEFAULT VALUES RETURNING i, (TABLE v), f()"),
    "values that name objects": (
        "CREATE TABLE a (x int UNIQUE);" + OF_ROW + """CREATE INDEX late ON a (f(x));
        CREATE DOMAIN relation AS regclass; CREATE TYPE place AS (r relation[]);
        CREATE VIEW v AS SELECT 1;
        CREATE TABLE job AS SELECT 'v'::relation, ROW('{a_x_key}')::place, 'f'::regproc;
        CREATE TABLE known (r regclass, id int PRIMARY KEY); INSERT INTO known VALUES ('late', 1);
        CREATE TABLE child (id int REFERENCES known); INSERT INTO child VALUES (1)""",
        "SELECT job::text FROM job"),
    "materialized views behind functions": (
        function("total() RETURNS int", "SELECT 0")
        + "CREATE MATERIALIZED VIEW a AS SELECT total(); CREATE MATERIALIZED VIEW b AS SELECT 2;"
        + forgiving("total() RETURNS int", "(TABLE public.b)") + "REFRESH MATERIALIZED VIEW a;"
        + function("key(int) RETURNS int", "SELECT $1 * public.total()") + ROWS
        + "CREATE UNIQUE INDEX ON t (key(n)); ALTER TABLE t ADD CHECK (total() = 2)",
        LOOKUP.format("")),
    "a policy that reads a materialized view of its table": (
        """CREATE TABLE member AS SELECT 1 AS team; ALTER TABLE member ENABLE ROW LEVEL SECURITY;
        CREATE MATERIALIZED VIEW teams AS SELECT DISTINCT team FROM member;
        CREATE POLICY own ON member USING (team IN (SELECT team FROM teams))""",
        "SELECT * FROM member, teams"),
    "functions that are no longer immutable": (
        TWICE + function("key(int) RETURNS int", "SELECT $1") + ROWS
        + "CREATE INDEX ON t (key(n));"
          "ALTER TABLE t ADD g int GENERATED ALWAYS AS (twice(n)) STORED;"
          "ALTER FUNCTION key STABLE; ALTER FUNCTION twice VOLATILE", LOOKUP.format("")),
    "a check with the name of the parent's key": ("""
        CREATE TABLE known (id int PRIMARY KEY); CREATE TABLE p (id int) PARTITION BY LIST (id);
        CREATE TABLE p1 PARTITION OF p (CONSTRAINT same CHECK (id > 0)) DEFAULT;
        ALTER TABLE p ADD CONSTRAINT same FOREIGN KEY (id) REFERENCES known""", "TABLE p"),
    "a schema named index": (
        "CREATE ROLE r; CREATE SCHEMA index; CREATE VIEW index.v AS SELECT 1;"
        "GRANT SELECT ON index.v TO r", "TABLE index.v"),
    "no public schema": ("DROP SCHEMA public", "SELECT to_regnamespace('public')"),
    "grants on an extension": (
        "CREATE EXTENSION pgcrypto; CREATE ROLE r; GRANT ALL ON FUNCTION digest(text, text) TO r;"
        "REVOKE ALL ON FUNCTION digest(text, text) FROM PUBLIC",
        "SELECT has_function_privilege('public', 'digest(text, text)'::regprocedure, 'EXECUTE')"),
}
NOT_IN_OLDER_DUMPS = {"a newer overload", "circles", "no public schema", "grants on an extension"}


@pytest.mark.parametrize("name", SCHEMAS)
def test_it_comes_back(standalone, start_cluster, baton, tmp_path, name):
    statements, probe = SCHEMAS[name]
    standalone.psql(statements)
    target = copy_of(standalone, start_cluster, baton, tmp_path / "dump")
    assert_same(standalone, target)
    assert target.rows(INVALID) == []
    assert target.rows(probe) == standalone.rows(probe)


@pytest.mark.parametrize("name", sorted(SCHEMAS.keys() - NOT_IN_OLDER_DUMPS))
def test_it_comes_back_from_a_dump_by_the_previous_release(start_cluster, standalone, baton,
                                                           tmp_path, name):
    statements, probe = SCHEMAS[name]
    source = start_cluster(replicas=0, program="baton-0.4.0")
    source.psql(statements)
    source.run(source.program, "dump", "-f", tmp_path / "dump")
    assert "warning" not in restore(baton, standalone, tmp_path / "dump")
    assert standalone.rows(probe) == source.rows(probe)


@pytest.mark.parametrize("rule", ["ALTER TABLE t ADD CHECK (fits(n))",
                                  "CREATE INDEX ON t (fits(n))",
                                  "ALTER DOMAIN d ADD CHECK (fits(VALUE))"])
def test_rows_for_which_a_function_now_raises_are_restored(standalone, start_cluster, baton,
                                                           tmp_path, rule):
    standalone.psql(
        "CREATE DOMAIN d AS int; CREATE TABLE t AS SELECT 1::d AS n; CREATE TABLE banned (n int);"
        + function("fits(int) RETURNS bool", "BEGIN IF $1 IN (TABLE public.banned) THEN "
                                             "RAISE 'banned'; END IF; RETURN true; END")
        + f"{rule}; INSERT INTO banned VALUES (1)")
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    target = start_cluster(replicas=0)
    assert "valid" in restore(baton, target, tmp_path / "dump").lower()
    assert refusal(target, "INSERT INTO t VALUES (1)") is psycopg.errors.RaiseException
    assert target.rows("DELETE FROM t RETURNING n") == [(1,)]


def test_views_and_checks_use_the_restorers_time_zone(standalone, start_cluster, baton, tmp_path):
    standalone.psql("""
        SET TimeZone = 'Asia/Tokyo';
        CREATE TABLE t (at timestamptz CHECK (at::date = '2026-01-02')
                                       CHECK (at = '2026-01-02 03:00')) PARTITION BY LIST (at);
        CREATE TABLE t1 PARTITION OF t FOR VALUES IN ('2026-01-02 03:00');
        INSERT INTO t VALUES ('2026-01-02 03:00');
        CREATE MATERIALIZED VIEW m AS SELECT at::date FROM t""")
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    target = start_cluster(replicas=0)
    done = baton("restore", "-f", tmp_path / "dump", env={
        **target.environment(), "PGTZ": "Asia/Tokyo", "PGDATESTYLE": "SQL, DMY"})
    assert done.returncode == 0, done.stderr
    assert_same(standalone, target)


@pytest.mark.parametrize("restorers_zone, day", [(None, "2026-01-02"), ("UTC", "2026-01-01")])
def test_functions_run_with_their_tables_owners_settings(standalone, start_cluster, baton, tmp_path,
                                                         restorers_zone, day):
    standalone.psql(function("key(timestamptz) RETURNS text", """
        SELECT coalesce(current_setting('app.tag', true), 'none') || ' ' || $1::date""") + """
        CREATE ROLE east; ALTER ROLE east SET TimeZone = 'Asia/Tokyo';
        ALTER ROLE east IN DATABASE baton SET app.tag = 'east';
        ALTER ROLE east SET statement_timeout = 1; CREATE ROLE west""")
    for owner, settings in [("west", ""),
                            ("east", "SET TimeZone = 'Asia/Tokyo'; SET app.tag = 'east';")]:
        standalone.psql(settings + f"""
            CREATE TABLE {owner} AS SELECT timestamptz '2026-01-01 18:00+0' AS at;
            CREATE UNIQUE INDEX ON {owner} (key(at));
            CREATE MATERIALIZED VIEW of_{owner} AS SELECT key(at) FROM {owner};
            ALTER TABLE {owner} OWNER TO {owner}; ALTER TABLE of_{owner} OWNER TO {owner}""")
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    target = start_cluster(replicas=0)
    done = baton("restore", "-f", tmp_path / "dump",
                 env=target.environment() | ({"PGTZ": restorers_zone} if restorers_zone else {}))
    assert done.returncode == 0, done.stderr
    assert target.rows("TABLE of_east UNION ALL TABLE of_west") == [
        (f"east {day}",), ("none 2026-01-01",)]
    for table, settings in ("west", ""), ("east", "SET app.tag = 'east';"):
        assert refusal(target, settings + f"INSERT INTO {table} VALUES ("
                       f"'{day if table == 'east' else '2026-01-01'} 12:00+0')"
                       ) is psycopg.errors.UniqueViolation


def test_a_dump_without_rows_fills_no_materialized_view(standalone, start_cluster, baton, tmp_path):
    standalone.psql("CREATE TABLE t (n int); CREATE MATERIALIZED VIEW m AS SELECT count(*) FROM t")
    standalone.run(standalone.program, "dump", "--schema-only", "-f", tmp_path / "dump")
    restore(baton, target := start_cluster(replicas=0), tmp_path / "dump")
    assert refusal(target, "TABLE m") is psycopg.errors.ObjectNotInPrerequisiteState


def test_a_caller_cannot_give_a_definer_the_path_of_a_restore(standalone):
    standalone.psql(
        "CREATE SCHEMA s;" + TWICE + function("s.twice(int) RETURNS int", "SELECT 0")
        + function("f() RETURNS int", "SELECT twice(1)")
        + "CREATE MATERIALIZED VIEW m AS SELECT f();"
        + function("renew() RETURNS void", "REFRESH MATERIALIZED VIEW m",
                   "SECURITY DEFINER SET search_path = public")
        + "SET baton_restore.search_path = s; SELECT renew()")
    assert standalone.rows("TABLE m") == [(2,)]


def test_a_member_of_the_owner_restores_what_the_owner_has_closed(standalone, start_cluster, baton,
                                                                  tmp_path):
    standalone.psql(SCHEMAS["the owner's own search path"][0] + """
        ALTER TABLE t ADD PRIMARY KEY (n); CREATE TABLE child (n int REFERENCES t);
        REVOKE REFERENCES ON t FROM o""")
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    target = start_cluster(replicas=0)
    target.psql("CREATE ROLE o; ALTER ROLE o SET search_path = s;"
                "GRANT CREATE ON DATABASE baton TO o")
    for node in (standalone, target):
        node.psql("CREATE USER member PASSWORD 'secret' IN ROLE o")
    target.run(target.program, "restore", "-f", tmp_path / "dump",
               "-d", "user=member password=secret")
    assert_same(standalone, target)
