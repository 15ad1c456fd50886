"""What goes wrong with data that a corrected function of 0.3.0 judges differently."""

import tarfile
from pathlib import Path

import pytest

OUTDATED = Path(__file__).parents[1] / "formats" / "outdated"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a dump reads only valid indexes")
def test_a_dump_carries_or_names_an_index_that_the_upgrade_made_invalid(start_cluster, baton,
                                                                        tmp_path):
    with tarfile.open(OUTDATED / "0.2.0.tar.xz") as archive:
        archive.extractall(tmp_path / "cluster0")
    node = start_cluster(replicas=0)
    if node.rows("SELECT indexrelid::regclass::text FROM pg_index "
                 "WHERE NOT indisvalid").count(("one_ending",)) != 1:
        pytest.fail("the sample has no such invalid index")
    done = baton("dump", "-f", tmp_path / "dump", env=node.environment())
    files = [path.read_bytes() for path in (tmp_path / "dump").rglob("*") if path.is_file()]
    assert "one_ending" in done.stdout + done.stderr or any(b"one_ending" in f for f in files)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a load applies the check as this release reads it")
def test_an_old_dump_restores_though_a_row_now_fails_a_check(standalone, baton):
    """Release 0.2.0 dumped the row 'Émile' under CHECK (login !~ '[[:upper:]]')."""
    done = baton("restore", "-f", Path(__file__).with_name("failed_check_dump"),
                 env=standalone.environment())
    assert done.returncode == 0, done.stderr
