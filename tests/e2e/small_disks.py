"""Gives a node a small file system of its own, and fills that up."""

import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from harness import wait_until

IN_OWN_MOUNTS = ["unshare", "--map-root-user", "--mount"]
MOUNT = 'mount -t tmpfs -o size=$3m,mode=700 none "$1"'
RUN_ONCE = MOUNT + ' && exec "$2" serve --config "$1.toml"'
# Runs the node again each time that it ends, on the same file system, and notes each status.
RUN_THRICE = MOUNT + """ && for run in 1 2 3; do
    setpriv --pdeathsig=KILL "$2" serve --config "$1.toml" &
    echo $! > "$1.pid"; wait $!; echo $? >> "$1.ended"; done"""

needs_own_mounts = pytest.mark.skipif(
    subprocess.run([*IN_OWN_MOUNTS, "true"], capture_output=True).returncode != 0,
    reason="this system does not allow mount namespaces")


def move_to_small_disk(cluster, node, script=RUN_ONCE, megabytes=256):
    """Starts it again with an empty folder, and returns where we can see that."""
    folder = cluster.folder / f"node{node}"
    cluster.kill(node)
    (folder / "contact").unlink()
    with folder.with_suffix(".log").open("a") as log:
        process = subprocess.Popen([*IN_OWN_MOUNTS, "sh", "-c", script, "-", folder,
                                    cluster.program, str(megabytes)], stdout=log, stderr=log)
    cluster.restarted.append(process)
    seen = Path(f"/proc/{process.pid}/root{folder}")
    wait_until((seen / "contact").exists, "it has started")
    shutil.copy(seen / "contact", folder)  # For baton status.
    cluster.wait_until_all_serve()
    return seen


@contextlib.contextmanager
def filled(folder, leave):
    """Gives a function that takes what has come free since."""
    def has_filled(filler):
        space = os.statvfs(folder)
        if (excess := space.f_bavail * space.f_frsize - leave) > 0:
            with contextlib.suppress(OSError):  # The node has taken some of it meanwhile.
                os.posix_fallocate(filler, os.fstat(filler).st_size, excess)
        return excess <= 0

    def top_up():
        with (folder / "filler").open("ab") as file:
            wait_until(lambda: has_filled(file.fileno()), "the disk is filled")

    top_up()
    yield top_up
    (folder / "filler").unlink()


def answers_within(cluster, seconds):
    """Says whether a new client can log in and read."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        read = subprocess.run(["psql", "-X", "-c", "TABLE marks"], capture_output=True,
                              env={**cluster.environment(0), "PGCONNECT_TIMEOUT": str(seconds)})
        if read.returncode == 0:
            return True
        time.sleep(0.1)
    return False


@contextlib.contextmanager
def small_node(start_cluster):
    """Gives the cluster and the node's folder. The node starts again whenever it has ended."""
    cluster = start_cluster(replicas=0)
    folder = move_to_small_disk(cluster, 0, RUN_THRICE)
    try:
        cluster.psql("CREATE TABLE marks (n int)")
        cluster.psql("CHECKPOINT")
        yield cluster, folder
    finally:
        cluster.restarted[-1].kill()
