"""A query's temporary files never cost a primary its role."""

import psycopg
import pytest
from harness import wait_until
from log_devices import each_device
from small_disks import filled, move_to_small_disk, needs_own_mounts

pytestmark = [needs_own_mounts, each_device(but=["log"])]

SORT = "SELECT repeat('x', 1000) || i FROM generate_series(1, {}) AS i ORDER BY md5(i::text)"


@pytest.fixture
def folder(cluster, baton):
    """The primary's, on a small disk."""
    folder = move_to_small_disk(cluster, 1)
    assert baton("switchover", "--dir", cluster.folder, "--to", "node1").returncode == 0
    cluster.wait_until_all_serve()
    cluster.psql("CREATE TABLE marks (note text)")
    return folder


def log_of_primary(cluster):
    cluster.psql("INSERT INTO marks VALUES ('still here')", node=1)
    log = (cluster.folder / "node1.log").read_text()
    assert "the disk is full" not in log
    return log


def test_a_query_fails_by_itself(cluster, folder):
    with cluster.connect(1) as session:
        with pytest.raises(psycopg.errors.ConfigurationLimitExceeded, match=str(64 << 20)):
            session.execute(SORT.format(600_000))
        assert "temp_file_limit" in log_of_primary(cluster)
        with filled(folder, leave=170 << 20), pytest.raises(psycopg.errors.DiskFull, match="kept"):
            session.execute(SORT.format(600_000))
    log_of_primary(cluster)


def test_files_that_are_held_give_way_to_data(cluster, folder):
    with cluster.connect(1) as holder, cluster.connect(1) as writer:
        holder.execute(f"BEGIN; DECLARE sorted CURSOR FOR {SORT.format(50_000)}; FETCH sorted")

        def data_has_grown():
            writer.execute("INSERT INTO marks SELECT lpad('', 900) FROM generate_series(1, 2000)")
            return "removing a query's temporary file" in log_of_primary(cluster)
        with filled(folder, leave=135 << 20):
            wait_until(data_has_grown, "the disk is nearly full")
            with pytest.raises(psycopg.errors.DiskFull, match="was removed"):
                holder.execute("MOVE ALL IN sorted")
