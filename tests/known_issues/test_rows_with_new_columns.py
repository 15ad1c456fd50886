"""A function gives its caller a row with a column that is newer than the caller's statement."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
from expected import bug, known_issue
from harness import wait_until

TABLE = "CREATE TABLE t AS SELECT 1 AS id;"
MIGRATION = "ALTER TABLE t ADD fee int; UPDATE t SET fee = 5"


@known_issue("A body gets 40001 on every try for a row from a procedure that added and filled one "
             "of its columns")
def test_a_callee_adds_a_column(standalone):
    standalone.psql(f"""{TABLE} CREATE PROCEDURE migrate(INOUT r t) LANGUAGE plpgsql
        AS 'BEGIN {MIGRATION}; SELECT * INTO r FROM t; END'""")
    with standalone.connect() as session, bug(psycopg.errors.SerializationFailure):
        session.execute("DO $$DECLARE r t; BEGIN CALL migrate(r); PERFORM r::text; END$$")


@known_issue("`to_jsonb` of a function's row lacks a column that was added during the call")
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
        with bug(), contextlib.suppress(psycopg.errors.SerializationFailure):
            assert call.result().fetchall() == [({"id": 1, "fee": 5},)]
