"""A node that starts with less `memory` than its queued changes take keeps to it, and to them."""

import re

import pytest
from harness import wait_until
from test_memory import peak_resident_mb
from test_what_sessions_keep import assert_within_bound

SUMS = "SELECT count(*), sum(a % 1000003), sum(b % 1000003) FROM t"


@pytest.mark.long
def test_a_start_with_less_memory_keeps_to_it(start_cluster):
    node = start_cluster(replicas=0, memory="2GB")
    node.psql("""CREATE TABLE t (id int PRIMARY KEY, a bigint, b bigint);
                 INSERT INTO t SELECT generate_series(1, 25000000), 0, 0; CHECKPOINT""")
    for turn in range(7):
        node.psql(f"""UPDATE t SET a = random() * 1e18, b = random() * 1e18 WHERE id % 45 = {turn};
                      CHECKPOINT""")
    sums = node.rows(SUMS)
    node.stop()
    settings = node.folder / "node0.toml"
    settings.write_text(re.sub("(?m)^memory = .*", "memory = '48MB'", settings.read_text()))
    node.options = ["--memory=48MB"]  # Or `baton up` would put the old value back.

    checkpoint = node.folder / "node0" / "checkpoint"
    before = checkpoint.read_bytes()
    cut_short = node.start_node(0)
    wait_until(lambda: checkpoint.read_bytes() != before, "some changes are in their pages")
    assert peak_resident_mb(cut_short.pid) <= 48 * 1.1 + 64
    cut_short.kill()
    cut_short.wait()
    node.restarted.remove(cut_short)

    node.start()
    assert node.rows(SUMS) == sums
    assert_within_bound(node, 48)
    node.psql("CHECKPOINT")
    node.stop()
    node.start()
    assert node.rows(SUMS) == sums
