"""Subscriptions: histories that tests/differential/following has drawn, cut down."""

from collections.abc import Callable
from pathlib import Path

import pytest
from following.runs import started_pair
from following.steps import read_script

Play = Callable[[str, str], None]

COLUMNS = "id int, u int, PRIMARY KEY (id, u)"
PARTITIONED = f"""
    both: CREATE TABLE a.t1 ({COLUMNS}) PARTITION BY RANGE (id)
    both: CREATE TABLE a.t2 PARTITION OF a.t1 DEFAULT"""
AS_ROOT = "WITH (publish_via_partition_root)"
ATTACH = "ALTER TABLE a.t1 ATTACH PARTITION a.t2 DEFAULT"


@pytest.fixture
def play(build: Path, tmp_path: Path) -> Play:
    def play(publisher: str, script: str) -> None:
        with started_pair(build / "baton", tmp_path, publisher) as pair:
            find = pair.replay(read_script(script))
        assert not find, find
    return play


def test_a_lifted_filter_of_a_root_is_noticed(play: Play) -> None:
    play("postgres", f"""{PARTITIONED}
        there: INSERT INTO a.t1 VALUES (1, 2)
        there: CREATE PUBLICATION p1 FOR ALL TABLES
        there: CREATE PUBLICATION p2 FOR TABLE a.t1 WHERE (u > 5) {AS_ROOT}
        subscribe: p1, p2
        check:
        there: CREATE PUBLICATION p3 FOR TABLE a.t1 {AS_ROOT}
        alter: ADD PUBLICATION p3 WITH (refresh = false)
        check:""")


def test_a_stopped_table_that_leaves_stays_stopped(play: Play) -> None:
    play("postgres", f"""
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


def test_the_hint_names_the_table_as_it_is_called_here(play: Play) -> None:
    play("baton", f"""{PARTITIONED}
        there: CREATE PUBLICATION p1 FOR TABLE public.gate, a.t1 {AS_ROOT}
        subscribe: p1
        check:
        behind: disabled
        there: INSERT INTO a.t1 VALUES (1, 1)
        both: ALTER TABLE a.t2 RENAME TO t0
        both: ALTER TABLE a.t1 RENAME TO t2
        both: ALTER TABLE a.t0 RENAME TO t1
        check:""")


def test_the_hint_cures_a_partition_that_was_away(play: Play) -> None:
    play("baton", f"""{PARTITIONED}
        there: INSERT INTO a.t1 VALUES (1, 1)
        there: CREATE PUBLICATION p1 FOR ALL TABLES {AS_ROOT}
        subscribe: p1
        check:
        behind: disabled
        both: ALTER TABLE a.t1 DETACH PARTITION a.t2; DELETE FROM a.t2; {ATTACH}
        check:""")


def test_a_constant_composite_default_flows(play: Play) -> None:
    play("baton", f"""
        both: CREATE TYPE a.pair AS (x int, y int); CREATE TABLE a.t1 ({COLUMNS})
        there: INSERT INTO a.t1 VALUES (1, 1)
        there: CREATE PUBLICATION p1 FOR ALL TABLES
        subscribe: p1
        flows:
        ahead: ALTER TABLE a.t1 ADD c1 a.pair DEFAULT '(1,2)'
        flows:""")
