"""A fresh record may have a table's former column names."""

TABLE = "CREATE TABLE t AS SELECT 1 AS id, 'a' AS v, 10 AS k"
REPLACE = "ALTER TABLE t DROP v, DROP k, ADD name text, ADD amount int"
RELOAD = "FOR r IN SELECT id, v, k FROM saved LOOP INSERT INTO t SELECT r.*; END LOOP"


def block(*steps):
    return f"DO $$DECLARE r t; BEGIN {'; '.join(steps)}; END$$"


def test_a_migration_reloads_its_table(standalone):
    standalone.psql(f"{TABLE}; CREATE TABLE saved AS TABLE t; DELETE FROM t")
    standalone.psql(block(REPLACE, RELOAD))
    assert standalone.rows("TABLE t") == [(1, "a", 10)]
