"""Subscriptions and change streams."""

import publishers
from expected import bug, known_issue
from test_changing_subscriptions import error_or_arrival
from test_subscriptions import follow

start_postgres = publishers.start_postgres


@known_issue("After `ADD COLUMN ... DEFAULT 'now'` on both sides, a subscriber's old rows have "
             "another time than its publisher's, with no stop")
def test_a_new_column_with_a_literal_now_is_noticed(standalone, start_cluster):
    source = start_cluster(replicas=0)
    follow(standalone, source, first="INSERT INTO t VALUES (1);")
    for server in standalone, source:
        server.psql("ALTER TABLE t ADD at timestamptz DEFAULT 'now'")
    source.psql("INSERT INTO t VALUES (2)")
    if error_or_arrival(standalone) is None:
        ours, theirs = (server.rows("TABLE t ORDER BY id") for server in (standalone, source))
        with bug():
            assert ours == theirs


@known_issue("A subscriber of PostgreSQL keeps the old values of a column that was dropped and "
             "added again")
def test_a_column_that_postgresql_replaces_is_noticed(standalone, start_postgres):
    source = start_postgres()
    follow(standalone, source, first="INSERT INTO t VALUES (1, 'old');")
    source.psql("ALTER TABLE t DROP note; ALTER TABLE t ADD note text; INSERT INTO t VALUES (2)")
    if error_or_arrival(standalone) is None:
        ours, theirs = (server.rows("TABLE t ORDER BY id") for server in (standalone, source))
        with bug():
            assert ours == theirs
