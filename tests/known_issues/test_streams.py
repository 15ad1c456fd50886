"""Subscriptions and change streams."""

import publishers
from expected import bug, known_issue
from test_changed_sources import ROWS, stop_of
from test_subscriptions import PUBLISH

start_postgres = publishers.start_postgres


@known_issue("A first copy does not notice that a generated column has another formula here")
def test_another_formula_is_noticed_at_the_first_copy(standalone, start_postgres):
    table = "CREATE TABLE t (id int PRIMARY KEY, fee int GENERATED ALWAYS AS (id * {}) STORED);"
    source = start_postgres()
    source.psql(table.format(2) + "INSERT INTO t VALUES (1);" + PUBLISH)
    standalone.psql(table.format(3))
    publishers.subscribe(standalone, source)
    if stop_of(standalone, source) is None:
        with bug():
            assert standalone.rows(ROWS) == source.rows(ROWS)
