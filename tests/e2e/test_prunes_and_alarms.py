"""A folder of backups stays usable through a prune, and it shows when one is not."""

import fcntl
import functools
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

import pytest
import test_object_storage as stored
from harness import PATIENCE_SECONDS, wait_until
from object_store import Gateway, call
from test_archive_outcome import wait_until_mended
from test_backup import IN_OWN_MOUNTS, Vault, cannot_archive, move_the_slot
from test_scheduled_backups import backups
from test_unreliable_store import meddle, take

vault, seaweedfs = stored.vault, stored.seaweedfs
with_own_mounts = pytest.mark.skipif(
    subprocess.run([*IN_OWN_MOUNTS, "true"], capture_output=True).returncode != 0,
    reason="needs a mount namespace")


def take_some(vault, node, tables):
    for table in tables:
        node.psql(f"CREATE TABLE {table} ()")
        take(vault, node)


@pytest.mark.parametrize("since", ["CREATE TABLE t ()", "SELECT"], ids=["pruned", "replaced"])
def test_a_restore_outlasts_a_prune(standalone, vault, tmp_path, monkeypatch, since):
    take(vault, standalone)
    standalone.psql(since)
    pruned = threading.Event()
    reads = meddle(vault, "GET", "/parts/", lambda _, pass_on: pruned.wait() and pass_on(),
                   times=10**6)
    with ThreadPoolExecutor() as pool, Gateway(vault.server) as unhindered:
        restoring = pool.submit(vault.attempt, "restore", "--data-dir", tmp_path / "new")
        try:
            wait_until(lambda: reads, "the restore has chosen its backup")
            monkeypatch.setenv("AWS_ENDPOINT_URL", unhindered.url)
            take(vault, standalone)
            vault.run("prune", "--keep=1")
        finally:
            pruned.set()
    monkeypatch.setenv("AWS_ENDPOINT_URL", vault.gateway.url)
    done = restoring.result()
    assert done.returncode == 0, done.stderr
    vault.run("prune", "--keep=1")
    assert len(vault.keys("backups")) == 1


def test_a_late_manifest_of_a_pruned_backup_is_no_damage(standalone, vault):
    held = []
    meddle(vault, "PUT", "/manifest$", lambda _, pass_on: held.append(pass_on))
    for table in "ab":
        standalone.psql(f"CREATE TABLE {table} ()")
        take(vault, standalone)
    vault.run("prune", "--keep=1")
    vault.run("verify")
    held[0]()
    done = vault.attempt("verify")
    assert done.returncode == 0, done.stderr


def test_an_archive_without_a_backup_raises_the_alarm(standalone, baton, tmp_path):
    folder = Vault(baton, tmp_path / "vault")
    folder.receive_from(standalone, "backup_interval = 'off'")
    standalone.psql("CREATE TABLE t ()")
    folder.wait_for(standalone)
    assert "no backup" in folder.refusal("restore", "--data-dir", tmp_path / "new")
    wait_until(lambda: standalone.status()[0]["archive_broken"], "the alarm is on")
    take(folder, standalone)
    wait_until_mended(standalone, folder, [])


def test_a_killed_restore_holds_nothing(standalone, baton, tmp_path):
    folder = Vault(baton, tmp_path / "vault")
    take_some(folder, standalone, "ab")
    with (folder.folder / f"reading-{backups(folder)[0]:016x}.1").open("w") as hold:
        fcntl.flock(hold, fcntl.LOCK_EX)
        assert "removed 0 of 2" in folder.run("prune", "--keep=1")
    assert "removed 1 of 2" in folder.run("prune", "--keep=1")
    assert not list(folder.folder.glob("reading-*"))


def test_a_lost_oldest_manifest_is_noticed(standalone, vault):
    take_some(vault, standalone, "abc")
    vault.run("prune", "--keep=2")
    call(vault.server.filer, "DELETE", quote(f"/buckets/ledgers/{vault.keys('backups')[0]}"))
    assert "manifest is missing" in vault.refusal("verify")
    vault.run("prune", "--keep=1")
    vault.run("verify")


@pytest.mark.parametrize("has_log", [False, True])
def test_what_an_old_release_has_pruned_is_not_lost(start_cluster, baton, tmp_path, has_log):
    """Release 0.5.0 writes the receipts, since it is the last that can talk to such a node."""
    node = start_cluster(replicas=0, program="baton-0.4.0")
    folder = Vault(functools.partial(baton, program="baton-0.5.0"), tmp_path / "vault")
    if has_log:
        folder.receive_from(node)
    for table in "abc":
        take_some(folder, node, table)
        if has_log:
            folder.wait_for(node)
    if not has_log:
        node.psql("CREATE TABLE d ()")
        node.run(node.program, "backup", "take", "--folder", folder.folder, "--dir", node.folder)
    node.run(node.program, "backup", "prune", "--folder", folder.folder, "--keep=1")
    Vault(baton, folder.folder).run("verify")


