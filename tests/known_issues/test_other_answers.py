"""Outcomes that differ from PostgreSQL 15's, though no rule is broken and no row is wrong."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
from expected import bug, known_issue

FAMILY = """CREATE TABLE parent (id int PRIMARY KEY, code int UNIQUE, n int);
    CREATE TABLE child (parent int REFERENCES parent ON DELETE CASCADE);
    INSERT INTO parent VALUES (1, 1, 0); INSERT INTO child VALUES (1)"""


def state_of(session, sql):
    try:
        session.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate
    return None


@known_issue("An insert that clashes in a unique index gets 23505 without waiting for an open "
             "update of that row's other columns")
def test_a_clash_waits_for_the_rows_writer(standalone):
    with standalone.connect() as writer, standalone.connect() as session:
        writer.execute(FAMILY)
        writer.execute("BEGIN; UPDATE parent SET n = 1")
        state = state_of(session, "SET lock_timeout = 100; INSERT INTO parent VALUES (2, 1, 0)")
    with bug():
        assert state == "55P03"


@known_issue("Under REPEATABLE READ, a cascade gets no 40001 for a child that another transaction "
             "deletes while it waits")
def test_a_cascade_fails_over_a_deleted_child(standalone):
    with standalone.connect() as writer, standalone.connect() as session, \
            ThreadPoolExecutor() as pool:
        writer.execute(FAMILY)
        writer.execute("BEGIN; DELETE FROM child")
        pid, = session.execute("SELECT pg_backend_pid()").fetchone()
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        cascade = pool.submit(state_of, session, "DELETE FROM parent")
        while not writer.execute(f"SELECT pg_blocking_pids({pid})").fetchone()[0]:
            assert not cascade.done()
        writer.execute("COMMIT")
        state = cascade.result()
    with bug():
        assert state == "40001"


@known_issue("Over a view with a join, a condition's subquery raises its error though no row "
             "reaches it")
def test_no_row_means_no_error(standalone):
    with standalone.connect() as session:
        session.execute("""CREATE TABLE a (id int PRIMARY KEY, v int);
            CREATE TABLE b (id int PRIMARY KEY, w int);
            CREATE VIEW joined AS SELECT * FROM a JOIN b USING (id) WHERE w > 0""")
        state = state_of(session, "SELECT * FROM joined WHERE v = 1 / (SELECT 0)")
    with bug():
        assert state is None


@known_issue("Some malformed dates and times get another SQLSTATE of class 22 than in PostgreSQL")
def test_a_malformed_time_is_a_bad_format(standalone):
    with standalone.connect() as session:
        state = state_of(session, "SELECT '04:05 P1M'::time")
    with bug():
        assert state == "22007"
