"""The voters open without a replica's commits, and the operator goes back to that history."""

import psycopg
import pytest
import test_going_back
from etcd_faults import Etcd, says
from harness import wait_until
from lost_disks import recover, start, wipe
from test_going_back import leave_a_commit_on_node_3_alone
from test_restored_memory import give_other_history

four_nodes = test_going_back.four_nodes

POSITION = "SELECT pg_current_wal_lsn()"


def open_without_node3(cluster):
    """Leaves it down, and returns a position that both histories have written."""
    etcd = leave_a_commit_on_node_3_alone(cluster)
    cluster.psql("CHECKPOINT", 3)
    (reused,), = cluster.rows("SELECT pg_last_wal_replay_lsn()", 3)
    cluster.kill(3)
    etcd.start()
    start(cluster, 0, 1, 2)
    cluster.psql("INSERT INTO marks SELECT generate_series(2, 1000)")
    assert cluster.rows(f"{POSITION} > '{reused}'") == [(True,)]
    return reused


def go_back(cluster):
    """The voters are down."""
    wipe(cluster, 0, 1, 2)
    start(cluster, 0, 1, 2, 3)
    wait_until(lambda: all(node["pid"] for node in cluster.status()), "all have started")
    says(cluster, 2, "detail", "recover")
    succeeded, said = recover(cluster, "node2")
    assert succeeded, said
    cluster.wait_until_all_serve()


def wait_for(cluster, position):
    return cluster.rows(f"WAIT FOR LSN '{position}'", 3)


def meet_and_go_back(cluster):
    cluster.start_node(3)
    says(cluster, 3, "detail", "saved commits that the primary lacks")
    cluster.kill(0, 1, 2, 3)
    go_back(cluster)


def test_positions_are_refused_from_where_they_parted(four_nodes):
    (shared,), = four_nodes.rows(POSITION)
    reused = open_without_node3(four_nodes)
    meet_and_go_back(four_nodes)
    assert four_nodes.rows("TABLE marks") == [(1,)]
    assert wait_for(four_nodes, shared) == [("success",)]
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        wait_for(four_nodes, reused)
    assert wait_for(four_nodes, four_nodes.rows(POSITION)[0][0]) == [("success",)]


@pytest.mark.parametrize("restarts", [0, 1])
def test_so_are_those_of_a_history_that_no_node_has_met(four_nodes, restarts):
    (shared,), = four_nodes.rows(POSITION)
    reused = open_without_node3(four_nodes)
    for _ in range(restarts):
        four_nodes.kill(0, 1, 2)
        start(four_nodes, 0, 1, 2)
        four_nodes.psql("INSERT INTO marks VALUES (0)")
    four_nodes.kill(0, 1, 2)
    go_back(four_nodes)
    assert four_nodes.rows("TABLE marks") == [(1,)]
    assert wait_for(four_nodes, shared) == [("success",)]
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        wait_for(four_nodes, reused)


def test_so_are_they_if_etcd_has_forgotten_it_too(four_nodes, baton):
    etcd = Etcd(four_nodes)
    reused = open_without_node3(four_nodes)
    four_nodes.kill(0, 1, 2)
    wipe(four_nodes, 0, 1, 2)
    etcd.process, = (each for each in four_nodes.restarted if each.args == etcd.command)
    etcd.lose_data()
    start(four_nodes, 3, 0, 1, 2)
    recover = ("recover", "--config", four_nodes.folder / "node3.toml",
               "--trust", "node0,node1,node2")
    wait_until(lambda: baton(*recover).returncode == 0, "the cluster is recovered")
    four_nodes.wait_until_all_serve()
    assert four_nodes.rows("TABLE marks") == [(1,)]
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        wait_for(four_nodes, reused)


def test_so_is_a_whole_epoch_that_both_have_written_in(start_cluster):
    cluster = start_cluster(replicas=3)
    give_other_history(cluster, 3)
    (reused,), = cluster.rows(POSITION)
    meet_and_go_back(cluster)
    assert cluster.rows("TABLE marks") == [("first history",)]
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        wait_for(cluster, reused)
