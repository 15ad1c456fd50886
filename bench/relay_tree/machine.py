"""One machine's nodes, and the tables in which the machines meet."""

import argparse
import contextlib
import json
import os
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import psutil
import psycopg
from driver.cluster import Cluster, Node
from driver.processes import RunError, run

VOTER_PORT = 7000
REPLICA_PORT = 7010
PEER_PORT_OFFSET = 1000
PATIENCE_SECONDS = 900
MOST_ACCOUNTS_FOR_EACH_TO_READ = 1_000_000


def cluster_of(primary: str, replicas: list[Node]) -> Cluster:
    login = {"PGUSER": "baton", "PGDATABASE": "baton", "PGPASSWORD": os.environ["PGPASSWORD"]}
    return Cluster(Node(primary, VOTER_PORT), replicas, login)


def create_tables(cluster: Cluster) -> None:
    with cluster.connect(cluster.primary) as session:
        session.execute("CREATE TABLE runs (name text PRIMARY KEY, seconds int, transfers bigint)")
        session.execute("CREATE TABLE machines (run text, host text, result text, "
                        "PRIMARY KEY (run, host))")


def wait_for(condition: Callable[[], Any], what: str, poll_seconds: float = 0.5) -> Any:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg.OperationalError):
            if result := condition():
                return result
        time.sleep(poll_seconds)
    raise RunError(f"gave up waiting until {what}")


def running(folder: Path) -> dict[int, psutil.Process]:
    """By port."""
    processes = {}
    for file in folder.glob("*.pid"):
        with contextlib.suppress(psutil.NoSuchProcess):
            process = psutil.Process(int(file.read_text()))
            if str(file.with_suffix(".toml")) in process.cmdline():
                processes[int(file.stem)] = process
    return processes


def local_replicas(options: argparse.Namespace) -> list[Node]:
    return [Node(options.host, port, process.pid)
            for port, process in sorted(running(options.dir).items()) if port >= REPLICA_PORT]


def write_config(options: argparse.Namespace, name: str, port: int, verifier: str) -> Path:
    settings = {"name": name, "data_dir": str(port), "host": options.host, "port": port,
                "peer_port": port + PEER_PORT_OFFSET, "memory": options.memory,
                "workers": options.workers, "password_verifier": verifier, "tls": False,
                **({"borrowing": True} if options.borrowing and port >= REPLICA_PORT else {}),
                "cluster.name": "relay-tree", "cluster.secret": os.environ["BATON_SECRET"],
                "cluster.etcd": [options.etcd],
                "cluster.first_voters": [f"voter{number}" for number in range(3)]}
    file: Path = options.dir / f"{port}.toml"
    file.touch(0o600)
    file.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()))
    return file


def start(options: argparse.Namespace) -> int:
    """Starts the nodes that are not running, and leaves them running."""
    options.dir.mkdir(parents=True, exist_ok=True)
    if options.kill:
        victims = list(running(options.dir).values())
        for process in victims:
            process.kill()
        psutil.wait_procs(victims, timeout=10)
    names = {REPLICA_PORT + number: f"{options.host.replace('.', '-')}-{number}"
             for number in range(options.replicas)}
    if options.voter is not None:
        names[VOTER_PORT + options.voter] = f"voter{options.voter}"
    program = options.build / "baton"
    verifier = run([program, "verifier"], input=os.environ["PGPASSWORD"]).strip()
    for port in sorted(names.keys() - running(options.dir).keys()):
        file = write_config(options, names[port], port, verifier)
        # In one session, or Linux would weigh threads' priorities only within each node.
        with file.with_suffix(".log").open("a") as log:
            process = subprocess.Popen([program, "serve", "--config", file], stdout=log, stderr=log,
                                       stdin=subprocess.DEVNULL, process_group=0)
        file.with_suffix(".pid").write_text(str(process.pid))
    return 0
