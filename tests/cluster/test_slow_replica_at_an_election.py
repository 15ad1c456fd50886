"""After every node has stopped, an election needs a replica's word, but not its open folder."""

import contextlib
import fcntl

import test_going_back
from etcd_faults import says
from lost_disks import start

four_nodes = test_going_back.four_nodes


@contextlib.contextmanager
def opening(cluster, node):
    """Starts it, and keeps its pages from loading. It would give up before an election does."""
    with min((cluster.folder / f"node{node}/pages").glob("0*")).open("rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        process = cluster.start_node(node)
        says(cluster, node, "release", ".")
        yield
        assert process.poll() is None, "the election waited until it gave up"


def test_commits_do_not_wait_for_a_replica_to_open(four_nodes):
    four_nodes.psql("CHECKPOINT", node=3)
    four_nodes.kill(0, 1, 2, 3)
    with opening(four_nodes, 3):
        start(four_nodes, 0, 1, 2)
        four_nodes.psql("INSERT INTO marks VALUES (1)")
    four_nodes.wait_until_all_serve()
    four_nodes.wait_for_replicas()
    assert four_nodes.rows("TABLE marks", 3) == [(1,)]


def test_a_replica_that_is_opening_stops_an_election_that_lacks_its_commit(four_nodes):
    etcd = test_going_back.leave_a_commit_on_node_3_alone(four_nodes)
    four_nodes.psql("CHECKPOINT", node=3)
    four_nodes.kill(3)
    etcd.start()
    with opening(four_nodes, 3):
        start(four_nodes, 0, 1, 2)
        says(four_nodes, 0, "detail", "ends before a position that was saved")
