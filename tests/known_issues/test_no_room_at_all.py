"""Another program takes every byte of a standalone node's disk, even what the reserve gives up."""

import contextlib
import os
import signal
import subprocess
import threading
import time

import psycopg
import pytest
from harness import PATIENCE_SECONDS, is_running, paused, wait_until
from small_disks import RUN_THRICE, filled, move_to_small_disk, needs_own_mounts

pytestmark = needs_own_mounts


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


@pytest.fixture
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


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a login waits until the newest schema change is saved")
def test_clients_log_in_while_a_schema_change_waits_for_room(small_node):
    cluster, folder = small_node

    def comment_on_and_on():
        with contextlib.suppress(psycopg.Error), cluster.connect(0) as session:
            while True:
                session.execute(f"COMMENT ON TABLE marks IS '{os.urandom(50_000).hex()}'")

    with filled(folder, leave=0) as top_up:
        writer = threading.Thread(target=comment_on_and_on, daemon=True)
        writer.start()
        deadline = time.monotonic() + PATIENCE_SECONDS
        while writer.is_alive() and time.monotonic() < deadline:
            top_up()
            assert answers_within(cluster, 5)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the first start gives up the whole reserve, and a start must write")
def test_a_node_starts_a_second_time(small_node):
    cluster, folder = small_node
    with filled(folder, leave=0) as top_up:
        for start in ("first", "second"):
            node = int((cluster.folder / "node0.pid").read_text())
            with paused(cluster.restarted[-1].pid):  # Or it might start before the disk is full.
                os.kill(node, signal.SIGTERM)
                wait_until(lambda: not is_running(node), "it has ended")
                top_up()
            assert answers_within(cluster, PATIENCE_SECONDS if start == "first" else 5), start
