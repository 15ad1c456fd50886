"""A page that was damaged for a while comes back with all that it missed."""

import psycopg
import pytest
from harness import wait_until
from test_damaged_pages import MARK, TABLES, damage_marked_page, mend_marked_page, start_again


def restart_under_damage(node, which, checkpointed):
    """The pages go back to `checkpointed`, so that replay has every later change to make."""
    node.kill(0)
    for file, contents in checkpointed.items():
        file.write_bytes(contents)
    damage_marked_page(node, which)
    start_again(node)


def checkpoint(node):
    node.psql("CHECKPOINT")
    data = node.folder / "node0"
    return {file: file.read_bytes() for file in [data / "checkpoint", *(data / "pages").iterdir()]}


def test_a_busy_leaf(standalone):
    standalone.psql(TABLES)
    checkpointed = checkpoint(standalone)
    with standalone.connect() as session:
        for _ in range(80):
            session.execute("UPDATE hurt SET n = n + 1 WHERE id = 2000;" * 100, prepare=False)
    restart_under_damage(standalone, min, checkpointed)
    with pytest.raises(psycopg.errors.DataCorrupted):
        standalone.rows("SELECT n FROM hurt WHERE id = 2000")
    standalone.psql("CHECKPOINT")
    standalone.kill(0)
    mend_marked_page(standalone)
    start_again(standalone)
    assert standalone.rows("SELECT n FROM hurt WHERE id = 2000") == [(8000,)]

    def has_no_queue_files():
        standalone.psql("CHECKPOINT")
        return not list((standalone.folder / "node0/pages").glob("queue-*"))
    wait_until(has_no_queue_files, "the page is written whole")


def test_a_page_of_old_versions(standalone):
    standalone.psql(TABLES)
    unfinished = standalone.connect()
    unfinished.execute("BEGIN; UPDATE hurt SET note = '' WHERE id = 2000")
    checkpointed = checkpoint(standalone)
    unfinished.execute("UPDATE hurt SET n = 5 WHERE id = 4000")
    standalone.psql("UPDATE sound SET n = 2")  # Saves the log so far.
    restart_under_damage(standalone, max, checkpointed)
    standalone.psql("CHECKPOINT")
    standalone.kill(0)
    mend_marked_page(standalone, max)
    start_again(standalone)
    assert standalone.rows("SELECT n, note FROM hurt WHERE id = 2000") == [(0, MARK)]
    assert standalone.rows("SELECT n FROM hurt WHERE id = 4000") == [(0,)]
