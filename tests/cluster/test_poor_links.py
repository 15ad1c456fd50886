"""A replica behind a narrow or a long link still catches up."""

import os
from pathlib import Path
from unittest import mock

from driver.cluster import Node
from driver.processes import run
from etcd_faults import Etcd
from harness import RANDOM_BYTES, wait_until
from relay import Relay


def test_a_long_round_trip_does_not_keep_it_out(start_cluster, tmp_path):
    cluster = start_cluster(replicas=3, memory="64MB")
    cluster.kill(3)
    settings, library = cluster.folder / "node3.toml", tmp_path / "distant_machine.so"
    settings.write_text(f"never_votes = true\n{settings.read_text()}")
    run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("distant_machine.c")])
    unordered = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    with mock.patch.dict(os.environ, LD_PRELOAD=str(library), ASAN_OPTIONS=unordered):
        cluster.start_node(3)
    cluster.wait_until_all_serve()


def test_a_burst_of_writes_does_not_stop_it(start_cluster):
    cluster = start_cluster(replicas=3, memory="64MB")
    cluster.psql("CREATE TABLE noise (data bytea)")
    cluster.kill(3)
    etcd = Etcd(cluster)
    primary = etcd.get("members/node0")
    with Relay(Node("127.0.0.1", primary["peer_port"]), None, None,
               bytes_a_second=150_000) as link:
        etcd.put("members/node0", primary | {"peer_port": link.port})
        cluster.psql(f"INSERT INTO noise SELECT {RANDOM_BYTES} FROM generate_series(1, 700)", 0)
        cluster.start_node(3)
        wait_until(lambda: cluster.status()[3]["serving"], "it has caught up")
        assert cluster.rows("SELECT count(*) FROM noise", 3) == [(700,)]
