"""Stock drivers, a connection pooler and sysbench, used as applications use them."""

import asyncio
import contextlib
import datetime
import os
import shutil
import subprocess
import tempfile
import uuid
from decimal import Decimal
from pathlib import Path

import asyncpg
import psycopg
import pytest
from driver.processes import free_ports, started
from harness import wait_until

VALUES = {
    "bool": True, "int2": -7, "int4": 1 << 30, "int8": -(1 << 62), "float8": 0.1,
    "numeric": Decimal("-12345678901234567890.0100"), "text": "naïve\n'€'", "bytea": b"\0\xff",
    "date": datetime.date(2024, 2, 29), "timestamp": datetime.datetime(1999, 12, 31, 23, 59, 59, 5),
    "timestamptz": datetime.datetime(2024, 1, 1, tzinfo=datetime.timezone.utc),
    "interval": datetime.timedelta(days=3, microseconds=1), "uuid": uuid.UUID(int=7),
    "int8[]": [1, None, 3], "text[]": ["a,b", "", None],
}
COLUMNS = ", ".join(f"c{number} {kind}" for number, kind in enumerate(VALUES))
ROW = tuple(VALUES.values())


@pytest.mark.parametrize("binary", [False, True])
def test_psycopg_round_trips_values_in_pipelines_copies_and_cursors(standalone, binary):
    insert = f"INSERT INTO t VALUES ({', '.join(['%b' if binary else '%t'] * len(ROW))})"
    with standalone.connect() as session:
        session.prepare_threshold = 2
        session.execute(f"CREATE TABLE t ({COLUMNS})")
        with session.pipeline():
            session.cursor().executemany(insert, [ROW] * 5)
        with session.cursor().copy(f"COPY t FROM STDIN {'(FORMAT binary)' * binary}") as copy:
            copy.set_types(list(VALUES))
            copy.write_row(ROW)
        with session.transaction():
            with contextlib.suppress(psycopg.errors.DivisionByZero), session.transaction():
                session.execute("DELETE FROM t")
                session.execute("SELECT 1 / 0")
            with session.cursor("rows", binary=binary, scrollable=True) as rows:
                rows.execute("SELECT * FROM t WHERE c1 = %s", [VALUES["int2"]])
                assert rows.fetchmany(4) == [ROW] * 4
                rows.scroll(-3)
                assert rows.fetchall() == [ROW] * 5


def test_asyncpg_pools_copies_and_follows_a_schema_change(standalone):
    async def use(pool):
        await pool.execute(f"CREATE TABLE t ({COLUMNS})")
        marks = ", ".join(f"${number + 1}" for number in range(len(ROW)))
        await pool.executemany(f"INSERT INTO t VALUES ({marks})", [ROW] * 3)
        await pool.copy_records_to_table("t", records=[ROW] * 2)
        assert tuple(await pool.fetchrow("SELECT * FROM t")) == ROW
        await pool.execute("ALTER TABLE t ADD COLUMN added int DEFAULT 9")
        assert tuple(await pool.fetchrow("SELECT * FROM t")) == (*ROW, 9)
        with pytest.raises(asyncio.TimeoutError):
            await pool.execute("SELECT pg_sleep(1000)", timeout=0.05)
        async with pool.acquire() as session, session.transaction(isolation="repeatable_read"):
            rows = session.cursor("SELECT added FROM t", prefetch=2)
            assert [row[0] async for row in rows] == [9] * 5

    async def main():
        env = standalone.environment()
        async with asyncpg.create_pool(host=env["PGHOST"], port=env["PGPORT"], user=env["PGUSER"],
                                       password=env["PGPASSWORD"], database=env["PGDATABASE"],
                                       min_size=1, max_size=1) as pool:
            await use(pool)

    asyncio.run(main())


def test_jdbc_finds_the_primary_and_reads_data_and_metadata(cluster):
    hosts = ",".join(str(cluster.address(node)) for node in (1, 2, 0))
    url = f"jdbc:postgresql://{hosts}/{cluster.env()['PGDATABASE']}?targetServerType=primary"
    cluster.run("java", "-ea", "-cp", "/usr/share/java/postgresql.jar",
                Path(__file__).parent / "drivers/Ledger.java", url)
    assert cluster.rows("SELECT sum(amount) FROM payments") == [(Decimal("50.50"),)]


