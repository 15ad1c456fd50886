"""A write that a killed node left at the disk keeps its file open, and so locked. No start may use
that file meanwhile. These tests hold the lock as such a write does."""

import contextlib
import fcntl

from harness import wait_until


@contextlib.contextmanager
def killed_with_a_write_left(node):
    node.psql("CREATE TABLE t AS SELECT 7 AS n; CHECKPOINT")
    with min((node.folder / "node0/pages").iterdir()).open("rb") as file:
        node.kill(0)
        fcntl.flock(file, fcntl.LOCK_EX)
        yield


def test_a_start_waits_for_it(standalone):
    with killed_with_a_write_left(standalone):
        standalone.start_node(0)
        log = standalone.folder / "node0.log"
        wait_until(lambda: "waiting for an earlier process" in log.read_text(), "it waits")
        assert log.read_text().count("accepting clients") == 1
    standalone.wait_until_all_serve()
    assert standalone.rows("TABLE t") == [(7,)]


def test_a_start_says_so_and_ends_if_it_never_lands(standalone, baton):
    with killed_with_a_write_left(standalone):
        refused = baton("serve", "--config", standalone.folder / "node0.toml")
        assert refused.returncode == 1 and "is still locked" in refused.stderr
    standalone.start_node(0)
    standalone.wait_until_all_serve()
    assert standalone.rows("TABLE t") == [(7,)]
