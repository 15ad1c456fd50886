"""A voter says so when either of its devices does not answer, whether or not log is written."""

import contextlib
import fcntl
import os
import signal
import tempfile

from etcd_faults import says
from harness import wait_until
from log_devices import set_log_dir


def test_it_is_no_protection_meanwhile(cluster):
    cluster.kill(2)
    with (cluster.folder / "node2/probe").open("a") as probe:
        fcntl.fcntl(probe, fcntl.F_SETSIG, signal.SIGURG)  # Which is ignored.
        fcntl.fcntl(probe, fcntl.F_SETLEASE, fcntl.F_WRLCK)  # Whoever opens it now waits.
        cluster.start_node(2)
        says(cluster, 2, "unprotected", "data device does not answer")
        says(cluster, 0, "unprotected", "would need node2, whose disk")
    wait_until(lambda: not cluster.status()[0]["unprotected"], "all is well")


def test_nor_is_an_idle_one_whose_log_device_hangs(cluster):
    control = cluster.folder / "node2/log/control"
    blocked = set()

    def is_noticed(leases):
        with contextlib.suppress(BlockingIOError):  # The node has it open just now.
            if control.stat().st_ino not in blocked:  # Each change makes a new file.
                file = leases.enter_context(control.open("a"))
                fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
                fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
                blocked.add(os.fstat(file.fileno()).st_ino)
        return "device does not answer" in cluster.status()[2]["unprotected"]

    with tempfile.TemporaryDirectory(dir="/dev/shm") as home:
        cluster.kill(2)
        set_log_dir(cluster, 2, home)
        cluster.start_node(2)
        cluster.wait_until_all_serve()
        with contextlib.ExitStack() as leases:
            wait_until(lambda: is_noticed(leases), "it says so")
        wait_until(lambda: not cluster.status()[0]["unprotected"], "all is well")
        cluster.stop()
