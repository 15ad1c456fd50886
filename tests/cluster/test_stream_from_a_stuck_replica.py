"""The replica that serves a stream still reaches its primary, but can take no log."""

import pytest
from harness import RANDOM_BYTES, wait_until
from publishers import catch_up, conninfo_of
from small_disks import filled, move_to_small_disk, needs_own_mounts
from test_subscriptions import TABLE


@needs_own_mounts
@pytest.mark.long
def test_a_replica_without_room_does_not_keep_a_subscriber(cluster, standalone):
    disk = move_to_small_disk(cluster, 2)
    cluster.psql(TABLE + "CREATE PUBLICATION p FOR TABLE t")
    standalone.psql(f"""{TABLE} CREATE SUBSCRIPTION s CONNECTION '{conninfo_of(cluster)}
        port={cluster.port + 2},{cluster.port},{cluster.port + 1} target_session_attrs=any'
        PUBLICATION p""")
    catch_up(standalone, cluster)
    with filled(disk, 0):
        cluster.psql(f"""CREATE TABLE other AS SELECT {RANDOM_BYTES} FROM generate_series(1, 80000);
                         INSERT INTO t VALUES (1)""")
        wait_until(lambda: standalone.rows("TABLE t"), "it has moved to another node")
    assert "is taking no log" in (standalone.folder / "node0.log").read_text()
