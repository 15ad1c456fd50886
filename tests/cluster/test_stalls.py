"""A stall of a few seconds, as on an overloaded machine, fails neither a command nor a test."""

import subprocess

import psutil
import pytest
from harness import is_running, paused


def test_a_command_waits_for_an_etcd_that_stalls(cluster):
    with paused(cluster.etcd().pid):
        command = subprocess.Popen([cluster.program, "switchover", "--dir", cluster.folder,
                                    "--to=node0"])
        cluster.restarted.append(command)
        with pytest.raises(subprocess.TimeoutExpired):
            command.wait(3)
    assert command.wait() == 0


def test_the_harness_can_kill_a_node_that_does_not_answer(cluster):
    pid = cluster.status()[2]["pid"]
    psutil.Process(pid).suspend()
    cluster.kill(2)
    assert not is_running(pid)
