"""A grouped subquery that is spelled in two ways."""

import psycopg
from expected import bug, known_issue


@known_issue("Grouping sets give a false NULL for one subquery that is a key in two spellings")
def test_two_spellings_are_one_key(standalone):
    with bug():
        assert standalone.rows("""
            SELECT (SELECT b), (SELECT t.b) FROM (VALUES (2)) t(b)
            GROUP BY ROLLUP ((SELECT b), (SELECT t.b)) ORDER BY 1, 2""") == [
                (2, 2), (2, 2), (None, None)]


@known_issue("A grouped subquery that itself groups by a subquery gets 42803 in another spelling")
def test_a_key_that_has_a_key_of_its_own(standalone):
    standalone.psql("CREATE TABLE t AS SELECT 2 AS b; CREATE TABLE o AS SELECT 2 AS x")
    with bug(psycopg.errors.GroupingError):
        assert standalone.rows("""
            SELECT (SELECT (SELECT x) FROM o WHERE x = b GROUP BY (SELECT x)) FROM t
            GROUP BY (SELECT (SELECT o.x) FROM o WHERE x = b GROUP BY (SELECT o.x))""") == [(2,)]
