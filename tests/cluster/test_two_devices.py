"""With `log_dir`, each limit goes by the device that holds the bytes, on every node."""

import pytest
from harness import wait_until
from small_disks import move_to_small_disk, needs_own_mounts

pytestmark = needs_own_mounts


def megabytes_for_a_slot(cluster, at_most):
    """Waits until the primary has heard of a device of that size."""
    cluster.psql("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    query = f"""SELECT safe_wal_size >> 20 FROM pg_replication_slots
                WHERE safe_wal_size >> 20 < {at_most}"""
    (allowed,), = wait_until(lambda: cluster.rows(query), "the slot has a lower limit")
    cluster.psql("SELECT pg_drop_replication_slot('s')")
    return allowed


@pytest.mark.parametrize("node, options", [(2, []), (3, ["--page-servers=1"])],
                         ids=["voter", "page server"])
def test_a_slot_may_fill_the_log_device(start_cluster, node, options):
    cluster = start_cluster(memory="32MB", options=options)
    move_to_small_disk(cluster, node, megabytes=400, log_megabytes=1200)
    assert megabytes_for_a_slot(cluster, 1200) > 700


def test_old_versions_may_fill_the_data_device(cluster):
    move_to_small_disk(cluster, 2, megabytes=4000, log_megabytes=400)
    megabytes_for_a_slot(cluster, 400)
    cluster.psql("CREATE TABLE t AS SELECT repeat('a', 1000) AS v FROM generate_series(1, 20000)")
    with cluster.connect() as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t")
        for letter in "bcdefghi":  # Over half of the reserve, from where it would warn.
            cluster.psql(f"UPDATE t SET v = repeat('{letter}', 1000)")
        assert "old row versions take" not in cluster.status()[cluster.primary()]["detail"]
        assert reader.execute("SELECT count(*) FROM t WHERE v LIKE 'a%'").fetchone() == (20000,)
