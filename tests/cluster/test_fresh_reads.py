"""With baton.fresh_reads, a replica's statement has every acknowledged commit, or is refused."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import paused, wait_until
from waiting import has_answer, outcome, send, until_waiting

FRESH = "SET baton.fresh_reads = on"
COUNT = "SELECT n FROM t"
ASKERS = "SELECT FROM pg_stat_activity WHERE wait_event = 'FreshRead'"


@pytest.fixture
def three(start_cluster):
    cluster = start_cluster()
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n")
    cluster.wait_for_replicas()
    return cluster


@contextlib.contextmanager
def both_paused(cluster, one, other):
    status = cluster.status()
    with paused(status[one]["pid"]), paused(status[other]["pid"]):
        yield


def test_each_way_to_read_sees_the_last_commit(three):
    three.psql("CREATE ROLE app LOGIN SUPERUSER PASSWORD 'secret';"
               "ALTER ROLE app SET baton.fresh_reads = on")
    three.wait_for_replicas()
    with three.connect() as writer, psycopg.connect(
            host="127.0.0.1", port=three.address(2).port, user="app", password="secret",
            dbname=three.environment()["PGDATABASE"], autocommit=True) as reader:
        for n in range(1, 400):
            writer.execute(f"UPDATE t SET n = {n}" + f"; CREATE VIEW v{n} AS TABLE t" * (n % 9 < 2))
            start, query, values = [
                ("", COUNT, None), ("", f"{COUNT} WHERE %s", [True]),
                ("BEGIN ISOLATION LEVEL REPEATABLE READ", f"{COUNT} WHERE %s", [True]),
                ("BEGIN", COUNT, None)][n % 4]
            query = query.replace(" t", f" v{n}") if n % 9 < 2 else query
            if start:
                reader.execute(start)
            assert reader.execute(query, values).fetchall() == [(n,)]
            if start:
                writer.execute("UPDATE t SET n = -n")
                assert reader.execute(COUNT).fetchall() == [(-n if start == "BEGIN" else n,)]
                reader.execute("COMMIT")


def test_it_is_refused_with_no_primary_and_can_be_turned_off(three):
    with three.connect(2) as reader, three.connect(2) as report:
        reader.execute(f"{FRESH}; SET baton.fresh_reads_timeout = '200ms'")
        report.execute(f"{FRESH}; BEGIN ISOLATION LEVEL REPEATABLE READ; {COUNT}")
        with both_paused(three, 0, 1):
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="fresh read"):
                reader.execute(COUNT)
            reader.execute("SET baton.fresh_reads_timeout = 0; SET statement_timeout = '100ms'")
            with pytest.raises(psycopg.errors.QueryCanceled):
                reader.execute(COUNT)
            reader.execute("SET baton.fresh_reads = off; RESET statement_timeout")
            assert reader.execute(COUNT).fetchall() == report.execute(COUNT).fetchall() == [(0,)]


def test_a_primary_that_no_voter_confirms_gives_no_answer(start_cluster):
    cluster = start_cluster(replicas=3)
    cluster.wait_for_replicas()
    with cluster.connect(3) as reader:
        reader.execute(f"{FRESH}; SELECT 1; SET baton.fresh_reads_timeout = '300ms'")
        with both_paused(cluster, 1, 2), pytest.raises(
                psycopg.errors.ObjectNotInPrerequisiteState, match="No primary has answered"):
            reader.execute("SELECT 1")


def test_readers_go_on_through_a_failover_also_on_the_new_primary(three):
    with three.connect(1) as one, three.connect(2) as two, ThreadPoolExecutor() as pool:
        for reader in one, two:
            reader.execute(f"{FRESH}; SET baton.fresh_reads_timeout = 0")
        three.psql("UPDATE t SET n = 1")
        three.kill(0)
        assert list(pool.map(lambda each: each.execute(COUNT).fetchone(), (one, two))) == [(1,)] * 2
        wait_until(lambda: three.primary() != 0, "another leads")
        three.psql("UPDATE t SET n = 2", node=three.primary())
        assert [each.execute(COUNT).fetchone() for each in (one, two)] == [(2,)] * 2


@pytest.mark.parametrize("node", [0, 2], ids=["primary", "replica"])
def test_a_position_can_be_a_parameter(three, node):
    with three.connect() as writer, three.connect(node) as reader:
        for n, marker in enumerate(["%s", "%t", "%b"], 1):
            writer.execute(f"UPDATE t SET n = {n}")
            position, = writer.execute("SHOW baton.commit_lsn").fetchone()
            waited = reader.execute(f"WAIT FOR LSN {marker} WITH (TIMEOUT '60s')", [position])
            assert waited.fetchone() == ("success",) and reader.execute(COUNT).fetchone() == (n,)
        assert reader.pgconn.prepare(b"w", b"WAIT FOR LSN $1").status == 1
        assert reader.pgconn.exec_prepared(b"w", [position.encode()]).get_value(0, 0) == b"success"
        for value, code in (None, "22004"), ("soon", "22P02"), ("FF/0", "57014"):
            with pytest.raises(psycopg.Error) as refusal:
                reader.execute("WAIT FOR LSN %s WITH (TIMEOUT '10ms')", [value])
            assert refusal.value.sqlstate == code


@pytest.mark.parametrize("statement", [
    "SELECT with_clause()", "SELECT in_sql()",
    "SELECT set_config('baton.fresh_reads', 'on', true), plain()",
    "DO 'BEGIN SET LOCAL baton.fresh_reads = on; PERFORM FROM t; END'"])
def test_it_holds_when_a_running_statement_turns_it_on(three, statement):
    body = f"RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN ({COUNT}); END'"
    three.psql(f"CREATE FUNCTION plain() {body}; CREATE FUNCTION with_clause() {body} {FRESH};"
               f"CREATE FUNCTION in_sql() RETURNS int LANGUAGE sql AS '{COUNT}' {FRESH}")
    three.wait_for_replicas()
    with three.connect(2) as reader:
        reader.execute(statement)
        reader.execute("SET baton.fresh_reads_timeout = '200ms'")
        with both_paused(three, 0, 1), pytest.raises(
                psycopg.errors.ObjectNotInPrerequisiteState, match="fresh read"):
            reader.execute(statement)


@pytest.mark.parametrize("kind, level", [("STABLE", "READ COMMITTED"),
                                         ("VOLATILE", "REPEATABLE READ")])
def test_a_function_cannot_turn_it_on_for_its_callers_snapshot(three, kind, level):
    three.psql(f"CREATE FUNCTION f() RETURNS int {kind} LANGUAGE sql AS '{COUNT}' {FRESH}")
    three.wait_for_replicas()
    call = f"BEGIN ISOLATION LEVEL {level}; SELECT f(); COMMIT"
    with three.connect() as primary, three.connect(2) as reader:
        primary.execute(call)
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="baton.fresh_reads"):
            reader.execute(call)
        reader.execute(f"ROLLBACK; {FRESH}; {call}")


@pytest.mark.parametrize("text", [
    f"SELECT pg_advisory_xact_lock(1); {COUNT}",
    "DO 'BEGIN PERFORM pg_advisory_xact_lock(1); PERFORM FROM t; END'"])
def test_a_wait_serves_no_query_that_comes_after_a_lock(three, text):
    with three.connect(2) as reader, three.connect(2) as holder:
        holder.execute("SELECT pg_advisory_lock(1)")
        reader.execute(f"{FRESH}; SET baton.fresh_reads_timeout = 0")
        send(reader, text)
        until_waiting(holder)
        with both_paused(three, 0, 1):
            holder.execute("SELECT pg_advisory_unlock(1)")
            wait_until(lambda: has_answer(reader) or holder.execute(ASKERS).fetchall(), "it runs")
            assert holder.execute(ASKERS).fetchall()
        assert outcome(reader) is None


def test_a_wait_does_not_outlast_a_wait_for_the_client(three):
    with three.connect(2) as reader, three.connect(2) as watcher:
        reader.execute(f"{FRESH}; SET baton.fresh_reads_timeout = 0")
        wire = reader.pgconn
        wire.enter_pipeline_mode()
        wire.send_prepare(b"", COUNT.encode())
        wire.send_flush_request()
        wire.flush()
        assert outcome(reader) is None
        with both_paused(three, 0, 1):
            wire.send_query_prepared(b"", [])
            wire.pipeline_sync()
            wait_until(lambda: has_answer(reader) or watcher.execute(ASKERS).fetchall(), "it runs")
            assert watcher.execute(ASKERS).fetchall()
        assert outcome(reader) is None
        wire.get_result()
        wire.exit_pipeline_mode()


@pytest.mark.parametrize("statement", [
    "SELECT stable() FROM (SELECT set_config('baton.fresh_reads', 'on', true) OFFSET 0) s",
    "BEGIN ISOLATION LEVEL SERIALIZABLE; CALL turn_on(1)"])
def test_no_routine_reads_a_snapshot_from_before_it_was_turned_on(three, statement):
    three.psql(f"""CREATE FUNCTION stable() RETURNS int STABLE LANGUAGE sql AS '{COUNT}' {FRESH};
        CREATE FUNCTION volatile() RETURNS int LANGUAGE sql AS 'SELECT stable()' {FRESH};
        CREATE PROCEDURE turn_on(unused int) LANGUAGE plpgsql
            AS 'BEGIN SET LOCAL baton.fresh_reads = on; PERFORM FROM t; END'""")
    three.wait_for_replicas()
    with three.connect(2) as reader:
        assert reader.execute("SELECT volatile()").fetchall() == [(0,)]
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="baton.fresh_reads"):
            reader.execute(statement)


@pytest.mark.parametrize("clause, first", [
    (FRESH, ""), ("", "SET LOCAL baton.fresh_reads = on;"),
    ("", "PERFORM set_config(''baton.fresh_reads'', ''on'', true);")])
def test_a_kept_plan_calls_no_function_without_asking(three, clause, first):
    three.psql(f"""CREATE FUNCTION callee() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
        CREATE FUNCTION caller() RETURNS int LANGUAGE plpgsql
            AS 'BEGIN {first} RETURN callee(); END' {clause}""")
    three.wait_for_replicas()
    with three.connect(2) as reader:
        reader.execute("SELECT caller(), caller()")
        reader.execute("SET baton.fresh_reads_timeout = '200ms'")
        with both_paused(three, 0, 1), pytest.raises(
                psycopg.errors.ObjectNotInPrerequisiteState, match="fresh read"):
            reader.execute("SELECT caller()")
