"""Limits of a cluster, as journal/limits-after-a-loss.md explains them."""

import contextlib

import psycopg
import test_going_back
import test_probation
from etcd_faults import Detour
from expected import bug, known_issue
from harness import paused, wait_until
from test_access import give_password, takes
from test_positions_of_two_histories import go_back, open_without_node3, wait_for
from test_probation import copy_folder, first_total, skip_without_proof, upgrade, verdict

old, four_nodes = test_probation.old, test_going_back.four_nodes


@known_issue("A voter that has skipped log can become the primary for as long as it runs 0.4.0")
def test_a_damaged_voter_of_the_previous_release_does_not_lead(old, build):
    skip_without_proof(old, 2)
    upgrade(old, build, 1)
    assert verdict(old, 1) == "waits"
    wait_until(lambda: not old.status()[0]["unprotected"], "the primary has heard from both")
    wait_until(lambda: old.switch_over(2), "node2 leads")
    with bug():
        assert first_total(old, old.primary()) == 2


@known_issue("Two voters that lack the same log from 0.4.0 open without it, if they are upgraded "
             "while the third is down")
def test_two_voters_with_the_same_damage_give_no_wrong_answer(old, build):
    skip_without_proof(old, 2)
    copy_folder(old, 2, 1)
    wait_until(lambda: old.switch_over(2), "node2 leads")
    old.kill(0)
    upgrade(old, build, 1)
    wait_until(lambda: old.status()[1]["trusted"], "node1 has caught up")
    upgrade(old, build, 2)
    total = first_total(old, 2)
    with bug():
        assert total == 2


@known_issue("After `recover` from a node that never met the last primary, `WAIT FOR LSN` takes "
             "that primary's positions, if it had opened on old disks unawares")
def test_a_position_of_a_history_that_no_node_has_met_is_refused(four_nodes):
    reused = open_without_node3(four_nodes)
    four_nodes.kill(0, 1, 2)
    go_back(four_nodes)
    with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
        answer = wait_for(four_nodes, reused)
        with bug():
            assert answer != [("success",)]


def restart_through(detour, cluster, node):
    detour.holding = False
    cluster.kill(node)
    cluster.start_node(node)
    cluster.wait_until_all_serve()


@known_issue("A node that cannot reach etcd goes on taking the first superuser's old password")
def test_a_node_without_etcd_learns_of_a_new_password(start_cluster, baton):
    cluster = start_cluster(replicas=3, memory="32MB")
    with Detour(cluster) as detour:
        restart_through(detour, cluster, 3)
    give_password(cluster, baton, 1, "the next password")
    wait_until(lambda: takes(cluster, 0, "the next password"), "another node has heard")
    verdict, = wait_until(lambda: {takes(cluster, 3, cluster.env()["PGPASSWORD"])} - {None},
                          "it answers")
    with bug():
        assert not verdict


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
