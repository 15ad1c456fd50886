"""The voters are put back together with their memory, and go on in their old epoch."""

import ctypes
import shutil
import struct

import pytest
from etcd_faults import Etcd, says
from harness import is_running, wait_until

HEADER_BYTES = LOG_START = 4096
CHANGE_SHAPE = 33  # A kind of record that replay passes over.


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


def frame(header, payload, start):
    hashed = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    hashed.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
    hashed.restype = ctypes.c_uint64
    return struct.pack("<II", header, hashed(payload, len(payload), start ^ header << 32) % 2**32)


def records_in(segment):
    """Of a log's first segment, as their start, header and payload."""
    data, start = segment.read_bytes()[HEADER_BYTES:], LOG_START
    while True:
        header, = struct.unpack_from("<I", data, start)
        payload = data[start + 8:start + 8 + header % 2**24]
        if not data.startswith(frame(header, payload, start), start):
            return
        yield start, header, payload
        start += 8 + len(payload)


def give_other_history(cluster, node):
    """Leaves the node down, with a commit of 'first' where the others have one of 'other'."""
    cluster.psql("CREATE TABLE marks (note text)")
    cluster.wait_until_all_serve()
    cluster.wait_for_replicas()
    cluster.kill(node)
    cluster.psql("INSERT INTO marks VALUES ('other history')")
    ours, theirs = (cluster.folder / f"node{each}/log/{0:016x}"
                    for each in (node, cluster.primary()))
    with ours.open("r+b") as file:
        for start, header, payload in records_in(theirs):
            payload = payload.replace(b"other history", b"first history")
            file.seek(HEADER_BYTES + start)
            file.write(frame(header, payload, start) + payload)
    assert b"first history" in ours.read_bytes()
    return ours


@pytest.mark.parametrize("node, layout", [
    (2, {"replicas": 2}), (3, {"replicas": 3}),
    (3, {"options": ["--page-servers=2", "--page-copies=2"]}),
], ids=["voter", "replica", "page server"])
def test_a_follower_refuses_a_longer_log_of_another_history(start_cluster, node, layout):
    cluster = start_cluster(**layout)
    segment = give_other_history(cluster, node)
    cluster.psql("INSERT INTO marks VALUES ('later commit')")
    cluster.start_node(node)
    log = cluster.folder / f"node{node}.log"
    wait_until(lambda: "keeps them" in log.read_text() or cluster.status()[node]["serving"],
               "it has called the primary")
    assert "keeps them" in log.read_text()
    says(cluster, node, "detail", "saved commits that the primary lacks")
    assert not cluster.status()[node]["serving"]
    assert b"first history" in segment.read_bytes() and b"later commit" not in segment.read_bytes()
    assert cluster.rows("SELECT note FROM marks") == [("other history",), ("later commit",)]
    assert not list(cluster.folder.glob("node*/damaged"))


def test_recover_joins_no_two_histories_of_one_epoch(start_cluster, baton):
    cluster = start_cluster(replicas=3)
    segment = give_other_history(cluster, 3)
    end = max(each["durable"] for each in cluster.status())
    wait_until(lambda: cluster.status()[2]["durable"] >= end, "that voter has the commit")
    cluster.kill(0, 1, 2)
    longer = list(records_in(cluster.folder / f"node0/log/{0:016x}"))[-1][0] + 10_000
    *_, (start, header, payload) = records_in(segment)
    with segment.open("r+b") as file:
        file.seek(HEADER_BYTES + (end := start + 8 + len(payload)))
        for start in range(end, longer, 8):
            file.write(frame(CHANGE_SHAPE << 24, b"", start))
    for node in (0, 1):
        shutil.rmtree(cluster.folder / f"node{node}")
    for node in range(4):
        cluster.start_node(node)
    wait_until(lambda: all(each["pid"] for each in cluster.status()), "all are up")
    recovery = baton("recover", "--dir", cluster.folder, "--trust", "node2")
    assert "node3 has saved commits that the voters lack" in recovery.stderr
    assert recovery.returncode == 0
    cluster.wait_until_all_serve()
    for node in range(4):
        assert cluster.rows("SELECT note FROM marks", node) == [("first history",)]
    set_aside, = cluster.folder.glob(f"node2/given-up-*/log/{0:016x}")
    assert b"other history" in set_aside.read_bytes()
