"""How much CPU each group of processes on this machine uses."""

import contextlib
import time
from dataclasses import dataclass

import psutil


def cpu_seconds(pid: int) -> float:
    """Of a process and its descendants, living or not."""
    total = 0.0
    with contextlib.suppress(psutil.NoSuchProcess):
        root = psutil.Process(pid)
        for process in [root, *root.children(recursive=True)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                total += sum(process.cpu_times()[:4])  # User and system, own and reaped.
    return total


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
