"""Writes marked rows, damages their records in a node's log, and waits for what follows."""

import os

from harness import wait_until

TABLE = "CREATE TABLE marks (n int, note text)"
COUNT = "SELECT count(*) FROM marks"


def mark(cluster, note):
    cluster.psql(f"INSERT INTO marks VALUES (0, '{note}')")


def fill(cluster, rows):
    """Each takes at least 320 bytes of log, however well it is packed."""
    digests = " || ".join(f"md5(n || '.{part}')" for part in range(20))
    cluster.psql(f"INSERT INTO marks SELECT n, {digests} FROM generate_series(1, {rows}) n")


def flip(cluster, node, note, copy="log"):
    """Flips a bit in the record that has `note`, and says whether there is one on disk."""
    for segment in sorted((cluster.folder / f"node{node}" / copy).glob("0" * 8 + "?" * 8)):
        if (offset := (data := segment.read_bytes()).find(note.encode())) >= 0:
            with segment.open("r+b") as file:
                os.pwrite(file.fileno(), bytes([data[offset] ^ 1]), offset)
                os.fsync(file.fileno())
            return True
    return False


def log_of(cluster, node):
    return (cluster.folder / f"node{node}.log").read_text()


def wait_until_copied(cluster, node):
    wait_until(lambda: "replacing this node's data" in log_of(cluster, node), "it is copied")
    wait_until(lambda: not (cluster.folder / f"node{node}" / "damaged").exists(), "that is done")
    cluster.wait_until_all_serve()
