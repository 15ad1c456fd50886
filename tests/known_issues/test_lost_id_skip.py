"""Nothing that survives a loss shows how far the lost log had skipped transaction IDs."""

import pytest
import test_backup

restore, vault = test_backup.restore, test_backup.vault


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the skip was lost with the log")
def test_ids_do_not_go_back_when_a_skip_past_a_dumps_is_lost(standalone, vault, restore):
    vault.run("take", "--dir", standalone.folder)
    standalone.psql(f"SELECT baton_skip_transaction_ids('{5_000 << 40}')")
    lost = standalone.rows("SELECT txid_current()")
    assert restore().rows("SELECT txid_current()") > lost
