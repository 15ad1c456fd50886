"""PostgreSQL sends a change by the publications that had its table at the time."""

import publishers
from expected import bug, known_issue
from publishers import catch_up
from test_subscribed_tables import move_while_behind
from test_subscriptions import IDS

start_postgres = publishers.start_postgres


@known_issue("A subscriber of PostgreSQL that gives up a publication while it is behind misses a "
             "table's changes from before that table joined the others")
def test_a_table_that_changes_publication_in_postgresql_loses_nothing(standalone, start_postgres):
    source = start_postgres()
    move_while_behind(standalone, source, "p", "SET PUBLICATION q")
    standalone.psql("ALTER SUBSCRIPTION s ENABLE")
    catch_up(standalone, source)
    with bug():
        assert standalone.rows(IDS) == [([1, 2],)]
