"""Subscriptions: histories that tests/differential/following has drawn, cut down."""

import pytest
from expected import bug, known_issue
from following.runs import started_pair
from following.steps import read_script

COLUMNS = "id int, u int, PRIMARY KEY (id, u)"
PARTITIONED = f"""
    both: CREATE TABLE a.t1 ({COLUMNS}) PARTITION BY RANGE (id)
    both: CREATE TABLE a.t2 PARTITION OF a.t1 DEFAULT"""
AS_ROOT = "WITH (publish_via_partition_root)"
ATTACH = "ALTER TABLE a.t1 ATTACH PARTITION a.t2 DEFAULT"


@pytest.fixture
def play(build, tmp_path):
    def play(publisher, kind, script):
        """Only a failure of that kind, at the last step, is the bug."""
        steps = read_script(script)
        with started_pair(build / "baton", tmp_path, publisher) as pair:
            find = pair.replay(steps)
        assert not find or (find.failure.kind, find.steps) == (kind, steps), find
        with bug():
            assert not find
    return play


@known_issue("A subscriber of PostgreSQL misses old rows when a new publication lifts a root's row "
             "filter, if another one publishes its partitions under their own names")
def test_a_lifted_filter_of_a_root_is_noticed(play):
    play("postgres", "it is following, and differs", f"""{PARTITIONED}
        there: INSERT INTO a.t1 VALUES (1, 2)
        there: CREATE PUBLICATION p1 FOR ALL TABLES
        there: CREATE PUBLICATION p2 FOR TABLE a.t1 WHERE (u > 5) {AS_ROOT}
        subscribe: p1, p2
        check:
        there: CREATE PUBLICATION p3 FOR TABLE a.t1 {AS_ROOT}
        alter: ADD PUBLICATION p3 WITH (refresh = false)
        check:""")


@known_issue("A table that is stopped by a change of publications, and then leaves, loses its stop "
             "and the changes that were waiting")
def test_a_stopped_table_that_leaves_gets_its_changes(play):
    play("postgres", "a table that has left lacks changes", f"""
        both: CREATE TABLE a.t1 ({COLUMNS})
        there: CREATE PUBLICATION p1 FOR TABLE public.gate, a.t1
        there: CREATE PUBLICATION p2 FOR TABLE public.gate
        subscribe: p1
        check:
        behind: disabled
        there: INSERT INTO a.t1 VALUES (1, 1)
        there: ALTER PUBLICATION p2 ADD TABLE a.t1
        alter: SET PUBLICATION p2
        there: ALTER PUBLICATION p2 DROP TABLE a.t1
        alter: REFRESH PUBLICATION
        check:""")


@known_issue("A stop's hint names the wrong table to copy again after a root and its partition "
             "have swapped names")
def test_the_hint_names_the_table_as_it_is_called_here(play):
    play("baton", "its cure is refused", f"""{PARTITIONED}
        there: CREATE PUBLICATION p1 FOR TABLE public.gate, a.t1 {AS_ROOT}
        subscribe: p1
        check:
        behind: disabled
        there: INSERT INTO a.t1 VALUES (1, 1)
        both: ALTER TABLE a.t2 RENAME TO t0
        both: ALTER TABLE a.t1 RENAME TO t2
        both: ALTER TABLE a.t0 RENAME TO t1
        check:""")


@known_issue("A stop's hint names a table that cannot be copied again, if a partition was "
             "detached, written and attached again under FOR ALL TABLES")
def test_the_hint_cures_a_partition_that_was_away(play):
    play("baton", "its cure is refused", f"""{PARTITIONED}
        there: INSERT INTO a.t1 VALUES (1, 1)
        there: CREATE PUBLICATION p1 FOR ALL TABLES {AS_ROOT}
        subscribe: p1
        check:
        behind: disabled
        both: ALTER TABLE a.t1 DETACH PARTITION a.t2; DELETE FROM a.t2; {ATTACH}
        check:""")


@known_issue("A subscriber of Baton stops at a new column whose default is a constant composite "
             "value, though it has the same default")
def test_a_constant_composite_default_flows(play):
    reason = "ALTER TABLE has changed values in _ on the publisher"
    play("baton", f"it has stopped needlessly, since {reason}", f"""
        both: CREATE TYPE a.pair AS (x int, y int); CREATE TABLE a.t1 ({COLUMNS})
        there: INSERT INTO a.t1 VALUES (1, 1)
        there: CREATE PUBLICATION p1 FOR ALL TABLES
        subscribe: p1
        flows:
        ahead: ALTER TABLE a.t1 ADD c1 a.pair DEFAULT '(1,2)'
        flows:""")
