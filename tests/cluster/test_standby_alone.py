"""A standby's nodes look after themselves, though their cluster has no primary."""

import pytest
from etcd_faults import Etcd
from harness import RANDOM_TEXT, wait_until
from small_disks import move_to_small_disk, needs_own_mounts
from test_forced_regions import interrupt_promotion, start_nodes
from test_standby import (add_row, check_equal, fresh_rows, pair_with, promote,  # noqa: F401
                          regions)


def test_one_that_restarts_in_a_disaster_answers_with_all_that_its_voters_have(
        regions):  # noqa: F811
    east, west = regions
    check_equal(east, west)
    west.kill(2)
    kept = add_row(east)
    assert fresh_rows(west, 0) == fresh_rows(west, 1) == [1, kept]
    saved = east.status()[east.primary()]["saved"]
    wait_until(lambda: all(node["durable"] >= saved for node in west.status()[:2]), "it is synced")
    east.stop()
    west.kill(0)
    start_nodes(west, 0, 2)
    west.wait_until_all_serve()
    for node in range(3):
        assert west.rows("SELECT n FROM t ORDER BY n", node) == [(1,), (kept,)]
    east.start()
    add_row(east)
    check_equal(east, west)


def test_nodes_that_answer_say_what_an_interrupted_switch_needs(regions):  # noqa: F811
    east, west = regions
    check_equal(east, west)
    interrupt_promotion(west)
    wait_until(lambda: all(node["serving"] and "run baton promote in one" in node["detail"]
                           for node in west.status()), "each says so")


def test_a_spare_takes_the_place_of_a_voter_that_is_down(cluster, pair_with, baton):  # noqa: F811
    cluster.psql("CREATE TABLE t (n serial PRIMARY KEY); INSERT INTO t DEFAULT VALUES")
    standby = pair_with(cluster, replicas=3)
    check_equal(cluster, standby)
    standby.kill(0)
    etcd = Etcd(standby)
    wait_until(lambda: etcd.get("record")["voters"] == ["node3", "node1", "node2"], "it votes")
    standby.kill(1)
    promote(baton, standby)
    assert fresh_rows(standby, None) == [1]
    add_row(standby)


@needs_own_mounts
@pytest.mark.long
def test_one_that_is_out_of_room_takes_a_smaller_copy(start_cluster, pair_with):  # noqa: F811
    source = start_cluster(replicas=1)
    source.psql("CREATE TABLE t (n serial PRIMARY KEY); CREATE TABLE glut (words text)")
    standby = pair_with(source)
    move_to_small_disk(standby, 2, megabytes=160)
    check_equal(source, standby)
    for _ in range(20):
        source.psql(f"INSERT INTO glut SELECT {RANDOM_TEXT} FROM generate_series(1, 10000)")
    wait_until(lambda: "its disk is full" in standby.status()[2]["detail"], "it is full")
    source.psql("DROP TABLE glut")

    def has_started_afresh():
        add_row(source)
        for node in (0, 1):
            standby.psql("CHECKPOINT", node)
        return "takes a smaller copy" in (standby.folder / "node2.log").read_text()
    wait_until(has_started_afresh, "it gives its folder up")
