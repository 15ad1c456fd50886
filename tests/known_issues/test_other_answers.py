"""Outcomes that differ from PostgreSQL 15's, though no rule is broken and no row is wrong."""

import psycopg
from expected import bug, known_issue


def state_of(session, sql):
    try:
        session.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate
    return None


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


@known_issue("A few malformed dates and times, such as a Julian day before a time, get another "
             "SQLSTATE of class 22 than in PostgreSQL")
def test_a_malformed_time_is_a_bad_format(standalone):
    with standalone.connect() as session:
        state = state_of(session, "SELECT 'J245104:05'::time")
    with bug():
        assert state == "22008"
