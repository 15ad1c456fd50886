"""On a standalone node, a damaged page costs only what is in that page."""

import contextlib
import os
import re

import psycopg
import pytest
from harness import RANDOM_TEXT, wait_until

MARK = "QuiteUnlikeAnyOtherRow"
TABLES = f"""CREATE TABLE sound (n int); INSERT INTO sound VALUES (1);
    CREATE TABLE hurt (id int PRIMARY KEY, n int, note text);
    INSERT INTO hurt SELECT id, 0, CASE id WHEN 2000 THEN '{MARK}' ELSE md5(id::text) END
    FROM generate_series(1, 5000) id"""


def replace_in_pages(data, which, old, new):
    """`which` is min for the trees' file, and max for the old versions'."""
    with which((data / "pages").glob("?" * 16)).open("r+b") as file:
        stored = file.read()
        assert old.encode() in stored
        for found in re.finditer(old.encode(), stored):
            os.pwrite(file.fileno(), new.encode(), found.start())
        os.fsync(file.fileno())


def damage_marked_page(node, which=min):
    replace_in_pages(node.folder / "node0", which, MARK, MARK.swapcase())


def mend_marked_page(node, which=min):
    replace_in_pages(node.folder / "node0", which, MARK.swapcase(), MARK)


def start_again(node):
    node.start_node(0)
    node.wait_until_all_serve()


def churn_and_clean_up(node):
    node.psql("CREATE TABLE IF NOT EXISTS churn (note text);"
              "INSERT INTO churn SELECT md5(n::text) FROM generate_series(1, 100000) n")
    node.psql("DELETE FROM churn")

    def is_clean():
        status = node.status()[node.primary()]
        return status["cleanup_bytes"] + status["retained_bytes"] < 1 << 20
    wait_until(is_clean, "the old versions are gone")


def assert_only_that_page_fails(node):
    with pytest.raises(psycopg.errors.DataCorrupted):
        node.rows("SELECT * FROM hurt WHERE id = 2000")
    assert node.rows("SELECT n FROM hurt WHERE id = 4000") == [(0,)]


def test_writes_go_on_when_the_open_page_of_old_versions_is_damaged(start_cluster):
    node = start_cluster(replicas=0, memory="32MB")
    with node.connect() as report, node.connect() as session:
        session.execute(f"""{TABLES}; CREATE TABLE large (id int PRIMARY KEY, noise text);
            INSERT INTO large SELECT id, {RANDOM_TEXT} FROM generate_series(1, 60000) id""")
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE sound")
        session.execute("UPDATE hurt SET note = 'new' WHERE id = 2000")
        session.execute("CHECKPOINT")
        for step in 7919, 104729, 1009, 3001, 7919, 104729:  # So that it leaves memory.
            session.execute(f"""
                SELECT sum(length(noise)) FROM generate_series(1, 8000) n, LATERAL (
                  SELECT noise FROM large WHERE id = n::int8 * {step} % 60000 LIMIT 1) found""")
        replace_in_pages(node.folder / "node0", max, MARK[:5], MARK[:5].swapcase())
        session.execute("UPDATE sound SET n = 2")
        session.execute("INSERT INTO sound VALUES (3)")
    assert node.rows("SELECT sum(n) FROM sound") == [(5,)]


def test_the_node_opens_though_its_log_changes_the_page(standalone):
    standalone.psql(f"{TABLES}; CHECKPOINT")
    standalone.psql("BEGIN; UPDATE hurt SET n = 1 WHERE id BETWEEN 1900 AND 2100; ROLLBACK;"
                    "UPDATE sound SET n = 2")
    standalone.kill(0)
    damage_marked_page(standalone)
    start_again(standalone)
    assert standalone.rows("TABLE sound") == [(2,)]
    assert_only_that_page_fails(standalone)


def test_cleanup_goes_on_past_the_page(standalone):
    standalone.psql(TABLES)
    with contextlib.closing(standalone.connect()) as report:
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE sound")
        standalone.psql("DELETE FROM hurt WHERE id = 2001; CHECKPOINT")
        standalone.kill(0)
    damage_marked_page(standalone)
    start_again(standalone)
    assert_only_that_page_fails(standalone)
    churn_and_clean_up(standalone)


@pytest.mark.parametrize("rows, marked", [(5000, 5000), (5000, 1), (3, 2)],
                         ids=["last_leaf", "first_leaf", "root"])
def test_estimates_and_tools_do_without_the_page(standalone, baton, tmp_path, rows, marked):
    standalone.psql(TABLES.replace("5000", str(rows)).replace("2000", str(marked)))
    standalone.psql("CHECKPOINT")
    standalone.kill(0)
    damage_marked_page(standalone)
    start_again(standalone)

    def run(*arguments):
        return baton(*arguments, env=standalone.environment())

    def back_up():
        return run("backup", "take", "--dir", standalone.folder, "--folder", tmp_path / "backups")

    assert standalone.rows("""SELECT count(reltuples), count(pg_relation_size(oid)) FROM pg_class
                              WHERE relname IN ('hurt', 'sound')""") == [(2, 2)]
    if rows > 3:
        assert standalone.rows("""SELECT count(*) FROM hurt JOIN sound ON hurt.n < sound.n
            WHERE id BETWEEN 2001 AND 2100 AND note > '' """) == [(100,)]
    assert run("dump", "-t", "sound", "-f", tmp_path / "dump").returncode == 0
    assert "table hurt: rows: page" in run("check").stdout
    assert "is damaged" in back_up().stderr
    standalone.psql("BEGIN; TRUNCATE hurt; ROLLBACK; DROP TABLE hurt")
    wait_until(lambda: back_up().returncode == 0, "the page is free")
