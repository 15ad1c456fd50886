"""Either a restore reaches the newest commits, or the alarm is on. What can mend itself does."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest
import test_backup
from harness import wait_until
from test_backup import MARKS, filler, mark, marks_up_to, move_the_slot, recover_from_the_third
from test_scheduled_backups import backups

archived, restore, vault = test_backup.archived, test_backup.restore, test_backup.vault


def wait_until_mended(cluster, vault, before):
    wait_until(lambda: backups(vault) != before, "it has taken a backup by itself")
    wait_until(lambda: not any(node["archive_broken"] for node in cluster.status()),
               "the alarm is over")


def cannot_keep_backups(node):
    status = node.status()[0]
    return status["archive_broken"] and "cannot take or prune" in status["detail"]


def test_damage_in_the_backlog_is_a_gap_like_any_other(archived, vault, restore, tmp_path):
    before = backups(vault)
    vault.folder.rename(tmp_path / "away")
    archived.psql(f"{filler(60_000)}; DROP TABLE filler; CHECKPOINT")
    with sorted((archived.folder / "node0" / "log").glob("?" * 16))[1].open("r+b") as segment:
        os.pwrite(segment.fileno(), b"\xff" * 512, 1 << 20)
        os.fsync(segment.fileno())
    (tmp_path / "away").rename(vault.folder)
    wait_until_mended(archived, vault, before)
    mark(archived, 5)
    vault.wait_for(archived)
    assert restore().rows(MARKS) == marks_up_to(5)


def test_vouching_for_the_slot_after_a_recovery_stops_nothing(cluster, vault, restore, baton,
                                                              tmp_path):
    vault.receive_from(cluster)
    cluster.psql("CREATE TABLE marks (n int)")
    vault.run("take", "--dir", cluster.folder)
    move_the_slot(cluster, vault)
    cluster.wait_for_replicas()
    before = backups(vault)
    vault.folder.rename(tmp_path / "away")
    cluster.kill(2)
    recover_from_the_third(cluster, baton)
    cluster.psql("SELECT pg_replication_slot_advance(slot_name, confirmed_flush_lsn) "
                 "FROM pg_replication_slots")
    (tmp_path / "away").rename(vault.folder)
    wait_until_mended(cluster, vault, before)
    mark(cluster, 1)
    vault.wait_for(cluster)
    assert restore().rows(MARKS) == [(1,)]


def test_page_servers_archive_and_take_backups(start_cluster, vault, restore):
    cluster = start_cluster(options=["--page-servers=2", "--page-copies=1"])
    cluster.psql("CREATE TABLE marks AS SELECT 1 AS n")
    # One that must borrow the page which says what cluster this is.
    server, = wait_until(lambda: [node["name"] for node in cluster.status()
                                  if node["shards"] and 0 not in node["shards"]], "they share")
    cluster.stop()
    settings = cluster.folder / f"{server}.toml"
    settings.write_text(f"archive_dir = '{vault.folder}'\nbackup_interval = '1h'\n"
                        + settings.read_text())
    cluster.start()
    wait_until_mended(cluster, vault, [])
    mark(cluster, 2)
    vault.wait_for(cluster)
    assert restore().rows(MARKS) == marks_up_to(2)


@pytest.mark.parametrize("lost", ["log/*-*", "parts/*/*", "backups/*/manifest"])
def test_a_backup_that_does_not_reach_the_archives_end_is_replaced(archived, vault, restore, lost):
    archived.stop()
    before = backups(vault)
    sorted(vault.folder.glob(lost))[-2:][0].unlink()
    archived.start()
    wait_until_mended(archived, vault, before)
    assert restore().rows(MARKS) == marks_up_to(4)


def test_a_backup_that_appears_after_the_archive_has_begun_must_join_it(standalone, vault, restore,
                                                                        baton, tmp_path):
    standalone.psql("CREATE TABLE marks (n int)")
    late = test_backup.Vault(baton, tmp_path / "late")
    late.run("take", "--dir", standalone.folder)
    mark(standalone, 1)
    vault.receive_from(standalone)
    for name in ("parts", "backups"):
        (late.folder / name).rename(vault.folder / name)
    wait_until(lambda: len(backups(vault)) == 2, "it has taken a backup by itself")
    assert restore().rows(MARKS) == [(1,)]


@pytest.mark.parametrize("fate", ["missing", "damaged"])
def test_no_backup_builds_on_a_bad_file(standalone, vault, restore, fate):
    standalone.psql(f"{filler(2000)}; CREATE TABLE marks (n int); CHECKPOINT")
    vault.run("take", "--dir", standalone.folder)
    pages = max(vault.folder.glob("parts/*/*"))
    pages.unlink() if fate == "missing" else pages.write_text("spoilt")
    mark(standalone, 1)
    vault.run("take", "--dir", standalone.folder, "--incremental")
    assert restore().rows(MARKS) == [(1,)]


def test_a_lock_that_holds_up_a_due_backup_raises_the_alarm(standalone, vault):
    vault.receive_from(standalone, "backup_interval = '1s'")
    with vault.without_backups():
        wait_until(lambda: cannot_keep_backups(standalone), "it says so")
    wait_until(lambda: not standalone.status()[0]["archive_broken"], "the alarm is over")


def test_a_manifest_that_holds_up_pruning_raises_the_alarm(standalone, vault):
    standalone.psql("CREATE TABLE marks (n int)")
    for number in range(8):
        mark(standalone, number)
        vault.run("take", "--dir", standalone.folder)
    (oldest := min(vault.folder.glob("backups/*/manifest"))).write_text("spoilt")
    vault.receive_from(standalone, "backup_interval = '1h'")
    wait_until(lambda: cannot_keep_backups(standalone), "it says so")
    assert f"{oldest} is damaged" in (standalone.folder / "node0.log").read_text()


@pytest.mark.long
def test_an_archive_that_stands_still_raises_the_alarm(cluster, vault):
    """A replica has log to archive, but no primary to ask for the work."""
    vault.receive_from(cluster)
    move_the_slot(cluster, vault)
    vault.folder.rename(away := vault.folder.with_name("away"))
    cluster.psql("CREATE TABLE marks (n int)")
    cluster.wait_for_replicas()
    left = cluster.with_role("sync")[0]
    cluster.kill(*{0, 1, 2} - {left})
    away.rename(vault.folder)
    wait_until(lambda: "stands still" in (cluster.folder / f"node{left}.log").read_text(),
               "it says so")
    assert cluster.status()[left]["archive_broken"]


def test_no_backup_goes_under_an_empty_mount_point(archived, vault, baton, tmp_path):
    vault.folder.rename(tmp_path / "away")
    assert "Is it mounted" in baton("backup", "take", "--dir", archived.folder).stderr
    assert not vault.folder.exists()


@pytest.mark.parametrize("spelling", ["vault/", "./vault", "link/vault"])
def test_the_nodes_key_goes_with_its_folder_however_that_is_spelt(standalone, vault, baton,
                                                                  tmp_path, spelling):
    (key := tmp_path / "key").touch(0o600)
    key.write_text("5a" * 32)
    (tmp_path / "link").symlink_to(tmp_path)
    settings = standalone.folder / "node0.toml"
    settings.write_text(f"archive_dir = '{vault.folder}'\narchive_key_file = '{key}'\n"
                        + settings.read_text())
    taken = baton("backup", "take", "--config", settings, "--folder", spelling, cwd=tmp_path)
    assert taken.returncode == 0
    assert "no key was given" in vault.refusal("verify")


def test_backups_in_a_second_folder_need_no_log(archived, baton, tmp_path):
    second = test_backup.Vault(baton, tmp_path / "second")
    for number in (5, 6):
        mark(archived, number)
        second.run("take", "--dir", archived.folder)
    second.run("verify")
    assert "removed 1 of 2" in second.run("prune", "--keep=1")
    second.run("restore", "--data-dir", tmp_path / "new", "--memory=64MB")
    shutil.rmtree(tmp_path / "new")


def test_a_prune_does_not_hold_every_name_in_memory(archived, vault):
    def peak_after_a_prune(names):
        mark(archived, 5)
        vault.run("take", "--dir", archived.folder)
        archived.stop()
        for number in range(names):  # What killed archivers have left.
            (vault.folder / "log" / f"{1:016x}-{2:016x}.{number:0220}").touch()
        settings.write_text(f"backups_kept = 1\n{usual}")
        prunes = log.read_text().count("removed the backups")
        archived.start()
        wait_until(lambda: log.read_text().count("removed the backups") > prunes, "it has pruned")
        status = Path(f"/proc/{archived.status()[0]['pid']}/status").read_text()
        archived.stop()
        settings.write_text(usual)
        archived.start()
        return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) << 10

    settings, log = archived.folder / "node0.toml", archived.folder / "node0.log"
    usual = settings.read_text()
    assert peak_after_a_prune(0) + (15 << 20) > peak_after_a_prune(60_000)


SLOW_FOLDER = """
#include <dirent.h>
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>
extern "C" dirent* readdir(DIR* folder) {
  static auto real = reinterpret_cast<dirent* (*)(DIR*)>(dlsym(RTLD_NEXT, "readdir"));
  dirent* entry = real(folder);
  if (entry != nullptr && strncmp(entry->d_name, "slow", 4) == 0) usleep(100000);
  return entry;
}"""


@pytest.mark.long
def test_a_folder_that_takes_long_to_list_is_not_silent(archived, vault, tmp_path, monkeypatch):
    subprocess.run(["c++", "-shared", "-fPIC", "-xc++", "-", "-o", tmp_path / "slow.so"],
                   input=SLOW_FOLDER, text=True, check=True)
    archived.stop()
    for number in range(110):
        (vault.folder / "log" / f"slow{number}").touch()
    monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "slow.so"))
    archived.start()
    mark(archived, 5)
    vault.wait_for(archived)
