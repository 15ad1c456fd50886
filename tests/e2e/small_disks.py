"""Gives a node a small file system of its own, and fills that up."""

import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from harness import wait_until
from log_devices import set_log_dir

ROOMY_MEGABYTES = 8000
RESERVE_BYTES = 2 << 20  # Without the room for replay.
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


def move_to_small_disk(cluster, node, script=RUN_ONCE, megabytes=256, log_megabytes=None):
    """Starts it again with an empty folder, and returns where we can see that.

    If only one of its two devices is to fail, `megabytes` is the size of that one.
    """
    folder = cluster.folder / f"node{node}"
    megabytes, log_megabytes = {"sole": (megabytes, log_megabytes),
                                "data": (megabytes, ROOMY_MEGABYTES),
                                "log": (ROOMY_MEGABYTES, megabytes)}[cluster.faulty_device]
    if log_megabytes:
        folder.with_suffix(".device").mkdir()
        set_log_dir(cluster, node, folder.with_suffix(".device"))
        mount = MOUNT.replace("$1", "$1.device").replace("$3", str(log_megabytes))
        script = f"{mount} && {script}"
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


def smaller_device(folder):
    return min(filter(Path.exists, [folder, folder.with_suffix(".device")]),
               key=lambda device: shutil.disk_usage(device).total)


def log_folder(folder):
    """The node's own link leads there only in its own mounts."""
    return next(folder.with_suffix(".device").glob("*-*"), folder / "log")


@contextlib.contextmanager
def filled(folder, leave, takes_replays_room=True):
    """Fills the smaller device. Gives a function that takes what has come free since."""
    folder = smaller_device(folder)

    def has_filled(filler):
        with contextlib.suppress(FileNotFoundError):
            if takes_replays_room and (folder / "reserve").stat().st_size > RESERVE_BYTES:
                os.truncate(folder / "reserve", RESERVE_BYTES)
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


@contextlib.contextmanager
def roomy_cluster(start_cluster, replicas=0, **options):
    """For a test that needs ample room, whatever this machine has. A killed node starts again."""
    cluster = start_cluster(replicas=replicas, **options)
    try:
        for node in reversed(range(replicas + 1)):
            seen = move_to_small_disk(cluster, node, RUN_THRICE, ROOMY_MEGABYTES)
            contact = cluster.folder / f"node{node}/contact"  # Each start writes another.
            contact.unlink()
            contact.symlink_to(seen / "contact")
        yield cluster
    finally:
        for process in cluster.restarted:
            process.kill()
    for ended in cluster.folder.glob("*.ended"):
        assert set(ended.read_text().split()) <= {"137"}, f"{ended.stem} ended unasked"
