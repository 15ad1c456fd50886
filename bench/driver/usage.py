"""How much CPU each group of processes on this machine uses, and what the primary asks of its disk.
"""

import contextlib
import time
from collections.abc import Callable
from dataclasses import dataclass

import psutil

from .cluster import Cluster


def total_of(pid: int, measure: Callable[[psutil.Process], float]) -> float:
    """Over a process and its descendants."""
    total = 0.0
    with contextlib.suppress(psutil.NoSuchProcess):
        root = psutil.Process(pid)
        for process in [root, *root.children(recursive=True)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                total += measure(process)
    return total


def cpu_seconds(pid: int) -> float:
    """User and system time, of the living and the reaped."""
    return total_of(pid, lambda process: float(sum(process.cpu_times()[:4])))


@dataclass
class Reading:
    at: float
    seconds: float


class CpuMeter:
    """Measures from its creation. Every process must still be running when it is read."""

    def __init__(self, groups: dict[str, list[int]]):
        self.groups = {name: pids for name, pids in groups.items() if pids}
        self.first = self.read()

    def read(self) -> dict[str, Reading]:
        readings = {name: Reading(time.monotonic(), sum(map(cpu_seconds, pids)))
                    for name, pids in self.groups.items()}
        machine = psutil.cpu_times()
        readings["idle"] = Reading(time.monotonic(), machine.idle + machine.iowait)
        readings["stolen"] = Reading(time.monotonic(), machine.steal)
        return readings

    def cores_used(self) -> dict[str, float]:
        return {name: (now.seconds - self.first[name].seconds) / (now.at - self.first[name].at)
                for name, now in self.read().items()}


@dataclass
class Costs:
    """The primary's, for each transaction. What cannot be seen from here is None."""

    cpu_microseconds: float | None
    page_reads: float | None
    bytes_written: float | None


class DiskMeter:
    """Measures the primary from its creation. Only Baton counts the pages that it reads."""

    def __init__(self, cluster: Cluster, counts_pages: bool):
        self.cluster = cluster
        self.counts_pages = counts_pages
        self.first = self.read()
        self.started = time.monotonic()

    def read(self) -> dict[str, float]:
        primary = self.cluster.primary
        counts: dict[str, float] = {}
        if self.counts_pages:
            counts["page_reads"] = self.cluster.ask(
                primary, "SELECT value FROM baton_counters WHERE name = 'page_misses'")
        if primary.pid:
            counts["bytes_written"] = total_of(
                primary.pid, lambda process: float(process.io_counters().write_bytes))
        return counts

    def rates(self) -> dict[str, float]:
        counts, seconds = self.read(), time.monotonic() - self.started
        return {name: (count - self.first[name]) / seconds for name, count in counts.items()}


def costs_at(per_second: float, cores: float | None, disk_rates: dict[str, float]) -> Costs:
    each = {name: rate / per_second for name, rate in disk_rates.items()}
    return Costs(None if cores is None else cores * 1e6 / per_second, each.get("page_reads"),
                 each.get("bytes_written"))
