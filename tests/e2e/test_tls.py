"""Encrypted clusters as stock clients see them, and a deployment made by `baton init`."""

import contextlib
import os
import signal
import socket
import ssl
import struct
import subprocess
import tomllib
from pathlib import Path

import psutil
import psycopg
import pytest
from harness import wait_until

SSL_REQUEST = struct.pack("!ii", 8, 80877103)
TLS_ALERT = b"\x15"


def login(env, **changes):
    names = {"host": "PGHOST", "port": "PGPORT", "user": "PGUSER", "password": "PGPASSWORD",
             "sslmode": "PGSSLMODE", "sslrootcert": "PGSSLROOTCERT"}
    return psycopg.connect(**{**{key: env[name] for key, name in names.items()}, **changes},
                           autocommit=True)


def start_tls(host, port, authority):
    plain = socket.create_connection((host, port))
    plain.sendall(SSL_REQUEST)
    assert plain.recv(1) == b"S"
    return ssl.create_default_context(cafile=authority).wrap_socket(plain, server_hostname=host)


@pytest.mark.sanitize
def test_stock_clients_verify_the_server_and_bind_their_login_to_it(start_cluster, build, tmp_path):
    cluster = start_cluster(options=["--tls"])
    env = cluster.environment()
    assert env["PGSSLMODE"] == "verify-full"
    assert "TLSv1.3" in cluster.run("psql", "-Xc", r"\conninfo", "channel_binding=require")
    hosts = ",".join(str(cluster.address(node)) for node in (1, 2, 0))
    cluster.run("java", "-ea", "-cp", "/usr/share/java/postgresql.jar",
                Path(__file__).parent / "drivers/Ledger.java",
                f"jdbc:postgresql://{hosts}/baton?targetServerType=primary&sslmode=verify-full"
                f"&sslrootcert={env['PGSSLROOTCERT']}")
    with login(env, channel_binding="require", ssl_max_protocol_version="TLSv1.2") as session:
        large = os.urandom(3 << 20)
        session.execute("CREATE TABLE blobs (bytes bytea)")
        session.execute("INSERT INTO blobs VALUES (%s)", [large])
        cluster.wait_for_replicas()
        assert cluster.rows("TABLE blobs", node=2) == [(large,)]
    cluster.run(build / "baton", "dump", "-f", tmp_path / "dump")
    cluster.kill(0)
    assert cluster.rows("SELECT count(*) FROM blobs") == [(1,)]


def test_nothing_but_a_cancel_request_is_taken_in_clear(start_cluster):
    node = start_cluster(replicas=0, options=["--tls"])
    env = node.environment()
    with pytest.raises(psycopg.OperationalError, match="requires TLS"):
        login(env, sslmode="disable")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        login(env, password="wrong", channel_binding="require")
    with pytest.raises(psycopg.OperationalError, match="does not match host name"):
        login(env, host="other.example", hostaddr="127.0.0.1")
    with socket.create_connection(("127.0.0.1", node.port)) as client:
        client.sendall(SSL_REQUEST + b"smuggled")
        assert b"unencrypted data after SSL request" in client.recv(1000)
    for hello in (b"GET / HTTP/1.1\r\n\r\n", b"\x16\x03\x01\x00\x20\x01" + bytes(range(99))):
        with socket.create_connection(("127.0.0.1", node.port)) as client:
            client.sendall(SSL_REQUEST)
            assert client.recv(1) == b"S"
            client.sendall(hello)
            assert client.makefile("rb").read()[:1] in (b"", TLS_ALERT)
    with contextlib.closing(login(env)) as sleeper:
        sleeper.pgconn.send_query(b"SELECT pg_sleep(1000)")
        wait_until(lambda: node.rows("SELECT FROM pg_stat_activity WHERE state = 'active' AND "
                                     f"pid = {sleeper.info.backend_pid}"), "it sleeps")
        sleeper.cancel()
        assert b"canceling statement" in sleeper.pgconn.get_result().error_message


def test_no_record_is_larger_than_libpq_has_room_for(start_cluster):
    """The node repeats the name of an extension that it lacks, and recv() gives one record."""
    node = start_cluster(replicas=0, options=["--tls"])
    body = struct.pack("!i", 3 << 16) + b"user\0baton\0_pq_." + b"x" * 9000 + b"\0on\0\0"
    with start_tls("127.0.0.1", node.port, node.folder / "ca.crt") as client:
        client.sendall(struct.pack("!i", len(body) + 4) + body)
        assert len(client.recv(20_000)) == 8192


def test_a_key_that_others_can_read_is_not_loaded_again(start_cluster):
    node = start_cluster(replicas=0, options=["--tls"])
    settings = tomllib.loads((node.folder / "node0.toml").read_text())
    (node.folder / settings["tls"]["key"]).chmod(0o644)
    os.kill(node.status()[0]["pid"], signal.SIGHUP)
    log = node.folder / "node0.log"
    wait_until(lambda: "certificate" in log.read_text(), "it has looked at its files")
    assert "the old certificate stays in use" in log.read_text()


def certificate(deployment, name):
    with start_tls(deployment.hosts[name], deployment.port, deployment.folder / "ca.crt") as client:
        return client.getpeercert()["serialNumber"]


