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


@known_issue("In a select list, a set-returning function's NULL row comes as a row of NULLs")
def test_a_null_row_of_a_set_is_null(standalone):
    standalone.psql("""CREATE TYPE cash AS (currency text, cents bigint);
        CREATE FUNCTION prices() RETURNS SETOF cash LANGUAGE sql AS 'SELECT NULL::cash'""")
    with bug():
        assert outcome(standalone, "SELECT count(p) FROM (SELECT prices() p) s") == 0


@known_issue("PG_CONTEXT has only the innermost function")
def test_the_context_has_the_caller(standalone):
    standalone.psql("""
        CREATE FUNCTION stack(OUT s text) LANGUAGE plpgsql
            AS 'BEGIN GET DIAGNOSTICS s = PG_CONTEXT; END';
        CREATE FUNCTION caller() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN stack(); END'""")
    with bug():
        assert "caller()" in outcome(standalone, "SELECT caller()")


@known_issue("PG_DATATYPE_NAME is always empty")
def test_an_error_names_its_domain(standalone):
    standalone.psql("""CREATE DOMAIN positive AS int CHECK (VALUE > 0);
        CREATE FUNCTION refuser(OUT s text) LANGUAGE plpgsql AS 'BEGIN PERFORM 0::positive;
            EXCEPTION WHEN OTHERS THEN GET STACKED DIAGNOSTICS s = PG_DATATYPE_NAME; END'""")
    with bug():
        assert outcome(standalone, "SELECT refuser()") == "positive"


@known_issue("A DELETE that meets a temporary table's row twice gets 27000 if its trigger deletes "
             "other rows")
def test_a_delete_can_meet_a_temporary_row_twice(standalone):
    standalone.psql("""CREATE FUNCTION take_twin() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN DELETE FROM item WHERE id = OLD.id + 5; RETURN OLD; END'""")
    got = outcome(standalone, """CREATE TEMP TABLE item (id int PRIMARY KEY);
        INSERT INTO item SELECT generate_series(1, 10);
        CREATE TRIGGER take_twin BEFORE DELETE ON item FOR EACH ROW EXECUTE FUNCTION take_twin();
        DELETE FROM item USING (VALUES (1), (2), (1), (2)) v (n) WHERE id = n""")
    assert got in ("done", "27000")
    with bug():
        assert got == "done"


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
