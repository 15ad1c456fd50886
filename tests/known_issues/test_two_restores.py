"""Two clusters that are restored from one database know nothing of each other."""

import pytest
from test_backup import restart_with_clock, restore, vault  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the skip grows with the time since the point, which is then shorter")
def test_a_restore_to_a_later_point_starts_past_an_earlier_one(standalone, request):
    backups, start = request.getfixturevalue("vault"), request.getfixturevalue("restore")
    restart_with_clock(standalone, -3600)
    standalone.psql("CREATE SEQUENCE s")
    backups.run("take", "--dir", standalone.folder)
    first = start().rows("SELECT nextval('s')")
    restart_with_clock(standalone, 0)
    standalone.psql("CREATE TABLE later ()")
    backups.run("take", "--dir", standalone.folder)
    assert start().rows("SELECT nextval('s')") > first
