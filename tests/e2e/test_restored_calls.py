"""A restored definition calls the same overload, even one that no cast could choose."""

import pytest
import test_restored_types
from test_restore_order import function
from test_restored_types import overloaded_later

restored = test_restored_types.restored
PARAMETERS = ["anyelement", "VARIADIC int[]", "a int, b int DEFAULT 1"]


def assert_calls_the_first(node):
    assert node.rows("TABLE v") == [("first",)]
    assert node.rows("INSERT INTO t VALUES (2) RETURNING g") == [("first",)]
    node.psql("DROP FUNCTION f(int)")


@pytest.mark.parametrize("parameters", PARAMETERS)
def test_a_later_overload_takes_no_call(restored, parameters):
    target = restored(overloaded_later(parameters))
    assert "/*" not in target.psql("SELECT pg_get_viewdef('v')")
    assert_calls_the_first(target)


def test_pg_dump_keeps_the_overload_too(standalone, start_cluster):
    standalone.psql(overloaded_later("anyelement"))
    target = start_cluster(replicas=0)
    target.psql(standalone.run("pg_dump"))
    assert_calls_the_first(target)


def test_every_kind_of_definition_keeps_a_call_that_has_become_ambiguous(restored):
    odd = '"*/ é /*%"'
    target = restored(f"CREATE DOMAIN {odd} AS int;" + function(f"f({odd}) RETURNS int", "SELECT 1")
                      + function("g() RETURNS int", "SELECT 1") + """
        CREATE DOMAIN d AS int DEFAULT g() CHECK (f(VALUE) = 1);
        CREATE TABLE t (n int DEFAULT g() CHECK (f(n) = 1), m d);
        CREATE UNIQUE INDEX ON t ((n + g())) WHERE n > g() - 1; INSERT INTO t DEFAULT VALUES;
        CREATE TABLE p (n int) PARTITION BY LIST ((n + g())); CREATE INDEX ON p ((n * g()));
        CREATE TABLE p1 PARTITION OF p DEFAULT; CREATE POLICY o ON t USING (f(n) = 1);
        CREATE MATERIALIZED VIEW m AS SELECT * FROM g();"""
                      + function("fire() RETURNS trigger", "BEGIN RETURN NEW; END", "")
                      + function("h(a int DEFAULT g()) RETURNS int", "SELECT a") + """
        CREATE TRIGGER fire BEFORE INSERT ON t FOR EACH ROW WHEN (NEW.n = g())
          EXECUTE FUNCTION fire();""" + function(f"f({odd}, b int = 0) RETURNS int", "SELECT 2")
                      + function("g(b int = 0) RETURNS int", "SELECT 2"))
    target.psql(f"DROP FUNCTION f({odd}, int), g(int)")
    assert target.rows("INSERT INTO t DEFAULT VALUES ON CONFLICT ((n + g())) WHERE n > g() - 1 "
                       "DO NOTHING RETURNING n") == []
