"""Nodes on small file systems of their own, which the tests fill up."""

import contextlib
import os
import shutil
import signal
import subprocess
from pathlib import Path

import psycopg
import pytest
from harness import wait_until
from payers import Payers

ACCOUNTS = 5_000
IN_OWN_MOUNTS = ["unshare", "--map-root-user", "--mount"]
MOUNT = 'mount -t tmpfs -o size=256m,mode=700 none "$1"'
RUN_ONCE = MOUNT + ' && exec "$2" serve --config "$1.toml"'
# Runs the node again each time that it ends, on the same file system, and notes each status.
RUN_THRICE = MOUNT + """ && for run in 1 2 3; do
    setpriv --pdeathsig=KILL "$2" serve --config "$1.toml" &
    echo $! > "$1.pid"; wait $!; echo $? >> "$1.ended"; done"""

pytestmark = pytest.mark.skipif(
    subprocess.run([*IN_OWN_MOUNTS, "true"], capture_output=True).returncode != 0,
    reason="this system does not allow mount namespaces")


def move_to_small_disk(cluster, node, script=RUN_ONCE):
    """Starts it again with an empty folder, and returns where we can see that."""
    folder = cluster.folder / f"node{node}"
    cluster.kill(node)
    (folder / "contact").unlink()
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


@pytest.mark.parametrize("replicas, node", [(0, 0), (2, 1)], ids=["standalone", "voter"])
def test_a_node_ends_cleanly_and_starts_again_on_a_wholly_full_disk(start_cluster, replicas, node):
    cluster = start_cluster(replicas=replicas)
    seen = move_to_small_disk(cluster, node, RUN_THRICE)
    folder = cluster.folder / f"node{node}"
    ended = folder.with_suffix(".ended")

    def count():
        with contextlib.suppress(psycopg.OperationalError):
            return cluster.rows("SELECT count(*) FROM marks", node) == [(1,)]

    def end(runs):
        os.kill(int(folder.with_suffix(".pid").read_text()), signal.SIGTERM)
        wait_until(lambda: ended.exists() and len(ended.read_text().split()) == runs, "it ends")

    cluster.psql("CREATE TABLE marks (n int); CREATE TABLE other (n int)")
    cluster.psql("INSERT INTO marks VALUES (1)")
    wait_until(count, "it has the row")
    with filled(seen, leave=0):
        with contextlib.suppress(psycopg.errors.DiskFull), cluster.connect(0) as session:
            session.execute("DROP TABLE other")
        wait_until(lambda: "waiting for room" in folder.with_suffix(".log").read_text(),
                   "it misses the room")
        end(runs=1)
        wait_until(count, "it answers again")
    end(runs=2)
    wait_until(count, "it answers with room")
    end(runs=3)
    assert ended.read_text().split() == ["0", "0", "0"]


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
