"""Turning what the clients recorded into the figures that night/README.md asks for."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike

from .pgbench import PAY, REPORT_WEIGHTS, Log

MICRO = 1_000_000
# pgbench prepares its statements while its schedule is already running.
START_UP_SECONDS = 2


def percentile(values: ArrayLike, share: float) -> float:
    """The least value that `share` percent do not exceed. With no values, it misses any target."""
    array = np.asarray(values)
    return float(np.percentile(array, share, method="inverted_cdf")) if array.size else float("inf")


def milliseconds(log: Log, share: float) -> float:
    return percentile(log.latency, share) / 1000


@dataclass
class Window:
    start_second: int
    per_second: float
    p99_ms: float
    p999_ms: float
    longest_stall_ms: float


@dataclass
class Writes:
    offered: int  # Zero if unthrottled.
    committed: int
    payments: int
    failed: int
    seconds: float
    per_second: float
    p50_ms: float
    p99_ms: float
    p999_ms: float
    max_ms: float
    longest_stall_ms: float  # The longest time in which nothing committed.
    minutes: list[Window]
    windows: list[Window]
    settled_p99_ms: list[float]  # In each minute, without what ended during the start-up.


def longest_stall_ms(log: Log, start: int) -> float:
    return int(np.diff(np.sort(log.end), prepend=start).max(initial=0)) / 1000


def windows(log: Log, start: int, seconds: int, step: int) -> list[Window]:
    """By the time of completion. The last window takes what ends after the run should have."""
    count = -(-seconds // step)
    numbers = np.minimum((log.end - start) // (step * MICRO), count - 1)
    result = []
    for number in range(count):
        part = log.where(numbers == number)
        last = number == count - 1 and len(part)
        length = (int(part.end.max()) - start) / MICRO - number * step if last else step
        result.append(Window(number * step, len(part) / max(length, 1e-3), milliseconds(part, 99),
                             milliseconds(part, 99.9),
                             longest_stall_ms(part, start + number * step * MICRO)))
    return result


def write_figures(log: Log, offered: int, seconds: int, step: int) -> Writes:
    done = log.succeeded()
    start = int((done.end - done.latency).min())
    span = int(done.end.max() - start) / MICRO
    settled = done.where(done.end >= start + START_UP_SECONDS * MICRO)
    return Writes(
        offered=offered, committed=len(done), payments=done.count(PAY), failed=len(log) - len(done),
        seconds=span, per_second=len(done) / span, p50_ms=milliseconds(done, 50),
        p99_ms=milliseconds(done, 99), p999_ms=milliseconds(done, 99.9),
        max_ms=milliseconds(done, 100),
        longest_stall_ms=longest_stall_ms(done, start),
        minutes=windows(done, start, seconds, 60), windows=windows(done, start, seconds, step),
        settled_p99_ms=[minute.p99_ms for minute in windows(settled, start, seconds, 60)])


@dataclass
class Reports:
    per_second: float
    p50_ms: float
    p99_ms: float
    cancelled: int
    p99_ms_by_kind: dict[str, float]
    counts_by_ms: list[tuple[int, int]]  # Rounded up.
    worst_replicas_p99_ms: float | None = None


def report_figures(log: Log, start: float, end: float) -> Reports:
    """Only reports that overlap the run count, since theirs starts earlier and ends later."""
    done = log.succeeded()
    done = done.where((done.end >= start * MICRO) & (done.end - done.latency <= end * MICRO))
    times, counts = np.unique(-(-done.latency // 1000), return_counts=True)
    return Reports(
        counts_by_ms=list(zip(times.tolist(), counts.tolist())),
        per_second=int(np.count_nonzero(done.end <= end * MICRO)) / (end - start),
        p50_ms=milliseconds(done, 50), p99_ms=milliseconds(done, 99),
        cancelled=int(np.count_nonzero(log.latency < 0)),
        p99_ms_by_kind={name: milliseconds(done.where(done.script == number), 99)
                        for number, name in enumerate(REPORT_WEIGHTS)})


@dataclass
class Lag:
    """On the replica whose p99 is the worst."""

    replica: str
    samples: int
    p50_ms: float
    p99_ms: float
    max_ms: float


def lag_figures(lags_ms: dict[str, list[float]]) -> Lag:
    replica, lags = max(lags_ms.items(), key=lambda item: percentile(item[1], 99))
    return Lag(replica, len(lags), *(percentile(lags, share) for share in (50, 99, 100)))


def settled_lag_figures(lags_ms: dict[str, list[float]], acknowledged: list[float],
                        start: float) -> Lag:
    """Without the commits that were acknowledged during the start-up."""
    early = sum(moment < start + START_UP_SECONDS for moment in acknowledged)
    return lag_figures({replica: lags[early:] for replica, lags in lags_ms.items()})


@dataclass
class Dump:
    mb_per_second: float
    passes: float
    cancelled: list[str]
