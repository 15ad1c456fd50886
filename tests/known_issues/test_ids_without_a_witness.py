"""With no note of an earlier restore, only the clock says how far transaction IDs had got."""

import shutil

import pytest
import test_backup

restore, vault = test_backup.restore, test_backup.vault
DRAW = "SELECT txid_current()"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they were ahead of the clock")
def test_a_restore_passes_the_ids_of_quick_ones_that_left_no_note(standalone, vault, restore):
    vault.run("take", "--dir", standalone.folder)
    restore()
    last = restore().rows(DRAW)
    shutil.rmtree(vault.folder / "forks")
    assert restore().rows(DRAW) > last
