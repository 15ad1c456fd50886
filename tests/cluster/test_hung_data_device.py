"""A voter says so when its data device does not answer, though its log is written."""

import fcntl
import signal

from etcd_faults import says
from harness import wait_until


def test_it_is_no_protection_meanwhile(cluster):
    cluster.kill(2)
    with (cluster.folder / "node2/probe").open("a") as probe:
        fcntl.fcntl(probe, fcntl.F_SETSIG, signal.SIGURG)  # Which is ignored.
        fcntl.fcntl(probe, fcntl.F_SETLEASE, fcntl.F_WRLCK)  # Whoever opens it now waits.
        cluster.start_node(2)
        says(cluster, 2, "unprotected", "data device does not answer")
        says(cluster, 0, "unprotected", "would need node2, whose disk")
    wait_until(lambda: not cluster.status()[0]["unprotected"], "all is well")
