"""Subscriptions and change streams."""

import publishers
from expected import bug, known_issue
from test_changing_subscriptions import error_or_arrival
from test_subscriptions import follow

start_postgres = publishers.start_postgres


@known_issue("If a column is dropped and added again on both sides while changes from PostgreSQL "
             "wait, those put its old values into the new one")
def test_waiting_changes_do_not_fill_a_replaced_column(standalone, start_postgres):
    source = start_postgres()
    follow(standalone, source)
    standalone.psql("ALTER SUBSCRIPTION s DISABLE")
    source.psql("INSERT INTO t VALUES (1, 'old')")
    for server in standalone, source:
        server.psql("ALTER TABLE t DROP note; ALTER TABLE t ADD note text")
    source.psql("INSERT INTO t VALUES (2)")
    standalone.psql("ALTER SUBSCRIPTION s ENABLE")
    if error_or_arrival(standalone) is None:
        ours, theirs = (server.rows("TABLE t ORDER BY id") for server in (standalone, source))
        with bug():
            assert ours == theirs
