"""An index that another role causes to be rebuilt still finds its functions."""

import pytest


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
    with standalone.connect() as session:
        session.execute(f"SET ROLE tenant; {sql}")
    assert standalone.rows("SELECT id FROM t WHERE norm(name) = 'A'") == [(1,)]
