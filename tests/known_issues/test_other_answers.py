"""Statements whose result or SQLSTATE is not PostgreSQL's."""

import psycopg
import pytest
from expected import bug, known_issue

NOT_SUPPORTED = "0A000"


def outcome(node, sql):
    """The last statement's first value, or the SQLSTATE."""
    with node.connect() as session:
        try:
            result = session.execute(sql)
        except psycopg.DatabaseError as error:
            return error.sqlstate
        while result.nextset():
            pass
        return result.fetchone()[0] if result.description else "done"


@known_issue("unaccent() leaves the accents of letters beyond U+017F")
def test_unaccent_knows_vietnamese(standalone):
    standalone.psql("CREATE EXTENSION unaccent")
    with bug():
        assert outcome(standalone, "SELECT unaccent('Nguy\u1ec5n')") == "Nguyen"


@known_issue("A column can be named xmin, and a SQL function that gives text can be declared to "
             "give a number, which PostgreSQL refuses")
@pytest.mark.parametrize("sql, state", [
    ("CREATE TABLE odd (xmin int)", "42701"),
    ("CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT now()::text'", "42P13")])
def test_an_unsound_definition_is_refused(standalone, sql, state):
    with bug():
        assert outcome(standalone, sql) == state


@known_issue("Some valid statements that Baton lacks are called mistakes, and do not get 0A000")
@pytest.mark.parametrize("sql", [
    "CREATE INDEX ON item ((name || n))",
    "ALTER VIEW items SET (security_invoker = true)",
    "ALTER SEQUENCE item_n_seq SET LOGGED",
    "CREATE DOMAIN numbers AS int[]; CREATE TABLE grid (lines numbers[])",
    "CREATE EXTENSION pg_trgm; DELETE FROM item WHERE name % 'acne'",
    "CREATE TABLE ranks AS SELECT action_order FROM information_schema.triggers",
    "CREATE TABLE sizes AS SELECT pg_size_pretty(2e19)",
    "CREATE TRIGGER same BEFORE UPDATE ON item FOR EACH ROW "
    "EXECUTE FUNCTION suppress_redundant_updates_trigger()"])
def test_a_valid_statement_works_or_is_not_supported(standalone, sql):
    standalone.psql("CREATE TABLE item (n serial, name text); CREATE VIEW items AS TABLE item")
    with bug():
        assert outcome(standalone, sql) in ("done", NOT_SUPPORTED)


@known_issue("An EXISTS that has a subquery, or arithmetic on the outer value, can fail for a row "
             "that was not asked about")
def test_an_exists_with_a_subquery_skips_other_rows(standalone):
    standalone.psql("""CREATE TABLE a AS SELECT generate_series(1, 1000) AS id;
        CREATE TABLE b AS SELECT id AS a, '1' AS amount FROM a UNION ALL SELECT 0, 'none'""")
    with bug():
        assert outcome(standalone, """SELECT count(*) FROM a WHERE id = 1 OR EXISTS (
            SELECT FROM b WHERE b.a = a.id AND amount::int > (SELECT 0 FROM a LIMIT 1))""") == 1000
