"""A record whose fields are copied after another session has replaced a column."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
from expected import bug, known_issue
from harness import wait_until


@known_issue("A record's fields shift if `SELECT r.* INTO` copies it after a `DROP COLUMN`")
def test_a_copied_record_keeps_its_fields(standalone):
    standalone.psql("CREATE TABLE t AS SELECT 1 AS id, 2 AS debit, 3 AS credit")
    with ThreadPoolExecutor() as pool, standalone.connect() as caller, \
            standalone.connect() as migration:
        with migration.transaction():
            migration.execute("ALTER TABLE t DROP debit, ADD fee int")
            call = pool.submit(caller.execute, """DO $$ DECLARE r record; kept record; BEGIN
                SELECT * INTO r FROM t;
                DELETE FROM t;
                SELECT r.* INTO kept;
                INSERT INTO t VALUES (kept.*); END $$""")
            wait_until(lambda: standalone.rows(
                "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock'"), "the call waits")
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            call.result()
    with bug():
        assert standalone.rows("SELECT id, credit, fee FROM t") == [(1, 3, None)]
