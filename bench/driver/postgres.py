"""A local PostgreSQL cluster, tuned as night/postgresql.conf says."""

import contextlib
import os
import secrets
import shutil
from collections.abc import Iterator
from pathlib import Path

from .cluster import Cluster, Node
from .options import Options
from .processes import NIGHT, ROOT, Command, Cores, RunError, free_ports, on_cores, run

USER = "night"
SPARE_CONNECTIONS = 40


def install() -> Path:
    """Fetch PostgreSQL 18 from conda-forge, once, and return its bin folder."""
    # The servers of a root user run as nobody, who may not be able to enter the checkout.
    prefix = Path("/opt/baton-postgresql-18") if os.geteuid() == 0 else ROOT / "build-postgresql"
    if not (prefix / "bin" / "postgres").exists():
        if not shutil.which("micromamba"):
            raise RunError("install micromamba, or name PostgreSQL 18's bin folder with --pg-bin")
        run(["micromamba", "create", "-y", "-p", prefix, "-c", "conda-forge", "postgresql=18"])
    return prefix / "bin"


class PostgresServers:
    def __init__(self, options: Options, pg_bin: Path, folder: Path):
        self.options = options
        self.pg_bin = pg_bin
        self.folder = folder
        self.port = options.port or free_ports(options.replicas + 1)
        self.owner = "nobody" if os.geteuid() == 0 else None  # PostgreSQL refuses to run as root.
        self.running: list[Path] = []

    def start(self) -> Cluster:
        options = self.options
        login = {"PGUSER": USER, "PGDATABASE": "postgres", "PGPASSWORD": self.password()}
        if not self.data(0).exists():
            self.run([self.pg_bin / "initdb", "-D", self.data(0), "-U", USER, "-E", "UTF8",
                      "--locale=C", "--auth=scram-sha-256", "--pwfile", self.folder / "password"])
        primary = self.start_node(0, options.primary_cores)
        replicas = []
        for index in range(1, options.replicas + 1):
            if not self.data(index).exists():
                self.run([self.pg_bin / "pg_basebackup", "-D", self.data(index), "-d",
                          primary.conninfo, "--checkpoint=fast", "--create-slot",
                          f"--slot=r{index}"], login)
                (self.data(index) / "standby.signal").touch()
            replicas.append(self.start_node(index, options.replica_cores))
        return Cluster(primary, replicas, login, self.pg_bin)

    def stop(self) -> None:
        for data in reversed(self.running):
            self.run([self.pg_bin / "pg_ctl", "-D", data, "-m", "immediate", "stop"])

    def data(self, index: int) -> Path:
        return self.folder / f"node{index}"

    def password(self) -> str:
        file = self.folder / "password"
        if not file.exists():
            self.folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            file.touch(mode=0o600)
            file.write_text(secrets.token_hex(16))
            if self.owner:
                shutil.chown(self.folder, self.owner)
                shutil.chown(file, self.owner)
        return file.read_text()

    def run(self, command: Command, login: dict[str, str] | None = None) -> None:
        run(command, user=self.owner, cwd=self.folder, env={**os.environ, **(login or {})})

    def settings(self, index: int) -> dict[str, str | int]:
        options = self.options
        sessions = -(-options.sessions // max(1, options.replicas))
        settings: dict[str, str | int] = {
            "port": self.port + index,
            "listen_addresses": "127.0.0.1",
            "unix_socket_directories": "",
            "max_connections":
                max(400, options.clients + sessions + options.dump_workers + SPARE_CONNECTIONS),
            "shared_buffers": options.replica_memory if index else options.memory,
            "max_wal_size": options.pg_max_wal_size,
            "wal_level": options.pg_wal_level,
            "max_wal_senders": max(16, options.replicas + 4),
            "max_replication_slots": max(16, options.replicas + 4),
        }
        if index:
            settings["primary_slot_name"] = f"r{index}"
            settings["primary_conninfo"] = (f"host=127.0.0.1 port={self.port} user={USER} "
                                            f"password={self.password()} application_name=r{index}")
        elif options.replicas == 0:
            settings["synchronous_standby_names"] = ""
        return settings

    def start_node(self, index: int, cores: Cores) -> Node:
        data = self.data(index)
        lines = "".join(f"{key} = '{value}'\n" for key, value in self.settings(index).items())
        (data / "postgresql.conf").write_text((NIGHT / "postgresql.conf").read_text() + lines)
        # SCHED_BATCH keeps a woken backend from preempting the one that holds the hot row.
        policy = [] if index else ["chrt", "--batch", "0"]
        self.run(on_cores(cores, [*policy, self.pg_bin / "pg_ctl", "-D", data, "-t", "600",
                                  "-l", self.folder / f"node{index}.log", "start"]))
        self.running.append(data)
        pid = int((data / "postmaster.pid").read_text().split()[0])
        return Node("127.0.0.1", self.port + index, pid)


@contextlib.contextmanager
def local_postgres(options: Options, folder: Path) -> Iterator[Cluster]:
    servers = PostgresServers(options, options.pg_bin or install(), folder)
    try:
        yield servers.start()
    finally:
        servers.stop()
