"""A change is sent by the publications that had its table at the time."""

import publishers
from expected import bug, known_issue
from test_moving_tables import MOVE, ids_once_caught_up, move_while_behind

start_postgres = publishers.start_postgres


@known_issue("A subscriber of PostgreSQL that gives up a publication while it is behind misses a "
             "table's changes from before that table joined the others")
def test_a_table_that_changes_publication_in_postgresql_loses_nothing(standalone, start_postgres):
    source = start_postgres()
    move_while_behind(standalone, source)
    ids = ids_once_caught_up(standalone, source)
    with bug():
        assert ids == [1, 2]


@known_issue("A subscriber of Baton misses them too, if the table leaves the others before it "
             "has caught up")
def test_a_table_that_moves_and_then_leaves_gets_its_changes(standalone, start_cluster):
    source = start_cluster(replicas=0)
    move_while_behind(standalone, source)
    source.psql("ALTER PUBLICATION q DROP TABLE t")
    ids = ids_once_caught_up(standalone, source)
    with bug():
        assert ids == [1, 2]


@known_issue("It also does if the publication that it gives up was renamed and then dropped")
def test_a_renamed_and_dropped_publication_keeps_its_backlog(standalone, start_cluster):
    source = start_cluster(replicas=0)
    move_while_behind(standalone, source,
                      move=f"ALTER PUBLICATION p RENAME TO old; {MOVE} DROP PUBLICATION old")
    ids = ids_once_caught_up(standalone, source)
    with bug():
        assert ids == [1, 2]
