"""The voters are put back together with their memory, and go on in their old epoch."""

from etcd_faults import Etcd, says
from harness import is_running, wait_until


def test_a_primary_that_meets_its_own_later_note_shuts_the_cluster(cluster):
    """A process cannot be put back here, so etcd is moved ahead of it instead."""
    etcd, primary = Etcd(cluster), cluster.status()[cluster.primary()]
    later = {"epoch": primary["epoch"], "end": primary["saved"] + (1 << 30)}

    def has_ended():
        if etcd.get("note") != later:
            etcd.put("note", later)
        return not is_running(primary["pid"])

    wait_until(has_ended, "the primary has ended")
    assert "put back with its memory" in (cluster.folder / f"{primary['name']}.log").read_text()
    node = int(primary["name"].removeprefix("node"))
    cluster.start_node(node)
    says(cluster, node, "detail", "ends before a position that was saved")
