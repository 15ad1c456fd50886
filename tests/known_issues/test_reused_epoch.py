"""An epoch is known only by its number and its start, so two that share both pass for one."""

import shutil
import subprocess

import pytest
from harness import is_running, wait_until

VOTERS = (0, 1, 2)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the replica's commits are taken for the voters' own")
def test_a_replica_keeps_its_commits_after_all_voters_and_etcd_went_back(start_cluster, baton):
    cluster = start_cluster(replicas=3)
    cluster.psql("CREATE TABLE marks (note text)")
    cluster.wait_for_replicas()
    etcd = cluster.etcd()
    command = etcd.cmdline()
    folders = [cluster.folder / name for name in ("node0", "node1", "node2", "etcd")]

    def restart_voters(etcd, meanwhile):
        cluster.kill(*VOTERS)
        etcd.kill()
        wait_until(lambda: not is_running(etcd.pid), "etcd has ended")
        for folder in folders:
            meanwhile(folder, folder.with_suffix(".old"))
        cluster.restarted.append(etcd := subprocess.Popen(command, stderr=subprocess.DEVNULL))
        for node in VOTERS:
            cluster.start_node(node)
        return etcd

    etcd = restart_voters(etcd, shutil.copytree)
    cluster.psql("INSERT INTO marks VALUES ('first history')")
    cluster.wait_until_all_serve()
    cluster.wait_for_replicas()
    cluster.psql("CHECKPOINT", node=3)
    cluster.kill(3)
    restart_voters(etcd, lambda folder, old: (shutil.rmtree(folder), old.rename(folder)))
    cluster.psql("INSERT INTO marks SELECT 'second' FROM generate_series(1, 5000)")
    cluster.start_node(3)
    wait_until(lambda: cluster.status()[3]["role"] != "down", "it has started")
    baton("recover", "--dir", cluster.folder, "--trust", "node0,node1,node2")
    for node in VOTERS:
        cluster.start_node(node)  # Those that have ended at the new record.
    log = cluster.folder / "node3.log"
    wait_until(lambda: any(words in log.read_text() for words in (
        "keeps them", "replacing this node's data", "damaged data")), "it has called")
    assert "keeps them" in log.read_text()
