"""The alarm rises when backups get nowhere, though none of them has failed."""

import threading
import time

import pytest
import test_object_storage as stored
from harness import wait_until
from object_store import error
from test_archive_outcome import cannot_keep_backups
from test_backup import Vault, restart_with_clock
from test_unreliable_store import meddle

vault, restore, seaweedfs = stored.vault, stored.restore, stored.seaweedfs


@pytest.fixture
def node(standalone, vault):
    vault.receive_from(standalone, "backup_interval = '5min'")
    wait_until(lambda: vault.keys("taken") and not standalone.status()[0]["archive_broken"]
               and not any(key.endswith("/lock") for key in vault.keys("")), "it has a backup")
    return standalone


@pytest.mark.long
@pytest.mark.parametrize("minutes_later", [6, 12], ids=["due", "overdue"])
def test_a_backup_that_gets_nowhere_raises_the_alarm(node, vault, minutes_later):
    """A restart cuts a backup short without an error, so a node that has just started goes by the
    newest one's age. Setting the clock ahead stands in for waiting."""
    answers = threading.Event()
    writes = meddle(vault, "PUT", "/parts/", lambda _, pass_on: answers.wait() and pass_on(),
                    times=10**6)
    try:
        restart_with_clock(node, 60 * minutes_later)
        wait_until(lambda: writes, "the next backup has begun")
        assert cannot_keep_backups(node) or minutes_later < 11
        wait_until(lambda: cannot_keep_backups(node) or answers.wait(1), "it says so")
    finally:
        answers.set()
    wait_until(lambda: not node.status()[0]["archive_broken"], "the alarm is over")


@pytest.mark.long
def test_an_archive_that_nobody_adds_to_raises_the_alarm(cluster, baton, tmp_path):
    folder, settings = Vault(baton, tmp_path / "vault"), cluster.folder / "node2.toml"
    settings.write_text(f"archive_dir = '{folder.folder}'\n{settings.read_text()}")
    cluster.kill(2)
    cluster.start_node(2)
    wait_until((folder.folder / "log/head").exists, "archiving has begun")
    cluster.psql("CREATE TABLE t ()")
    folder.wait_for(cluster)

    def has_alarm():
        return cluster.status()[cluster.primary()]["archive_broken"]

    assert not has_alarm()
    cluster.kill(2)
    wait_until(lambda: has_alarm() or time.sleep(1), "the primary says so")
    cluster.start_node(2)
    wait_until(lambda: not has_alarm(), "the alarm is over")


def test_the_slot_of_a_full_bucket_can_be_dropped(node, vault, restore):
    backups = vault.keys("taken")
    writes = meddle(vault, "PUT", "", lambda *_: error(507, "StorageFull"), 10**6)
    node.psql("CREATE TABLE t AS SELECT 1")
    wait_until(lambda: writes, "the store has refused the log")
    node.psql("SELECT pg_drop_replication_slot('baton_archive')")
    node.psql("INSERT INTO t VALUES (2)")
    vault.gateway.behave()
    wait_until(lambda: vault.keys("taken") != backups and not node.status()[0]["archive_broken"],
               "a new backup has closed the gap")
    vault.wait_for(node)
    assert restore().rows("TABLE t") == [(1,), (2,)]
