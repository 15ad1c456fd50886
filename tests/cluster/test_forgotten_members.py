"""Each voter puts its own list of members back into an etcd that has lost them."""

import pytest
from etcd_faults import Etcd, says
from harness import wait_until


def await_members(cluster, count, *nodes):
    """Until their folders remember that many."""
    wait_until(lambda: all(
        (cluster.folder / f"node{node}/membership").read_text().count('"peer_port"') == count - 3
        for node in nodes), "the voters have read the list")


@pytest.fixture
def node2_missed_it(start_cluster, baton):
    cluster = start_cluster(replicas=3, memory="32MB")
    await_members(cluster, 4, 0, 1, 2)
    cluster.kill(2, 3)
    assert baton("forget", "--dir", cluster.folder, "--node", "node3").returncode == 0
    await_members(cluster, 3, 0, 1)
    return cluster


def test_a_member_stays_forgotten(node2_missed_it):
    cluster, etcd = node2_missed_it, Etcd(node2_missed_it)
    cluster.kill(0, 1)
    etcd.lose_data()
    for node in 1, 2:
        cluster.start_node(node)
        says(cluster, node, "detail", "run baton recover")
    wait_until(lambda: not etcd.control(["get"], "members/node3"), "it is off the list")


def test_one_that_has_joined_again_is_remembered(node2_missed_it):
    cluster, etcd = node2_missed_it, Etcd(node2_missed_it)
    cluster.start_node(2)
    await_members(cluster, 3, 2)
    cluster.kill(0, 1)
    cluster.start_node(3)
    await_members(cluster, 4, 2)
    cluster.kill(3)
    etcd.lose_data()
    wait_until(lambda: etcd.control(["get"], "members/node3"), "node2 has brought it back")
    cluster.start_node(1)
    says(cluster, 1, "detail", "run baton recover")
    assert etcd.control(["get"], "members/node3")
    etcd.lose_data()
    wait_until(lambda: etcd.control(["get"], "members/node3"), "it is brought back again")


def test_a_voter_that_etcd_has_no_address_for_is_named(cluster, baton):
    cluster.kill(2)
    Etcd(cluster).control(["del"], "members/node2")
    shown = baton("status", "--config", cluster.folder / "node0.toml")
    assert "etcd has no address for node2" in shown.stdout
