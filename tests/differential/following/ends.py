"""The servers at the ends of a subscription, and the link between them."""

import contextlib
import os
import signal
import socket
import tempfile
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psycopg
from driver.cluster import Session
from harness import PATIENCE_SECONDS, LocalCluster, is_running, wait_until  # type: ignore[import]
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from publishers import Postgres, conninfo_of  # type: ignore[import]


class End:
    def __init__(self, server: Any) -> None:
        self.server = server
        self.reconnect()

    def connect(self) -> Session:
        def attempt() -> Session | None:
            with contextlib.suppress(psycopg.OperationalError):
                return psycopg.connect(conninfo_of(self.server), autocommit=True,
                                       prepare_threshold=None)
            return None
        session: Session = wait_until(attempt, "it takes a connection")
        return session

    def reconnect(self) -> None:
        self.session = self.connect()
        self.session.execute(f"SET statement_timeout = '{PATIENCE_SECONDS}s'")
        self.port = self.session.info.port

    def rows(self, sql: str) -> list[Any]:
        """Those of the last statement."""
        cursor = self.session.execute(sql)
        while cursor.nextset():
            pass
        return cursor.fetchall() if cursor.description is not None else []

    def values(self, sql: str) -> list[Any]:
        return [value for value, in self.rows(sql)]

    def restart(self, crashes: bool) -> None:
        self.session.close()
        self.stop_and_start(crashes)
        self.reconnect()

    def stop_and_start(self, crashes: bool) -> None:
        raise NotImplementedError

    def bug_reports(self) -> list[str]:
        return []


class PostgresEnd(End):
    def stop_and_start(self, crashes: bool) -> None:
        self.server.run("pg_ctl", "stop", "-m", "immediate" if crashes else "fast")
        self.server.start()


class BatonEnd(End):
    def pid(self) -> int:
        return int(self.server.status()[self.port - self.server.port]["pid"])

    def stop_and_start(self, crashes: bool) -> None:
        pid = self.pid()
        os.kill(pid, signal.SIGKILL if crashes else signal.SIGTERM)
        wait_until(lambda: not is_running(pid), "it has ended")
        self.server.start_node(self.port - self.server.port)
        self.server.wait_until_all_serve()

    def bug_reports(self) -> list[str]:
        return list(self.server.bug_reports())


@contextlib.contextmanager
def started_baton(program: Path, folder: Path, replicas: int = 0) -> Iterator[BatonEnd]:
    cluster = LocalCluster(program, folder, replicas, ["--memory=128MB"])
    cluster.start()
    try:
        yield BatonEnd(cluster)
    finally:
        cluster.stop()


@contextlib.contextmanager
def started_postgres() -> Iterator[PostgresEnd]:
    with tempfile.TemporaryDirectory(prefix="baton-publisher-") as folder:
        server = Postgres(folder)
        try:
            server.psql("ALTER ROLE feed SET jit = off")
            yield PostgresEnd(server)
        finally:
            server.stop()


class Link:
    """A relay to the publisher. It can hold back streams while commands and copies pass."""

    def __init__(self, publisher: End) -> None:
        self.publisher = publisher
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.changed = threading.Condition()
        self.allowance: int | None = None  # The bytes that streams may carry, if they are held.
        self.sockets: set[socket.socket] = set()
        threading.Thread(target=self.accept, daemon=True).start()

    def conninfo(self) -> str:
        direct = conninfo_to_dict(conninfo_of(self.publisher.server))
        return make_conninfo(**{**direct, "host": "127.0.0.1", "sslmode": "disable",
                                "port": self.listener.getsockname()[1]})

    def allow(self, allowance: int | None) -> None:
        with self.changed:
            self.allowance = allowance
            self.changed.notify_all()

    def cut(self) -> None:
        for each in list(self.sockets):
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()
        self.allow(None)

    def accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                threading.Thread(target=self.serve, args=[client], daemon=True).start()

    def serve(self, client: socket.socket) -> None:
        with (client, contextlib.suppress(OSError),
              socket.create_connection(("127.0.0.1", self.publisher.port)) as server):
            for each in client, server:
                each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.sockets |= {client, server}
            is_stream = threading.Event()
            threading.Thread(target=self.pass_replies, args=[server, client, is_stream],
                             daemon=True).start()
            with contextlib.suppress(OSError):
                while request := client.recv(65536):
                    if b"START_REPLICATION" in request:
                        is_stream.set()
                    server.sendall(request)
            self.sockets -= {client, server}
            server.shutdown(socket.SHUT_RDWR)

    def pass_replies(self, server: socket.socket, client: socket.socket,
                     is_stream: threading.Event) -> None:
        with contextlib.suppress(OSError):
            while reply := server.recv(65536):
                while reply:
                    length = self.take(len(reply)) if is_stream.is_set() else len(reply)
                    client.sendall(reply[:length])
                    reply = reply[length:]
        with contextlib.suppress(OSError):
            client.shutdown(socket.SHUT_RDWR)

    def take(self, wanted: int) -> int:
        with self.changed:
            self.changed.wait_for(lambda: self.allowance != 0)
            if self.allowance is None:
                return wanted
            granted = min(wanted, self.allowance)
            self.allowance -= granted
            return granted
