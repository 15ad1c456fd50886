"""Schema changes under load, on a primary with replicas."""

import random

import psycopg
import pytest
from payers import Payers

ACCOUNTS = 3000

# Each change, with what undoes it.
CHANGES = [
    ("ALTER TABLE accounts ADD COLUMN tier int NOT NULL DEFAULT 3",
     "ALTER TABLE accounts DROP COLUMN tier"),
    ("ALTER TABLE transfers ADD COLUMN tag uuid DEFAULT gen_random_uuid()",
     "ALTER TABLE transfers DROP COLUMN tag"),
    ("ALTER TABLE accounts ALTER COLUMN region TYPE bigint",
     "ALTER TABLE accounts ALTER COLUMN region TYPE int"),
    ("ALTER TABLE accounts RENAME COLUMN profile TO story",
     "ALTER TABLE accounts RENAME COLUMN story TO profile"),
    ("CREATE INDEX CONCURRENTLY by_balance ON accounts (balance)",
     "DROP INDEX CONCURRENTLY by_balance"),
    ("CREATE UNIQUE INDEX CONCURRENTLY by_memo ON transfers (memo, id)", "DROP INDEX by_memo"),
    ("CREATE INDEX by_account ON holds (account)", "DROP INDEX by_account"),
    ("ALTER TABLE transfers ADD CONSTRAINT positive CHECK (amount > 0)",
     "ALTER TABLE transfers DROP CONSTRAINT positive"),
]


def test_payments_stay_right_through_random_schema_changes(cluster):
    cluster.load_night(ACCOUNTS)
    chance = random.Random(5)
    applied = [0] * len(CHANGES)
    with Payers(cluster, ACCOUNTS) as payers, cluster.connect() as session:
        for _ in range(60):
            change = chance.randrange(len(CHANGES))
            session.execute(CHANGES[change][applied[change]])
            applied[change] ^= 1
            payers.wait_for(20)
    payers.check()
    # A writer fails if an index lacks a row's entry, and an empty table leaves no entry behind.
    assert cluster.psql("""DELETE FROM accounts; DELETE FROM transfers; DELETE FROM holds;
        SELECT sum(pg_total_relation_size(oid)) FROM pg_class WHERE oid >= 16384""") == "0\n"


def test_a_replica_keeps_an_old_shape_for_an_old_snapshot_and_no_longer(cluster):
    cluster.psql("CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (1, 'a')")
    cluster.wait_for_replicas()
    replica = cluster.with_role("sync")[0]
    with cluster.connect(replica) as report, cluster.connect(replica) as fresh:
        count = "SELECT count(*), max(note) FROM t"
        assert fresh.execute(count, prepare=True).fetchall() == [(1, "a")]
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")

        cluster.psql("""ALTER TABLE t DROP COLUMN note; TRUNCATE t; INSERT INTO t VALUES (2), (3);
                        ALTER TABLE t ADD COLUMN note text DEFAULT 'b'""")
        cluster.wait_for_replicas()
        assert fresh.execute(count, prepare=True).fetchall() == [(2, "b")]
        assert report.execute("SELECT * FROM t").fetchall() == [(1, "a")]
        report.execute("COMMIT")
        assert report.execute("SELECT * FROM t ORDER BY id").fetchall() == [(2, "b"), (3, "b")]


def test_a_sequence_never_repeats_a_value_after_a_kill(standalone):
    standalone.psql("CREATE SEQUENCE numbers")
    seen = 0
    for taken in (1, 33, 20_000):
        with standalone.connect() as session:
            session.execute("BEGIN")  # Never committed.
            draw = f"SELECT nextval('numbers') AS n FROM generate_series(1, {taken})"
            low, high = session.execute(f"SELECT min(n), max(n) FROM ({draw}) AS d").fetchone()
            assert low > seen
            seen = high
            standalone.kill(0)
            session.close()
        standalone.start_node(0)
        standalone.wait_until_all_serve()
    assert standalone.rows("SELECT nextval('numbers')")[0][0] > seen


def test_a_dump_has_its_snapshots_tables_whatever_happens_before_it_reaches_them(cluster, tmp_path):
    tables = ("altered", "rewritten", "truncated", "dropped", "renamed")
    cluster.psql(";".join(f"CREATE TABLE {table} AS SELECT generate_series(1, 3) AS id, 'a' AS note"
                          for table in tables))
    before = cluster.run("pg_dump", "--restrict-key=same")
    with cluster.connect() as coordinator:
        coordinator.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        snapshot, = coordinator.execute("SELECT pg_export_snapshot()").fetchone()
        cluster.psql("""ALTER TABLE altered DROP COLUMN note, ADD COLUMN extra int DEFAULT 1;
                        ALTER TABLE rewritten ALTER COLUMN id TYPE text USING 'new';
                        TRUNCATE truncated; DROP TABLE dropped;
                        ALTER TABLE renamed RENAME TO dropped""")
        cluster.wait_for_replicas()
        cluster.run("pg_dump", "-Fd", "-j2", "-f", tmp_path / "dump", f"--snapshot={snapshot}",
                    node=1)
    assert cluster.run("pg_restore", "--restrict-key=same", "-f-", tmp_path / "dump") == before


def test_a_session_that_cached_a_shape_on_a_replica_keeps_a_later_index_once_promoted(cluster):
    cluster.psql("CREATE TABLE t (id int PRIMARY KEY, n int)")
    cluster.wait_for_replicas()
    with cluster.connect(1) as first, cluster.connect(2) as second:
        for session in (first, second):
            session.execute("PREPARE add AS INSERT INTO t VALUES ($1, 1); SELECT * FROM t")
        cluster.psql("CREATE UNIQUE INDEX ON t (n)")
        cluster.kill(0)
        promoted = (first, second)[cluster.primary() - 1]
        promoted.execute("EXECUTE add(1); ALTER TABLE t ADD COLUMN extra int")
        with pytest.raises(psycopg.errors.UniqueViolation):
            promoted.execute("EXECUTE add(2)")
