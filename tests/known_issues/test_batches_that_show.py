"""Rows that are made ahead of their reader."""

import psycopg
import pytest
from expected import bug, known_issue

BILLS = "SELECT pay(id) FROM generate_series(1, 100) id"


@pytest.fixture
def node(standalone):
    standalone.psql("""
        CREATE TABLE paid (id int);
        CREATE FUNCTION pay(int) RETURNS int LANGUAGE sql AS
            'INSERT INTO paid VALUES ($1) RETURNING id'""")
    return standalone


@known_issue("A set-returning function in SQL runs to its end under a LIMIT, with all its row "
             "locks and volatile calls")
def test_a_set_function_stops_at_its_callers_limit(node):
    node.psql(f"CREATE FUNCTION pay_bills() RETURNS SETOF int LANGUAGE sql AS '{BILLS}'")
    assert node.rows("SELECT pay_bills() LIMIT 3") == [(1,), (2,), (3,)]
    with bug():
        assert node.rows("SELECT count(*) FROM paid") == [(3,)]


@known_issue("In a function that is not VOLATILE, or has transition tables, OPEN makes a query's "
             "volatile calls for rows that are never fetched")
def test_a_stable_functions_cursor_runs_as_it_is_fetched(node):
    node.psql(f"""CREATE FUNCTION pay_one() RETURNS int STABLE LANGUAGE plpgsql AS
        'DECLARE c refcursor; n int; BEGIN OPEN c FOR {BILLS}; FETCH c INTO n; RETURN n; END'""")
    assert node.rows("SELECT pay_one()") == [(1,)]
    with bug():
        assert node.rows("SELECT count(*) FROM paid") == [(1,)]


@known_issue("OPEN of a change with RETURNING makes the change, even if nothing is fetched")
def test_a_change_that_is_never_fetched_is_not_made(node):
    node.psql("""DO 'DECLARE c refcursor;
                     BEGIN OPEN c FOR INSERT INTO paid VALUES (1) RETURNING id; END'""")
    with bug():
        assert node.rows("SELECT count(*) FROM paid") == [(0,)]


@known_issue("DROP CASCADE gets 54001 for a chain of more than about 150 views")
def test_a_drop_follows_a_long_chain(standalone):
    standalone.psql("CREATE TABLE v0 (a int);" + "".join(
        f"CREATE VIEW v{n} AS SELECT 1 AS a;" for n in range(1, 201)) + "".join(
        f"CREATE OR REPLACE VIEW v{n} AS TABLE v{n - 1};" for n in range(200, 0, -1)))
    with standalone.connect() as session, bug(psycopg.errors.StatementTooComplex):
        session.execute("DROP TABLE v0 CASCADE")
