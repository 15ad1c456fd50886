"""The statistics views, and Debian's prometheus-postgres-exporter on top of them."""

import contextlib
import datetime
import os
import re
import socket
import struct
import subprocess
import time
import urllib.error
import urllib.request

import psycopg
import pytest
from driver.processes import free_ports
from harness import paused, wait_until
from test_monitoring import metrics

WORK = """
    CREATE TABLE t (id int PRIMARY KEY, kind int, note text); CREATE INDEX by_kind ON t (kind);
    SELECT pg_stat_reset();
    INSERT INTO t SELECT i, i, 'a' FROM generate_series(1, 1000) i;
    INSERT INTO t VALUES (1, 1, 'b'), (1001, 1001, 'b') ON CONFLICT (id) DO UPDATE SET note = 'c';
    UPDATE t SET note = 'd' WHERE id = 2;
    DELETE FROM t WHERE kind BETWEEN 3 AND 5;
    SELECT count(note) FROM t;
    BEGIN; ROLLBACK"""


def test_tables_indexes_and_the_database(standalone):
    standalone.psql(WORK)
    with standalone.connect() as session:
        def rows(query):
            return session.execute(query).fetchall()
        assert rows("SELECT xact_commit, xact_rollback, tup_inserted, tup_updated, tup_deleted, "
                    "tup_returned, tup_fetched FROM pg_stat_database") == [
                        (6, 1, 1001, 2, 3, 1002, 4)]
        assert rows("SELECT relname, seq_scan, seq_tup_read, idx_scan, idx_tup_fetch, n_tup_ins, "
                    "n_tup_upd, n_tup_del FROM pg_stat_user_tables") == [
                        ("t", 1, 998, 2, 4, 1001, 2, 3)]
        assert rows("SELECT indexrelname, idx_scan, idx_tup_read FROM pg_stat_user_indexes "
                    "ORDER BY 1") == [("by_kind", 1, 3), ("t_pkey", 1, 1)]
        session.execute("SELECT i FROM generate_series(1, 500000) i ORDER BY -i OFFSET 500000")
        assert rows("SELECT temp_files, temp_bytes > 1e6 FROM pg_stat_database") == [(1, True)]
        for number in range(600):
            session.execute(f"CREATE TABLE t{number} (n int); INSERT INTO t{number} VALUES (1); "
                            f"DROP TABLE t{number}")
        assert rows("SELECT tup_inserted FROM pg_stat_database") == [(1601,)]
        assert rows("SELECT n_tup_ins FROM pg_stat_user_tables") == [(1001,)]


def test_a_client_that_idles_in_mid_exchange_is_charged_to_no_statement(standalone):
    """Each pause is 2 s. The suspended query sleeps for 0.1 s in each of its two Executes."""
    def message(kind, body=b""):
        return kind + struct.pack("!i", len(body) + 4) + body

    def bind(text):
        return message(b"P", b"\0" + text + b"\0\0\0") + message(b"B", b"\0" * 8)

    def execute(rows=0):
        return message(b"E", b"\0" + struct.pack("!i", rows))

    with standalone.connect() as session:
        session.execute("SET log_min_duration_statement = 1900")
        with socket.socket(fileno=os.dup(session.pgconn.socket)) as wire:
            wire.settimeout(60)
            for piece in (bind(b"SELECT 1 AS before_execute"),
                          execute() + bind(b"SELECT pg_sleep(0.1) AS suspended FROM "
                                           b"generate_series(1, 2)") + execute(1),
                          execute() + bind(b"SELECT 1 AS before_sync") + execute()):
                wire.sendall(piece)
                time.sleep(2)
            wire.sendall(message(b"S"))
            replies = b""
            while not replies.endswith(message(b"Z", b"I")):
                replies += wire.recv(4096)
        times = dict(session.execute(
            "SELECT split_part(split_part(query, ' AS ', 2), ' ', 1), total_exec_time "
            "FROM pg_stat_statements WHERE query LIKE 'SELECT % AS %'").fetchall())
    assert max(times[name] for name in ("before_execute", "suspended", "before_sync")) < 1900
    assert times["suspended"] >= 200
    assert "duration:" not in (standalone.folder / "node0.log").read_text()


def test_statements_are_grouped_without_their_constants(standalone):
    standalone.psql(WORK + "; CREATE ROLE reader; SELECT pg_stat_statements_reset()")
    standalone.psql(r"""
        SELECT note FROM t WHERE id IN (6, 7) AND note <> 'it''s';
        select note /* a /* b */ */ from T where id in (-8,9) and note<>E'\'';
        SELECT note FROM t WHERE id IN (1e1, 11) AND note <> $x$'$x$; -- c
        SELECT pg_sleep(0.05) \; SELECT 1 - 2;
        ALTER ROLE reader PASSWORD 'hunter2';
        COPY (SELECT id FROM t LIMIT 7) TO STDOUT""")
    with standalone.connect() as session:
        for prepare in (False, True, True):
            session.execute("UPDATE t SET note = 'e' WHERE id < %s", [3], prepare=prepare)
        seen = {query: figures for query, *figures in session.execute(
            "SELECT query, calls, rows, min_exec_time FROM pg_stat_statements")}
        assert seen["SELECT pg_sleep($1)"][2] >= 50
        assert {query: figures[:2] for query, figures in seen.items()} == {
            "SELECT pg_stat_statements_reset()": [1, 1],
            "SELECT note FROM t WHERE id IN ($1, $2) AND note <> $3": [3, 5],
            "SELECT pg_sleep($1)": [1, 1],
            "SELECT $1 - $2": [1, 1],
            "ALTER ROLE reader PASSWORD <redacted>": [1, 0],
            "COPY (SELECT id FROM t LIMIT $1) TO STDOUT": [1, 7],
            "UPDATE t SET note = $2 WHERE id < $1": [3, 6]}
        session.execute("SET ROLE reader")
        assert session.execute("SELECT DISTINCT query FROM pg_stat_statements WHERE userid <> "
                               "'reader'::regrole").fetchall() == [("<insufficient privilege>",)]
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            session.execute("SELECT pg_stat_statements_reset()")


