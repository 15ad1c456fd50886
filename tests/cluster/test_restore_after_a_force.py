"""A region that is cut off may archive commits after the other has taken its place."""

import re

from harness import wait_until
from test_backup import MARKS, mark, restore, vault  # noqa: F401
from test_rebuilt_region import running
from test_standby import check_equal, is_shut, pair_with, promote, regions  # noqa: F401


def now(region):
    return region.rows("SELECT clock_timestamp()::text")[0][0]


def test_a_time_means_the_history_that_won(regions, baton, vault, restore, tmp_path):  # noqa: F811
    east, west = regions
    vault.receive_from(east)
    east.psql("CREATE TABLE marks (n int)")
    vault.run("take", "--dir", east.folder)
    mark(east, 1)
    before = now(east)
    mark(east, 2)
    check_equal(east, west)
    vault.wait_for(east)
    east.stop()
    promote(baton, west, "--force")
    mark(west, 3)
    west.stop()

    with running(east):
        wait_until(lambda: is_shut(east), "it waits for the other region")
        assert baton("reopen", "--dir", east.folder).returncode == 0
        mark(east, 4)
        after = now(east)
        mark(east, 5)
        vault.wait_for(east)
    east.stop()

    for file in west.folder.glob("node*.toml"):
        file.write_text(f"archive_dir = '{vault.folder}'\n{file.read_text()}")
    with running(west):
        wait_until(lambda: is_shut(west), "it waits for the other region")
        assert baton("reopen", "--dir", west.folder).returncode == 0
        mark(west, 6)
        wait_until(lambda: any(vault.folder.glob("forks/*"))
                   and len(list(vault.folder.glob("backups/*/manifest"))) > 1, "it is backed up")
    refusal = vault.refusal("restore", "--data-dir", tmp_path / "refused", "--time", after)
    position = re.search(r"given up.*the position (\S+)\.", refusal, re.S)[1]
    assert restore("--position", position).rows(MARKS) == [(1,), (2,), (4,)]
    assert restore("--time", before).rows(MARKS) == [(1,)]
