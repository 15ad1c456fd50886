"""A local Baton cluster under `baton up`. The end-to-end tests use it too."""

import json
import select
import signal
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from typing import IO, Any

from .cluster import Cluster, Node
from .processes import RunError, free_ports, run

START_SECONDS = 300


class BatonUp:
    def __init__(self, program: Path, folder: Path, replicas: int, options: Sequence[str] = (),
                 port: int | None = None):
        self.program = program
        self.folder = folder
        self.replicas = replicas
        self.options = list(options)
        self.port = port or free_ports(replicas + 8)  # With room for some to join.
        self.process: subprocess.Popen[str] | None = None

    def start(self, errors: IO[str] | None = None) -> None:
        self.process = subprocess.Popen(
            [self.program, "up", "--dir", self.folder, "--replicas", str(self.replicas),
             "--port", str(self.port), *self.options],
            stdout=subprocess.PIPE, stderr=errors, text=True)
        output = self.process.stdout
        assert output is not None
        if not select.select([output], [], [], START_SECONDS)[0] or output.readline() != "ready\n":
            self.stop()
            raise RunError(f"`baton up` did not get ready; its logs are in {self.folder}")

    def stop(self) -> int | None:
        """Interrupt it, and return its exit status."""
        process, self.process = self.process, None
        if process is None:
            return None
        process.send_signal(signal.SIGINT)
        process.communicate()
        return process.returncode

    def env(self) -> dict[str, str]:
        lines = (self.folder / "env").read_text().splitlines()
        return dict(line.removeprefix("export ").partition("=")[::2] for line in lines)

    def status(self) -> list[dict[str, Any]]:
        printed = run([self.program, "status", "--dir", self.folder, "--json"])
        return list(json.loads(printed)["nodes"])

    def wait_for_warm_caches(self) -> None:
        """A page server reads its pages into memory after a start."""
        before = None
        while before != (now := [node.get("warming") or node["counters"].get("pages_warmed")
                                 for node in self.status()]) or any(each is True for each in now):
            before = now
            time.sleep(1)

    def cluster(self, client_bin: Path | None = None) -> Cluster:
        """The nodes that are up, in their present roles."""
        everyone = self.status()
        status = [node for node in everyone if node["role"] not in ("down", "pages")]
        status.sort(key=lambda node: bool(node["role"] != "primary"))
        if not status or status[0]["role"] != "primary":
            raise RunError(f"the cluster in {self.folder} has no primary")
        primary, *replicas = [Node(node["host"], node["port"], node["pid"]) for node in status]
        return Cluster(primary, replicas, self.env(), client_bin,
                       [Node(node["host"], node["port"], node["pid"]) for node in everyone
                        if node["role"] == "pages"], self.status)
