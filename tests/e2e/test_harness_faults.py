"""The harness's own faults take effect before the test goes on."""

import os
import subprocess

import psutil
from harness import paused


def test_a_pause_holds_even_if_the_thread_that_takes_the_signal_waits_for_a_core(standalone):
    node = psutil.Process(standalone.status()[0]["pid"])
    core = {min(os.sched_getaffinity(0))}
    with subprocess.Popen(["sh", "-c", "while :; do :; done"]) as rival:
        try:
            for main_thread in (rival.pid, node.pid):
                os.sched_setaffinity(main_thread, core)
            os.setpriority(os.PRIO_PROCESS, node.pid, 19)
            for _ in range(20):
                with paused(node.pid):
                    assert node.status() == psutil.STATUS_STOPPED
        finally:
            rival.kill()
