"""A node stays within a tenth and 64 MB of its `memory`."""

import pytest
from expected import bug, known_issue
from test_what_sessions_keep import assert_within_bound, change_setting


@known_issue("A node that starts with much less `memory` loads all its old queued changes")
@pytest.mark.long
def test_a_start_with_less_memory_keeps_to_it(start_cluster):
    node = start_cluster(replicas=0, memory="2GB")
    node.psql("""CREATE TABLE t (id int PRIMARY KEY, a bigint, b bigint);
                 INSERT INTO t SELECT generate_series(1, 25000000), 0, 0; CHECKPOINT""")
    for turn in range(7):
        node.psql(f"""UPDATE t SET a = random() * 1e18, b = random() * 1e18 WHERE id % 45 = {turn};
                      CHECKPOINT""")
    change_setting(node, "memory", "'48MB'")
    with bug():
        assert_within_bound(node, 48)
