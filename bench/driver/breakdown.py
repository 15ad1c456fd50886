"""Where each kind of process spends its time, and how far apart those of a kind finish."""

import contextlib
import time
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import psutil

from .cluster import Cluster
from .figures import percentile
from .waits import NodeWaits, between, scrape

NANO = 1e9
WAITS_SHOWN = 6
NO_WAITS = ("ClientRead", "Request")  # An idle session, and the whole of a request.

# For each event, how many wait for it at a time and their mean in ms. The most come first.
Waiting = dict[str, tuple[float, float]]


@dataclass
class Spread:
    """The values that half, nine tenths and all of a kind do not exceed."""

    half: float
    most: float
    last: float

    def __str__(self) -> str:
        return f"{self.half:,.1f} / {self.most:,.1f} / {self.last:,.1f}"


def spread_of(values: Iterable[float]) -> Spread:
    listed = list(values)
    return Spread(*(percentile(listed, share) for share in (50, 90, 100)))


@dataclass
class ThreadTime:
    """In cores. The kernel's part is mostly sending, and starting reads."""

    user: float
    kernel: float
    without_core: float


def thread_seconds(pids: list[int]) -> list[float]:
    """The fields of ThreadTime. A thread that has ended no longer counts in the last."""
    user = kernel = without_core = 0.0
    for pid in pids:
        times = psutil.Process(pid).cpu_times()
        user, kernel = user + times.user, kernel + times.system
        for file in Path(f"/proc/{pid}/task").glob("*/schedstat"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                without_core += int(file.read_text().split()[1]) / NANO
    return [user, kernel, without_core]


class ThreadMeter:
    """Measures from its creation. Every process must still be running when it is read."""

    def __init__(self, groups: dict[str, list[int]]):
        self.groups = {name: pids for name, pids in groups.items() if pids}
        self.first = {name: thread_seconds(pids) for name, pids in self.groups.items()}
        self.started = time.monotonic()

    def times(self) -> dict[str, ThreadTime]:
        seconds = time.monotonic() - self.started
        return {name: ThreadTime(*((now - first) / seconds for now, first
                                   in zip(thread_seconds(pids), self.first[name])))
                for name, pids in self.groups.items()}


class WaitMeter:
    """Measures from its creation, on the nodes that serve metrics."""

    def __init__(self, cluster: Cluster):
        self.cluster = cluster
        self.first = {node: scrape(node, cluster.has_tls)
                      for nodes in cluster.groups.values() for node in nodes if node.http_port}
        self.started = time.monotonic()

    def by_node(self) -> dict[str, NodeWaits]:
        seconds = time.monotonic() - self.started
        return {str(node): between(first, scrape(node, self.cluster.has_tls), seconds)
                for node, first in self.first.items()}


def by_group(cluster: Cluster, by_node: dict[str, NodeWaits]) -> dict[str, Waiting]:
    return {name: waiting(by_node[str(node)] for node in nodes if node.http_port)
            for name, nodes in cluster.groups.items()}


def longest(waits: Waiting) -> str:
    return "".join(f"; {event} {count:.1f} ({ms:.2f})"
                   for event, (count, ms) in list(waits.items())[:WAITS_SHOWN])


def waiting(nodes: Iterable[NodeWaits]) -> Waiting:
    milliseconds: Counter[str] = Counter()
    counts: Counter[str] = Counter()
    for node in nodes:
        milliseconds.update({name: wait.per_second * wait.mean_ms
                             for name, wait in node.events.items()})
        counts.update({name: wait.per_second for name, wait in node.events.items()})
    return {name: (total / 1000, total / counts[name])
            for name, total in milliseconds.most_common() if name not in NO_WAITS}
