"""What a restore still gets wrong."""

import psycopg
import pytest
import test_restored_types
import test_unfinished_restores
from expected import bug, known_issue
from test_dump_misfits import copy_of
from test_restore_order import function

half_restore = test_unfinished_restores.half_restore
restored = test_restored_types.restored


@known_issue("A restore stops if a partition has rows that no longer fit one of its table's "
             "indexes")
def test_a_partition_with_misfits_is_attached(standalone, start_cluster, baton, tmp_path):
    standalone.psql("CREATE TABLE k AS SELECT 1 AS n;"
                    + function("f(int) RETURNS int", "SELECT $1 / (TABLE public.k)") + """
        CREATE TABLE p (a int) PARTITION BY LIST (a); CREATE TABLE p1 PARTITION OF p DEFAULT;
        CREATE INDEX ON p (f(a)); INSERT INTO p VALUES (1); UPDATE k SET n = 0""")
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    done = baton("restore", "-f", tmp_path / "dump", env=start_cluster(replicas=0).environment())
    with bug():
        assert done.returncode == 0, done.stderr


@known_issue("In a restore, a function in a partitioned table's index finds a newer partitioned "
             "table empty, if that has a function in its own key or indexes")
def test_an_indexs_function_reads_a_partitioned_table(standalone, start_cluster, baton, tmp_path):
    standalone.psql(function("f(int) RETURNS int", "SELECT $1") + """
        CREATE TABLE t (n int) PARTITION BY LIST (n); CREATE TABLE t1 PARTITION OF t DEFAULT;
        CREATE TABLE p (a int) PARTITION BY LIST (f(a)); CREATE TABLE p1 PARTITION OF p DEFAULT;
        INSERT INTO t SELECT generate_series(1, 3000); INSERT INTO p VALUES (2);"""
                    + function("key(int) RETURNS int", "SELECT $1 * (TABLE public.p)")
                    + "CREATE UNIQUE INDEX ON t1 (key(n))")
    target = copy_of(standalone, start_cluster, baton, tmp_path / "dump")
    with bug():
        assert target.rows("SELECT n FROM t1 WHERE key(n) = 14") == [(7,)]


@known_issue("Until a restore ends, a member of pg_write_all_data can write past triggers and "
             "rules")
def test_no_role_writes_before_the_rules_stand(half_restore):
    target = half_restore("""
        CREATE ROLE etl IN ROLE pg_write_all_data; CREATE TABLE t (n int CHECK (n > 0))""")
    with bug(pytest.fail.Exception), pytest.raises(psycopg.Error), target.connect() as session:
        session.execute("SET ROLE etl; INSERT INTO t VALUES (0)")


@known_issue("A restored view calls a later overload, if its own takes any type or a VARIADIC list")
@pytest.mark.parametrize("parameter", ["anyelement", "VARIADIC int[]"])
def test_a_view_keeps_its_overload(restored, parameter):
    target = restored(test_restored_types.overloaded_later(parameter))
    with bug():
        assert target.rows("TABLE v") == [("first",)]


@known_issue("A restore is refused if a later overload has made a view's call ambiguous")
def test_a_call_that_uses_a_default_is_restored(standalone, start_cluster, baton, tmp_path):
    standalone.psql(function("f(a int, b int DEFAULT 1) RETURNS int", "SELECT 1")
                    + "CREATE VIEW v AS SELECT f(1);" + function("f(int) RETURNS int", "SELECT 2"))
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    done = baton("restore", "-f", tmp_path / "dump", env=start_cluster(replicas=0).environment())
    with bug():
        assert done.returncode == 0, done.stderr


@known_issue("A table chosen with -t comes without the sequence in its domain's default")
def test_a_chosen_table_brings_its_domains_sequence(standalone, start_cluster, baton, tmp_path):
    standalone.psql("""CREATE SEQUENCE s; CREATE DOMAIN d AS int DEFAULT nextval('s');
        CREATE TABLE t (n d)""")
    standalone.run(standalone.program, "dump", "-t", "t", "-f", tmp_path / "dump")
    done = baton("restore", "-f", tmp_path / "dump", env=start_cluster(replicas=0).environment())
    with bug():
        assert done.returncode == 0, done.stderr


@known_issue("A dump by 0.4.0 is refused if a view reads a function that returns that view's rows")
def test_an_old_dump_of_a_view_in_a_circle(start_cluster, baton, tmp_path):
    source = start_cluster(replicas=0, program="baton-previous")
    source.psql("""CREATE VIEW report AS SELECT 1 AS n;
        CREATE FUNCTION f() RETURNS SETOF report LANGUAGE sql AS 'SELECT 2';
        CREATE OR REPLACE VIEW report AS SELECT n FROM f()""")
    source.run(source.program, "dump", "-f", tmp_path / "dump")
    target = start_cluster(replicas=0)
    done = baton("restore", "-f", tmp_path / "dump", env=target.environment())
    assert target.rows("SELECT 1") == [(1,)]
    with bug():
        assert done.returncode == 0, done.stderr
