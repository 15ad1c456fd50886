"""What journal/bugs/two-voters-gave-up-before-the-election.md leaves open."""

import contextlib
import os
import signal
import socket

from etcd_faults import Detour, says
from expected import bug, known_issue
from harness import is_running, wait_until
from lost_disks import start
from test_probation import copy_folder, leave_an_epoch_unopened, upgrade
from test_skipped_log import skip


@known_issue("If two voters lack log from 0.4.0, an election after they have given up their pages "
             "and before either has a copy waits for `baton recover`")
def test_the_sound_voter_wins_again(start_cluster, build):
    cluster = start_cluster(replicas=2, memory="32MB", program="baton-0.4.0")
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n")
    leave_an_epoch_unopened(cluster)
    skip(cluster, 2, "UPDATE t SET n = 1")
    copy_folder(cluster, 2, 1)

    def has_given_up(node):
        return "restarts and takes a copy" in (cluster.folder / f"node{node}.log").read_text()

    def settled():
        status = cluster.status()[0]
        return status if status["serving"] or "two voters' disks" in status["detail"] else None

    with Detour(cluster) as detour, socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        upgrade(cluster, build, 0, 1, 2)
        for node in 1, 2:
            says(cluster, node, "detail", "an election is waiting for etcd")
        pids = [status["pid"] for status in cluster.status()]
        for node in 1, 2:  # Once they have restarted they hear of no primary, and take no copy.
            file = cluster.folder / f"node{node}.toml"
            file.write_text(detour.files[file].replace(
                detour.url, f"http://127.0.0.1:{closed.getsockname()[1]}"))
        detour.holding = False
        wait_until(lambda: has_given_up(1) and has_given_up(2), "both have given up their pages")
        for pid in filter(is_running, pids):  # A node may end by itself for lack of etcd.
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not any(map(is_running, pids)), "all have ended")
    start(cluster, 0, 1, 2)
    status = wait_until(settled, "node0 serves, or gives up")
    with bug():
        assert status["serving"]
