"""One voter is down for good, and another restarts. It votes if it has lost nothing."""

import os
import shutil
import signal
from pathlib import Path

import psutil
import pytest
from etcd_faults import Etcd, says
from harness import is_running, wait_until
from payers import Payers

ACCOUNTS = 1000
SLOT = "SELECT pg_create_logical_replication_slot('s', 'pgoutput')"
SLOTS = "SELECT wal_status FROM pg_replication_slots"


def receipt_of(cluster, node):
    maps = psutil.Process(cluster.status()[node]["pid"]).memory_maps()
    receipt, = (Path(each.path) for each in maps if "baton-receipt" in each.path)
    return receipt


@pytest.mark.parametrize("gone, restarted", [(0, 1), (1, 0)])
def test_a_crashed_voter_votes_and_no_commit_or_slot_is_lost(cluster, gone, restarted):
    cluster.load_night(ACCOUNTS)
    cluster.psql(SLOT)
    with Payers(cluster, ACCOUNTS) as payers:
        payers.wait_for(200)
        cluster.kill(gone, restarted)
        cluster.start_node(restarted)
        payers.wait_for(200)
        assert cluster.rows(SLOTS) == [("reserved",)]
        cluster.start_node(gone)
        cluster.wait_until_all_serve()
    payers.check()


def stop(cluster, node):
    pid = cluster.status()[node]["pid"]
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not is_running(pid), "it has stopped")


def test_so_does_one_that_was_stopped_in_good_order(cluster):
    cluster.psql(SLOT)
    stop(cluster, 1)
    cluster.kill(0)
    cluster.start_node(1)
    assert cluster.rows(SLOTS) == [("reserved",)]


def go_back_behind_a_commit(cluster, image):
    """Node 1 is down. Afterwards node 0 is too, and node 1's folder is as it was."""
    folder = cluster.folder / "node1"
    shutil.copytree(folder, image)
    cluster.start_node(1)
    cluster.wait_until_all_serve()
    cluster.psql("INSERT INTO marks VALUES (1)")
    cluster.kill(1, 0)
    shutil.rmtree(folder)
    shutil.move(image, folder)


def test_one_that_goes_back_together_with_etcd_does_not(cluster, tmp_path):
    cluster.psql("CREATE TABLE marks (n int)")
    etcd = Etcd(cluster)
    stop(cluster, 1)
    etcd.back_up()
    go_back_behind_a_commit(cluster, tmp_path / "image")
    etcd.restore()
    cluster.start_node(1)
    wait_until(lambda: cluster.with_role("primary") or "node0 too" in cluster.status()[1]["detail"],
               "they have made up their minds")
    assert not cluster.with_role("primary")


def test_one_whose_machine_lost_power_does_not(cluster):
    receipt = receipt_of(cluster, 1)
    cluster.kill(0, 1)
    receipt.unlink()
    cluster.start_node(1)
    says(cluster, 1, "detail", "needs node0 too")


def test_nor_does_one_that_goes_back_with_an_earlier_receipt(cluster, tmp_path):
    cluster.psql("CREATE TABLE marks (n int)")
    receipt = receipt_of(cluster, 1)
    cluster.kill(1)
    memory = receipt.read_bytes()
    go_back_behind_a_commit(cluster, tmp_path / "image")
    receipt.write_bytes(memory)
    cluster.start_node(1)
    says(cluster, 1, "detail", "needs node0 too")
