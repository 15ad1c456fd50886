"""Whatever sessions do at once, a node stays within a tenth and 64 MB of its `memory`."""

import asyncio
import collections
import contextlib
import hashlib
import re
import resource
from pathlib import Path

import psycopg
import pytest
from harness import wait_until
from psycopg import pq
from test_memory import peak_resident_mb

BUDGET_MB = 256
IDLE_SESSION_MB = 28 / 1024
OUT_OF_MEMORY = "53200"


@pytest.fixture
def node(start_cluster):
    """With a full cache, so that queries cannot hide in what pages have yet to use."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    node = start_cluster(replicas=0, memory=f"{BUDGET_MB}MB")
    node.psql(f"""
        CREATE TABLE filler AS SELECT repeat('x', 1000) FROM generate_series(1, {BUDGET_MB}000);
        CREATE TABLE t (id int PRIMARY KEY, note text);
        INSERT INTO t SELECT i, md5(i::text) FROM generate_series(1, 50000) i;
        CREATE TABLE large AS SELECT 1 AS id, repeat('x', 20000000) AS body;
        CREATE TABLE paid (id int PRIMARY KEY, count int); INSERT INTO paid VALUES (1, 0)""")
    return node


def assert_within_limit(node, sessions):
    limit = BUDGET_MB * 1.1 + 64 + sessions * IDLE_SESSION_MB
    peak = peak_resident_mb(node.status()[0]["pid"])
    assert peak <= limit


def at_once(node, sessions, query, parameters=None):
    """Counts the outcomes: each is the first value of the result, or a SQLSTATE."""
    with node.connect() as session:
        address = f"{session.info.dsn} password={session.info.password}"

    async def outcome(session):
        try:
            return (await (await session.execute(query, parameters)).fetchone())[0]
        except psycopg.Error as error:
            await session.execute("SELECT 1")
            return error.sqlstate

    async def outcomes():
        async with contextlib.AsyncExitStack() as stack:
            opened = [await stack.enter_async_context(
                await psycopg.AsyncConnection.connect(address, autocommit=True))
                for _ in range(sessions)]
            return collections.Counter(await asyncio.gather(*map(outcome, opened)))

    counted = asyncio.run(outcomes())
    assert_within_limit(node, sessions)
    return counted


@pytest.mark.parametrize("sessions, query, answer", [
    (2000, "SELECT id FROM t WHERE id <= 10000 ORDER BY note OFFSET 9999",
     max(range(1, 10001), key=lambda i: hashlib.md5(str(i).encode()).hexdigest())),
    (300, "SELECT count(*) FROM (SELECT DISTINCT note FROM t) AS notes", 50000),
    (200, "SELECT count(*) FROM t JOIN t AS other USING (note)", 50000),
    (100, "SELECT length(repeat('x', 10000000) || 'y')", 10000001),
    (100, "SELECT length(body) FROM large", 20000000),
], ids=["sorts", "groups", "joins", "computed", "stored"])
def test_what_fits_by_itself_waits_or_spills(node, sessions, query, answer):
    assert at_once(node, sessions, query) == {answer: sessions}


@pytest.mark.parametrize("sessions, query, parameters", [
    (2000, "SELECT length(repeat('x', 500000 + id % 2)) FROM t WHERE id < 20", None),
    (500, "SELECT cardinality(array_agg(note)) FROM t", None),
    (4, "SELECT length(%s::jsonb::text)", ["[" + "1," * 1_999_999 + "1]"]),
    (50, "SELECT length(('[' || repeat('[1],', 500000) || '1]')::jsonb::text)", None),
    (16, f"SELECT length('{'x' * 50_000_000}')", None),
    (100, "SELECT length(%s)", ["x" * 10_000_000]),
], ids=["values", "arrays", "cast", "nested_casts", "statements", "parameters"])
def test_what_may_not_fit_is_refused(node, sessions, query, parameters):
    outcomes = at_once(node, sessions, query, parameters)
    assert all(isinstance(each, int) or each == OUT_OF_MEMORY for each in outcomes)


def test_triggers_that_nest_with_large_rows_are_refused(node):
    node.psql("""
        CREATE FUNCTION again() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO large SELECT NEW.id + 1, NEW.body WHERE NEW.id < 80; RETURN NULL; END $$;
        CREATE TRIGGER again BEFORE INSERT ON large FOR EACH ROW EXECUTE FUNCTION again()""")
    insert = "INSERT INTO large VALUES (1, repeat('x', 9000000))"
    assert at_once(node, 1, insert) == {OUT_OF_MEMORY: 1}


@pytest.mark.parametrize("count, size", [(200, 3_000_000), (2000, 300_000)])
@pytest.mark.parametrize("value", ["first", "repeat('x', {})"], ids=["copied", "computed"])
def test_variables_that_do_not_fit_together_are_refused(node, count, size, value):
    declared = "".join(f"v{number} text := {value.format(size)};" for number in range(count))
    node.psql(f"""CREATE FUNCTION hoard() RETURNS int LANGUAGE plpgsql AS $$
                  DECLARE first text := repeat('x', {size}); {declared} BEGIN RETURN 1; END $$""")
    assert at_once(node, 1, "SELECT hoard()") == {OUT_OF_MEMORY: 1}
    assert at_once(node, 1, "SELECT length(body) FROM large") == {20000000: 1}


def test_a_refused_message_leaves_the_session_usable(node):
    with contextlib.ExitStack() as stack, node.connect() as session:
        with pytest.raises(psycopg.errors.OutOfMemory):
            session.execute("SELECT length(%s)", ["x" * 60_000_000])
        holder = stack.enter_context(node.connect())
        holder.execute("BEGIN; DECLARE held CURSOR FOR SELECT body FROM large, t")
        holder.execute("MOVE 1 IN held")
        wire = session.pgconn
        wire.enter_pipeline_mode()
        wire.send_query_params(b"SELECT length($1)", [b"x" * 60_000_000])
        wire.send_query_params(b"UPDATE paid SET count = 1", [])
        wire.pipeline_sync()
        refused, _, skipped, _, synced = (wire.get_result() for _ in range(5))
        wire.exit_pipeline_mode()
        assert refused.error_field(pq.DiagnosticField.SQLSTATE) == OUT_OF_MEMORY.encode()
        assert skipped.status == pq.ExecStatus.PIPELINE_ABORTED
        assert synced.status == pq.ExecStatus.PIPELINE_SYNC
        assert session.execute("SELECT count FROM paid").fetchone() == (0,)
        assert session.execute("SELECT length(%s)", ["x" * 5_000_000]).fetchone() == (5_000_000,)


def send_without_reading(stack, node, query, sessions):
    for _ in range(sessions):
        stack.enter_context(contextlib.closing(node.connect())).pgconn.send_query(query.encode())


def count_waiting(session, event):
    return session.execute("SELECT count(*) FROM pg_stat_activity WHERE wait_event = %s",
                           [event]).fetchone()[0]


def test_clients_that_do_not_read_hold_up_only_what_is_large(node):
    with contextlib.ExitStack() as stack, node.connect() as session:
        send_without_reading(stack, node, "SELECT body FROM large", 100)
        wait_until(lambda: count_waiting(session, "ClientWrite") and
                   count_waiting(session, "QueryMemory"), "they have filled the memory")
        for count in range(1, 100):
            paid = session.execute("UPDATE paid SET count = count + 1 WHERE id = 1 RETURNING count")
            assert paid.fetchone() == (count,)
        wait_until(lambda: not count_waiting(session, "QueryMemory"), "each is ended or refused")
    assert_within_limit(node, 100)


def test_a_wait_for_memory_can_be_cancelled(node):
    with contextlib.ExitStack() as stack, node.connect() as session:
        holder = "SELECT length(body), pg_sleep(600) FROM large"
        send_without_reading(stack, node, holder, 10)
        wait_until(lambda: count_waiting(session, "QueryMemory"), "memory is short")
        session.execute("SET statement_timeout = '50ms'")
        with pytest.raises(psycopg.errors.QueryCanceled):
            session.execute("SELECT length(repeat('x', 40000000))")


def test_the_program_keeps_its_code_in_memory(standalone):
    if 0 <= resource.getrlimit(resource.RLIMIT_MEMLOCK)[0] < 8 << 20:
        pytest.skip("this system allows too little locked memory")
    status = Path(f"/proc/{standalone.status()[0]['pid']}/status").read_text()
    assert int(re.search(r"VmLck:\s*(\d+)", status)[1]) > 1024
