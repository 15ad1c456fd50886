"""A replica that the cluster's own data has filled."""

import time

import pytest
from harness import wait_until
from small_disks import move_to_small_disk, needs_own_mounts

pytestmark = needs_own_mounts

NOISE = " || ".join(["md5(random()::text)"] * 30)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="it has no room to replay up to the drop, and takes no fresh copy")
def test_a_drop_gives_room_to_a_replica_that_has_run_out_of_it(start_cluster):
    cluster = start_cluster(replicas=3, memory="32MB")
    move_to_small_disk(cluster, 3, megabytes=320)
    try:
        cluster.psql(f"CREATE TABLE noise AS SELECT {NOISE} AS words FROM generate_series(1, 100);"
                     "CREATE TABLE glut (words text)")
        cluster.psql("INSERT INTO glut SELECT words FROM noise;" * 3000)
        cluster.psql("DROP TABLE glut")
        wait_until(lambda: "waiting for room" in (cluster.folder / "node3.log").read_text(),
                   "it has run out of room")
        deadline = time.monotonic() + 15  # Waiting longer would change nothing.
        while "its disk is full" in cluster.status()[3]["detail"]:
            assert time.monotonic() < deadline, "no room has come back"
            time.sleep(0.2)
    finally:
        cluster.restarted[-1].kill()
