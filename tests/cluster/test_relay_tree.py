"""The relay tree with real processes: it mends, and no replica's snapshot is lost meanwhile."""

import collections
import contextlib
import shutil

import pytest
from driver.answers import HeldSnapshot
from harness import paused, wait_until
from payers import Payers

ACCOUNTS = 2_000
ROOTS, FAN_OUT = 2, 8


def number(name):
    return int(name.removeprefix("node"))


def tree_of(cluster, replicas):
    """Each replica's parent, once that many are level with the primary."""
    def whole():
        rows = cluster.rows("SELECT application_name, upstream FROM pg_stat_replication "
                            "WHERE state = 'streaming'")
        parents = {number(name): number(parent) for name, parent in rows}
        known = {*parents, cluster.primary()}
        return len(parents) == replicas and set(parents.values()) <= known and parents
    return wait_until(whole, f"{replicas} replicas are in the tree")


def busiest_relay(cluster, parents):
    children = collections.Counter(parents.values())
    assert children.pop(cluster.primary()) <= 2 + ROOTS + 2  # Voters, roots and guests.
    assert max(children.values()) <= FAN_OUT + 2
    return children.most_common(1)[0][0]


def test_snapshots_outlive_dead_and_stalled_relays_and_a_failover(start_cluster):
    replicas = 2 + ROOTS + ROOTS * FAN_OUT + 2
    cluster = start_cluster(replicas, memory="64MB")
    cluster.load_night(ACCOUNTS)
    parents = tree_of(cluster, replicas)
    wait_until(lambda: all(node["upstream"] == f"node{parents[index]}"
                           for index, node in enumerate(cluster.status()) if index != 0)
               or parents.update(tree_of(cluster, replicas)), "baton status shows the same tree")
    pids = [node["pid"] for node in cluster.status()]
    with Payers(cluster, ACCOUNTS, sessions=2) as payers, contextlib.ExitStack() as stack:
        def hold_below(relay):
            """The only old snapshot in the cluster, so nothing else keeps its versions."""
            child = next(node for node, parent in parents.items() if parent == relay)
            return HeldSnapshot(stack.enter_context(cluster.connect(child)))

        def check(held):
            payers.wait_for(100)
            moved = "SELECT count(*) FROM pg_stat_replication WHERE backend_xmin <= {}"
            xmin = held.session.execute("SELECT min(xmin) FROM baton_horizon").fetchone()[0]
            wait_until(lambda: cluster.rows(moved.format(xmin)) == [(1,)], "the others move on")
            payers.wait_for(100)
            assert held.check().problems == []
            held.session.close()

        dead = busiest_relay(cluster, parents)
        held = hold_below(dead)
        cluster.kill(dead)
        cluster.start_node(dead)
        cluster.wait_until_all_serve()
        parents = tree_of(cluster, replicas)
        check(held)

        stalled = busiest_relay(cluster, parents)
        held = hold_below(stalled)
        with paused(pids[stalled] if stalled != dead else cluster.restarted[-1].pid):
            wait_until(lambda: stalled not in tree_of(cluster, replicas - 1), "the rest move")
        parents = tree_of(cluster, replicas)
        check(held)

        held = hold_below(busiest_relay(cluster, parents))
        cluster.kill(0)
        cluster.start_node(0)
        busiest_relay(cluster, tree_of(cluster, replicas))
        check(held)
    payers.check()


@pytest.mark.sanitize
def test_a_relay_takes_a_dead_voters_place_and_an_empty_replica_copies_from_a_peer(start_cluster):
    cluster = start_cluster(replicas=6, memory="64MB")
    cluster.load_night(ACCOUNTS)
    parents = tree_of(cluster, 6)
    leaf = next(node for node, parent in parents.items() if parent != 0)
    with Payers(cluster, ACCOUNTS, sessions=2) as payers:
        cluster.kill(2, leaf)
        shutil.rmtree(cluster.folder / f"node{leaf}" / "log")
        cluster.start_node(leaf)
        wait_until(lambda: len(cluster.with_role("sync")) == 2, "the voter is replaced")
        cluster.start_node(2)
        cluster.wait_until_all_serve()
        voters = cluster.with_role("sync")
        wait_until(lambda: not set(tree_of(cluster, 6).values()) & set(voters),
                   "the new voter has no children")
        payers.wait_for(100)
    payers.check()
    log = (cluster.folder / f"node{leaf}.log").read_text()
    assert "with a copy from node" in log and "with a copy from node0" not in log
