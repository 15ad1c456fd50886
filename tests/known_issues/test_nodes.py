"""Limits of a cluster, as journal/limits-after-a-loss.md explains them."""


import psycopg
import test_going_back
from etcd_faults import Detour
from expected import bug, known_issue
from harness import paused, wait_until
from lost_disks import start
from test_access import restart_through

four_nodes = test_going_back.four_nodes


@known_issue("If etcd fails just as a voter is replaced, commits rest on the other synchronous "
             "replica alone until it is back")
def test_an_unanswered_change_of_voter_stops_no_commit(start_cluster):
    cluster = start_cluster(replicas=3, memory="32MB")
    with Detour(cluster) as detour:
        restart_through(detour, cluster, 1)
        wait_until(lambda: cluster.switch_over(1), "node1 leads")
        detour.holding = True
        with paused(cluster.status()[2]["pid"]):
            wait_until(lambda: detour.held, "node3 is to have that vote")
        cluster.kill(0)
        with bug(psycopg.OperationalError), cluster.connect(1) as session:
            session.execute("CREATE TABLE t ()")


@known_issue("Two voters whose disks went back together open without the later commits, while etcd "
             "has no note of those and every node that has them is away")
def test_two_old_disks_lose_no_commit(four_nodes):
    etcd = test_going_back.leave_a_commit_on_node_3_alone(four_nodes)
    four_nodes.kill(3)
    etcd.start()
    start(four_nodes, 0, 1, 2)
    marks = four_nodes.rows("TABLE marks")
    with bug():
        assert marks == [(1,)]
