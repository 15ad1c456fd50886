"""Another program takes every byte of a standalone node's disk, even what the reserve gives up."""

import os
import threading
import time

import psycopg
from harness import PATIENCE_SECONDS, wait_until
from log_devices import each_device
from small_disks import answers_within, filled, needs_own_mounts, small_node

pytestmark = [needs_own_mounts, each_device]


def test_clients_log_in_while_a_schema_change_waits_for_room(start_cluster):
    refusals = []

    def comment_on_and_on():
        try:
            with cluster.connect(0) as session:
                while True:
                    session.execute(f"COMMENT ON TABLE marks IS '{os.urandom(50_000).hex()}'")
        except psycopg.Error as error:
            refusals.append(error.sqlstate)

    with small_node(start_cluster) as (cluster, folder):
        with filled(folder, leave=0) as top_up:
            writer = threading.Thread(target=comment_on_and_on, daemon=True)
            writer.start()
            deadline = time.monotonic() + PATIENCE_SECONDS
            while writer.is_alive() and time.monotonic() < deadline:
                top_up()
                assert answers_within(cluster, 5)
        assert refusals in ([], ["53100"])
        wait_until(lambda: "full" not in cluster.status()[0]["detail"], "it has room again")
        cluster.psql("ALTER TABLE marks ADD m int")
