"""It shows that rows are made before, or after, their reader asks for them."""

import psycopg
from expected import bug, known_issue


@known_issue("A cursor over a SQL set function ends early after `ROLLBACK TO` undoes rows that the "
             "function wrote")
def test_a_set_function_outlasts_its_undone_rows(standalone):
    """PostgreSQL gives the first row again too, which is not asked for here."""
    standalone.psql("""CREATE TABLE t (n int);
        CREATE FUNCTION f() RETURNS SETOF int LANGUAGE sql AS $$
          INSERT INTO t VALUES (1), (2), (3); SELECT n FROM t FOR UPDATE $$""")
    with standalone.connect() as session:
        session.execute("""BEGIN; DECLARE c CURSOR FOR SELECT f();
                           SAVEPOINT a; FETCH c; ROLLBACK TO a""")
        with bug():
            assert session.execute("FETCH ALL c").fetchall()[-2:] == [(2,), (3,)]


@known_issue("`FETCH` inside a `FOR` loop over that cursor gets 34000")
def test_a_loop_fetches_from_its_cursor(standalone):
    with standalone.connect() as session, bug(psycopg.errors.InvalidCursorName):
        session.execute("""DO $$DECLARE c CURSOR FOR VALUES (1), (2); n int; BEGIN
            FOR r IN c LOOP FETCH c INTO n; END LOOP; ASSERT n = 2; END$$""")


@known_issue("Of two changes to one row in a data-changing `WITH`, another can win than in "
             "PostgreSQL")
def test_the_main_statement_wins_a_row_that_its_with_has_not_reached(standalone):
    """This is PostgreSQL 15's winner, though its manual promises none."""
    standalone.psql("CREATE TABLE t AS SELECT generate_series(1, 3) AS id, '' AS winner")
    standalone.psql("""WITH w AS (UPDATE t SET winner = 'with' RETURNING id)
        UPDATE t SET winner = 'main' WHERE id = 3 AND EXISTS (SELECT FROM w WHERE w.id < t.id)""")
    with bug():
        assert standalone.rows("SELECT winner FROM t WHERE id = 3") == [("main",)]
