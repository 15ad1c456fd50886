"""Transaction IDs do not go back when `baton recover` gives up a skip of them."""

import shutil

import psycopg
import pytest
from etcd_faults import Etcd, says
from harness import wait_until

SKIP = f"SELECT baton_skip_transaction_ids('{50_000 << 40}')"
DRAW = "SELECT txid_current()"


@pytest.mark.parametrize("etcd", ["kept", "lost"])
def test_a_recovery_passes_a_skip_that_its_disk_has_missed(cluster, baton, etcd):
    cluster.psql("CREATE TABLE t (id int)")
    cluster.wait_for_replicas()
    cluster.kill(2)
    cluster.psql(SKIP)
    (lost,), = cluster.rows(DRAW)
    cluster.kill(0, 1)
    for node in (0, 1):
        shutil.rmtree(cluster.folder / f"node{node}")
    if etcd == "lost":
        Etcd(cluster).lose_data()
    for node in (2, 0, 1):
        cluster.start_node(node)
        says(cluster, 2, "detail", "recover" if etcd == "lost" or node == 1 else "")
    recover = ("recover", "--config", cluster.folder / "node2.toml",
               "--trust", "node2,node0,node1" if etcd == "lost" else "node2")
    wait_until(lambda: baton(*recover).returncode == 0, "the cluster is recovered")
    cluster.wait_until_all_serve()
    (given,), = cluster.rows(DRAW)
    assert given > lost
    assert etcd == "lost" or given < 2 * lost, "with etcd it needs no calendar"
    assert cluster.rows(f"SELECT txid_status({lost})") == [("aborted",)]


def test_a_long_skip_waits_for_etcd_and_a_short_one_does_not(cluster):
    etcd = Etcd(cluster)
    etcd.stop()
    with cluster.connect() as session:
        session.execute(f"SELECT baton_skip_transaction_ids('{1 << 34}')")
        session.execute("SET statement_timeout = 300")
        with pytest.raises(psycopg.errors.QueryCanceled):
            session.execute(SKIP)
    assert 1 << 34 < cluster.rows(DRAW)[0][0] < 1 << 40
    etcd.start()
