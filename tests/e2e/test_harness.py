"""The fixtures must fail a test whose node crashes, even if the test does not notice."""

import os
import signal

import pytest
from harness import LocalCluster, is_running, wait_until


@pytest.mark.parametrize("restarted", [False, True])
def test_a_silent_crash_is_reported(build, tmp_path, restarted):
    cluster = LocalCluster(build / "baton", tmp_path / "cluster", 0, ["--memory=128MB"])
    cluster.start()
    try:
        if restarted:
            cluster.kill(0)
            cluster.start_node(0)
            cluster.wait_until_all_serve()
        assert cluster.bug_reports() == []
        pid = cluster.pid_of("node0")
        assert pid
        os.kill(pid, signal.SIGSEGV)
        wait_until(lambda: not is_running(pid), "the node is gone")
        wait_until(cluster.bug_reports, "the crash is reported")
    finally:
        cluster.stop()
    assert cluster.bug_reports() == [f"a node of {cluster.folder} got SIGSEGV"]
