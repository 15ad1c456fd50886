"""A backup has every commit from before the command, or it fails."""

import contextlib
import subprocess

import psutil
import pytest
import test_backup
from harness import paused, wait_until

vault = test_backup.vault


@pytest.mark.parametrize("nodes", ["baton", "baton-0.5.0"])
def test_a_primary_that_wakes_up_deposed_is_not_believed(start_cluster, build, vault, nodes):
    cluster = start_cluster(program=nodes)
    cluster.psql("CREATE TABLE t AS SELECT 1 AS a")
    stalled, *others = [node["pid"] for node in cluster.status()]
    ports = {each.laddr.port for each in psutil.Process(stalled).connections()
             if each.status == psutil.CONN_LISTEN}
    with contextlib.ExitStack() as out_of_reach:
        with paused(stalled):
            cluster.psql("INSERT INTO t VALUES (2)", node=cluster.primary())
            for pid in others:
                out_of_reach.enter_context(paused(pid))
            take = psutil.Popen([build / "baton", "backup", "take", "--folder", vault.folder,
                                 "--config", cluster.folder / "node0.toml"],
                                stderr=subprocess.PIPE, text=True)
            wait_until(lambda: take.poll() is not None or any(
                each.raddr and each.raddr.port in ports for each in take.connections()),
                "the command has called the stalled node")
        said = take.communicate()[1]
    assert take.returncode == 1 and "no primary is serving" in said, said
