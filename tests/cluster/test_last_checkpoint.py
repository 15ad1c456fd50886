"""A follower that is told to stop leaves no long replay for its next start."""

import os
import re
import signal

from harness import is_running, wait_until
from overfilled import NOISE

HEADER_BYTES = 24


def checkpoint_position(folder):
    """The varint that the body of the file begins with."""
    digits = re.match(rb"[\x80-\xff]*[\x00-\x7f]",
                      (folder / "checkpoint").read_bytes()[HEADER_BYTES:])[0]
    return sum((digit & 0x7f) << 7 * place for place, digit in enumerate(digits))


def stop_after_a_load(cluster, node):
    cluster.psql(f"CREATE TABLE t AS SELECT {NOISE} AS words FROM generate_series(1, 60000)")
    (loaded,), = cluster.rows("SELECT pg_current_wal_lsn() - '0/0'")
    wait_until(lambda: cluster.status()[node]["published"] >= loaded, "it has the rows")
    pid = cluster.status()[node]["pid"]
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not is_running(pid), "it has ended")
    assert loaded > 40 << 20
    assert loaded - checkpoint_position(cluster.folder / f"node{node}") < 32 << 20
    cluster.start_node(node)
    cluster.wait_until_all_serve()
    assert cluster.rows("SELECT count(words) FROM t", 2) == [(60000,)]


def test_a_voter(cluster):
    stop_after_a_load(cluster, 2)


def test_a_page_server(start_cluster):
    stop_after_a_load(start_cluster(options=["--page-servers=1"]), 3)
