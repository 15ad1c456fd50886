"""Subscriptions and change streams."""

from expected import bug, known_issue
from test_changing_subscriptions import error_or_arrival
from test_subscriptions import follow


@known_issue("A subscriber keeps the old values of a column that one statement drops and another "
             "adds again")
def test_a_column_that_is_replaced_in_two_steps_is_noticed(standalone, start_cluster):
    source = start_cluster(replicas=0)
    follow(standalone, source, first="INSERT INTO t VALUES (1, 'old');")
    source.psql("ALTER TABLE t DROP note; ALTER TABLE t ADD note text; INSERT INTO t VALUES (2)")
    if error_or_arrival(standalone) is None:
        with bug():
            assert standalone.rows("SELECT DISTINCT note FROM t") == [(None,)]
