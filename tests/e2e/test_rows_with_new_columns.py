"""A function gives its caller a row with a column that is newer than the caller's statement."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until

TABLE = "CREATE TABLE t AS SELECT 1 AS id;"
MIGRATION = "ALTER TABLE t ADD fee int; UPDATE t SET fee = 5"
WIDEN = """ALTER TABLE t ADD wide bigint; UPDATE t SET wide = v * 100; ALTER TABLE t DROP v;
           ALTER TABLE t RENAME wide TO v; SELECT * INTO r FROM t"""
ERASE = "SELECT * INTO r FROM t; ALTER TABLE t DROP v, ADD v int"


def test_a_callee_adds_a_column(standalone):
    standalone.psql(f"""{TABLE} CREATE PROCEDURE migrate(INOUT r t) LANGUAGE plpgsql
        AS 'BEGIN {MIGRATION}; SELECT * INTO r FROM t; END'""")
    standalone.psql("DO $$DECLARE r t; BEGIN CALL migrate(r); INSERT INTO t VALUES (r.*); END$$")
    assert standalone.rows("TABLE t") == [(1, 5), (1, 5)]


def test_a_rows_json_has_a_new_column(standalone):
    standalone.psql(f"""{TABLE} CREATE FUNCTION take() RETURNS t LANGUAGE sql
        AS 'DELETE FROM t RETURNING *'""")
    with (ThreadPoolExecutor() as pool, standalone.connect() as caller,
          standalone.connect() as other):
        with other.transaction():
            other.execute(MIGRATION)
            call = pool.submit(caller.execute, "SELECT to_jsonb(take())")
            wait_until(lambda: standalone.rows("SELECT 1 FROM pg_locks WHERE NOT granted"),
                       "the call waits")
        assert call.result().fetchall() == [({"id": 1, "fee": 5},)]


@pytest.mark.parametrize("steps, query, row", [
    (WIDEN, "SELECT migrate()", ("(1,5,1000)",)),
    (WIDEN, "SELECT k, v FROM migrate()", (5, 1000)),
    (WIDEN, "SELECT (r).k, to_json(r)->>'v' FROM (SELECT migrate() AS r) s", (5, "1000")),
    (ERASE, "SELECT migrate()", ("(1,5,)",)),
    (ERASE, "SELECT k, v FROM migrate()", (5, None))],
    ids=["whole", "in-from", "both", "erased", "erased-in-from"])
def test_a_function_replaces_a_column_of_its_result(standalone, steps, query, row):
    standalone.psql(f"""CREATE TABLE t AS SELECT 1 AS id, 10 AS v, 5 AS k;
        CREATE FUNCTION migrate() RETURNS t LANGUAGE plpgsql
          AS $$DECLARE r t; BEGIN {steps}; RETURN r; END$$""")
    assert standalone.rows(query) == [row]
