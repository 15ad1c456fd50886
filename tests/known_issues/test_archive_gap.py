"""Log that no node has kept cannot be archived, and only an operator takes a backup."""

import pytest
import test_backup
from harness import wait_until

vault = test_backup.vault


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no backup follows the gap")
def test_a_commit_after_a_gap_can_be_restored(standalone, vault, tmp_path):
    vault.receive_from(standalone, "slot_retention = '32MB'")
    vault.run("take", "--dir", standalone.folder)
    standalone.stop()
    (obstacle := vault.folder / "log" / "head.new").mkdir()
    standalone.start()
    standalone.psql("""CREATE TABLE filler AS SELECT repeat(md5(n::text), 30)
                         FROM generate_series(1, 50000) n;
                       CHECKPOINT""")
    wait_until(lambda: standalone.rows("SELECT wal_status FROM pg_replication_slots")
               == [("lost",)], "the log is given up")
    obstacle.rmdir()
    wait_until(lambda: standalone.rows("SELECT wal_status FROM pg_replication_slots")
               == [("reserved",)], "it has a new slot")
    standalone.psql("CREATE TABLE later ()")
    vault.wait_for(standalone)
    vault.run("restore", "--data-dir", tmp_path / "new", "--memory=64MB")
