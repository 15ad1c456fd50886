"""Rows in a body that changes their table."""

import pytest

TABLE = "CREATE TABLE t AS SELECT 1 AS id, 'a' AS v, 10 AS k"
REPLACE = "ALTER TABLE t DROP v, DROP k, ADD name text, ADD amount int"
RELOAD = "FOR r IN SELECT id, v, k FROM saved LOOP INSERT INTO t SELECT r.*; END LOOP"


def block(*steps):
    return f"DO $$DECLARE r t; BEGIN {'; '.join(steps)}; END$$"


def test_a_migration_reloads_its_table(standalone):
    standalone.psql(f"{TABLE}; CREATE TABLE saved AS TABLE t; DELETE FROM t")
    standalone.psql(block(REPLACE, RELOAD))
    assert standalone.rows("TABLE t") == [(1, "a", 10)]


def test_an_erased_value_stays_erased(standalone):
    standalone.psql(TABLE)
    standalone.psql(block("DELETE FROM t RETURNING * INTO r", "ALTER TABLE t DROP k, ADD k int",
                          "INSERT INTO t SELECT r.*"))
    assert standalone.rows("TABLE t") == [(1, "a", None)]


@pytest.mark.parametrize("then, target", [("NULL", "part"), ("ALTER TABLE t RENAME TO u", "u")])
def test_a_new_row_fits_a_table_that_the_body_changed(standalone, then, target):
    standalone.psql("""CREATE TABLE t (id int, v text, k int) PARTITION BY RANGE (id);
                       CREATE TABLE part PARTITION OF t DEFAULT""")
    standalone.psql(block("ALTER TABLE t DROP v, ADD z int", then,
                          f"INSERT INTO {target} SELECT (ROW(9, 1, 2)::{target}).*"))
    assert standalone.rows("TABLE part") == [(9, 1, 2)]


def test_a_rename_in_a_loop_is_the_bodys_own(standalone):
    standalone.psql(TABLE)
    standalone.psql(block("FOR r IN TABLE t LOOP ALTER TABLE t RENAME v TO old; END LOOP",
                          "ALTER TABLE t DROP old, ADD z int",
                          "INSERT INTO t SELECT (ROW(2, 20, 7)::t).*"))
    assert standalone.rows("SELECT * FROM t WHERE id = 2") == [(2, 20, 7)]
