"""What sessions leave behind on a node stays within its `memory`, and leaves room for others."""

import contextlib

import psutil
import psycopg
import pytest
from harness import wait_until
from test_memory import peak_resident_mb
from test_memory_limit import count_waiting

BUDGET_MB = 128
LIMIT_MB = BUDGET_MB * 1.1 + 64


@pytest.fixture
def node(start_cluster):
    return start_cluster(replicas=0, memory=f"{BUDGET_MB}MB")


def assert_has_room(node):
    with node.connect() as session:
        assert session.execute("SELECT length(repeat('x', 10000000))").fetchone() == (10_000_000,)
        session.execute("BEGIN; DECLARE c CURSOR FOR SELECT 1; END")
    assert peak_resident_mb(node.status()[0]["pid"]) <= LIMIT_MB


def test_shared_plans_leave_room_for_statements(node):
    columns = ", ".join(f"{n} AS c{n}" for n in range(60))
    node.psql(f"""CREATE TABLE wide AS SELECT {columns};
                  CREATE VIEW stack AS {" UNION ALL ".join(["TABLE wide"] * 60)}""")
    with node.connect() as session:
        for n in range(128):
            query = f"SELECT {n}, * FROM stack WHERE c1 = %s LIMIT 1"
            assert session.execute(query, [1]).fetchone()[0] == n
    assert_has_room(node)


def test_offsets_from_utc_are_not_kept(node):
    assert node.rows("""
        SELECT count(*) FROM generate_series(-86399, 86399) i
        WHERE timestamptz '2030-01-01 UTC' AT TIME ZONE (i * interval '1 s')
              = timestamp '2030-01-01' + i * interval '1 s'""") == [(172_799,)]
    assert_has_room(node)


def test_any_number_of_zones_can_be_given_by_rules(node):
    assert node.rows("""
        SELECT DISTINCT (timestamptz '2030-07-01 UTC' AT TIME ZONE ('<R' || i || '>3SUM'))::text
        FROM generate_series(1, 20000) i""") == [("2030-06-30 22:00:00",)]
    assert_has_room(node)


def test_the_settings_of_a_role_count_at_each_login(node):
    with node.connect() as session:
        session.execute("CREATE ROLE hoarder LOGIN PASSWORD 'hoard'")
        for n in range(50):
            session.execute(f"ALTER ROLE hoarder SET app.s{n} = '{'v' * 60000}'")
        address = session.info.dsn
    with contextlib.ExitStack() as stack:
        with pytest.raises(psycopg.OperationalError, match="out of memory"):
            for _ in range(100):
                stack.enter_context(psycopg.connect(address, user="hoarder", password="hoard"))
        assert node.rows("SELECT 1") == [(1,)]
    assert peak_resident_mb(node.status()[0]["pid"]) <= LIMIT_MB


def test_a_paused_reader_is_not_ended_for_a_request_that_can_never_fit(node):
    node.psql("CREATE TABLE big AS SELECT repeat(i::text, 4000000) FROM generate_series(1, 9) i")
    with node.connect() as reader, node.connect() as other:
        rows = reader.cursor().stream("TABLE big")
        next(rows)
        wait_until(lambda: count_waiting(other, "ClientWrite"), "the node waits for the reader")
        for _ in range(10):
            with pytest.raises(psycopg.errors.OutOfMemory):
                other.execute("SELECT length(repeat('x', 200000000))")
            other.execute("SELECT pg_sleep(0.5)")
        assert sum(1 for _ in rows) == 8


def test_tables_are_refused_before_their_definitions_fill_the_memory(node):
    columns = ", ".join(f"c{n} text" for n in range(1500))
    copies = "".join(f"CREATE TABLE c{n} (LIKE wide);" for n in range(600))
    with node.connect() as session:
        session.execute(f"CREATE TABLE wide ({columns}); CREATE TABLE spare (LIKE wide)")
        with pytest.raises(psycopg.errors.OutOfMemory):
            session.execute(f"DO $$ BEGIN {copies} END $$")
        with pytest.raises(psycopg.errors.OutOfMemory):
            for n in range(600):
                session.execute(f"CREATE TABLE t{n} (LIKE wide)")
        with pytest.raises(psycopg.errors.OutOfMemory):
            session.execute("CREATE INDEX CONCURRENTLY ON wide (c0)")
        session.execute("""CREATE ROLE clerk PASSWORD 'desk'; GRANT SELECT ON wide TO clerk;
                           ALTER TABLE wide DROP c9; ALTER TABLE wide RENAME TO with_a_longer_name;
                           INSERT INTO t0 VALUES ('kept'); TRUNCATE t1; DROP TABLE spare, t2""")
        session.execute("CREATE TABLE after (LIKE t0)")
    assert_has_room(node)


def resident_mb(node):
    return psutil.Process(node.status()[0]["pid"]).memory_info().rss >> 20


def test_idle_sessions_do_not_keep_the_stack_of_a_deep_statement(node):
    with contextlib.ExitStack() as stack:
        for _ in range(500):
            session = stack.enter_context(node.connect())
            assert session.execute(f"SELECT {'abs(' * 390}-1{')' * 390}").fetchone() == (1,)
        assert resident_mb(node) <= LIMIT_MB


def test_what_was_freed_does_not_settle_in_the_room_of_the_cache(node):
    settings = node.folder / "node0.toml"
    node.stop()
    settings.write_text(settings.read_text().replace("workers = 0", "workers = 64"))
    node.start_node(0)
    node.wait_until_all_serve()
    node.psql("CREATE TABLE t AS SELECT md5(i::text) AS note FROM generate_series(1, 10000) i")
    with contextlib.ExitStack() as stack:
        for _ in range(128):
            session = stack.enter_context(node.connect())
            session.execute("SELECT 1 WHERE " + " OR ".join(f"1 = {n} + 0" for n in range(1000)))
            session.execute("SELECT note FROM t ORDER BY note OFFSET 9999")
        node.psql(f"""CREATE TABLE filler AS
                      SELECT repeat('x', 1000) FROM generate_series(1, {BUDGET_MB}000)""")
    assert_has_room(node)
