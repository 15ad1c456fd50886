"""Timing the night's writes on rival setups in turn, so that a slow spell falls on all alike."""

import contextlib
import math
import statistics
import tempfile
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

from . import answers, data
from .cluster import Cluster
from .figures import write_figures
from .options import Options
from .pgbench import pgbench, read_logs, writer_arguments
from .processes import RunError
from .usage import CpuMeter

RETRIES = "--max-tries=10000"
MOST_TURNS_LISTED = 5


def with_setting(cluster: Cluster, name: str, value: str) -> Cluster:
    """The same cluster, for client programs whose sessions start with that setting."""
    option = f"-c {name}=" + value.replace(" ", "\\ ")
    return replace(cluster, login={**cluster.login, "PGOPTIONS": option})


@dataclass(frozen=True)
class Rival:
    name: str
    cluster: Cluster
    beside: Callable[[], contextlib.AbstractContextManager[object]] = contextlib.nullcontext


@dataclass(frozen=True)
class Turn:
    per_second: float
    p99_ms: float  # In the worst minute, without pgbench's start-up.
    cpu_micros: float  # The primary's, for a commit.
    logged_bytes: float
    rollbacks: float
    stolen_cores: float


def rollbacks(cluster: Cluster) -> int:
    return int(cluster.ask(cluster.primary,
                           "SELECT sum(xact_rollback)::bigint FROM pg_stat_database"))


def time_writes(rival: Rival, options: Options) -> Turn:
    """One run at the first of the rates, with retries. Raises RunError if a write is missing."""
    cluster, primary, rate = rival.cluster, rival.cluster.primary, options.rates[0]
    assert primary.pid
    last = cluster.ask(primary, "SELECT max(id) FROM transfers")
    before = data.count_rows(cluster, primary, last)
    with tempfile.TemporaryDirectory(prefix="turn-") as logs, rival.beside():
        position, failed = data.log_position(cluster, primary), rollbacks(cluster)
        meter = CpuMeter({"primary": [primary.pid]})
        with pgbench(cluster, primary, Path(logs, "writes"),
                     [*writer_arguments(options, rate), RETRIES], options.writer_cores) as writers:
            if complaint := writers.finish():
                raise RunError(complaint)
        cpu = meter.read()["primary"].seconds - meter.first["primary"].seconds
        stolen = meter.cores_used()["stolen"]
        log = read_logs(writers.log_files()).succeeded()
    data.wait_for_replicas(cluster)
    if problems := answers.check_acknowledgements(cluster, before, log, above=last).problems:
        raise RunError(f"WRONG: {problems}")
    writes = write_figures(log, rate, options.seconds, options.window)
    return Turn(writes.per_second, max(writes.settled_p99_ms), cpu / len(log) * 1e6,
                (data.log_position(cluster, primary) - position) / len(log),
                (rollbacks(cluster) - failed) / len(log), stolen)


def listed(values: list[float], form: str) -> str:
    """Each of a few. Of more, the mean with two standard errors, and the range."""
    if len(values) <= MOST_TURNS_LISTED:
        return " ".join(format(value, form) for value in values)
    error = 2 * statistics.stdev(values) / math.sqrt(len(values))
    return (f"{statistics.mean(values):{form}} ±{error:{form}} "
            f"({min(values):{form}} to {max(values):{form}})")


def time_in_turn(rivals: list[Rival], options: Options, rounds: int) -> None:
    """Prints each rival's figures, and their ratios to the first's in the same round."""
    turns: list[list[Turn]] = [[] for _ in rivals]
    for number in range(rounds):
        for place in range(len(rivals)):
            index = (number + place) % len(rivals)  # So that none always goes first.
            turns[index].append(time_writes(rivals[index], options))
    for rival, own in zip(rivals, turns):
        p99 = f"p99 {listed([turn.p99_ms for turn in own], '.1f')} ms, " if options.rates[0] else ""
        print(f"{rival.name}: {listed([turn.per_second for turn in own], '.0f')}/s, "
              f"{listed([turn.cpu_micros for turn in own], '.1f')} µs, {p99}"
              f"{statistics.mean(turn.logged_bytes for turn in own):.0f} B of log, "
              f"{statistics.mean(turn.rollbacks for turn in own):.1%} retries, "
              f"up to {max(turn.stolen_cores for turn in own):.1f} cores stolen")
        if own is not turns[0]:
            pairs = list(zip(own, turns[0]))
            print(f"  rate x {listed([a.per_second / b.per_second for a, b in pairs], '.3f')}, "
                  f"CPU x {listed([a.cpu_micros / b.cpu_micros for a, b in pairs], '.3f')}",
                  flush=True)
