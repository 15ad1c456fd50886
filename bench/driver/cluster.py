"""A running primary and its replicas, whichever engine they are."""

import os
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import psycopg
from psycopg.conninfo import make_conninfo

Session = psycopg.Connection[tuple[Any, ...]]

# Keeps a session's queries to its own node's copy of the data, on any server. It gives no rows.
USE_NO_OTHER_NODE = ("SELECT FROM pg_settings WHERE CASE name WHEN 'baton.max_replicas_per_query' "
                     "THEN set_config(name, '0', false) IS NULL END")


@dataclass(frozen=True)
class Node:
    host: str
    port: int
    pid: int | None = None  # Known only if it runs on this machine.
    http_port: int | None = None  # Known only if the driver asked for one.

    @property
    def conninfo(self) -> str:
        return make_conninfo(host=self.host, port=self.port)

    def __str__(self) -> str:
        return f"{self.host}:{self.port}"


@dataclass(frozen=True)
class Cluster:
    primary: Node
    replicas: list[Node]
    login: dict[str, str] = field(default_factory=dict)  # PGUSER, PGDATABASE and PGPASSWORD.
    client_bin: Path | None = None  # Where psql and pgbench are, if not on the PATH.
    page_servers: list[Node] = field(default_factory=list)
    status: Callable[[], list[dict[str, Any]]] = list  # Of each node of a local Baton cluster.
    has_tls: bool = False  # For metrics.

    @property
    def nodes(self) -> list[Node]:
        return [self.primary, *self.replicas]

    @property
    def groups(self) -> dict[str, list[Node]]:
        return {"primary": [self.primary], "replicas": self.replicas,
                "page servers": self.page_servers}

    @property
    def readers(self) -> list[Node]:
        """Where reports run."""
        return self.replicas or [self.primary]

    @property
    def environment(self) -> dict[str, str]:
        return {**os.environ, **self.login}

    def program(self, name: str) -> str:
        return str(self.client_bin / name) if self.client_bin else name

    def psql(self, node: Node, *arguments: str | Path) -> list[str | Path]:
        return [self.program("psql"), "-XAtq", "-v", "ON_ERROR_STOP=1", "-d", node.conninfo,
                *arguments]

    def connect(self, node: Node) -> Session:
        conninfo = make_conninfo(node.conninfo, user=self.login.get("PGUSER"),
                                 dbname=self.login.get("PGDATABASE"),
                                 password=self.login.get("PGPASSWORD"))
        return psycopg.connect(conninfo, autocommit=True, prepare_threshold=None)

    def ask(self, node: Node, sql: str) -> Any:
        """The one value that a query gives, in a session of its own."""
        with self.connect(node) as session:
            return value_of(session, sql)


def value_of(session: Session, sql: str) -> Any:
    return session.execute(sql).fetchall()[0][0]
