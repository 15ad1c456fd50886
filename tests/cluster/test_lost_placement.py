"""etcd loses the placement of pages, or has an old one."""

import time

import pytest
from etcd_faults import Etcd, says
from harness import wait_until
from lost_disks import recover, start

ALL_SHARDS = -1  # Every bit.


@pytest.fixture
def paged(start_cluster):
    cluster = start_cluster(memory="32MB", options=["--page-servers=2", "--page-copies=2"])
    cluster.psql("CREATE TABLE t AS SELECT generate_series(1, 1000) AS id")
    etcd = Etcd(cluster)
    wait_until(lambda: etcd.control(["get"], "placement"), "etcd has a placement")
    wait_until(lambda: [each["held"] for each in etcd.get("placement")["servers"]]
               == [ALL_SHARDS] * 2, "the shards are placed")
    return cluster, etcd


def test_an_older_placement_is_mended(paged):
    cluster, etcd = paged
    cluster.kill(4)
    newest = etcd.get("placement")
    etcd.put("placement", {"version": 0, "servers": [
        server for server in newest["servers"] if server["name"] == "node3"]})
    wait_until(lambda: etcd.get("placement")["version"] > newest["version"], "it is mended")
    assert {server["name"]: server["held"] for server in etcd.get("placement")["servers"]} == {
        "node3": ALL_SHARDS, "node4": ALL_SHARDS}


def test_no_placement_makes_the_last_copies_go(paged):
    cluster, etcd = paged
    cluster.kill(0, 1, 2)  # A primary would put it right.
    placement = etcd.get("placement")
    for server in placement["servers"]:
        server.update(wanted=0, spare=ALL_SHARDS)
    etcd.put("placement", placement)
    time.sleep(2)  # They read it three times a second, and nothing shows that they have declined.
    assert [len(node["shards"]) for node in cluster.status()[3:]] == [64, 64]
    start(cluster, 0, 1, 2)
    assert cluster.rows("SELECT count(*) FROM t") == [(1000,)]


def test_a_new_record_remembers_a_server_that_is_away(paged):
    cluster, etcd = paged
    wait_until(lambda: all(file.read_text().count('held\\":-1') == 2
                           for file in cluster.folder.glob("node*/membership")), "all know it")
    cluster.kill(*range(5))
    etcd.lose_data()
    start(cluster, 0, 1, 2, 3)
    says(cluster, 2, "detail", "run baton recover")
    assert recover(cluster, "node0,node1,node2")[0]
    assert cluster.rows("SELECT count(*) FROM t") == [(1000,)]
    # Nodes look once a second, and keep all log until they have a placement.
    wait_until(lambda: etcd.control(["get"], "placement"), "etcd has a placement")
    assert [server["held"] for server in etcd.get("placement")["servers"]] == [ALL_SHARDS] * 2
