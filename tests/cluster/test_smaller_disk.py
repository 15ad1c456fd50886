"""A node that the cluster's own data has filled gets room back from a drop."""

import pytest
from harness import wait_until
from log_devices import each_device
from overfilled import filled_and_dropped
from small_disks import needs_own_mounts

pytestmark = [needs_own_mounts, each_device(but=["log"])]


@pytest.mark.parametrize("node, options", [
    (3, {"replicas": 3}), (2, {}), (4, {"options": ["--page-servers=3", "--page-copies=3"]}),
], ids=["replica", "voter", "page_server"])
def test_a_drop_gives_room_to_a_node_that_has_run_out_of_it(start_cluster, node, options):
    with filled_and_dropped(start_cluster, node, **options) as (cluster, has_caught_up):
        wait_until(has_caught_up, "it has caught up")
        assert cluster.rows("TABLE kept", node if node < 4 else None) == [(2,)]