def test_a_deployment_starts_grows_renews_and_keeps_its_secrets(deployment, tmp_path):
    deployment.init(1, 2, 3)
    for name in deployment.hosts:
        deployment.start(name)
    wait_until(lambda: len(deployment.serving()) == 3, "the voters serve")
    deployment.psql("CREATE TABLE t AS SELECT 7 AS n")

    before = certificate(deployment, "db1")
    deployment.init(1, 4)
    deployment.start("db4")
    deployment.nodes["db1"].send_signal(signal.SIGHUP)
    wait_until(lambda: certificate(deployment, "db1") != before, "db1 shows its new certificate")
    wait_until(lambda: "db4" in deployment.serving(), "the new node serves")
    assert deployment.psql("TABLE t", "host=127.0.0.4 target_session_attrs=any") == "7\n"

    context = ssl.create_default_context(cafile=deployment.folder / "ca.crt")
    with (pytest.raises(ssl.SSLError, match="CERTIFICATE"),
          context.wrap_socket(socket.create_connection(("127.0.0.1", deployment.port + 3)),
                              server_hostname="127.0.0.1") as etcd):
        etcd.recv(1)

    lines = (deployment.config("db1").read_text() + (deployment.folder / "env").read_text())
    secrets = [line.partition("=")[2].strip(" '\"") for line in lines.splitlines()
               if any(word in line.lower() for word in ("secret", "password", "token"))]
    assert len(secrets) == 4
    seen = "".join(log.read_text() for log in tmp_path.glob("*.log"))
    seen += str([process.cmdline() for process in psutil.Process().children()])
    assert not [secret for secret in secrets if secret in seen]
    assert "ignoring common name" not in seen
    assert not [path for path in [deployment.folder, *deployment.folder.glob("*/*/*")]
                if path.stat().st_mode & 0o077]


def test_an_added_node_names_no_file_of_the_operators_machine(deployment):
    deployment.init(1, 2, 3)
    paths = {"archive_dir": "backups", "archive_key_file": "backup.key", "log_dir": "log"}
    for config in map(deployment.config, deployment.hosts):
        (key := config.parent / "backup.key").write_text("ab" * 32)
        key.chmod(0o600)
        config.write_text("".join(f"{name} = '{path}'\n" for name, path in paths.items())
                          + config.read_text())
    deployment.init(4)
    assert paths.items() <= tomllib.loads(deployment.config("db4").read_text()).items()


def test_a_node_refuses_an_etcd_or_a_key_that_it_cannot_trust(deployment, baton, tmp_path):
    deployment.init(1, 2)
    deployment.start("db1")
    baton("init", "--dir", tmp_path / "other", "db2=127.0.0.2")
    files = deployment.config("db2").parent
    (tmp_path / "other/ca.crt").replace(files / "ca.crt")
    wait_until(lambda: "is not by tls.authority" in baton(
        "status", "--config", deployment.config("db2")).stderr, "etcd is distrusted")
    (tmp_path / "other/db2/baton/node.key").replace(files / "node.key")
    assert "node.key for TLS" in baton("serve", "--config", deployment.config("db2")).stderr
    (files / "node.key").chmod(0o640)
    assert "chmod 600" in baton("serve", "--config", deployment.config("db2")).stderr


@pytest.mark.parametrize("conninfo", ["host=127.0.0.1 port={} password=pencil",
                                      "postgresql://baton:pencil@127.0.0.1:{}/baton"])
def test_a_password_in_a_connection_string_is_erased_from_the_arguments(build, conninfo):
    with socket.create_server(("127.0.0.1", 0)) as silent:
        command = [build / "baton", "check", "-d", conninfo.format(silent.getsockname()[1])]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as client, silent.accept()[0]:
            shown = " ".join(psutil.Process(client.pid).cmdline())
            client.kill()
    assert "check -d" in shown and "pencil" not in shown


@pytest.mark.parametrize("nodes, complaint", [
    (["db1"], "NAME=HOST"), (["db1=10.0.0.1:5432"], "NAME=HOST"), (["a=h", "a=i"], "repeats"),
    (["../a=h"], '"name"'), (["a=0.0.0.0", "b=h"], '"host"')])
def test_init_refuses_a_mistake_and_writes_nothing(baton, tmp_path, nodes, complaint):
    assert complaint in baton("init", "--dir", tmp_path / "new", *nodes).stderr
    assert not (tmp_path / "new").exists()


@pytest.mark.parametrize("options", [[], ["--tls"]])
def test_a_client_that_reads_late_gets_a_long_copy_whole(start_cluster, options):
    node = start_cluster(replicas=0, options=options)
    query = "COPY (SELECT n, repeat('x', n % 200) FROM generate_series(1, 300000) n) TO STDOUT"
    with node.connect() as session, session.cursor().copy(query) as rows:
        wait_until(lambda: node.rows("SELECT FROM pg_stat_activity WHERE query LIKE 'COPY%' "
                                     "AND wait_event = 'ClientWrite'"), "the socket to fill")
        whole = b"".join(b"%d\t%s\n" % (n, b"x" * (n % 200)) for n in range(1, 300001))
        assert b"".join(rows) == whole
