"""Metrics, health checks and `baton status --watch`."""

import contextlib
import http.client
import socket
import ssl
import subprocess

import psycopg
import pytest
from driver.processes import free_ports
from harness import wait_until


def fetch(port, path, method="GET", context=None, headers=()):
    connection = (http.client.HTTPSConnection("127.0.0.1", port, context=context) if context
                  else http.client.HTTPConnection("127.0.0.1", port))
    with contextlib.closing(connection):
        connection.request(method, path, headers=dict(headers))
        response = connection.getresponse()
        return response.status, response.read().decode()


def metrics(port, **options):
    lines = fetch(port, "/metrics", **options)[1].splitlines()
    return {line.rpartition(" ")[0]: float(line.split()[-1]) for line in lines if line[0] != "#"}


@pytest.mark.sanitize
def test_health_checks_follow_a_failover(start_cluster):
    port = free_ports(3)
    cluster = start_cluster(options=[f"--http-port={port}"])

    def answers(path, nodes):
        return [fetch(port + node, path)[0] for node in nodes]

    assert answers("/health", range(3)) == [200, 200, 200]
    assert answers("/health/primary", range(3)) == [200, 503, 503]
    assert answers("/health/replica", range(3)) == [503, 200, 200]
    assert fetch(port, "/health", "HEAD") == (200, "")
    assert fetch(port, "/health", "POST")[0] == 405
    assert fetch(port, "/other")[0] == 404
    cluster.kill(0)
    primary = cluster.primary()
    assert answers("/health/primary", [primary, 3 - primary]) == [200, 503]
    cluster.kill(3 - primary)
    wait_until(lambda: answers("/health/primary", [primary]) == [503], "it stops taking writes")
    assert answers("/health/live", [primary]) == [200]


def test_metrics_count_what_clients_do_while_other_callers_misbehave(start_cluster):
    port = free_ports(1)
    node = start_cluster(replicas=0, options=[f"--http-port={port}"])
    with contextlib.ExitStack() as stack:
        for _ in range(50):
            stack.enter_context(socket.create_connection(("127.0.0.1", port))).sendall(b"GET /")
        rude = stack.enter_context(socket.create_connection(("127.0.0.1", port)))
        rude.sendall(b"\xff\0\r\n\r\n")
        assert rude.recv(12) == b"HTTP/1.1 400"
        session = stack.enter_context(node.connect())
        session.execute("CREATE TABLE t (id int)")
        before = metrics(port)
        for _ in range(10):
            session.execute("INSERT INTO t VALUES (1)")
        with pytest.raises(psycopg.errors.DivisionByZero):
            session.execute("SELECT 1 / 0")
        with pytest.raises(psycopg.OperationalError):
            psycopg.connect(node.address().conninfo, user="baton", password="wrong")
        count = 'baton_request_duration_seconds_bucket{le="+Inf"}'
        wait_until(lambda: metrics(port)[count] == 12, "every request is counted")
        grown = {name: value - before[name] for name, value in metrics(port).items()}
    assert before["baton_connections"] == 1
    assert before['baton_node_info{name="node0",role="primary"}'] == 1
    assert grown["baton_write_transactions_total"] == 10
    assert grown["baton_errors_total"] == grown["baton_failed_logins_total"] == 1


def test_metrics_need_their_token_and_use_the_nodes_certificate(start_cluster):
    port = free_ports(1)
    node = start_cluster(replicas=0, options=[f"--http-port={port}", "--tls"])
    node.stop()
    file, token = node.folder / "node0.toml", "0123456789abcdef"
    file.write_text(file.read_text().replace("metrics_token = ''", f"metrics_token = '{token}'"))
    node.start()
    context = ssl.create_default_context(cafile=node.folder / "ca.crt")
    assert fetch(port, "/health", context=context) == (200, "yes\n")
    for headers in ({}, {"Authorization": "Bearer"}, {"Authorization": f"Bearer {token}0"}):
        assert fetch(port, "/metrics", context=context, headers=headers)[0] == 401
    found = metrics(port, context=context, headers={"Authorization": f"Bearer {token}"})
    assert found["baton_certificate_expiry_timestamp_seconds"] > 0


def test_watch_names_the_holder_and_ends_when_nobody_reads(standalone, build):
    with standalone.connect() as session:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_export_snapshot()")
        with subprocess.Popen([build / "baton", "status", "--watch", "--dir", standalone.folder],
                              stdout=subprocess.PIPE, text=True) as watch:
            screen = [watch.stdout.readline() for _ in range(6)]
            watch.stdout.close()
        assert screen[2].split()[:2] == ["node0", "primary"]
        assert str(session.info.backend_pid) in screen[5]


def test_an_idle_cluster_has_no_holder_of_the_horizon(cluster):
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n; UPDATE t SET n = 2")
    wait_until(lambda: not any(node["holders"] for node in cluster.status()), "nobody is named")


def test_the_metrics_say_what_a_commit_waited_for(start_cluster):
    port = free_ports(3)
    cluster = start_cluster(options=[f"--http-port={port}"])

    def waited(node, kind, event, series="count"):
        name = f'baton_wait_seconds_{series}{{type="{kind}",event="{event}"}}'
        return metrics(port + node).get(name, 0)

    with cluster.connect() as holder, cluster.connect() as waiter:
        holder.execute("CREATE TABLE t AS SELECT 1 AS n")
        before = waited(0, "IPC", "SyncRep"), waited(0, "IO", "WALSync")
        for _ in range(20):
            holder.execute("UPDATE t SET n = n + 1")
        assert waited(0, "IPC", "SyncRep") > before[0]
        assert waited(0, "IO", "WALSync") >= before[1] + 20
        holder.execute("BEGIN; UPDATE t SET n = 0")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            waiter.execute("SET lock_timeout = '300ms'; UPDATE t SET n = 1")
    assert waited(0, "Lock", "AnyLock", "sum") >= 0.1
    assert waited(0, "IPC", "BatchSaved") > 0 and waited(0, "CPU", "WorkerQueue") > 0
    assert waited(1, "IO", "WALSync") > 0 and waited(1, "CPU", "ReplayBatch") > 0
    assert 'baton_core_wait_seconds_total{thread="log writer"}' in metrics(port)
