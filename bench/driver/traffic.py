"""What a run asks of the disk that holds its cluster, and how much of that disk's time it takes."""

import os
import time
from dataclasses import dataclass
from pathlib import Path

import psutil

from .usage import total_of

SECTOR_BYTES = 512
# Fitted to a disk that gives 141,000 reads a second of 4 kB, 81,000 of 12 kB, and 1.6 GB/s in all.
REQUESTS_AT_FULL_LOAD, MB_AT_FULL_LOAD = 200_000, 1750


@dataclass
class Traffic:
    """Each second. The device's figures include whatever else runs on the machine."""

    reads: float
    read_mb: float
    writes: float
    written_mb: float
    read_ms: float  # The mean time of one, queueing included.
    write_ms: float
    mb_by_group: dict[str, tuple[float, float]]  # Read and written, by those processes alone.

    @property
    def load(self) -> float:
        """The share of that disk's time. Above about 0.7, commits wait for it."""
        return ((self.reads + self.writes) / REQUESTS_AT_FULL_LOAD
                + (self.read_mb + self.written_mb) / MB_AT_FULL_LOAD)


def statistics_file(folder: Path) -> Path | None:
    """None for a folder that is on no block device."""
    device = folder.stat().st_dev
    file = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    return file if file.exists() else None


def mb_read(process: psutil.Process) -> float:
    return float(process.io_counters().read_bytes) / 1e6


def mb_written(process: psutil.Process) -> float:
    return float(process.io_counters().write_bytes) / 1e6


class TrafficMeter:
    """Measures from its creation. `statistics` is a block device's `stat` file."""

    def __init__(self, statistics: Path, groups: dict[str, list[int]]):
        self.statistics = statistics
        self.groups = {name: pids for name, pids in groups.items() if pids}
        self.first = self.read()
        self.started = time.monotonic()

    def read(self) -> list[float]:
        reads, _, read, read_ms, writes, _, written, write_ms, *_ = map(
            int, self.statistics.read_text().split())
        counts = [reads, read * SECTOR_BYTES / 1e6, writes, written * SECTOR_BYTES / 1e6,
                  read_ms, write_ms]
        for pids in self.groups.values():
            counts += [sum(total_of(pid, mb) for pid in pids) for mb in (mb_read, mb_written)]
        return counts

    def traffic(self) -> Traffic:
        counts, seconds = self.read(), time.monotonic() - self.started
        reads, read_mb, writes, written_mb, read_ms, write_ms, *rest = (
            (now - first) / seconds for now, first in zip(counts, self.first))
        return Traffic(reads, read_mb, writes, written_mb,
                       read_ms / (reads or 1), write_ms / (writes or 1),
                       dict(zip(self.groups, zip(rest[::2], rest[1::2]))))
