"""One run of the night at one offered rate.

Reports start first and end last, so that the writers meet them at full strength throughout. The
dump's snapshot is exported once payments are flowing.
"""

import contextlib
import math
import os
import time
from dataclasses import dataclass, field, replace
from pathlib import Path

from . import answers, data, figures, waits
from .answers import Answer, HeldSnapshot
from .backups import start_backups
from .breakdown import Spread, ThreadMeter, ThreadTime, Waiting, WaitMeter, by_group, spread_of
from .clients import Client, connected_client
from .cluster import Cluster, Node
from .options import Options
from .pgbench import (Log, Pgbench, joined, pgbench, read_logs, report_arguments,
                      start_writing_out, writer_arguments)
from .processes import RunError
from .purge import Purge, Purger, invariants
from .recompute import ReportSampler
from .traffic import Traffic, TrafficMeter, statistics_file
from .usage import Costs, CpuMeter, DiskMeter, costs_at

SESSIONS_OPENED_PER_SECOND = 250
SETTLING_SECONDS = 0.3


@dataclass
class Outcome:
    """A part that did not run is None."""

    writes: figures.Writes | None = None
    logged_bytes_each: float | None = None
    stored_bytes_each: float | None = None
    costs: Costs | None = None
    page_files: tuple[int, int] | None = None  # The page servers' bytes, live and in all.
    traffic: Traffic | None = None
    reports: figures.Reports | None = None
    lag: figures.Lag | None = None
    settled_lag: figures.Lag | None = None
    dump: figures.Dump | None = None
    purge: Purge | None = None
    backup_seconds: list[float] | None = None
    cores_used: dict[str, float] = field(default_factory=dict)
    node_waits: dict[str, waits.NodeWaits] = field(default_factory=dict)
    thread_times: dict[str, ThreadTime] = field(default_factory=dict)
    group_waits: dict[str, Waiting] = field(default_factory=dict)
    report_ms_by_replica: Spread | None = None  # The mean on each.
    first_pass_seconds: Spread | None = None  # Of the dump's workers.
    answers: list[Answer] = field(default_factory=list)
    p99_target_ms: float = 10


def dump_nodes(cluster: Cluster, options: Options) -> tuple[Node, list[Node]]:
    """Where the snapshot is exported, and where it is imported."""
    if options.dump_on == "replicas":
        return cluster.primary, cluster.readers
    node = cluster.primary if options.dump_on == "primary" else cluster.readers[-1]
    return node, [node]


def warm_up_seconds(sessions: int) -> int:
    return math.ceil(sessions / SESSIONS_OPENED_PER_SECOND)


