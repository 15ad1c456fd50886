"""Limits of a cluster, as journal/limits-after-a-loss.md explains them."""

import psycopg
from etcd_faults import Detour
from expected import bug, known_issue
from harness import paused, wait_until
from test_access import restart_through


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
