"""A rollback that needs a damaged page costs only the rows that the page keeps it from undoing."""

import contextlib

import psycopg
import pytest
from harness import wait_until
from test_damaged_pages import (MARK, TABLES, churn_and_clean_up, damage_marked_page,
                                mend_marked_page, replace_in_pages, start_again)

DIGEST = "SELECT count(*), sum(n), sum(length(note)) FROM hurt"


def strand(node, which, changes):
    """Returns the digest that a whole rollback would leave."""
    node.psql(TABLES)
    right = node.rows(DIGEST)
    unfinished = node.connect()
    unfinished.execute(f"BEGIN; UPDATE sound SET n = 5; {changes}; INSERT INTO sound VALUES (6)")
    node.psql("CHECKPOINT")
    node.kill(0)
    damage_marked_page(node, which)
    start_again(node)
    wait_until(lambda: "from being rolled back in full" in log_of(node), "it has done what it can")
    return right


def log_of(node):
    return (node.folder / "node0.log").read_text()


def succeeds(node, sql):
    with contextlib.suppress(psycopg.errors.DataCorrupted), node.connect() as session:
        session.execute(sql)
        return True
    return False


def wait_until_it_ends(node):
    wait_until(lambda: "is rolled back in full" in log_of(node), "the rollback ends")


def test_a_leaf_comes_back_undone_long_after_its_versions_have_gone(standalone):
    right = strand(standalone, min, "UPDATE hurt SET n = 1 WHERE id IN (2000, 4000);"
                   "DELETE FROM hurt WHERE id IN (1999, 2001); INSERT INTO hurt VALUES (2001, 3);"
                   "UPDATE hurt SET n = 2 WHERE id = 2000")
    standalone.psql("UPDATE sound SET n = n + 1")
    assert standalone.rows("TABLE sound") == [(2,)]
    churn_and_clean_up(standalone)
    standalone.psql("CHECKPOINT")
    standalone.kill(0)
    start_again(standalone)
    churn_and_clean_up(standalone)
    mend_marked_page(standalone)
    wait_until_it_ends(standalone)
    assert standalone.rows(DIGEST) == right
    standalone.psql("UPDATE hurt SET n = 7")


@pytest.mark.parametrize("which", [min, max], ids=["leaf", "versions"])
def test_dropping_the_table_ends_it(standalone, which):
    strand(standalone, which, "UPDATE hurt SET n = 1 WHERE id = 2000" if which is min
           else "UPDATE hurt SET note = '' WHERE id = 2000")
    standalone.psql("DROP TABLE hurt")
    if which is max:  # Its version was in the same page.
        standalone.psql("DROP TABLE sound")
    wait_until_it_ends(standalone)
    churn_and_clean_up(standalone)


def test_a_page_of_versions_costs_only_the_rows_that_it_would_restore(standalone):
    right = strand(standalone, max, "UPDATE hurt SET note = '' WHERE id = 2000;"
                   "DELETE FROM hurt WHERE id = 3000; INSERT INTO hurt VALUES (6000, 1)")
    for sql in ["SELECT * FROM hurt WHERE id = 2000", "UPDATE hurt SET n = 1 WHERE id = 2000",
                "INSERT INTO hurt VALUES (3000, 1)"]:
        with pytest.raises(psycopg.errors.DataCorrupted):
            standalone.rows(sql)
    standalone.psql("UPDATE hurt SET n = 0 WHERE id = 2001; DELETE FROM hurt WHERE id = 3001;"
                    "INSERT INTO hurt VALUES (3001, 0, md5(''))")
    assert standalone.rows("SELECT * FROM hurt WHERE id = 6000") == []
    standalone.psql("CREATE TABLE churn AS SELECT generate_series(1, 100000); DELETE FROM churn")
    wait_until(lambda: standalone.status()[0]["retained_bytes"] < 1 << 20, "the floor has passed")
    # These settle the leaf's old stamps as it is stored, but the stranded row still needs its own.
    standalone.psql("UPDATE hurt SET n = 0 WHERE id IN "
                    f"{(*range(1980, 2000), *range(2001, 2020))}; CHECKPOINT")
    standalone.kill(0)
    start_again(standalone)
    mend_marked_page(standalone, max)
    wait_until_it_ends(standalone)
    assert standalone.rows(DIGEST) == right
    assert standalone.rows("SELECT note FROM hurt WHERE id = 2000") == [(MARK,)]
    assert standalone.rows("TABLE sound") == [(1,)]


def test_tools_do_without_a_row_that_sizes_are_estimated_from(standalone, baton, tmp_path):
    standalone.psql(TABLES.replace("2000", "5000"))
    unfinished = standalone.connect()
    unfinished.execute("BEGIN; UPDATE hurt SET note = '' WHERE id = 5000")
    standalone.psql("CHECKPOINT")
    standalone.kill(0)
    damage_marked_page(standalone, max)
    start_again(standalone)

    def run(*arguments):
        return baton(*arguments, env=standalone.environment())

    wait_until(lambda: "from being rolled back in full" in log_of(standalone), "it is stranded")
    assert not succeeds(standalone, "SELECT * FROM hurt WHERE id = 5000")
    assert succeeds(standalone, "SELECT reltuples, pg_relation_size(oid) FROM pg_class")
    assert run("dump", "-t", "sound", "-f", tmp_path / "dump").returncode == 0
    assert "table hurt: " in run("check").stdout


