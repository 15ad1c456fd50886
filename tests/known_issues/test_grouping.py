"""What GROUP BY recognizes."""

import psycopg
from expected import bug, known_issue


@known_issue("A grouped subquery gets 42803 unless it is written as in GROUP BY")
def test_a_grouped_subquery_can_be_spelled_differently(standalone):
    standalone.psql("CREATE TABLE t AS SELECT 1 AS id")
    with bug(psycopg.errors.GroupingError):
        standalone.rows("""SELECT (SELECT max(id) FROM t u WHERE u.id = t.id) FROM t
            GROUP BY (SELECT max(u.id) FROM t u WHERE u.id = t.id)""")