@pytest.mark.parametrize("contents", ["", "spoilt"])
@pytest.mark.parametrize("files", ["log/*-*", "parts/*/*"])
def test_a_backup_that_a_damaged_file_has_spoilt_is_replaced(standalone, baton, tmp_path, files,
                                                             contents):
    folder = Vault(baton, tmp_path / "vault")
    folder.receive_from(standalone)
    take(folder, standalone)
    standalone.psql("CREATE TABLE t ()")
    folder.wait_for(standalone)
    standalone.stop()
    before = backups(folder)
    max(file for file in folder.folder.glob(files) if not file.suffix).write_text(contents)
    with folder.without_backups():
        standalone.start()
        wait_until(lambda: standalone.status()[0]["archive_broken"], "the alarm is on")
    wait_until_mended(standalone, folder, before)
    folder.run("restore", "--data-dir", tmp_path / "new", "--memory=64MB")


def test_advancing_every_slot_leaves_the_archive_whole(standalone, baton, tmp_path):
    folder = Vault(baton, tmp_path / "vault")
    folder.receive_from(standalone)
    take(folder, standalone)
    move_the_slot(standalone, folder)
    folder.folder.rename(tmp_path / "away")
    wait_until(lambda: cannot_archive(standalone), "it has let go of the slot")
    move_the_slot(standalone, None)
    assert standalone.rows("""SELECT (pg_replication_slot_advance(slot_name, pg_current_wal_lsn())
        ).end_lsn = confirmed_flush_lsn FROM pg_replication_slots""") == [(True,)]
    (tmp_path / "away").rename(folder.folder)
    folder.wait_for(standalone)
    folder.run("verify")


def test_a_backup_waits_for_a_new_archive_to_begin(standalone, baton, tmp_path):
    folder = Vault(baton, tmp_path / "vault")
    (obstacle := folder.folder / "log" / "head.new").mkdir(parents=True)
    standalone.stop()
    settings = standalone.folder / "node0.toml"
    settings.write_text(f"archive_dir = '{folder.folder}'\n{settings.read_text()}")
    standalone.start()
    with subprocess.Popen([standalone.program, "backup", "take", "--dir", standalone.folder],
                          stderr=subprocess.PIPE, text=True) as taking:
        assert "waiting for the archive" in taking.stderr.readline()
        obstacle.rmdir()
        assert taking.wait() == 0
    standalone.psql("CREATE TABLE t ()")
    folder.wait_for(standalone)
    folder.run("verify")


def in_own_mounts(script, node, folder):
    """The script has the program as $0, and the node's folder as $1."""
    return subprocess.run([*IN_OWN_MOUNTS, "sh", "-ec", script, node.program, node.folder],
                          cwd=folder, capture_output=True, text=True, timeout=PATIENCE_SECONDS)


@with_own_mounts
def test_a_full_folder_is_pruned(standalone, baton, tmp_path):
    take_some(Vault(baton, tmp_path / "vault"), standalone, "ab")
    done = in_own_mounts("""mkdir disk; mount -t tmpfs -o nr_inodes=60 none disk; cp -r vault disk
        seq -f disk/%g 60 | xargs touch || "$0" backup prune -f disk/vault --keep 1
        """, standalone, tmp_path)
    assert "removed 1 of 2" in done.stdout, done.stderr


@with_own_mounts
@pytest.mark.parametrize("before", ["true", "mount --bind mount mount"], ids=["bare", "systemd"])
def test_no_archive_begins_under_a_mount_that_is_away(standalone, tmp_path, before):
    standalone.stop()
    settings = standalone.folder / "node0.toml"
    settings.write_text(f"archive_dir = '{tmp_path}/mount/vault'\n{settings.read_text()}")
    done = in_own_mounts(f"""mkdir mount; {before}; mount -t tmpfs none /etc
        echo "far:/away $(pwd -P)/mount nfs nofail 0 0" > /etc/fstab
        "$0" serve --config "$1/node0.toml" 2> said & trap "kill $!; wait" EXIT
        until grep -s 'not mounted' said || [ -e mount/vault ]; do sleep 0.1; done
        ls mount; mount -t tmpfs none mount
        until [ -e mount/vault/log/head ] || grep -s 'Is it mounted' said; do sleep 0.1; done
        ls mount/vault""", standalone, tmp_path)
    first, *rest = done.stdout.splitlines()
    assert "not mounted" in first and rest == ["log"]


@with_own_mounts
def test_a_folder_of_the_same_disk_counts_once_it_is_bound(standalone, tmp_path):
    done = in_own_mounts("""mkdir mount bound; mount -t tmpfs none /etc
        echo "$(pwd -P)/bound $(pwd -P)/mount none bind 0 0" > /etc/fstab
        "$0" backup take --dir "$1" -f mount/vault || mount mount
        "$0" backup take --dir "$1" -f mount/vault""", standalone, tmp_path)
    assert done.stderr.count("not mounted") == 1 and (tmp_path / "bound/vault").exists()
