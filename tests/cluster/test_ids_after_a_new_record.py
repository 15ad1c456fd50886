"""A change stream has 32 bits of an ID, so IDs must not leap while its slot lives on."""

import pytest
from etcd_faults import Etcd, says
from harness import is_running, wait_until
from lost_disks import begin_recover, start
from test_definitions_across_releases import change_program

DRAW = "SELECT txid_current()"


@pytest.mark.parametrize("founder", ["baton", "baton-0.5.0"])
def test_ids_do_not_follow_the_epochs_jump(start_cluster, build, baton, founder):
    cluster = start_cluster(program=founder)
    change_program(cluster, build / "baton")
    (before,), = cluster.rows(DRAW)
    cluster.wait_for_replicas()
    cluster.kill(0, 1, 2)
    Etcd(cluster).lose_data()
    for node in range(3):
        cluster.start_node(node)
    for node in range(3):
        says(cluster, node, "detail", "run baton recover")
    recover = ("recover", "--dir", cluster.folder, "--trust", "node0,node1,node2")
    wait_until(lambda: baton(*recover).returncode == 0, "the record is made again")
    cluster.wait_until_all_serve()
    (after,), = cluster.rows(DRAW)
    assert after > before and (after - before) % (1 << 32) < 100_000_000


def test_ids_go_by_the_calendar_though_nothing_was_lost(cluster):
    cluster.psql("CREATE SEQUENCE invoices")
    (before,), = cluster.rows(DRAW)
    cluster.wait_for_replicas()
    pids = [node["pid"] for node in cluster.status()]
    Etcd(cluster).lose_data()
    for node in range(3):
        says(cluster, node, "unprotected", "does not know this cluster")
    command = begin_recover(cluster, "node0,node1,node2")
    wait_until(lambda: not any(map(is_running, pids)), "the new record has ended the nodes")
    start(cluster, 0, 1, 2)
    assert command.wait() == 0
    (after,), = cluster.rows(DRAW)
    assert after > 1 << 62 and (after - before) % (1 << 32) < 100_000_000
    assert cluster.rows(f"SELECT nextval('invoices'), txid_status({before})") == [(1, "committed")]
