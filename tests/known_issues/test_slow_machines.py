"""A slow machine holds clients up no longer than it must."""

import os
import subprocess
import time
from unittest import mock

import pytest
from driver.slow_machine import SlowMachine
from expected import bug, known_issue
from harness import paused, wait_until
from waiting import has_answer, outcome, send

SECONDS = 12  # Twice what a handover takes.


@pytest.fixture
def machine(build, tmp_path):
    machine = SlowMachine(build, tmp_path)
    with mock.patch.dict(os.environ, machine.environment):
        yield machine


def blames_itself(cluster, node):
    """A mere failover, as on a crowded machine, does not count."""
    return "much slower" in (cluster.folder / f"node{node}.log").read_text()


@known_issue("In a transaction, `setval` obeys no timeout while both synchronous replicas stall")
def test_setval_obeys_its_timeout(start_cluster, machine):
    cluster = start_cluster(memory="32MB")
    cluster.psql("CREATE SEQUENCE s")
    slow = cluster.status()[1]
    cluster.kill(2)
    with cluster.connect(0) as session:
        session.execute("BEGIN; SELECT nextval('s'); SET statement_timeout = '1s'")
        machine.slow_down(slow, disk_ms=-10)
        send(session, "SELECT setval('s', 1000)")
        time.sleep(1.5)
        is_answered = has_answer(session) and outcome(session) in (None, "57014")
        machine.slow_down(slow)
        session.close()
    with bug():
        assert is_answered


@known_issue("A primary that is slow from the start of its term does not hand over")
@pytest.mark.parametrize("part", ["disk", "link"])
def test_a_primary_that_was_never_quick_hands_over(start_cluster, machine, part):
    cluster = start_cluster(memory="32MB")
    machine.slow_down(cluster.status()[1], **{f"{part}_ms": 100})
    wait_until(lambda: cluster.switch_over(1), "node1 leads")
    deadline = time.monotonic() + SECONDS
    while time.monotonic() < deadline:
        subprocess.run(["psql", "-Xc", "COMMENT ON SCHEMA public IS 'synced'"],
                       env=cluster.environment(1), capture_output=True)
    with bug():
        assert blames_itself(cluster, 1)


@known_issue("A primary that is short of CPU does not hand over")
def test_a_primary_with_a_quarter_of_its_time_hands_over(start_cluster):
    cluster = start_cluster(memory="32MB")
    pid = cluster.status()[0]["pid"]
    time.sleep(2)  # It has a quick past.
    for _ in range(SECONDS * 4):
        with paused(pid):
            time.sleep(0.2)
        time.sleep(0.07)
    with bug():
        assert blames_itself(cluster, 0)
