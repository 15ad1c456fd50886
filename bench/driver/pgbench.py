"""Running stock pgbench on the night's scripts, and reading its --log files."""

import contextlib
import io
import os
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass, fields
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from .cluster import Cluster, Node
from .options import PAY_SCRIPTS, Options
from .processes import NIGHT, Cores, on_cores, started

Integers = NDArray[np.int64]

PAY, HOLD, SETTLE = range(3)  # The writers' script numbers.
REPORT_WEIGHTS = {"statement": 70, "newest_holds": 20, "recent_activity": 5, "range_summary": 5}
CHUNK_BYTES = 64 << 20
TIME_TO_END_SECONDS = 300


@dataclass
class Log:
    """One entry for each transaction. Times are in microseconds, and ends count from 1970."""

    latency: Integers  # With --rate it includes schedule lag. It is -1 for a failure.
    script: Integers
    end: Integers

    def where(self, keep: NDArray[np.bool_]) -> "Log":
        return Log(self.latency[keep], self.script[keep], self.end[keep])

    def succeeded(self) -> "Log":
        return self.where(self.latency >= 0)

    def count(self, script: int) -> int:
        return int(np.count_nonzero(self.script == script))

    def __len__(self) -> int:
        return len(self.end)


def joined(logs: list[Log]) -> Log:
    return Log(*(np.hstack([getattr(log, part.name) for log in logs]) for part in fields(Log)))


def read_columns(files: list[Path], columns: tuple[int, ...]) -> Integers:
    """Each line is: client, number, latency or "failed", script, end seconds, end microseconds."""
    tables = [np.empty((0, len(columns)), np.int64)]
    for file in files:
        with file.open("rb") as lines:
            while chunk := lines.read(CHUNK_BYTES) + lines.readline():
                tables.append(np.loadtxt(io.BytesIO(chunk.replace(b"failed", b"-1")), np.int64,
                                         usecols=columns, ndmin=2))
    return np.concatenate(tables).T


def read_logs(files: list[Path]) -> Log:
    latency, script, seconds, microseconds = read_columns(files, (2, 3, 4, 5))
    return Log(latency, script, seconds * 1_000_000 + microseconds)


def start_writing_out(folder: Path) -> None:
    """Left to itself the system writes half a minute of logs at once, ahead of a server's syncs."""
    for file in folder.iterdir():
        with file.open("rb") as log:
            os.posix_fadvise(log.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@dataclass
class Pgbench:
    process: "subprocess.Popen[str]"
    prefix: Path

    def finish(self) -> str | None:
        """Wait for it, and return its complaint if a session ended in an error."""
        if self.process.wait(TIME_TO_END_SECONDS) == 0:
            return None
        return "\n".join(self.prefix.with_suffix(".err").read_text().splitlines()[:5])

    def log_files(self) -> list[Path]:
        return sorted(self.prefix.parent.glob(f"{self.prefix.name}.[0-9]*"))


@contextlib.contextmanager
def pgbench(cluster: Cluster, node: Node, prefix: Path, arguments: list[str],
            cores: Cores = ()) -> Iterator[Pgbench]:
    command = [cluster.program("pgbench"), "-n", "-M", "prepared", "--log",
               f"--log-prefix={prefix}", *arguments, node.conninfo]
    with (prefix.with_suffix(".err").open("w") as errors,
          started(on_cores(cores, command), env=cluster.environment, cwd=NIGHT,
                  stdout=subprocess.DEVNULL, stderr=errors) as process):
        yield Pgbench(process, prefix)


def writer_arguments(options: Options, rate: int) -> list[str]:
    scripts = (f"{PAY_SCRIPTS[options.skew]}@80", "hold.sql@10", "settle.sql@10")
    return [f"--define=accounts={options.accounts}", f"--client={options.clients}",
            f"--jobs={min(options.threads, options.clients)}", f"--time={options.seconds}",
            *([f"--rate={rate}"] if rate else []),
            *(f"--file={options.form}/{script}" for script in scripts)]


def report_arguments(accounts: int, sessions: int, threads: int, seconds: int) -> list[str]:
    return [f"--define=accounts={accounts}", f"--client={sessions}",
            f"--jobs={min(threads, sessions)}", f"--time={seconds}",
            *(f"--file=reports/{name}.sql@{weight}" for name, weight in REPORT_WEIGHTS.items())]
