"""Nodes on small file systems of their own, which the tests fill up."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import psycopg
import pytest
from harness import wait_until
from payers import Payers

ACCOUNTS = 5_000
IN_OWN_MOUNTS = ["unshare", "--map-root-user", "--mount"]

pytestmark = pytest.mark.skipif(
    subprocess.run([*IN_OWN_MOUNTS, "true"], capture_output=True).returncode != 0,
    reason="this system does not allow mount namespaces")


def move_to_small_disk(cluster, node):
    """Starts it again with an empty folder, and returns where we can see that."""
    folder = cluster.folder / f"node{node}"
    cluster.kill(node)
    (folder / "contact").unlink()
    script = 'mount -t tmpfs -o size=256m,mode=700 none "$1" && exec "$2" serve --config "$1.toml"'
    with folder.with_suffix(".log").open("a") as log:
        process = subprocess.Popen([*IN_OWN_MOUNTS, "sh", "-c", script, "-", folder,
                                    cluster.program], stdout=log, stderr=log)
    cluster.restarted.append(process)
    seen = Path(f"/proc/{process.pid}/root{folder}")
    wait_until((seen / "contact").exists, "it has started")
    shutil.copy(seen / "contact", folder)  # For baton status.
    cluster.wait_until_all_serve()
    return seen


@contextlib.contextmanager
def filled(folder, leave):
    space = os.statvfs(folder)
    with (folder / "filler").open("wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, space.f_bavail * space.f_frsize - leave)
    yield
    (folder / "filler").unlink()


def is_refused(session):
    try:
        session.execute("INSERT INTO marks VALUES (1)")
    except psycopg.errors.DiskFull:
        return True
    return False


@pytest.mark.parametrize("leave", [0, 32 << 20], ids=["wholly", "nearly"])
def test_a_full_primary_hands_over_and_comes_back_when_there_is_room(cluster, baton, leave):
    cluster.load_night(ACCOUNTS)
    folder = move_to_small_disk(cluster, 1)
    assert baton("switchover", "--dir", cluster.folder, "--to", "node1").returncode == 0
    cluster.wait_until_all_serve()
    with Payers(cluster, ACCOUNTS) as payers:
        payers.wait_for(100)
        with filled(folder, leave):
            wait_until(lambda: cluster.primary() != 1, "another node leads")
            assert "its disk is full" in cluster.status()[1]["detail"]
            payers.wait_for(500)
    payers.check()
    assert cluster.restarted[-1].poll() is None


def test_with_nowhere_to_save_them_writes_are_refused_and_reads_go_on(start_cluster):
    cluster = start_cluster(replicas=1)
    cluster.psql("CREATE TABLE marks (n int); CREATE TABLE unwanted (n int)")
    folder = move_to_small_disk(cluster, 1)
    with cluster.connect(0) as session:
        with filled(folder, leave=32 << 20):
            wait_until(lambda: is_refused(session), "writes are refused")
            count = session.execute("SELECT count(*) FROM marks").fetchone()
            assert is_refused(session)
            assert session.execute("SELECT count(*) FROM marks").fetchone() == count
            session.execute("DROP TABLE unwanted")
        wait_until(lambda: not is_refused(session), "writes are taken")
