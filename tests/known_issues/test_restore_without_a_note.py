"""Restores from two copies of one folder know nothing of each other."""

import shutil

import test_backup
from expected import bug, known_issue

restore, vault = test_backup.restore, test_backup.vault


@known_issue("A restore from a copy of the backup folder, or after one that could not write there, "
             "can reach sequence values that an earlier restore gave")
def test_a_restore_to_a_later_point_starts_past_one_that_left_no_note(standalone, vault, restore):
    test_backup.restart_with_clock(standalone, -24 * 3600)
    standalone.psql("CREATE SEQUENCE s")
    vault.run("take", "--dir", standalone.folder)
    first = restore().rows("SELECT nextval('s')")
    shutil.rmtree(vault.folder / "forks")
    test_backup.restart_with_clock(standalone, 0)
    standalone.psql("CREATE TABLE later ()")
    vault.run("take", "--dir", standalone.folder)
    second = restore().rows("SELECT nextval('s')")
    with bug():
        assert second > first
