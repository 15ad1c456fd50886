"""Functions that run as another role than the session has."""

import psycopg
import pytest
from expected import bug, known_issue


@known_issue("A cursor that is fetched after SET ROLE loses the settings that its functions make")
def test_a_cursors_function_keeps_its_setting(standalone):
    standalone.psql("""CREATE ROLE app; CREATE FUNCTION f() RETURNS int LANGUAGE plpgsql
        AS $$BEGIN PERFORM set_config('a.b', 'kept', true); RETURN 1; END$$""")
    shown = standalone.psql("""BEGIN; DECLARE c CURSOR FOR SELECT f(); SET ROLE app; FETCH c;
        SELECT current_setting('a.b', true)""")
    with bug():
        assert "kept" in shown


@known_issue("If another role's indexed function calls one by a plain name, a role can get 42883 "
             "from making a function of that name, or from REINDEX of its own partition")
@pytest.mark.parametrize("sql", [
    "CREATE FUNCTION mine.helper(int) RETURNS int LANGUAGE sql AS 'SELECT 1'",
    "SET search_path = mine, public; REINDEX TABLE part"], ids=["create", "reindex"])
def test_an_indexed_function_finds_its_helper(standalone, sql):
    standalone.psql("""CREATE ROLE tenant; CREATE SCHEMA mine AUTHORIZATION tenant;
        CREATE FUNCTION helper(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT $1';
        CREATE FUNCTION norm(t text) RETURNS text IMMUTABLE LANGUAGE plpgsql
          AS 'BEGIN RETURN helper(t); END';
        CREATE TABLE t (id int, name text) PARTITION BY LIST (id); CREATE INDEX ON t (norm(name));
        CREATE TABLE part PARTITION OF t DEFAULT; ALTER TABLE part OWNER TO tenant;
        INSERT INTO t VALUES (1, 'A')""")
    with standalone.connect() as session, bug(psycopg.errors.UndefinedFunction):
        session.execute(f"SET ROLE tenant; {sql}")
