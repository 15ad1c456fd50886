"""Restores from two copies of one folder know nothing of each other."""

import shutil

import pytest
import test_backup

restore, vault = test_backup.restore, test_backup.vault


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the skip grows with the time since the point, which is then shorter")
def test_a_restore_to_a_later_point_starts_past_one_that_left_no_note(standalone, vault, restore):
    test_backup.restart_with_clock(standalone, -24 * 3600)
    standalone.psql("CREATE SEQUENCE s")
    vault.run("take", "--dir", standalone.folder)
    first = restore().rows("SELECT nextval('s')")
    shutil.rmtree(vault.folder / "forks")
    test_backup.restart_with_clock(standalone, 0)
    standalone.psql("CREATE TABLE later ()")
    vault.run("take", "--dir", standalone.folder)
    assert restore().rows("SELECT nextval('s')") > first
