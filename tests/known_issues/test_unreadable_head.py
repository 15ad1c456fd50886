"""A missing or damaged head of the archive is passed over, but not one that gives I/O errors."""

import pytest
import test_object_storage as stored
from object_store import error
from test_backup import MARKS, mark

vault, restore, seaweedfs = stored.vault, stored.restore, stored.seaweedfs


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the restore gives up on the head")
@pytest.mark.long
def test_a_restore_to_a_position_does_without_the_head(standalone, vault, restore):
    vault.receive_from(standalone)
    standalone.psql("CREATE TABLE marks (n int)")
    vault.run("take", "--dir", standalone.folder)
    mark(standalone, 1)
    (position,), = standalone.rows("SELECT pg_current_wal_lsn()::text")
    vault.wait_for(standalone)
    standalone.stop()
    vault.gateway.handle = lambda request, pass_on: (
        error(500, "InternalError") if request.path.endswith("log/head") else pass_on())
    assert restore("--position", position).rows(MARKS) == [(1,)]
