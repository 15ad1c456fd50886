"""A node whose limit on open files is far below what its callers would take."""

import contextlib
import resource
import socket

import psutil
import psycopg
import pytest
from driver.cluster import Cluster
from driver.processes import free_ports
from harness import wait_until
from test_monitoring import fetch

LIMIT = 1024


@pytest.fixture
def stack():
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with contextlib.ExitStack() as held:
        yield held


def limit_files(cluster, node, limit):
    process = psutil.Process(cluster.status()[node]["pid"])
    process.rlimit(psutil.RLIMIT_NOFILE, (limit, limit))
    return process


def fill_with_sessions(cluster, stack):
    address = cluster.address(0)
    clients = Cluster(address, [], cluster.env())
    sessions = []
    with pytest.raises(psycopg.OperationalError, match="too many clients"):
        while len(sessions) < LIMIT:
            sessions.append(stack.enter_context(contextlib.closing(clients.connect(address))))
    return sessions


def open_new_files(session):
    """Enough log for several segments."""
    session.execute("CREATE TABLE t AS SELECT n, repeat(md5(n::text), 30) "
                    "FROM generate_series(1, 100000) n")


def test_callers_on_every_port_leave_the_primary_what_it_needs(start_cluster, stack):
    cluster = start_cluster(options=[f"--http-port={free_ports(3)}"])
    process = limit_files(cluster, 0, LIMIT)
    ports = [each.laddr.port for each in process.connections() if each.status == "LISTEN"]
    assert len(ports) == 3
    sessions = fill_with_sessions(cluster, stack)
    assert len(sessions) > LIMIT / 4
    for port in ports * LIMIT:
        stack.enter_context(socket.create_connection(("127.0.0.1", port)))
    open_new_files(sessions[0])
    assert process.num_fds() < LIMIT
    stack.close()
    assert cluster.rows("SELECT count(*) FROM t", cluster.primary()) == [(100000,)]
    assert cluster.primary() == 0


def test_the_newest_sessions_go_when_the_node_needs_their_descriptors(standalone, stack):
    process = limit_files(standalone, 0, LIMIT)
    sessions = fill_with_sessions(standalone, stack)
    held = process.num_fds()
    limit_files(standalone, 0, held + 10)
    wait_until(lambda: process.num_fds() < held - 50, "sessions are ended")
    with pytest.raises(psycopg.OperationalError, match="short of file descriptors"):
        sessions[-1].execute("SELECT 1")
    open_new_files(sessions[0])


def test_queries_that_spill_fail_before_the_node_does(start_cluster, stack):
    node = start_cluster(replicas=0, memory="32MB")
    limit_files(node, 0, LIMIT)
    first, *sorters = fill_with_sessions(node, stack)
    with pytest.raises(psycopg.errors.InsufficientResources, match="descriptors"):
        for session in sorters:
            session.execute("BEGIN; DECLARE c CURSOR FOR SELECT repeat('x', 1000) || n "
                            "FROM generate_series(1, 5000) n ORDER BY 1; FETCH c")
    for session in sorters:
        session.close()
    open_new_files(first)


def test_silent_callers_keep_no_health_check_out(start_cluster, stack):
    port = free_ports(1)
    start_cluster(replicas=0, options=[f"--http-port={port}"])
    for _ in range(LIMIT):
        stack.enter_context(socket.create_connection(("127.0.0.1", port)))
    assert fetch(port, "/health/primary")[0] == 200
