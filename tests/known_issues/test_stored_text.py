"""Stored text that does not follow what it uses."""

import contextlib

import psycopg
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
