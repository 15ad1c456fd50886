"""`baton up` lets no signal end a node before its time."""

import contextlib
import ctypes
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psutil

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
LONGEST_LAST_CHECKPOINT_SECONDS = 25


@contextlib.contextmanager
def main_thread_held(pid):
    """Unlike a pause, this outlasts SIGCONT."""
    ptrace = ctypes.CDLL(None).ptrace
    assert ptrace(PTRACE_SEIZE, pid, None, None) == ptrace(PTRACE_INTERRUPT, pid, None, None) == 0
    os.waitpid(pid, 0)
    try:
        yield
    finally:
        if ptrace(PTRACE_DETACH, pid, None, None) != 0:
            os.waitpid(pid, 0)  # Its parent hears of its end only after this.


def test_a_node_has_time_for_its_last_checkpoint(standalone):
    with main_thread_held(standalone.pid_of("node0")):
        standalone.process.send_signal(signal.SIGINT)
        time.sleep(LONGEST_LAST_CHECKPOINT_SECONDS)
    standalone.stop()
    assert "shutting down" in (standalone.folder / "node0.log").read_text()


def test_a_reload_ends_no_node_that_is_starting(standalone):
    standalone.stop()
    with ThreadPoolExecutor() as pool:
        start = pool.submit(standalone.start)
        while not start.done():
            with contextlib.suppress(OSError, psutil.Error, AttributeError):
                for child in psutil.Process(standalone.process.pid).children():
                    child.send_signal(signal.SIGHUP)
        start.result()
    assert standalone.rows("SELECT 1") == [(1,)]
