"""Backups that the cluster takes and prunes by its settings."""

import pytest
import test_backup
from harness import wait_until
from test_backup import MARKS, mark

restore, vault = test_backup.restore, test_backup.vault


def backups(vault):
    return sorted(int(folder.name, 16) for folder in vault.folder.glob("backups/" + "?" * 16))


def wait_for_a_backup(cluster, vault):
    (position,), = cluster.rows("SELECT pg_current_wal_lsn() - '0/0'")
    wait_until(lambda: max(backups(vault), default=0) >= position, "a backup has that commit")


def test_they_are_taken_and_pruned_through_the_loss_of_each_node(cluster, vault, restore):
    vault.receive_from(cluster, "backup_interval = '1s'\nbackups_kept = 2")
    cluster.psql("CREATE TABLE marks (n int)")
    first_piece = wait_until(vault.pieces, "some log is archived")[0]
    for node in range(3):
        cluster.kill(node)
        mark(cluster, node)
        wait_for_a_backup(cluster, vault)
        cluster.start_node(node)
        cluster.wait_until_all_serve()
    wait_until(lambda: len(backups(vault)) == 2, "it has pruned")
    wait_until(lambda: first_piece not in vault.pieces(), "it has pruned the log too")
    cluster.stop()
    vault.run("verify")
    assert restore().rows(MARKS) == [(0,), (1,), (2,)]


def test_a_restart_takes_none_before_its_time(standalone, vault):
    vault.receive_from(standalone, "backup_interval = '12h'\nbackups_kept = 2")
    first = wait_until(lambda: backups(vault), "it has taken the first")
    standalone.psql("CREATE TABLE marks (n int)")
    for number in range(2):
        mark(standalone, number)
        vault.run("take", "--dir", standalone.folder)
    by_hand = [end for end in backups(vault) if end not in first]
    standalone.stop()
    standalone.start()
    mark(standalone, 2)
    wait_until(lambda: first[0] not in backups(vault), "it has looked, and pruned")
    assert backups(vault) == by_hand


def test_seven_are_kept_and_any_that_was_taken_by_hand(standalone, vault):
    def go_on_until(condition, what):
        wait_until(lambda: mark(standalone, 1) and condition(), what)

    vault.receive_from(standalone, "backup_interval = '1s'")
    first, *_ = wait_until(lambda: backups(vault), "it has taken the first")
    standalone.psql("CREATE TABLE marks (n int)")
    by_hand = int(vault.run("take", "--dir", standalone.folder).split("/")[1].split(",")[0], 16)
    go_on_until(lambda: first not in backups(vault), "it has pruned")
    go_on_until(lambda: sum(end > by_hand for end in backups(vault)) > 8, "there are more")
    assert backups(vault)[0] == by_hand


def test_nothing_is_pruned_for_a_backup_that_does_not_read_back(standalone, vault):
    vault.receive_from(standalone)
    for table in "ab":
        standalone.psql(f"CREATE TABLE {table} ()")
        older = set(vault.folder.glob("parts/*/*"))
        vault.run("take", "--dir", standalone.folder)
    newest = max(set(vault.folder.glob("parts/*/*")) - older)
    newest.write_text("spoilt")
    before = backups(vault)
    standalone.stop()
    settings = standalone.folder / "node0.toml"
    settings.write_text(f"backups_kept = 1\n{settings.read_text()}")
    standalone.start()
    wait_until(lambda: "cannot take or prune" in standalone.status()[0]["detail"], "it has tried")
    assert backups(vault) == before


@pytest.mark.parametrize("lines, why", [
    ("backup_interval = '1d'", "archive_dir"),
    ("archive_dir = 'v'\nbackup_interval = '3600'", "backup_interval"),
    ("archive_dir = 'v'\nbackup_interval = 'daily'", "backup_interval"),
    ("archive_dir = '~/v'\nbackup_rate = '1kB'", "what ~ means"),
    ("archive_dir = 's3://ledgers/one'", "s3.endpoint")])
def test_a_setting_that_would_take_none_is_refused(baton, tmp_path, lines, why):
    (settings := tmp_path / "node.toml").touch(0o600)
    settings.write_text(f"data_dir = 'data'\n{lines}")
    assert why in baton("serve", "--config", settings).stderr
