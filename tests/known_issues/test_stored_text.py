"""Stored text that does not follow what it uses."""

import contextlib
import tarfile

import psycopg
from driver.processes import ROOT
from expected import bug, known_issue


def swap_names(node, relation):
    with contextlib.suppress(psycopg.errors.FeatureNotSupported), node.connect() as session:
        session.execute(f"ALTER {relation} RENAME a TO old; ALTER {relation} RENAME b TO a")


@known_issue("A view over a function that returns another view's rows does not follow a rename of "
             "that view's columns")
def test_a_field_of_a_views_row_type_is_followed(standalone):
    standalone.psql("""CREATE VIEW pair AS SELECT 1 AS a, 2 AS b;
        CREATE FUNCTION pairs() RETURNS SETOF pair LANGUAGE sql AS 'TABLE pair';
        CREATE VIEW report AS SELECT a FROM pairs()""")
    swap_names(standalone, "VIEW pair")
    with bug():
        assert standalone.rows("TABLE report") == [(1,)]


@known_issue("An index, check or default that takes a field from a function's result does not "
             "follow a change of the table whose row type that is")
def test_a_field_in_an_index_is_followed(standalone):
    standalone.psql("""CREATE TABLE pair (a int, b int);
        CREATE FUNCTION split(int) RETURNS pair IMMUTABLE LANGUAGE sql AS 'SELECT 1, 2';
        CREATE TABLE item AS SELECT 1 AS n;
        CREATE INDEX ON item (((split(n)).a))""")
    swap_names(standalone, "TABLE pair")
    with bug():
        assert standalone.rows("SELECT unnest(baton_check('item'))") == []


def findings(node, schema, table):
    return node.psql(f"SET search_path = {schema}; SELECT unnest(baton_check('{table}'))").strip()


def upgraded(start_cluster, tmp_path, release):
    with tarfile.open(ROOT / "tests/formats/outdated" / f"{release}.tar.xz") as archive:
        archive.extractall(tmp_path / "cluster0")
    return start_cluster(replicas=0)


@known_issue("The upgrade only warns of an index whose function now gives other keys, as when "
             "0.4.0 wrote them under another DateStyle or extra_float_digits")
def test_the_upgrade_mends_keys_of_a_session(start_cluster, tmp_path):
    found = findings(upgraded(start_cluster, tmp_path, "0.3.0-then-0.4.0"), "public", "rate")
    with bug():
        assert not found


@known_issue("An index that the upgrade must rebuild calls its functions under the server's search "
             "path and time zone, which may not be the application's")
def test_the_upgrade_rebuilds_with_the_same_functions(start_cluster, tmp_path):
    found = findings(upgraded(start_cluster, tmp_path, "0.4.0"), "app", "quote")
    with bug():
        assert not found


@known_issue("Making a function or view whose name is in an indexed function's body rebuilds the "
             "index under the maker's search path, which may give it other keys")
def test_a_rebuild_calls_the_same_functions(standalone):
    standalone.psql("""
        CREATE FUNCTION norm(t text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper(t)';
        CREATE SCHEMA app; SET search_path = app;
        CREATE FUNCTION norm(t text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(t)';
        CREATE FUNCTION k(email text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT norm(email)';
        CREATE TABLE t AS SELECT 'Ab' AS s;
        CREATE INDEX ON t (k(s))""")
    standalone.psql("CREATE FUNCTION email() RETURNS int LANGUAGE sql AS 'SELECT 1'")
    found = findings(standalone, "app", "t")
    with bug():
        assert not found


@known_issue("An index is not rebuilt for a function that it calls through EXECUTE, if not even "
             "the start of that function's name is in the body")
def test_a_name_from_a_row_is_followed(standalone):
    standalone.psql("""CREATE FUNCTION rule() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 1';
        CREATE FUNCTION apply(name text, OUT n int) IMMUTABLE LANGUAGE plpgsql
          AS $$ BEGIN EXECUTE format('SELECT public.%I()', name) INTO n; END $$;
        CREATE TABLE t AS SELECT 'rule' AS name;
        CREATE INDEX ON t (apply(name));
        CREATE OR REPLACE FUNCTION rule() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2'""")
    found = findings(standalone, "public", "t")
    with bug():
        assert not found
