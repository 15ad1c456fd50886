"""The cluster under test: finding its nodes, watching their memory, and causing its faults."""

import contextlib
import json
import os
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import psutil
from driver import summary, waits
from driver.cluster import Cluster, Node
from driver.machines import HTTP_PORT_OFFSET, secret
from driver.processes import RunError, run, started

Status = dict[str, Any]
PATIENCE_SECONDS = 3600
SECONDS_BETWEEN_LOOKS = 2


def wait_until(condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise RunError(f"gave up waiting until {what}")
        time.sleep(0.5)


class Site:
    """Nodes on other machines, whose faults a person causes."""

    def __init__(self, program: Path, where: list[str | Path], login: dict[str, str]):
        self.program, self.where, self.login = program, where, login

    def status(self) -> list[Status]:
        """Empty while etcd is away."""
        with contextlib.suppress(RunError):
            return list(json.loads(run([self.program, "status", *self.where, "--json"]))["nodes"])
        return []

    def with_role(self, *roles: str) -> list[Status]:
        return [node for node in self.status() if node["role"] in roles]

    def cluster(self) -> Cluster:
        wait_until(lambda: self.with_role("primary"), "there is a primary")
        primary, *others = (Node(node["host"], node["port"]) for node in
                            self.with_role("primary") + self.with_role("sync", "replica"))
        return Cluster(primary, others, self.login)

    def crash(self, nodes: list[Status], returns: bool) -> None:
        summary.show("Please", f"kill {', '.join(node['name'] for node in nodes)}"
                     + (", and start again at once" if returns else ""))
        old = {(node["name"], node["pid"]) for node in nodes}

        def is_done() -> bool:
            status = self.status()
            return bool(status) and not old & {(node["name"], node.get("pid")) for node in status}

        wait_until(is_done, "they have been killed")

    def start(self, node: Status) -> None:
        summary.show("Please", f"start {node['name']}")

    def resident_bytes(self, node: Status) -> float:
        address = Node(node["host"], node["port"], http_port=node["port"] + HTTP_PORT_OFFSET)
        return waits.resident_bytes(waits.metrics_of(address, False, secret("metrics")))

    @contextlib.contextmanager
    def watching_memory(self) -> Iterator[dict[str, dict[str, float]]]:
        """Gives the most that each node has been seen to take, by role and name."""
        most: dict[str, dict[str, float]] = {}
        stop = threading.Event()

        def watch() -> None:
            while True:
                for node in self.with_role("primary", "sync", "replica", "pages"):
                    with contextlib.suppress(OSError, psutil.Error):
                        now, seen = self.resident_bytes(node), most.setdefault(node["role"], {})
                        seen[node["name"]] = max(now, seen.get(node["name"], 0))
                if stop.wait(SECONDS_BETWEEN_LOOKS):
                    return

        watcher = threading.Thread(target=watch)
        watcher.start()
        try:
            yield most
        finally:
            stop.set()
            watcher.join()


class LocalSite(Site):
    """The processes of `baton up`."""

    def __init__(self, program: Path, folder: Path, login: dict[str, str],
                 cleanup: contextlib.ExitStack):
        super().__init__(program, ["--dir", folder], login)
        self.folder, self.cleanup = folder, cleanup

    def crash(self, nodes: list[Status], returns: bool) -> None:
        processes = [psutil.Process(node["pid"]) for node in nodes]
        for process in processes:
            process.kill()
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                while process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                    time.sleep(0.01)
        for node in nodes if returns else []:
            self.start(node)

    def start(self, node: Status) -> None:
        file = self.folder / f"{node['name']}.toml"
        log = self.cleanup.enter_context(file.with_suffix(".log").open("a"))
        self.cleanup.enter_context(started([self.program, "serve", "--config", file], stderr=log,
                                           stdin=subprocess.DEVNULL, env=os.environ))

    def resident_bytes(self, node: Status) -> float:
        return float(psutil.Process(node["pid"]).memory_info().rss)
