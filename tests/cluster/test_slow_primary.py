"""A primary that has become much slower than its voters hands over by itself."""

import contextlib
import functools
import os
import subprocess
import time
from unittest import mock

import pytest
from driver.slow_machine import SlowMachine
from harness import paused, wait_until
from log_devices import each_device, lodge_logs
from payers import Payers

ACCOUNTS = 2_000


@contextlib.contextmanager
def paying_through_a_fault(cluster, machine, **fault):
    """Gives the payers, and the primary that has the fault."""
    cluster.load_night(ACCOUNTS)
    with Payers(cluster, ACCOUNTS, sessions=4) as payers:
        for _ in range(4):  # It must have had some quick seconds.
            time.sleep(1)
            payers.wait_for(50)
        first = cluster.primary()
        status = wait_until(lambda: (node := cluster.status()[first])["pid"] and node, "it answers")
        machine.slow_down(status, **fault)
        try:
            yield payers, first
            payers.wait_for(200)
        finally:
            machine.slow_down(status)
    payers.check()


@pytest.fixture
def slowed(device, start_cluster, build, tmp_path):
    """A cluster, and a way to give its primary a fault."""
    machine = SlowMachine(build, tmp_path)
    with mock.patch.dict(os.environ, machine.environment):
        cluster, disk = start_cluster(memory="64MB"), None
        if cluster.faulty_device != "sole":
            cluster.stop()
            disk = lodge_logs(cluster, device)
            cluster.start()
    return cluster, functools.partial(paying_through_a_fault, cluster, machine, only_at=disk)


@each_device(always=["log"], but=["data"])
@pytest.mark.parametrize("part", ["disk", "link"])
def test_a_slow_primary_hands_over_and_loses_nothing(slowed, part):
    cluster, with_fault = slowed
    with with_fault(**{f"{part}_ms": 100}) as (_, first):
        log = cluster.folder / f"node{first}.log"
        wait_until(lambda: f"its {part} has become much slower" in log.read_text(), "it notices")
        wait_until(lambda: cluster.primary() != first, "it has handed over")


@each_device(but=["sole", "log"], always=["data"])
def test_commits_do_not_wait_for_a_slow_data_device(slowed):
    """At that device's pace, these would outlast the harness's patience."""
    _, with_fault = slowed
    with with_fault(disk_ms=500) as (payers, _):
        payers.wait_for(1500)


@each_device(always=["data"])
def test_a_primary_whose_disk_hangs_is_replaced(slowed):
    cluster, with_fault = slowed
    with with_fault(disk_ms=-10) as (_, first):
        wait_until(lambda: set(cluster.with_role("primary")) - {first}, "another leads")


def has_handed_over(cluster, node, reason):
    """A mere failover, as on a crowded machine, does not count."""
    detail = cluster.status()[node]["detail"]
    return "it handed over" in detail and reason in detail


@pytest.mark.parametrize("part", ["disk", "link"])
def test_a_primary_that_was_never_quick_hands_over(start_cluster, build, tmp_path, part):
    def writes_and_has_handed_over():
        subprocess.run(["psql", "-Xc", "COMMENT ON SCHEMA public IS 'synced'"],
                       env=cluster.environment(1), capture_output=True)
        return has_handed_over(cluster, 1, f"its {part} has become much slower")

    machine = SlowMachine(build, tmp_path)
    with mock.patch.dict(os.environ, machine.environment):
        cluster = start_cluster(memory="32MB")
    machine.slow_down(cluster.status()[1], **{f"{part}_ms": 100})
    wait_until(lambda: cluster.switch_over(1), "node1 leads")
    wait_until(writes_and_has_handed_over, "it has handed over")


def test_a_primary_with_a_quarter_of_its_time_hands_over(start_cluster):
    def is_starved_and_notices():
        for _ in range(4):
            with paused(pid):
                time.sleep(0.2)
            time.sleep(0.07)
        return "so little CPU" in (cluster.folder / "node0.log").read_text()

    cluster = start_cluster(memory="32MB")
    pid = cluster.status()[0]["pid"]
    wait_until(is_starved_and_notices, "it notices")
    wait_until(lambda: has_handed_over(cluster, 0, "so little CPU"), "it has handed over")
