"""A cluster with one node on each machine, as one of those machines sees it."""

import base64
import hashlib
import hmac
import json
import time
from dataclasses import dataclass
from pathlib import Path

import psycopg

from ..cluster import Cluster, Node
from ..processes import Command, RunError

USER = "baton"
PAGE_COPIES = 2
WAIT_SECONDS = 300


def make_verifier(password: str, salt: bytes) -> str:
    salted = hashlib.pbkdf2_hmac("sha256", password.encode(), salt, 4096)
    stored = hashlib.sha256(hmac.digest(salted, b"Client Key", "sha256")).digest()
    server = hmac.digest(salted, b"Server Key", "sha256")
    return "SCRAM-SHA-256$4096:{}${}:{}".format(
        *(base64.b64encode(each).decode() for each in (salt, stored, server)))


@dataclass(frozen=True)
class Deployment:
    me: str
    voters: list[str]
    replicas: list[str]
    page_servers: list[str]
    folder: Path
    program: Path
    port: int
    password: str

    def secret(self, purpose: str) -> str:
        return hmac.digest(self.password.encode(), purpose.encode(), "sha256").hex()[:32]

    def cluster(self, primary: str | None = None) -> Cluster:
        return Cluster(Node(primary or self.voters[0], self.port),
                       [Node(host, self.port) for host in self.replicas],
                       {"PGUSER": USER, "PGDATABASE": USER, "PGPASSWORD": self.password})

    def find_primary(self) -> Cluster:
        """Waits until one takes writes."""
        deadline = time.monotonic() + WAIT_SECONDS
        while time.monotonic() < deadline:
            try:
                with psycopg.connect(host=",".join(self.voters + self.replicas), port=self.port,
                                     user=USER, dbname=USER, password=self.password,
                                     target_session_attrs="read-write", connect_timeout=2) as found:
                    return self.cluster(found.info.host)
            except psycopg.OperationalError:
                time.sleep(0.05)
        raise RunError("there is no primary")

    @property
    def etcd_url(self) -> str:
        return f"http://{self.voters[-1]}:{self.port + 2}"

    def etcd_command(self) -> Command:
        return ["etcd", f"--data-dir={self.folder / 'etcd'}",
                f"--listen-client-urls=http://0.0.0.0:{self.port + 2}",
                f"--advertise-client-urls={self.etcd_url}",
                f"--listen-peer-urls=http://127.0.0.1:{self.port + 3}"]

    def node_command(self, memory: str) -> Command:
        """Writes this machine's settings."""
        def lines(**settings: object) -> str:
            return "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())

        file = self.folder / "node.toml"
        file.touch(0o600)
        file.write_text(
            lines(name=self.name_of(self.me), data_dir="data", host=self.me, port=self.port,
                  peer_port=self.port + 1, memory=memory, tls=False,
                  page_server=self.me in self.page_servers,
                  password_verifier=make_verifier(self.password, self.secret("salt").encode()))
            + "[cluster]\n"
            + lines(name="scale", secret=self.secret("cluster"), etcd=[self.etcd_url],
                    first_voters=[self.name_of(host) for host in self.voters],
                    page_copies=min(PAGE_COPIES, len(self.page_servers))))
        return [self.program, "serve", "--config", file]

    @staticmethod
    def name_of(host: str) -> str:
        return host.replace(".", "-").replace(":", "-")