SCHEMA_CHANGES = """GRANT SELECT ON hurt TO PUBLIC; ALTER ROLE clerk SUPERUSER;
    ALTER TABLE hurt ADD more int; ALTER TABLE hurt RENAME TO other; DROP TABLE spare;
    CREATE TABLE fresh (n int); CREATE INDEX ON fresh (n); TRUNCATE other"""


def test_schema_changes_are_undone_without_their_page_of_versions(standalone):
    standalone.psql("CREATE ROLE clerk; CREATE TABLE spare AS SELECT 7 AS n")
    strand(standalone, max, f"UPDATE hurt SET note = '' WHERE id = 2000; {SCHEMA_CHANGES}")
    assert standalone.rows("TABLE spare") == [(7,)]
    assert standalone.rows("SELECT * FROM hurt WHERE id = 1")[0][:2] == (1, 0)
    assert standalone.rows("""SELECT has_table_privilege('clerk', 'hurt', 'SELECT'),
        to_regclass('other'), to_regclass('fresh')""") == [(False, None, None)]
    wait_until(lambda: succeeds(standalone, "DROP TABLE hurt, sound"), "their shapes are free")
    wait_until_it_ends(standalone)
    standalone.psql(f"CREATE TABLE hurt (n int); {SCHEMA_CHANGES}")


def test_rows_whose_versions_have_passed_the_retention_limit_still_fail(standalone):
    node, settings = standalone, standalone.folder / "node0.toml"
    settings.write_text(f'retention = "8MB"\n{settings.read_text()}')
    node.psql("CREATE TABLE indexed AS SELECT n, n AS m FROM generate_series(1, 9) n;"
              "CREATE INDEX ON indexed (m)")
    strand(node, max, "UPDATE hurt SET note = '' WHERE id = 2000; DELETE FROM hurt WHERE id = 3000;"
           "INSERT INTO hurt VALUES (6000, 1); UPDATE indexed SET m = 0 WHERE n = 5")
    versions = max((node.folder / "node0/pages").glob("?" * 16))
    node.psql("CREATE TABLE churn AS SELECT repeat(md5(n::text), 30) AS words "
              "FROM generate_series(1, 2000) n")
    while versions.exists():
        node.psql("UPDATE churn SET words = reverse(words)")
    for _ in range(2):
        for sql in ["SELECT * FROM hurt WHERE id = 2000", "SELECT FROM hurt WHERE id = 3000",
                    "SELECT FROM hurt WHERE id = 2000 FOR KEY SHARE", "SELECT count(*) FROM hurt",
                    "DELETE FROM hurt WHERE id = 2000", "INSERT INTO hurt VALUES (3000, 1)",
                    "INSERT INTO hurt VALUES (3000, 1) ON CONFLICT DO NOTHING",
                    "CREATE INDEX ON hurt (n)", "SELECT m FROM indexed WHERE m = 5"]:
            with pytest.raises(psycopg.errors.DataCorrupted):
                node.rows(sql)
        assert node.rows("SELECT id FROM hurt WHERE id > 4999") == [(5000,)]
        node.psql("CHECKPOINT")
        node.kill(0)
        start_again(node)
    node.psql("DROP TABLE hurt, sound, indexed")
    wait_until_it_ends(node)


def test_rows_beyond_a_damaged_leaf_are_found_without_their_versions(standalone):
    standalone.psql(f"{TABLES}; CREATE TABLE marked AS SELECT '{MARK}' AS note")
    unfinished = standalone.connect()
    unfinished.execute("BEGIN; UPDATE marked SET note = ''; INSERT INTO hurt VALUES (6000, 1)")
    standalone.psql("CHECKPOINT")
    standalone.kill(0)
    for which in (min, max):
        damage_marked_page(standalone, which)
    start_again(standalone)
    wait_until(lambda: succeeds(standalone, "INSERT INTO hurt VALUES (6000, 2)"), "its key is free")


def test_rollbacks_end_though_the_page_that_notes_their_outcomes_is_damaged(standalone):
    value = "AZbyCXdw"  # A sequence's, which is in that page too.
    standalone.psql("CREATE TABLE t (n int PRIMARY KEY); CREATE SEQUENCE s;"
                    f"SELECT setval('s', {int.from_bytes(value.encode(), 'little')})")
    unfinished = standalone.connect()
    unfinished.execute("BEGIN; INSERT INTO t VALUES (1)")
    [(aborted,)] = unfinished.execute("SELECT pg_current_xact_id()::text")
    standalone.psql("CHECKPOINT")
    standalone.kill(0)
    replace_in_pages(standalone.folder / "node0", min, value, value.swapcase())
    start_again(standalone)
    wait_until(lambda: not standalone.status()[0]["holders"], "it is rolled back")
    standalone.psql("BEGIN; INSERT INTO t VALUES (1); ROLLBACK; INSERT INTO t VALUES (1)")
    replace_in_pages(standalone.folder / "node0", min, value.swapcase(), value)
    for then in ["SELECT", "CHECKPOINT", "SELECT"]:
        assert standalone.rows(f"SELECT pg_xact_status('{aborted}')") == [(None,)]
        standalone.psql(then)
        standalone.kill(0)
        start_again(standalone)
