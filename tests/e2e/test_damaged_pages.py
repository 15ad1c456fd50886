"""On a standalone node, a damaged page costs only what is in that page."""

import contextlib
import os

import psycopg
import pytest
from harness import wait_until

MARK = "QuiteUnlikeAnyOtherRow"
TABLES = f"""CREATE TABLE sound (n int); INSERT INTO sound VALUES (1);
    CREATE TABLE hurt (id int PRIMARY KEY, n int, note text);
    INSERT INTO hurt SELECT id, 0, CASE id WHEN 2000 THEN '{MARK}' ELSE md5(id::text) END
    FROM generate_series(1, 5000) id"""


def damage_marked_page(node):
    with min((node.folder / "node0/pages").iterdir()).open("r+b") as file:
        stored = file.read()
        assert MARK.encode() in stored
        for offset in range(len(stored)):
            if stored.startswith(MARK.encode(), offset):
                os.pwrite(file.fileno(), b"P", offset)


def assert_only_that_page_fails(node):
    with pytest.raises(psycopg.errors.DataCorrupted):
        node.rows("SELECT * FROM hurt WHERE id = 2000")
    assert node.rows("SELECT n FROM hurt WHERE id = 4000") == [(0,)]


def test_the_node_opens_though_its_log_changes_the_page(standalone):
    standalone.psql(f"{TABLES}; CHECKPOINT")
    standalone.psql("BEGIN; UPDATE hurt SET n = 1 WHERE id BETWEEN 1900 AND 2100; ROLLBACK;"
                    "UPDATE sound SET n = 2")
    standalone.kill(0)
    damage_marked_page(standalone)
    standalone.start_node(0)
    standalone.wait_until_all_serve()
    assert standalone.rows("TABLE sound") == [(2,)]
    assert_only_that_page_fails(standalone)


def test_cleanup_goes_on_past_the_page(standalone):
    standalone.psql(TABLES)
    with contextlib.closing(standalone.connect()) as report:
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE sound")
        standalone.psql("DELETE FROM hurt WHERE id = 2001; CHECKPOINT")
        standalone.kill(0)
    damage_marked_page(standalone)
    standalone.start_node(0)
    standalone.wait_until_all_serve()
    assert_only_that_page_fails(standalone)
    standalone.psql("CREATE TABLE churn AS SELECT md5(n::text) FROM generate_series(1, 100000) n;"
                    "DELETE FROM churn")

    def is_clean():
        status = standalone.status()[0]
        return status["cleanup_bytes"] + status["retained_bytes"] < 1 << 20
    wait_until(is_clean, "the old versions are gone")
