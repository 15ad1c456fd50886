"""With `log_dir`, the log is kept on another file system than the pages."""

import re
import shutil

from driver.processes import free_ports
from log_devices import set_log_dir


def restart(cluster, node, home):
    cluster.kill(node)
    set_log_dir(cluster, node, home)
    cluster.start_node(node)
    cluster.wait_until_all_serve()


def test_the_log_moves_with_commits_that_no_checkpoint_has(device, standalone):
    data = standalone.folder / "node0"
    standalone.psql("CREATE TABLE t (n int)")
    for count, home in enumerate([device, device, None], 1):
        standalone.psql("INSERT INTO t VALUES (1)")
        restart(standalone, 0, home)
        assert standalone.rows("SELECT count(*) FROM t") == [(count,)]
        assert (data / "log").resolve().parent == (home or data).resolve()
    assert list(device.iterdir()) == []


def test_a_node_that_lost_its_log_copies_one_to_the_same_device(device, cluster):
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n")
    restart(cluster, 2, device)
    cluster.kill(2)
    (log,) = device.iterdir()
    shutil.rmtree(log)
    cluster.psql("INSERT INTO t VALUES (2)")
    cluster.start_node(2)
    cluster.wait_until_all_serve()
    cluster.wait_for_replicas()
    assert cluster.rows("SELECT sum(n) FROM t", node=2) == [(3,)]
    assert list(device.iterdir()) == [(cluster.folder / "node2/log").resolve()]


def test_a_device_that_is_not_mounted_costs_no_data(device, cluster, baton):
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n")
    cluster.psql("CHECKPOINT", node=2)
    cluster.kill(2)
    refused = baton("serve", "--config", set_log_dir(cluster, 2, device / "absent"))
    assert refused.returncode == 1 and "log_dir" in refused.stderr
    assert (cluster.folder / "node2/checkpoint").exists()


def test_a_copy_of_the_folder_leaves_the_first_log_alone(device, standalone):
    data, first = standalone.folder / "node0", standalone.folder / "first"
    restart(standalone, 0, device)
    standalone.psql("CREATE TABLE t AS SELECT 1 AS n")
    standalone.kill(0)
    shutil.copytree(data.rename(first), data, symlinks=True)
    standalone.start_node(0)
    standalone.wait_until_all_serve()
    assert standalone.rows("UPDATE t SET n = n + 1 RETURNING n") == [(2,)]
    standalone.kill(0)
    shutil.rmtree(data)
    first.rename(data)
    standalone.start_node(0)
    standalone.wait_until_all_serve()
    assert standalone.rows("TABLE t") == [(1,)]


def test_the_log_is_found_after_its_device_is_mounted_elsewhere(device, standalone):
    (device / "before").mkdir()
    restart(standalone, 0, device / "before")
    standalone.psql("CREATE TABLE t AS SELECT 1 AS n")
    standalone.kill(0)
    set_log_dir(standalone, 0, (device / "before").rename(device / "after"))
    standalone.start_node(0)
    standalone.wait_until_all_serve()
    assert standalone.rows("TABLE t") == [(1,)]


def test_another_folder_with_the_same_path_and_inode_gets_a_log_of_its_own(device, standalone):
    """As the volumes of two containers do."""
    restart(standalone, 0, device)
    standalone.kill(0)
    (standalone.folder / "first").mkdir()
    for entry in list((standalone.folder / "node0").iterdir()):
        entry.rename(standalone.folder / "first" / entry.name)
    standalone.start_node(0)
    standalone.wait_until_all_serve()
    assert len(list(device.iterdir())) == 2


def test_a_log_that_a_node_is_using_is_refused_to_another(device, standalone, baton):
    restart(standalone, 0, device)
    clone = standalone.folder / "clone"
    (clone / "node0").mkdir(parents=True)
    for name in ("node0.toml", "node0/identity", "node0/log"):
        shutil.copy(standalone.folder / name, clone / name, follow_symlinks=False)
    settings = clone / "node0.toml"
    settings.write_text(re.sub(r"(?m)^port = .*", f"port = {free_ports(1)}", settings.read_text()))
    refused = baton("serve", "--config", settings)
    assert refused.returncode == 1 and "in use by a running node" in refused.stderr


def test_the_log_is_not_moved_into_itself(standalone, baton):
    standalone.kill(0)
    log = standalone.folder / "node0" / "log"
    before = set(log.iterdir())
    refused = baton("serve", "--config", set_log_dir(standalone, 0, log))
    assert refused.returncode == 1 and "into itself" in refused.stderr
    assert set(log.iterdir()) == before
