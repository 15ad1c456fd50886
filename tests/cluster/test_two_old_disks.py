"""What is promised when the disks of both voters that have a commit go back."""

import shutil

import test_going_back
from etcd_faults import Etcd, says
from harness import wait_until
from lost_disks import start, wipe
from test_going_back import commit_everywhere
from test_positions_of_two_histories import go_back

four_nodes = test_going_back.four_nodes


def take_images(cluster):
    """Of the voters, which are then started again."""
    cluster.kill(0, 1, 2)
    for node in range(3):
        shutil.copytree(cluster.folder / f"node{node}", cluster.folder / f"image{node}")
    start(cluster, 0, 1, 2)
    cluster.wait_until_all_serve()


def put_images_back(cluster):
    cluster.kill(0, 1, 2, 3)
    wipe(cluster, 0, 1, 2)
    for node in range(3):
        (cluster.folder / f"image{node}").rename(cluster.folder / f"node{node}")


def test_a_commit_that_etcd_has_noted_keeps_the_cluster_shut(four_nodes):
    take_images(four_nodes)
    four_nodes.psql("INSERT INTO marks VALUES (1)")
    saved = four_nodes.status()[four_nodes.primary()]["saved"]
    wait_until(lambda: Etcd(four_nodes).get("note")["end"] >= saved, "etcd has noted it")
    put_images_back(four_nodes)
    start(four_nodes, 0, 1, 2)
    for node in range(3):
        says(four_nodes, node, "detail", "ends before a position that was saved")


def test_one_that_left_no_trace_is_brought_back_by_a_node_that_has_it(four_nodes):
    commit_everywhere(four_nodes, "INSERT INTO marks VALUES (0)")
    etcd = test_going_back.leave_a_commit_on_node_3_alone(four_nodes)
    four_nodes.kill(3)
    etcd.start()
    start(four_nodes, 0, 1, 2)
    assert (0,) in four_nodes.rows("TABLE marks")
    start(four_nodes, 3)
    says(four_nodes, 3, "detail", "saved commits that the primary lacks")
    four_nodes.kill(0, 1, 2, 3)
    go_back(four_nodes)
    assert sorted(four_nodes.rows("TABLE marks")) == [(0,), (1,)]
