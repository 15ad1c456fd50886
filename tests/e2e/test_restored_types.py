"""Domains, and the functions that they and triggers need, come back from a dump as they were."""

import psycopg
import pytest

TRIGGER = """CREATE TABLE whole (n int) PARTITION BY LIST (n);
    CREATE TABLE t PARTITION OF whole DEFAULT; CREATE ROLE app;
    CREATE FUNCTION f() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql
      AS 'BEGIN IF NEW.n < 0 THEN RAISE check_violation; END IF; RETURN NEW; END';
    ALTER FUNCTION f OWNER TO app;
    CREATE TRIGGER f BEFORE INSERT ON whole FOR EACH ROW EXECUTE FUNCTION f()"""
CHECK = """CREATE FUNCTION f(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 > 0';
    CREATE ROLE app; ALTER FUNCTION f OWNER TO app; REVOKE ALL ON FUNCTION f FROM PUBLIC;
    CREATE DOMAIN d AS int CHECK (f(VALUE)); CREATE TABLE t (n d)"""
RIGHTS = """SELECT proowner::regrole::text, has_function_privilege('public', oid, 'EXECUTE')
    FROM pg_proc WHERE proname = 'f'"""


@pytest.fixture
def restored(standalone, start_cluster, tmp_path):
    def restore(sql, *choice, in_target="SELECT"):
        standalone.psql(sql)
        standalone.run(standalone.program, "dump", *choice, "-f", tmp_path / "dump")
        target = start_cluster(replicas=0)
        target.psql(in_target)
        target.run(target.program, "restore", "-f", tmp_path / "dump")
        return target
    return restore


def overloaded_later(parameter):
    says = "CREATE FUNCTION f({}) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT '{}'$$;".format
    return f"""CREATE DOMAIN cents AS int; {says(parameter, "first")}
        CREATE TABLE t (n int, g text GENERATED ALWAYS AS (f(n)) STORED); CREATE INDEX ON t (f(n));
        INSERT INTO t VALUES (1); CREATE VIEW v AS SELECT f(n) FROM t; {says("int", "later")}"""


def test_an_outer_joins_null_is_restored(restored):
    target = restored("""CREATE DOMAIN required AS text NOT NULL; CREATE DOMAIN id AS int NOT NULL;
        CREATE TABLE customer (id id, name required);
        CREATE TABLE report AS SELECT name FROM (SELECT 1) one LEFT JOIN customer ON false""")
    assert target.rows("TABLE report") == [(None,)]
    with pytest.raises(psycopg.errors.CheckViolation):
        target.rows("SELECT NULL::required")
    with pytest.raises(psycopg.errors.NotNullViolation):
        target.rows("SELECT NULL::id")


def test_a_domain_has_the_default_that_it_had(restored):
    target = restored("""CREATE DOMAIN amount AS int; CREATE DOMAIN early AS amount;
        ALTER DOMAIN amount SET DEFAULT 3; CREATE DOMAIN late AS amount;
        CREATE TABLE t (a early, b late)""")
    assert target.rows("INSERT INTO t DEFAULT VALUES RETURNING *") == [(None, 3)]


def test_a_call_keeps_its_overload_for_a_domain(restored):
    target = restored(overloaded_later("cents"))
    assert target.rows("TABLE v") == [("first",)]
    assert target.rows("INSERT INTO t VALUES (2) RETURNING g") == [("first",)]


@pytest.mark.parametrize("sql", [TRIGGER, CHECK], ids=["trigger", "check"])
def test_a_chosen_table_brings_its_guards_function(standalone, restored, sql):
    target = restored(sql, "-t", "t")
    assert target.rows(RIGHTS) == standalone.rows(RIGHTS)
    with pytest.raises(psycopg.errors.CheckViolation):
        target.rows("INSERT INTO t VALUES (-1) RETURNING n")


def test_the_targets_own_function_is_left_alone(restored):
    target = restored(TRIGGER, "-t", "t", in_target="""CREATE ROLE other;
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        ALTER FUNCTION f OWNER TO other; REVOKE ALL ON FUNCTION f FROM PUBLIC""")
    assert target.rows(RIGHTS) == [("other", False)]


def test_no_choice_drops_a_restrictive_policy(standalone, baton, tmp_path):
    standalone.psql("""CREATE TABLE sealed (id int); CREATE TABLE t (id int);
        CREATE FUNCTION seals() RETURNS SETOF sealed STABLE LANGUAGE sql AS 'TABLE sealed';
        CREATE POLICY unsealed ON t AS RESTRICTIVE USING (id NOT IN (SELECT id FROM seals()))""")
    done = baton("dump", "-T", "sealed", "-f", tmp_path / "dump", env=standalone.environment())
    assert done.returncode != 0
    assert "CREATE POLICY unsealed" in done.stderr
