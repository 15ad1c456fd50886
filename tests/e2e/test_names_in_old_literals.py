"""Release 0.4.0 stored the names in some literals as they were written, for each use to look up."""

import pytest
from test_definitions_across_releases import change_program
from test_dump_misfits import copy_of

NAMED = """CREATE FUNCTION h(int) RETURNS int LANGUAGE sql AS 'SELECT 1';
    CREATE TYPE mood AS ENUM (); CREATE TYPE names AS (p regproc, t regtype);
    CREATE TABLE job (id int, a regproc DEFAULT 'h', b regprocedure DEFAULT 'h(int)'::regprocedure,
      c names DEFAULT '(h,mood)');
    CREATE FUNCTION given(fn regproc = 'h') RETURNS text LANGUAGE sql AS 'SELECT fn::text';
    CREATE VIEW named AS SELECT 'h'::regproc, '{mood}'::regtype[]::text;
    CREATE MATERIALIZED VIEW kept AS TABLE named;"""
DANGLING = """CREATE FUNCTION gone() RETURNS int LANGUAGE sql AS 'SELECT 1';
    CREATE TABLE orphan (fn regproc DEFAULT 'public.gone'); DROP FUNCTION gone"""


def assert_named(node):
    assert node.rows("SELECT *, given() FROM named NATURAL JOIN kept") == [("h", "{mood}", "h")]
    assert node.rows("INSERT INTO job VALUES (1) RETURNING *") == [
        (1, "h", "h(integer)", "(h,mood)")]


@pytest.mark.parametrize("dumper", ["baton-0.4.0", "baton"])
def test_they_are_restored(start_cluster, build, baton, tmp_path, dumper):
    source = start_cluster(replicas=0, program="baton-0.4.0")
    # That release could dump no such view.
    source.psql((NAMED if dumper == "baton" else NAMED.replace("SELECT 'h'", "SELECT 'h'::text")
                 .replace("{mood}'", "{mood}'::text")) + DANGLING)
    change_program(source, build / dumper)
    assert_named(copy_of(source, start_cluster, baton, tmp_path / "dump"))


def test_those_made_after_the_upgrade_are_restored(start_cluster, build, baton, tmp_path):
    cluster = start_cluster(program="baton-0.4.0")
    change_program(cluster, build / "baton")
    cluster.psql(NAMED)
    assert_named(copy_of(cluster, start_cluster, baton, tmp_path / "dump"))


def test_a_policy_and_a_check_with_one_come_back(start_cluster, build, baton, tmp_path):
    node = start_cluster(replicas=0, program="baton-0.4.0")
    node.psql(NAMED + """CREATE TABLE t (f regproc CHECK (f = 'h'::regproc));
        CREATE ROLE ann; GRANT SELECT ON t TO ann; ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE POLICY p ON t USING (has_function_privilege('h(int)'::regprocedure, 'execute'))""")
    change_program(node, build / "baton")
    node.psql("INSERT INTO t VALUES ('h')")
    target = copy_of(node, start_cluster, baton, tmp_path / "dump")
    assert target.psql("SET ROLE ann; TABLE t").split() == ["h"]


def test_pg_dumps_script_keeps_them(start_cluster, build):
    node, target = start_cluster(replicas=0, program="baton-0.4.0"), start_cluster(replicas=0)
    node.psql(NAMED + DANGLING + """; CREATE TABLE t (f regproc CHECK (f = 'h'::regproc));
        CREATE MATERIALIZED VIEW pair AS SELECT '(h,mood)'::names::text AS both_names""")
    change_program(node, build / "baton")
    node.psql("INSERT INTO t VALUES ('h')")
    target.psql(node.run("pg_dump"))
    # As in PostgreSQL, the script prints names with no search path.
    assert target.rows("TABLE kept") == [("h", "{public.mood}")]
    target.psql("REFRESH MATERIALIZED VIEW kept")
    assert_named(target)
    assert target.rows("SELECT f::text, both_names FROM t, pair") == [
        ("h", "(public.h,public.mood)")]
