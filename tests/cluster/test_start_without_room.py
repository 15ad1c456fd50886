"""Another program takes every byte of a standalone node's disk, even what the reserve gives up."""

import contextlib
import os
import signal
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import psutil
from harness import PATIENCE_SECONDS, is_running, paused, wait_until
from log_devices import each_device
from small_disks import answers_within, filled, needs_own_mounts, small_node

pytestmark = [needs_own_mounts, each_device]
TICK_SECONDS = 0.02


def wants_a_core(process):
    with contextlib.suppress(OSError):
        return any(stat.read_text().rpartition(") ")[2].startswith("R")
                   for stat in Path(f"/proc/{process.pid}/task").glob("*/stat"))
    return False


def own_seconds_to_answer(cluster):
    """The node's CPU time, and the time in which neither it nor its client wanted a core.

    That is all but the wait for a core, so other work on the machine adds nothing.
    """
    idle = 0
    restarter = psutil.Process(cluster.restarted[-1].pid)
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(answers_within, cluster, PATIENCE_SECONDS)
        while wait([answer], TICK_SECONDS).not_done:
            if not any(map(wants_a_core, restarter.children() + psutil.Process().children())):
                idle += TICK_SECONDS
    assert answer.result()
    node, = restarter.children()
    return idle + node.cpu_times().user + node.cpu_times().system


@contextlib.contextmanager
def ended(cluster, how=signal.SIGTERM):
    """The node starts again afterwards."""
    node = int((cluster.folder / "node0.pid").read_text())
    with paused(cluster.restarted[-1].pid):
        os.kill(node, how)
        wait_until(lambda: not is_running(node), "it has ended")
        yield


@each_device(always=["data", "log"])
def test_a_node_starts_a_second_time(start_cluster):
    with small_node(start_cluster) as (cluster, folder), filled(folder, leave=0) as top_up:
        for start in ("first", "second"):
            with ended(cluster):
                top_up()
            assert own_seconds_to_answer(cluster) < 5, start


def test_it_starts_on_the_half_of_the_reserve_that_is_kept_for_that(start_cluster):
    with small_node(start_cluster) as (cluster, folder), filled(folder, leave=0) as top_up:
        with ended(cluster):
            os.truncate(folder / "reserve", 1 << 20)  # As a running node's draws leave it.
            top_up()
        assert own_seconds_to_answer(cluster) < 5