def test_lag_as_a_time(cluster):
    lag = "SELECT replay_lag FROM pg_stat_replication WHERE application_name = 'node2'"
    with cluster.connect(0) as primary:
        def value(query):
            return primary.execute(query).fetchone()[0]
        primary.execute("CREATE TABLE t (n int)")
        cluster.wait_for_replicas()
        wait_until(lambda: not value(lag), "it has caught up")
        with paused(cluster.status()[2]["pid"]):
            before = value("SELECT clock_timestamp()")
            primary.execute("INSERT INTO t VALUES (1)")
            after = value("SELECT clock_timestamp()")
            wait_until(lambda: value(lag) > datetime.timedelta(milliseconds=300), "it lags")
        wait_until(lambda: not value(lag), "it has caught up again")
        assert value("SELECT pg_last_xact_replay_timestamp()") is None
    assert before <= cluster.rows("SELECT pg_last_xact_replay_timestamp()", 2)[0][0] <= after


def test_a_replica_names_its_sender(cluster):
    query = "SELECT status, sender_port, flushed_lsn <= written_lsn FROM pg_stat_wal_receiver"
    assert cluster.rows(query, 0) == []
    wait_until(lambda: cluster.rows(query, 1) == [("streaming", cluster.port, True)], "it is fed")


def test_metrics_for_each_slot(start_cluster):
    port = free_ports(1)
    node = start_cluster(replicas=0, options=[f"--http-port={port}"])
    node.psql("""SELECT pg_create_logical_replication_slot('behind', 'pgoutput');
                 CREATE TABLE t AS SELECT md5(i::text) FROM generate_series(1, 50000) i;
                 SELECT pg_create_logical_replication_slot('level', 'pgoutput')""")
    found = metrics(port)
    assert found['baton_slot_lag_bytes{slot="behind"}'] > 1e6
    assert found['baton_slot_lag_bytes{slot="level"}'] < 1e5
    assert found['baton_slot_retained_bytes{slot="behind"}'] > 1e6
    assert found['baton_slot_lost{slot="behind"}'] == 0


def test_waits_are_named(standalone):
    def wait_of(session, query):
        session.pgconn.send_query(query.encode())
        return wait_until(lambda: watcher.execute(
            "SELECT wait_event FROM pg_stat_activity WHERE pid = %s AND wait_event <> 'ClientRead'",
            [session.info.backend_pid]).fetchone(), "it waits")[0]

    with contextlib.ExitStack() as stack:
        watcher, *sessions = (stack.enter_context(contextlib.closing(standalone.connect()))
                              for _ in range(3))
        assert wait_of(sessions[0], "SELECT pg_sleep(600)") == "PgSleep"
        assert wait_of(sessions[1], "SELECT lpad('', 1000) FROM generate_series(1, 1000000)") == (
            "ClientWrite")


@contextlib.contextmanager
def exporter(cluster, node):
    """Gives a function that scrapes it."""
    address = f"127.0.0.1:{free_ports(1)}"
    source = f"host=127.0.0.1 port={cluster.address(node).port} sslmode=disable"
    process = subprocess.Popen(
        ["prometheus-postgres-exporter", f"--web.listen-address={address}"], text=True,
        env={**cluster.environment(node), "DATA_SOURCE_NAME": source},
        stderr=subprocess.PIPE)

    def scrape():
        with contextlib.suppress(urllib.error.URLError):
            text = urllib.request.urlopen(f"http://{address}/metrics").read().decode()
            return {name: float(value)
                    for name, value in re.findall(r"^(pg_\w+)(?:\{.*\})? (\S+)$", text, re.M)}
    try:
        yield lambda: wait_until(scrape, "the exporter answers")
    finally:
        process.terminate()
        log = process.communicate()[1]
    assert "level=error" not in log and "level=warn" not in log, log


@pytest.mark.parametrize("node", [0, 1], ids=["primary", "replica"])
def test_the_prometheus_exporter(cluster, node):
    cluster.psql(WORK + "; SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    cluster.wait_for_replicas()
    with exporter(cluster, node) as scrape:
        found = scrape()
    assert (found["pg_up"], found["pg_exporter_last_scrape_error"]) == (1, 0)
    assert found["pg_stat_database_tup_inserted"] == (1001 if node == 0 else 0)
    assert found["pg_database_size_bytes"] > 0
    assert "pg_stat_bgwriter_checkpoints_timed_total" in found
    assert found["pg_stat_database_blks_hit"] >= 0
    assert found["pg_settings_max_connections"] == 10_000
    assert found["pg_replication_slots_active"] == 0
    assert found["pg_replication_slots_pg_wal_lsn_diff"] >= 0
    if node == 0:
        assert found["pg_stat_replication_pg_wal_lsn_diff"] >= 0
    else:
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
            cluster.rows("SELECT pg_current_wal_lsn()", node)
