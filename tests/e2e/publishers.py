"""Servers that a test can subscribe to, and stop and start: PostgreSQL, or a Baton cluster."""

import contextlib
import os
import shutil
import tempfile
from pathlib import Path

import oracle
import psycopg
import pytest
from driver.processes import free_ports, run
from harness import wait_until
from psycopg.conninfo import make_conninfo

# To try another version, name its bin folder in this variable.
PROGRAMS = Path(os.environ.get("BATON_TEST_PUBLISHER", oracle.PROGRAMS))
PASSWORD = "kept-from-all"


class Postgres:
    def __init__(self, folder, standby_of=None):
        self.owner = "nobody" if os.geteuid() == 0 else None  # PostgreSQL refuses to run as root.
        self.folder, self.port = Path(folder), free_ports(1)
        (self.folder / "password").write_text(PASSWORD)
        if self.owner:
            shutil.chown(folder, self.owner)
        self.conninfo = f"postgresql://feed:{PASSWORD}@127.0.0.1:{self.port}/postgres"
        if standby_of:  # With the slots, as if they had been synchronized. It follows no further.
            standby_of.run("pg_ctl", "stop")
            run(["cp", "--archive", standby_of.folder / "data", folder])
            standby_of.start()
            (self.folder / "data/standby.signal").touch()
        else:
            self.run("initdb", "--username=feed", "--auth=scram-sha-256", "--pwfile=password",
                     "--locale=C", "--encoding=UTF8", "--no-sync")
        self.start()

    def run(self, program, *arguments):
        run([PROGRAMS / program, "-D", "data", *arguments], user=self.owner, cwd=self.folder)

    def start(self):
        self.run("pg_ctl", "start", "-l", "log", "-t", "300", "-o",
                 f"-k '' -h 127.0.0.1 -p {self.port} -c fsync=off -c wal_level=logical")

    def stop(self):
        if (self.folder / "data/postmaster.pid").exists():
            self.run("pg_ctl", "stop", "-m", "immediate")

    @contextlib.contextmanager
    def going_back(self):
        """Afterwards its disk is put back as it was before."""
        self.run("pg_ctl", "stop")
        run(["cp", "--archive", self.folder / "data", self.folder / "earlier"])
        self.start()
        yield
        self.stop()
        shutil.rmtree(self.folder / "data")
        (self.folder / "earlier").rename(self.folder / "data")
        self.start()

    def connect(self):
        return psycopg.connect(self.conninfo, autocommit=True, prepare_threshold=None)

    def psql(self, sql):
        return run(["psql", "-XAtq", "-v", "ON_ERROR_STOP=1", self.conninfo], input=sql)

    def rows(self, sql):
        with self.connect() as session:
            return session.execute(sql).fetchall()


@pytest.fixture
def start_postgres():
    servers = []

    def start(standby_of=None):
        servers.append(Postgres(tempfile.mkdtemp(prefix="baton-publisher-"), standby_of))
        return servers[-1]

    yield start
    for server in servers:
        server.stop()
        shutil.rmtree(server.folder)


def conninfo_of(server):
    if isinstance(server, Postgres):
        return server.conninfo
    env, nodes = server.env(), range(server.replicas + 1)
    return make_conninfo(host=",".join("127.0.0.1" for _ in nodes), user=env["PGUSER"],
                         port=",".join(str(server.port + node) for node in nodes),
                         password=env["PGPASSWORD"], dbname=env["PGDATABASE"],
                         target_session_attrs="primary")


def subscribe(subscriber, publisher, options="enabled", name="s", publications="p"):
    subscriber.psql(f"""CREATE SUBSCRIPTION {name} CONNECTION '{conninfo_of(publisher)}'
                        PUBLICATION {publications} WITH ({options})""")


def catch_up(subscriber, publisher):
    (position,), = publisher.rows("SELECT pg_current_wal_lsn()::text")
    behind = f"""SELECT * FROM baton_subscriptions
                 WHERE state <> 'following' OR coalesce(applied_lsn, '0/0') < '{position}'"""
    try:
        wait_until(lambda: not subscriber.rows(behind), "the subscriber has caught up")
    except AssertionError as error:
        raise AssertionError(subscriber.rows(behind)) from error


def await_error(subscriber, code):
    """Returns its position, and all its words."""
    return wait_until(lambda: subscriber.rows(f"""
        SELECT error_lsn::text, concat_ws(' ', error_message, error_detail, error_hint,
                                          error_context)
        FROM baton_subscriptions WHERE error_code = '{code}'"""), f"it stops with {code}")[0]
