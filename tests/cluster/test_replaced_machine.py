"""A voter's machine is replaced under its name, and the old one turns out not to be dead."""

import re
import shutil
import signal

import psycopg
import pytest
from etcd_faults import Etcd
from harness import is_running, paused, wait_until


def start_new_machine(cluster, node):
    """On another port and an empty folder. Returns the old one's settings."""
    settings = cluster.folder / f"node{node}.toml"
    old = shutil.copy(settings, cluster.folder / "old.conf")
    text = settings.read_text().replace(f"data_dir = 'node{node}'", "data_dir = 'new'")
    settings.write_text(re.sub(r"(?m)^port = .*", f"port = {cluster.port + 5}", text))
    cluster.start_node(node)
    cluster.wait_until_all_serve()
    return old


def test_the_old_process_neither_saves_commits_nor_keeps_a_primary_open(cluster):
    cluster.psql("CREATE TABLE marks (n int)")
    old = cluster.status()[1]["pid"]
    with paused(old):
        start_new_machine(cluster, 1)
        cluster.etcd().send_signal(signal.SIGKILL)  # From which it would learn of its successor.
        session = cluster.connect(cluster.primary())
        cluster.kill(*{0, 1, 2} - {session.info.port - cluster.port})
    with pytest.raises(psycopg.OperationalError):
        session.execute("INSERT INTO marks VALUES (1)")
    assert is_running(old)


@pytest.mark.parametrize("was", ["frozen", "off"])
def test_the_old_machine_leaves_the_name_to_its_successor(cluster, baton, was):
    old_pid = cluster.status()[1]["pid"]
    if was == "off":
        cluster.kill(1)
        old = start_new_machine(cluster, 1)
    else:
        with paused(old_pid):
            old = start_new_machine(cluster, 1)
        wait_until(lambda: not is_running(old_pid), "the old process has ended")
    successor = cluster.status()[1]["pid"]
    for _ in range(2):
        refused = baton("serve", "--config", old)
        assert refused.returncode == 1 and "has taken" in refused.stderr
    assert cluster.status()[1]["pid"] == successor

    cluster.kill(1)
    (cluster.folder / "node1/replaced").unlink()
    shutil.copy(old, cluster.folder / "node1.toml")
    cluster.start_node(1)
    cluster.wait_until_all_serve()


@pytest.mark.parametrize("moved", [True, False], ids=["another_machine", "another_disk"])
def test_a_host_name_does_not_pass_for_the_successors_machine(cluster, moved):
    settings, folder = cluster.folder / "node1.toml", cluster.folder / "node1"
    settings.write_text(re.sub(r"(?m)^host = .*", "host = 'localhost'", settings.read_text()))
    cluster.kill(1)
    old = folder.rename(cluster.folder / "old")
    cluster.start_node(1)
    cluster.wait_until_all_serve()
    cluster.kill(1)
    if moved:  # We have only one machine, so its successor is said to have been on another.
        etcd = Etcd(cluster)
        etcd.put("members/node1", etcd.get("members/node1") | {"machine": "another"})
    shutil.rmtree(folder)
    old.rename(folder)
    process = cluster.start_node(1)
    wait_until(lambda: process.poll() is not None or cluster.status()[1]["serving"], "it chooses")
    assert (folder / "replaced").exists() == moved