def test_jdbc_follows_the_primary_through_a_switchover_and_a_failover(cluster, baton):
    cluster.psql("CREATE TABLE marks (n int PRIMARY KEY)")
    hosts = ",".join(str(cluster.address(node)) for node in range(3))
    command = ["java", "-ea", "-cp", "/usr/share/java/postgresql.jar",
               Path(__file__).parent / "drivers/Failover.java",
               f"jdbc:postgresql://{hosts}/{cluster.env()['PGDATABASE']}"]
    faults = [lambda: None, lambda: baton("switchover", "--dir", cluster.folder, "--to", "node2"),
              lambda: cluster.kill(2)]
    with started(command, env=cluster.environment(), stdin=subprocess.PIPE,
                 stdout=subprocess.PIPE) as java:
        for number, fault in enumerate(faults):
            cluster.wait_until_all_serve()
            fault()
            print(number, file=java.stdin, flush=True)
            assert java.stdout.readline() == "written\n"
    assert cluster.rows("SELECT n FROM marks ORDER BY n") == [(0,), (1,), (2,)]


def test_node_postgres_round_trips_values_through_a_pool(standalone, tmp_path):
    project = shutil.copytree(Path(__file__).parent / "drivers/node", tmp_path / "node")
    standalone.run("npm", "ci", "--prefer-offline", "--ignore-scripts", "--no-audit", cwd=project)
    standalone.run("node", project / "ledger.js")
    assert standalone.rows("SELECT count(*), sum(amount) FROM kept") == [(2, Decimal("21.00"))]


@pytest.fixture
def pooled(standalone):
    """Connects through pgbouncer, which shares one server connection between transactions."""
    env = standalone.environment()
    port = free_ports(1)
    owner = "nobody" if os.geteuid() == 0 else None  # It refuses to run as root.

    def connect():
        with contextlib.suppress(psycopg.OperationalError):
            return psycopg.connect(host="127.0.0.1", port=port, user=env["PGUSER"], dbname="pooled",
                                   autocommit=True)

    with tempfile.NamedTemporaryFile("w", suffix=".ini") as config:
        config.write(f"""[databases]
pooled = host={env["PGHOST"]} port={env["PGPORT"]} dbname={env["PGDATABASE"]} \
user={env["PGUSER"]} password={env["PGPASSWORD"]}
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = {port}
unix_socket_dir =
auth_type = any
pool_mode = transaction
default_pool_size = 1
""")
        config.flush()
        if owner:
            shutil.chown(config.name, owner)
        with subprocess.Popen(["/usr/sbin/pgbouncer", "-q", config.name], user=owner) as pooler:
            yield lambda: wait_until(connect, "pgbouncer answers")
            pooler.terminate()


def test_pgbouncer_keeps_clients_settings_apart(pooled):
    ask = "SELECT current_setting('TimeZone'), pg_backend_pid()"
    with pooled() as first, pooled() as second:
        first.execute("SET TIME ZONE 'Asia/Tokyo'")
        zone, pid = second.execute(ask).fetchone()
        assert zone == "UTC"
        assert first.execute(ask).fetchone() == ("Asia/Tokyo", pid)


@pytest.mark.parametrize("prepared", ["auto", "disable"])
def test_sysbench_reads_and_writes(standalone, prepared):
    env = standalone.environment()
    options = [f"--pgsql-host={env['PGHOST']}", f"--pgsql-port={env['PGPORT']}",
               f"--pgsql-user={env['PGUSER']}", f"--pgsql-db={env['PGDATABASE']}",
               "--db-driver=pgsql", f"--db-ps-mode={prepared}",
               "--table-size=5000", "--threads=4", "--events=200", "--time=0"]
    standalone.run("sysbench", *options, "oltp_read_write", "prepare")
    standalone.run("sysbench", *options, "oltp_read_write", "run")
    assert standalone.rows("SELECT count(*), max(id) FROM sbtest1") == [(5000, 5000)]
