"""A primary that has become much slower than its voters hands over by itself."""

import os
import time
from unittest import mock

import pytest
from driver.slow_machine import SlowMachine
from harness import wait_until
from payers import Payers

ACCOUNTS = 2_000


@pytest.mark.parametrize("part", ["disk", "link"])
def test_a_slow_primary_hands_over_and_loses_nothing(start_cluster, build, tmp_path, part):
    machine = SlowMachine(build, tmp_path)
    with mock.patch.dict(os.environ, machine.environment):
        cluster = start_cluster(memory="64MB")
    cluster.load_night(ACCOUNTS)
    with Payers(cluster, ACCOUNTS, sessions=4) as payers:
        for _ in range(4):  # It must have had some quick seconds.
            time.sleep(1)
            payers.wait_for(50)
        first = cluster.primary()
        status = wait_until(lambda: (node := cluster.status()[first])["pid"] and node, "it answers")
        machine.slow_down(status, **{f"{part}_ms": 100})
        log = cluster.folder / f"node{first}.log"
        wait_until(lambda: f"its {part} has become much slower" in log.read_text(), "it notices")
        wait_until(lambda: cluster.primary() != first, "it has handed over")
        payers.wait_for(200)
        machine.slow_down(status)
    payers.check()
