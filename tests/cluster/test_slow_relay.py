"""A relay that keeps up, but over a slow link, loses its children."""

import os
from unittest import mock

from driver.slow_machine import SlowMachine
from harness import wait_until


def test_the_child_of_a_slow_relay_finds_another_parent(start_cluster, build, tmp_path):
    machine = SlowMachine(build, tmp_path)
    with mock.patch.dict(os.environ, machine.environment):
        cluster = start_cluster(replicas=5, memory="32MB")

    def relayed():
        replicas = {node["name"]: node for node in cluster.status() if node["role"] == "replica"}
        return [(node, replicas[node["upstream"]]) for node in replicas.values()
                if node["upstream"] in replicas]

    child, relay = wait_until(relayed, "a replica takes its log from another")[0]
    machine.slow_down(relay, link_ms=400)
    wait_until(lambda: cluster.status()[child["port"] - cluster.port]["upstream"]
               not in ("", relay["name"]), "it has moved")
    machine.slow_down(relay)
