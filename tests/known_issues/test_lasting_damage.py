"""A damaged page can still cost more than what is in it, or for longer than it is damaged."""

import contextlib
import time

import psycopg
import pytest
from test_damaged_pages import MARK, TABLES, damage_marked_page


def start_again(node):
    node.start_node(0)
    node.wait_until_all_serve()


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a page that misses over 60 kB of changes is given up")
def test_a_busy_page_comes_back_when_its_fault_passes(standalone):
    standalone.psql(f"{TABLES}; CHECKPOINT")
    file = min((standalone.folder / "node0/pages").iterdir())
    stored = file.read_bytes()
    with standalone.connect() as session:
        for _ in range(50):
            session.execute("UPDATE hurt SET n = n + 1 WHERE id = 2000;" * 100, prepare=False)
    standalone.kill(0)
    if file.read_bytes() != stored:
        pytest.skip("the page was written, so replay has nothing to miss")
    damage_marked_page(standalone)
    start_again(standalone)
    standalone.psql("CHECKPOINT")
    standalone.kill(0)
    file.write_bytes(file.read_bytes().replace(f"P{MARK[1:]}".encode(), MARK.encode()))
    start_again(standalone)
    try:
        assert standalone.rows("SELECT n FROM hurt WHERE id = 2000") == [(5000,)]
    except psycopg.errors.DataCorrupted as error:
        raise AssertionError(error) from error


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a rollback waits for its damaged leaf, and holds the floor")
def test_cleanup_goes_on_though_a_rollback_needs_a_damaged_page(standalone):
    standalone.psql(TABLES)
    with contextlib.closing(standalone.connect()) as unfinished:
        unfinished.execute("BEGIN; UPDATE hurt SET n = 1 WHERE id = 2000")
        standalone.psql("CHECKPOINT")
        standalone.kill(0)
    damage_marked_page(standalone)
    start_again(standalone)
    standalone.psql("CREATE TABLE churn AS SELECT md5(n::text) FROM generate_series(1, 100000) n;"
                    "DELETE FROM churn")
    deadline = time.monotonic() + 8  # With the bug, no wait would do.
    while standalone.status()[0]["retained_bytes"] >= 1 << 20:
        assert time.monotonic() < deadline, "the old versions are still kept"
        time.sleep(0.1)
