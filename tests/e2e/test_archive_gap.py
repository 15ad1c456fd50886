"""Log that no node has kept cannot be archived, so the cluster takes the next backup by itself."""

import contextlib

import test_backup
from harness import wait_until
from test_backup import MARKS, filler, mark, recover_from_the_third

restore, vault = test_backup.restore, test_backup.vault


def slot_is(node, status):
    return node.rows("SELECT wal_status FROM pg_replication_slots") == [(status,)]


def is_mended(cluster, vault):
    return (len(list(vault.folder.glob("backups/" + "?" * 16))) == 2
            and not any(node["archive_broken"] for node in cluster.status()))


@contextlib.contextmanager
def gap(node, vault):
    """The body runs while the log is lost, and before archiving goes on."""
    vault.receive_from(node, "slot_retention = '32MB'")
    node.psql("CREATE TABLE marks (n int)")
    vault.run("take", "--dir", node.folder)
    node.stop()
    (vault.folder / "log" / "head.new").unlink(missing_ok=True)
    (obstacle := vault.folder / "log" / "head.new").mkdir()
    node.start()
    node.psql(f"""{filler(50000)};
                 INSERT INTO marks VALUES (1);
                 CHECKPOINT""")
    wait_until(lambda: slot_is(node, "lost"), "the log is given up")
    yield
    obstacle.rmdir()
    wait_until(lambda: slot_is(node, "reserved"), "it has a new slot")


def test_a_commit_after_a_gap_can_be_restored(standalone, vault, restore):
    with gap(standalone, vault):
        mark(standalone, 2)
    wait_until(lambda: is_mended(standalone, vault), "it has taken a backup")
    mark(standalone, 3)
    vault.wait_for(standalone)
    restored = restore()
    assert restored.rows(MARKS) == [(1,), (2,), (3,)]
    assert restored.rows("SELECT count(*) FROM filler") == [(50000,)]


def test_a_backup_that_fails_is_reported_and_tried_again(standalone, vault, restore, tmp_path):
    with gap(standalone, vault):
        (parts := vault.folder / "parts").rename(tmp_path / "aside")
        parts.touch()
    wait_until(lambda: "cannot take or prune" in standalone.status()[0]["detail"], "it has tried")
    with vault.without_backups():
        parts.unlink()
        (tmp_path / "aside").rename(parts)
    wait_until(lambda: is_mended(standalone, vault), "it has taken a backup")
    assert restore().rows(MARKS) == [(1,)]


def test_a_recovery_is_followed_by_a_backup(cluster, vault, restore, baton):
    vault.receive_from(cluster)
    cluster.psql("CREATE TABLE marks (n int)")
    cluster.wait_for_replicas()
    vault.run("take", "--dir", cluster.folder, "--node=node2")
    cluster.kill(2)
    mark(cluster, 1)
    vault.wait_for(cluster)
    recover_from_the_third(cluster, baton)
    wait_until(lambda: is_mended(cluster, vault), "it has taken a backup")
    mark(cluster, 11)
    vault.wait_for(cluster)
    assert restore().rows(MARKS) == [(11,)]
