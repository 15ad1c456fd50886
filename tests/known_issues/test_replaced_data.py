"""A replica that has to replace its data closes its sessions, where a reader expects 40001."""

import contextlib

import psycopg
import pytest
from damaged_logs import COUNT, TABLE, fill, flip, mark, wait_until_copied


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its sessions end with 57P01")
def test_a_reader_gets_a_conflict_when_its_replica_replaces_its_data(start_cluster):
    cluster = start_cluster(memory="32MB")
    cluster.psql(TABLE)
    cluster.kill(2)
    mark(cluster, "the victim")
    fill(cluster, 10_000)
    with contextlib.closing(cluster.connect(1)) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        assert flip(cluster, 0, "the victim") and flip(cluster, 1, "the victim")
        cluster.start_node(2)
        wait_until_copied(cluster, 1)
        try:
            reader.execute(COUNT)
        except psycopg.Error as error:
            assert error.sqlstate == "40001", error
