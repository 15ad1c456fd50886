"""kill -9 under load loses no acknowledged commit, whichever nodes it hits."""

import random
import shutil

import pytest
from harness import wait_until
from payers import Payers

ACCOUNTS = 20_000


def crash_and_restart(cluster, payers, *nodes):
    payers.wait_for(300)
    cluster.kill(*nodes)
    for node in nodes:
        cluster.start_node(node)
    cluster.wait_until_all_serve()
    payers.wait_for(100)


@pytest.mark.parametrize("role", [
    pytest.param("primary", marks=pytest.mark.sanitize), "sync", "replica"])
def test_killing_one_node(start_cluster, role):
    cluster = start_cluster(replicas=3)
    cluster.load_night(ACCOUNTS)
    with Payers(cluster, ACCOUNTS) as payers:
        for _ in range(3):
            victims = wait_until(lambda: cluster.with_role(role), f"there is a {role}")
            crash_and_restart(cluster, payers, victims[0])
    payers.check()


@pytest.mark.parametrize("nodes", [(0, 1), (1, 2), (0, 1, 2)], ids=str)
def test_killing_several_voters_at_once(cluster, nodes):
    cluster.load_night(ACCOUNTS)
    with Payers(cluster, ACCOUNTS) as payers:
        crash_and_restart(cluster, payers, *nodes)
    payers.check()


def test_commits_go_on_while_one_synchronous_replica_is_down(cluster):
    cluster.load_night(ACCOUNTS)
    with Payers(cluster, ACCOUNTS) as payers:
        payers.wait_for(100)
        cluster.kill(1)
        payers.wait_for(1000)
        cluster.start_node(1)
    payers.check()


def test_a_standalone_node_in_a_loop_and_during_its_recovery(start_cluster):
    node = start_cluster(replicas=0, memory="32MB")
    node.load_night(ACCOUNTS)
    chance = random.Random(1)
    with Payers(node, ACCOUNTS) as payers:
        for _ in range(12):
            payers.wait_for(chance.randrange(1, 600))
            node.kill(0)
            log = node.folder / "node0.log"
            logged = log.stat().st_size
            starting = node.start_node(0)
            if chance.random() < 0.4:
                wait_until(lambda: log.stat().st_size > logged, "it logs its start")
                starting.kill()
                starting.wait()
                node.start_node(0)
            node.wait_until_all_serve()
    payers.check()


def test_a_large_unfinished_transaction_is_rolled_back(cluster):
    cluster.load_night(ACCOUNTS)
    unfinished = cluster.connect()
    unfinished.execute("BEGIN; UPDATE accounts SET balance = 0; DELETE FROM transfers")
    cluster.psql("DELETE FROM holds WHERE id = 1")  # Saves the log up to here.
    cluster.kill(0)
    unfinished.close()
    cluster.start_node(0)
    with Payers(cluster, ACCOUNTS) as payers:
        payers.wait_for(100)
    payers.check()


@pytest.mark.parametrize("node", [1, pytest.param(3, marks=pytest.mark.sanitize)],
                         ids=["sync", "replica"])
def test_a_node_with_an_empty_disk_catches_up_before_it_answers(start_cluster, node):
    cluster = start_cluster(replicas=3)
    cluster.load_night(ACCOUNTS)
    with Payers(cluster, ACCOUNTS) as payers:
        cluster.kill(node)
        shutil.rmtree(cluster.folder / f"node{node}")
        payers.wait_for(500)
        acknowledged = len(payers.acknowledged)
        cluster.start_node(node)
        cluster.wait_until_all_serve()
        assert cluster.rows("SELECT count(*) FROM transfers", node)[0][0] >= ACCOUNTS + acknowledged
        payers.wait_for(300)
    payers.check()
