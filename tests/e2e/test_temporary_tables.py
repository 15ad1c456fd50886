"""Temporary tables on a replica, beyond memory, at the disk's limit, and after a crash."""

import pytest
from harness import wait_until
from psycopg import errors

WIDE_ROWS = "SELECT i, repeat(md5(i::text), 30) AS filler FROM generate_series(1, {}) i"
POSITION = "SELECT pg_current_wal_insert_lsn() - '0/0'"


def test_a_replica_has_them_while_it_follows_its_primary(cluster):
    cluster.psql("CREATE TYPE mood AS ENUM ('ok'); CREATE ROLE analyst; "
                 "CREATE TABLE t AS SELECT i, 'ok'::mood FROM generate_series(1, 100) i; "
                 "GRANT ALL ON t TO analyst")
    cluster.wait_for_replicas()
    with cluster.connect(1) as session:
        session.execute("""SET ROLE analyst; DROP TABLE IF EXISTS own;
            CREATE TEMP TABLE own (id serial PRIMARY KEY, LIKE t); CREATE INDEX ON own (i);
            INSERT INTO own (i, mood) TABLE t; UPDATE own SET i = 0 WHERE i > 10;
            DELETE FROM own WHERE i = 0; CREATE VIEW shared AS SELECT i FROM own JOIN t USING (i);
            CREATE TEMP TABLE brief ON COMMIT DROP AS TABLE t; TRUNCATE brief; ANALYZE own""")
        with session.cursor().copy("COPY own (i) FROM STDIN") as copy:
            copy.write_row([50])
        session.execute("INSERT INTO own (i) VALUES (%s)", [60], prepare=True)
        cluster.psql("DELETE FROM t WHERE i < 10; ALTER TABLE t ADD note text")
        cluster.wait_for_replicas()
        assert session.execute("TABLE shared ORDER BY 1").fetchall() == [(10,), (50,), (60,)]
        for refused in ("TRUNCATE own, t", "DROP TABLE IF EXISTS own, t", "CREATE TABLE u ()",
                        "WITH d AS (DELETE FROM own RETURNING i) INSERT INTO t TABLE d"):
            with pytest.raises(errors.ReadOnlySqlTransaction):
                session.execute(refused)


def test_they_pass_memory_write_no_log_and_end_with_a_crash(standalone):
    session = standalone.connect()
    (before,), = standalone.rows(POSITION)
    session.execute(f"CREATE TEMP TABLE big AS {WIDE_ROWS.format(150_000)}")
    session.execute("CREATE UNIQUE INDEX ON big (i); UPDATE big SET filler = '' WHERE i % 99 = 0")
    assert session.execute("SELECT count(*) FROM big WHERE filler = repeat(md5(i::text), 30)"
                           ).fetchall() == [(150_000 - 150_000 // 99,)]
    assert standalone.rows(POSITION)[0][0] - before < 10_000
    standalone.kill(0)
    session.close()
    standalone.start_node(0)
    standalone.wait_until_all_serve()
    assert standalone.rows("SELECT count(*) FROM pg_class WHERE relname = 'big'") == [(0,)]


def test_they_share_the_limit_on_temporary_files_and_give_it_back(standalone):
    standalone.kill(0)
    settings = standalone.folder / "node0.toml"
    settings.write_text('temp_file_limit = "32MB"\n' + settings.read_text())
    standalone.start_node(0)
    standalone.wait_until_all_serve()

    def fill(session, name):
        try:
            return session.execute(f"CREATE TEMP TABLE {name} AS {WIDE_ROWS.format(25_000)}")
        except errors.ConfigurationLimitExceeded:
            return None

    with standalone.connect() as first, standalone.connect() as second:
        assert fill(first, "a")
        assert not fill(first, "b") and not fill(second, "a")
        assert first.execute("SELECT count(filler) FROM a").fetchall() == [(25_000,)]
        first.execute("DROP TABLE a")
        assert fill(second, "a")
        second.close()
        wait_until(lambda: fill(first, "a"), "the closed session's room is free")
