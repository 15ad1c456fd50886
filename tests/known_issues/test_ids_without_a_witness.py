"""With no note of an earlier restore, only the clock says how far transaction IDs had got."""

import shutil

import test_backup
from expected import bug, known_issue

restore, vault = test_backup.restore, test_backup.vault
DRAW = "SELECT txid_current()"


@known_issue("Transaction IDs can go back in a restore or `recover` that has neither etcd nor the "
             "backups' notes, if a clock was wrong or an earlier loss had taken them ahead of it")
def test_a_restore_passes_the_ids_of_quick_ones_that_left_no_note(standalone, vault, restore):
    vault.run("take", "--dir", standalone.folder)
    restore()
    last = restore().rows(DRAW)
    shutil.rmtree(vault.folder / "forks")
    drawn = restore().rows(DRAW)
    with bug():
        assert drawn > last