class Night:
    def __init__(self, cluster: Cluster, options: Options, rate: int, logs: Path):
        self.cluster = cluster
        self.options = options
        self.rate = rate
        self.logs = logs
        self.stack = contextlib.ExitStack()
        self.outcome = Outcome(p99_target_ms=options.p99_ms)
        self.uncounted = options.accounts if options.checks_in_ranges else None  # Of transfers.
        self.writers: Pgbench | None = None
        self.reporters: list[Pgbench] = []
        self.sampler: ReportSampler | None = None
        self.dump: Client | None = None
        self.lag: Client | None = None
        self.held: HeldSnapshot | None = None
        self.purger: Purger | None = None
        self.snapshot = ""
        self.disk_rates: dict[str, float] = {}

    def run(self) -> Outcome:
        cluster = self.cluster
        os.sync()  # What a build or a load left unwritten is no part of the run.
        data.wait_for_replicas(cluster)
        rows_before = data.count_rows(cluster, cluster.primary, self.uncounted)
        logged, stored = data.log_position(cluster, cluster.primary), data.stored_bytes(cluster)
        with self.stack:
            self.connect_clients()
            self.start_reports()
            start, end = self.apply_load()
            # Read while the snapshot is still held, so that the versions that it keeps count.
            logged = data.log_position(self.cluster, self.cluster.primary) - logged
            stored = data.stored_bytes(self.cluster) - stored
            if live := self.count_on_page_servers("page_file_bytes_live"):
                self.outcome.page_files = live, self.count_on_page_servers("page_file_bytes")
            self.say("the run is over; the dump finishes its pass, and is compared")
            self.finish_purge()
            self.finish_reports(start, end)
            self.finish_lag(start)
            self.finish_dump()
            if self.held:
                self.outcome.answers.append(self.held.check())
        cluster = self.cluster  # Its primary may have changed.
        data.wait_for_replicas(cluster)
        self.finish_writes(rows_before, logged, stored)
        self.say("checking the books")
        self.outcome.answers.append(
            answers.check_in_ranges(cluster, self.options.accounts) if self.options.checks_in_ranges
            else answers.check_every_node(cluster, invariants(cluster)))
        if self.purger and self.options.engine == "baton":
            self.outcome.answers.append(
                answers.check_structure(cluster, self.options.build / "baton"))
        return self.outcome

    def say(self, text: str) -> None:
        if self.options.checks_in_ranges:  # Each step then takes minutes.
            print(f"{time.strftime('%T')}  {text}", flush=True)

    def count_on_page_servers(self, counter: str) -> int:
        return sum(node["counters"].get(counter, 0) for node in self.cluster.status()
                   if node["role"] == "pages")

    def connect_clients(self) -> None:
        cluster, options, enter = self.cluster, self.options, self.stack.enter_context
        if options.clients and options.purge is not None:
            self.purger = Purger(cluster, options.purge, options.purge_rows)
            self.stack.callback(self.purger.stopping.set)
        if options.dump_workers:
            _, importers = dump_nodes(cluster, options)
            self.dump = enter(connected_client(options.build / "night_dump", cluster, {
                "exporter": self.exporter().conninfo,
                "nodes": [node.conninfo for node in importers],
                "only_node": options.part, "workers": options.dump_workers,
                "bytes_per_second": options.dump_mb_s * 1e6}))
        self.connect_lag()
        if options.hold_snapshot and not options.hold_margin:
            self.held = self.hold_snapshot()

    def exporter(self) -> Node:
        return dump_nodes(self.cluster, self.options)[0]

    def connect_lag(self) -> None:
        cluster, enter = self.cluster, self.stack.enter_context
        if self.options.clients and cluster.replicas:
            self.lag = enter(connected_client(self.options.build / "night_lag", cluster, {
                "primary": cluster.primary.conninfo,
                "replicas": [node.conninfo for node in cluster.replicas]}))

    def hold_snapshot(self) -> HeldSnapshot:
        on_primary = self.options.hold_snapshot == "primary"
        node = self.cluster.primary if on_primary else self.cluster.replicas[-1]
        return HeldSnapshot(self.stack.enter_context(self.cluster.connect(node)))

    def hold_snapshot_between(self, start: float, end: float) -> None:
        self.sleep_while_writing(start)
        held = self.hold_snapshot()
        self.sleep_while_writing(end)
        self.outcome.answers.append(held.check())
        held.session.execute("COMMIT")

    def start_reports(self) -> None:
        options, readers = self.options, self.cluster.readers
        if not options.sessions:
            return
        warm_up = warm_up_seconds(options.sessions)
        seconds = warm_up + options.seconds + 1
        own = [(index, node) for index, node in enumerate(readers[:options.sessions])
               if options.part in (None, index)]
        threads = max(1, len(options.client_cores) // 2 // len(own))
        for index, node in own:
            sessions = len(range(index, options.sessions, len(readers)))
            self.reporters.append(self.stack.enter_context(pgbench(
                self.cluster, node, self.logs / f"reports{index}",
                [*report_arguments(options.accounts, sessions, threads, seconds),
                 *([f"--rate={options.report_rate * sessions / options.sessions}"]
                   if options.report_rate else [])])))
        time.sleep(warm_up)
        self.sampler = ReportSampler(
            replace(self.cluster, replicas=[node for _, node in own]), options.accounts)
        self.sampler.start()
        self.stack.callback(self.sampler.stopping.set)

    def apply_load(self) -> tuple[float, float]:
        """Return when the measured time is over, with its start and end."""
        start = time.time()
        end = start + self.options.seconds
        if self.options.clients:
            self.writers = self.stack.enter_context(pgbench(
                self.cluster, self.cluster.primary, self.logs / "writes",
                writer_arguments(self.options, self.rate), self.options.writer_cores))
        if self.purger:
            self.purger.start(self.options.seconds)
        backups = self.options.back_up_to and start_backups(self.cluster, self.options, end)
        time.sleep(SETTLING_SECONDS)
        if self.lag:
            self.lag.tell()
        if self.dump:
            self.start_dump()
        meter = CpuMeter(self.process_groups())
        threads = ThreadMeter(self.process_groups()) if self.options.waits else None
        disk = DiskMeter(self.cluster, counts_pages=self.options.engine == "baton")
        traffic = self.meter_traffic()
        wait_meter = WaitMeter(self.cluster)
        if self.options.hold_snapshot and (margin := self.options.hold_margin):
            self.hold_snapshot_between(start + margin, end - margin)
        self.sleep_while_writing(end - SETTLING_SECONDS)
        self.outcome.cores_used = meter.cores_used()
        self.outcome.thread_times = threads.times() if threads else {}
        self.disk_rates = disk.rates()
        self.outcome.traffic = traffic.traffic() if traffic else None
        self.outcome.node_waits = wait_meter.by_node()
        self.outcome.group_waits = by_group(self.cluster, self.outcome.node_waits)
        self.sleep_while_writing(end)
        for client in filter(None, (self.lag, self.dump)):
            client.tell()
        if self.writers and (complaint := self.writers.finish()):
            raise RunError(f"the writers failed:\n{complaint}")
        self.outcome.backup_seconds = backups.result() if backups else None
        return start, end

    def meter_traffic(self) -> TrafficMeter | None:
        statistics = self.options.folder and statistics_file(self.options.folder)
        groups = {name: pids for name, pids in self.process_groups().items()
                  if name in self.cluster.groups}
        return TrafficMeter(statistics, groups) if statistics else None

    def start_dump(self, snapshot: str = "") -> None:
        assert self.dump
        self.dump.tell(snapshot)
        self.snapshot = self.dump.answer()["snapshot"]

    def sleep_while_writing(self, until: float) -> None:
        while time.time() < until and not (self.writers and self.writers.process.poll()):
            start_writing_out(self.logs)
            time.sleep(min(0.2, max(0, until - time.time())))

    def process_groups(self) -> dict[str, list[int]]:
        groups: dict[str, list[int | None]] = {
            **{name: [node.pid for node in nodes] for name, nodes in self.cluster.groups.items()},
            "writers": [self.writers.process.pid if self.writers else None],
            "report clients": [reporter.process.pid for reporter in self.reporters],
            "dump clients": [self.dump.process.pid if self.dump else None],
        }
        return {name: [pid for pid in pids if pid] for name, pids in groups.items()}

    def finish_purge(self) -> None:
        if self.purger:
            self.outcome.purge = self.purger.finish()
            self.outcome.answers.append(Answer(
                "each purge deleted all the transfers of its range", self.purger.problems))

    def finish_reports(self, start: float, end: float) -> None:
        if not self.sampler:
            return
        complaints = [text for reporter in self.reporters if (text := reporter.finish())]
        self.sampler.stop()
        logs = [read_logs(reporter.log_files()) for reporter in self.reporters]
        self.outcome.reports = figures.report_figures(joined(logs), start, end)
        self.outcome.report_ms_by_replica = spread_of(
            float(done.latency.mean()) / 1000 for log in logs if len(done := log.succeeded()))
        self.outcome.answers += [
            Answer("no report session ended in an error", complaints),
            Answer(f"{self.sampler.checked} sampled reports match a recomputation from plain rows",
                   self.sampler.problems)]

    def finish_lag(self, start: float) -> None:
        if self.lag:
            answer = self.lag.answer()
            lags = dict(zip(map(str, self.cluster.replicas), answer["lags_ms"]))
            self.outcome.lag = figures.lag_figures(lags)
            self.outcome.settled_lag = figures.settled_lag_figures(
                lags, answer["acknowledged"], start)

    def finish_dump(self) -> None:
        if not self.dump:
            return
        result = self.dump.answer()
        self.outcome.dump = figures.Dump(result["bytes"] / result["seconds"] / 1e6,
                                         result["passes"], result["cancelled"])
        self.outcome.first_pass_seconds = spread_of(result["first_pass_seconds"])
        self.outcome.answers.append(Answer(
            f"{result['ranges_compared']:,} dumped ranges match the exporter's counts and "
            "checksums", result["problems"]))
        if self.options.part in (None, 0) and self.options.checks_in_ranges:
            self.outcome.answers.append(
                answers.check_in_ranges(self.cluster, self.options.accounts, self.snapshot))
        elif self.options.part in (None, 0):
            script = invariants(self.cluster)
            self.outcome.answers.append(Answer(
                f"{script.name} gives zeros on the exported snapshot",
                answers.broken_invariants(self.cluster, self.exporter(), self.snapshot, script)))

    def finish_writes(self, rows_before: data.RowCounts, logged: int, stored: int) -> None:
        if not self.writers:
            return
        log = read_logs(self.writers.log_files())
        committed = self.with_earlier_writes(log).succeeded()
        if not len(committed):
            raise RunError("no transaction committed")
        outcome = self.outcome
        outcome.writes = self.measured_writes(log)
        outcome.costs = costs_at(outcome.writes.per_second, outcome.cores_used.get("primary"),
                                 self.disk_rates)
        outcome.logged_bytes_each = logged / len(committed)
        outcome.stored_bytes_each = stored / len(committed)
        outcome.answers.append(self.check_writes(rows_before, committed))

    def with_earlier_writes(self, log: Log) -> Log:
        return log

    def measured_writes(self, log: Log) -> figures.Writes:
        return figures.write_figures(log, self.rate, self.options.seconds, self.options.window)

    def check_writes(self, rows_before: data.RowCounts, committed: Log) -> Answer:
        purged = self.outcome.purge.rows if self.outcome.purge else 0
        return answers.check_acknowledgements(self.cluster, rows_before, committed, purged,
                                              self.uncounted)
