"""An index of a large table is built in ranges of keys, and its leaves are logged packed."""

import psycopg
import pytest

ROWS = 101_000
KEYS = {"scattered": "(n * 7919 % 120011)", "falling": "(-n)", "alike": "(n / 100000)",
        "long": "(repeat('x', 100) || md5(n::text))", "rare": "(n) WHERE n % 30000 = 7"}


def test_every_entry_is_in_its_place_on_the_primary_and_on_a_replica(start_cluster, baton):
    cluster = start_cluster(replicas=1, memory="512MB")
    cluster.psql(f"CREATE TABLE t AS SELECT generate_series(1, {ROWS}) AS n")
    with cluster.connect() as session:
        before, = session.execute("SELECT pg_current_wal_lsn()::text").fetchone()
        session.execute("CREATE UNIQUE INDEX ON t (n)")
        logged, = session.execute(f"SELECT pg_current_wal_lsn() - '{before}'").fetchone()
        assert logged < 8 * ROWS
        for name, key in KEYS.items():
            expression, _, condition = key.partition(" WHERE ")
            session.execute(f"CREATE INDEX {name} ON t ({expression}) WHERE {condition or 'true'}")
        session.execute(f"INSERT INTO t VALUES ({ROWS + 1}), (0)")
        session.execute("DELETE FROM t WHERE n % 1000 = 1")
        with pytest.raises(psycopg.errors.UniqueViolation) as refusal:
            session.execute("CREATE UNIQUE INDEX ON t ((CASE n WHEN 5 THEN 100000 ELSE n END))")
        assert "=(100000) is duplicated" in refusal.value.diag.message_detail
    cluster.wait_for_replicas()
    checked = baton("check", env=cluster.environment())
    assert (checked.returncode, checked.stdout.count("no damage")) == (0, 2), checked
