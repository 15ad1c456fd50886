"""A health check passes only while the node does the work that it asks about."""

import urllib.error
import urllib.request

import pytest
from driver.processes import free_ports
from harness import wait_until
from log_devices import each_device
from small_disks import filled, move_to_small_disk, needs_own_mounts as needs_mounts


@pytest.fixture
def port():
    return free_ports(4)


@pytest.fixture
def cluster(start_cluster, port):
    return start_cluster(replicas=3, options=[f"--http-port={port}"])


def passes(port, check="replica"):
    try:
        return bool(urllib.request.urlopen(f"http://127.0.0.1:{port}/health/{check}"))
    except urllib.error.HTTPError:
        return False


def test_a_replica_fails_while_its_primary_has_stepped_aside(cluster, port):
    cluster.etcd().kill()  # So that the replica is not made a voter.
    wait_until(lambda: passes(port + 3), "it passes")
    cluster.kill(1, 2)
    wait_until(lambda: not passes(port + 3), "it fails")


@needs_mounts
@each_device
def test_a_primary_fails_while_it_refuses_writes(start_cluster, port):
    disk = move_to_small_disk(start_cluster(replicas=0, options=[f"--http-port={port}"]), 0)
    wait_until(lambda: passes(port, "primary"), "it passes")
    with filled(disk, leave=0):
        wait_until(lambda: not passes(port, "primary"), "it fails")
    wait_until(lambda: passes(port, "primary"), "it passes again")


@needs_mounts
@each_device(but=["data"])
def test_a_replica_fails_while_it_has_no_room_for_log(cluster, port):
    disk = move_to_small_disk(cluster, 3)
    wait_until(lambda: passes(port + 3), "it passes")
    with filled(disk, leave=0):
        cluster.psql("SELECT count(pg_logical_emit_message(false, 'filler', repeat('x', 30000))) "
                     "FROM generate_series(1, 4000)")
        wait_until(lambda: not passes(port + 3), "it fails")
    wait_until(lambda: passes(port + 3), "it passes again")
