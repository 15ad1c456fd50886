"""Rows that are made ahead of their reader."""

from expected import bug, known_issue


@known_issue("A set-returning function in SQL runs to its end under a LIMIT, with all its row "
             "locks and volatile calls")
def test_a_set_function_stops_at_its_callers_limit(standalone):
    standalone.psql("""
        CREATE TABLE paid (id int);
        CREATE FUNCTION pay(int) RETURNS int LANGUAGE sql AS
            'INSERT INTO paid VALUES ($1) RETURNING id';
        CREATE FUNCTION pay_bills() RETURNS SETOF int LANGUAGE sql AS
            'SELECT pay(id) FROM generate_series(1, 100) id'""")
    assert standalone.rows("SELECT pay_bills() LIMIT 3") == [(1,), (2,), (3,)]
    with bug():
        assert standalone.rows("SELECT count(*) FROM paid") == [(3,)]
