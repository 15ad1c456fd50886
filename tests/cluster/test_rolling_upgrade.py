"""Upgrades one node at a time, to a build that has one more cluster version, and back."""

import os
import shutil
import signal

import pytest
from etcd_faults import Etcd, says
from harness import PATIENCE_SECONDS, is_running, wait_until
from payers import Payers

ACCOUNTS = 2_000


def stop(cluster, node):
    if cluster.primary() == node:
        wait_until(lambda: cluster.switch_over((node + 1) % 3), "another node is the primary")
    pid = cluster.status()[node]["pid"]
    assert pid, "the node is down already"
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not is_running(pid), "the node has ended")


def install(cluster, node, program):
    stop(cluster, node)
    cluster.start_node(node, program)
    cluster.wait_until_all_serve()


def await_versions(cluster, field, version):
    wait_until(lambda: {node[field] for node in cluster.status()} == {version},
               f"every node has {field} {version}")


def raise_version(cluster, baton, version=7):
    wait_until(lambda: baton("raise-version", "--dir", cluster.folder).stdout
               == f"the cluster version is {version}\n", "the version is raised")
    await_versions(cluster, "cluster_version", version)


@pytest.mark.parametrize("options", [[], ["--page-servers=2", "--page-copies=2"]],
                         ids=["full copies", "page servers"])
def test_every_node_is_upgraded_and_put_back_under_load(start_cluster, build, baton, options):
    cluster = start_cluster(memory="64MB", options=options)
    cluster.load_night(ACCOUNTS)
    with Payers(cluster, ACCOUNTS, sessions=4) as payers:
        for program, newest in ("baton-next", 8), ("baton", 7), ("baton-next", 8):
            for node in reversed(range(len(cluster.status()))):
                install(cluster, node, build / program)
                payers.wait_for(50)
            await_versions(cluster, "newest_version", newest)
            await_versions(cluster, "cluster_version", 7)
        raise_version(cluster, baton, 8)
        payers.wait_for(50)
    payers.check()


def test_an_old_release_holds_the_version_back_and_is_shut_out_once_it_has_risen(cluster, build,
                                                                                 baton):
    cluster.psql("CREATE TABLE kept AS SELECT 7 AS n")
    assert baton("raise-version", "--dir", cluster.folder).stdout == "the cluster version is 7\n"
    for node in 0, 1:
        install(cluster, node, build / "baton-next")
    assert "GOES UP TO" in baton("status", "--dir", cluster.folder).stdout
    stop(cluster, 2)
    wait_until(lambda: "node2 last ran a release that goes up to version 7"
               in baton("raise-version", "--dir", cluster.folder).stderr, "it is refused")
    cluster.start_node(2, build / "baton-next")
    cluster.wait_until_all_serve()
    raise_version(cluster, baton, 8)
    cluster.wait_until_all_serve()
    cluster.wait_for_replicas()
    stop(cluster, 2)

    def old_release_ends():
        assert cluster.start_node(2).wait(PATIENCE_SECONDS) == 1
        last_line = (cluster.folder / "node2.log").read_text().splitlines()[-1]
        assert "the cluster version has been raised to 8" in last_line

    etcd = Etcd(cluster)
    etcd.stop()
    old_release_ends()  # Its folder tells it.
    etcd.start()
    shutil.rmtree(cluster.folder / "node2")
    old_release_ends()  # So does etcd.
    cluster.start_node(2, build / "baton-next")
    cluster.wait_until_all_serve()
    assert cluster.rows("TABLE kept", 2) == [(7,)]


def test_a_record_that_is_made_again_gets_the_version_of_the_log(cluster, build, baton):
    for node in range(3):
        install(cluster, node, build / "baton-next")
    raise_version(cluster, baton, 8)
    cluster.wait_until_all_serve()
    cluster.kill(0, 1, 2)
    etcd = Etcd(cluster)
    etcd.lose_data()
    for node in range(3):
        cluster.start_node(node, build / "baton-next")
    for node in range(3):
        says(cluster, node, "detail", "run baton recover")
    recover = ("recover", "--dir", cluster.folder, "--trust", "node0,node1,node2")
    wait_until(lambda: baton(*recover).returncode == 0, "the record is made again")
    wait_until(lambda: etcd.get("record")["version"] == 8, "it has the version")
