"""Another program takes every byte of a standalone node's disk, even what the reserve gives up."""

import os
import signal

from harness import PATIENCE_SECONDS, is_running, paused, wait_until
from small_disks import answers_within, filled, needs_own_mounts, small_node

pytestmark = needs_own_mounts


def test_a_node_starts_a_second_time(start_cluster):
    with small_node(start_cluster) as (cluster, folder), filled(folder, leave=0) as top_up:
        for start in ("first", "second"):
            node = int((cluster.folder / "node0.pid").read_text())
            with paused(cluster.restarted[-1].pid):  # Or it might start before the disk is full.
                os.kill(node, signal.SIGTERM)
                wait_until(lambda: not is_running(node), "it has ended")
                top_up()
            assert answers_within(cluster, PATIENCE_SECONDS), start
