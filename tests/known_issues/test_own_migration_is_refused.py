"""A lone session's migration is taken for another session's."""

from expected import bug, known_issue
from psycopg.errors import SerializationFailure

TABLE = "CREATE TABLE t AS SELECT 1 AS id, 5 AS k, 10 AS v;"


@known_issue("A function that replaces a column, and returns a row that it reads afterwards, gets "
             "40001")
def test_a_migration_returns_a_fresh_row(standalone):
    standalone.psql(TABLE + """CREATE FUNCTION widen() RETURNS t LANGUAGE plpgsql AS $$
        DECLARE r t; BEGIN ALTER TABLE t ADD wide bigint; UPDATE t SET wide = v;
          ALTER TABLE t DROP v; ALTER TABLE t RENAME wide TO v;
          SELECT * INTO r FROM t; RETURN r; END$$""")
    with bug(SerializationFailure):
        standalone.rows("SELECT widen()")
