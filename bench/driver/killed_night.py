"""A night whose primary is killed halfway. Its figures are of the time from 10 s after that.

A successor would have a machine like the primary's. So the voters get its settings and no readers,
and the one that takes over exchanges cores with it. The primary starts again at once.
"""

import contextlib
import os
import subprocess
import time
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import psutil
import psycopg

from . import answers, data, figures, numbered_payments, summary
from .books import snapshot_of
from .cluster import Cluster, Node
from .night import SETTLING_SECONDS, Night, Outcome
from .options import Options
from .pgbench import Log, joined, pgbench, read_logs, writer_arguments
from .processes import Command, Cores, RunError, on_cores, started

GRACE_SECONDS = 10
PATIENCE_SECONDS = 300
MACHINE_SETTINGS = ("memory ", "workers ")


def wait_until(condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise RunError(f"gave up waiting until {what}")
        time.sleep(0.02)


def has_ended(process: psutil.Process) -> bool:
    with contextlib.suppress(psutil.NoSuchProcess):
        return bool(process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1)
    return True


def settings_of(node: Node) -> Path:
    return Path(psutil.Process(node.pid).cmdline()[-1])


def move_to(cores: Cores, node: Node) -> None:
    for thread in psutil.Process(node.pid).threads():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(thread.id, cores)


class KilledNight(Night):
    def __init__(self, cluster: Cluster, options: Options, rate: int, logs: Path):
        ports = [node["port"] for node in cluster.status() if node["role"] == "sync"]
        self.voters = [node for node in cluster.replicas if node.port in ports]
        readers = [node for node in cluster.replicas if node.port not in ports]
        if not (self.voters and readers and options.clients and cluster.primary.pid):
            raise RunError("it needs writers, and a Baton cluster of its own with three replicas")
        if options.seconds < 2 * GRACE_SECONDS + 4:
            raise RunError(f"it needs a night of {2 * GRACE_SECONDS + 4} s or more")
        super().__init__(replace(cluster, replicas=readers), options, rate, logs)
        self.first_primary = cluster.primary
        self.first_settings = settings_of(cluster.primary)
        self.restarted = contextlib.ExitStack()
        self.killed_at = 0.0
        self.last_earlier_id = cluster.ask(cluster.primary, "SELECT max(id) FROM transfers")

    def run(self) -> Outcome:
        with self.restarted:
            self.voters = [self.enlarge(voter) for voter in self.voters]
            outcome = super().run()
            # Data that is kept for another night then has the same roles.
            back: Command = [self.options.build / "baton", "switchover", "--warm-seconds=0",
                             "--config", self.first_settings, "--to", self.first_settings.stem]
            if subprocess.run(back, capture_output=True).returncode != 0:
                summary.show("Warning", "the first primary does not lead again, so do not use this "
                             "data for another night")
        return outcome

    def start(self, node: Node, settings: Path, cores: Cores) -> Node:
        log = self.restarted.enter_context(settings.with_suffix(".log").open("a"))
        process = self.restarted.enter_context(started(
            on_cores(cores, [self.options.build / "baton", "serve", "--config", settings]),
            stderr=log))
        return replace(node, pid=process.pid)

    def wait_until_all_serve(self) -> None:
        wait_until(lambda: all(node["serving"] for node in self.cluster.status()),
                   "every node serves")

    def enlarge(self, voter: Node) -> Node:
        own, process = settings_of(voter), psutil.Process(voter.pid)
        cores = process.cpu_affinity()
        lines = [line for line in self.first_settings.read_text().splitlines()
                 if line.startswith(MACHINE_SETTINGS)]
        lines += [line for line in own.read_text().splitlines()
                  if not line.startswith(MACHINE_SETTINGS)]
        settings = own.with_name(f"enlarged-{own.name}")
        settings.touch(mode=0o600)
        settings.write_text("\n".join([*lines, ""]))
        self.restarted.callback(settings.unlink)
        process.terminate()
        wait_until(lambda: has_ended(process), "a voter has ended")
        enlarged = self.start(voter, settings, cores)
        self.wait_until_all_serve()
        return enlarged

    def exporter(self) -> Node:
        """The primary exports the snapshot, but this node compares the dump with it."""
        return self.cluster.replicas[-1]

    def connect_lag(self) -> None:
        if self.killed_at:
            super().connect_lag()

    def start_dump(self, snapshot: str = "") -> None:
        if not self.snapshot:
            super().start_dump(snapshot)

    def leads(self, node: Node) -> bool:
        with contextlib.suppress(psycopg.OperationalError):
            return not self.cluster.ask(node, "SELECT pg_is_in_recovery()")
        return False

    def write_until_killed(self) -> None:
        arguments = numbered_payments.numbering(writer_arguments(self.options, self.rate),
                                                self.options.clients, self.logs)
        with (pgbench(self.cluster, self.first_primary, self.logs / "first-half", arguments,
                      self.options.writer_cores) as self.writers,
              contextlib.ExitStack() as exporting):
            halfway = time.time() + self.options.seconds / 2
            time.sleep(SETTLING_SECONDS)
            if self.dump:
                self.start_dump(exporting.enter_context(
                    snapshot_of(self.cluster, self.first_primary)))
            self.sleep_while_writing(halfway)
            if self.writers.process.poll():
                raise RunError(f"the writers failed:\n{self.writers.finish()}")
            process = psutil.Process(self.first_primary.pid)
            process.kill()
            self.killed_at = time.time()
            wait_until(lambda: has_ended(process), "the primary has ended")
            with contextlib.suppress(psycopg.OperationalError):
                exporting.close()
            self.writers.finish()

    def apply_load(self) -> tuple[float, float]:
        end = time.time() + self.options.seconds
        self.write_until_killed()
        wait_until(lambda: any(map(self.leads, self.voters)), "a voter has taken over")
        successor = next(filter(self.leads, self.voters))
        self.voters.remove(successor)
        self.voters.append(self.start(self.first_primary, self.first_settings,
                                      psutil.Process(successor.pid).cpu_affinity()))
        move_to(self.options.primary_cores, successor)
        self.cluster = replace(self.cluster, primary=successor)
        self.options = replace(self.options, seconds=max(1, int(end - time.time())))
        self.connect_lag()
        _, end = super().apply_load()
        self.wait_until_all_serve()
        return self.killed_at + GRACE_SECONDS, end

    def finish_lag(self, start: float) -> None:
        super().finish_lag(start - figures.START_UP_SECONDS)
        self.cluster = replace(self.cluster, replicas=[*self.voters, *self.cluster.replicas])

    def earlier_logs(self) -> list[Path]:
        return sorted(self.logs.glob("first-half.[0-9]*"))

    def with_earlier_writes(self, log: Log) -> Log:
        return joined([read_logs(self.earlier_logs()), log])

    def measured_writes(self, log: Log) -> figures.Writes:
        done = log.succeeded()
        gap = done.end.min() / figures.MICRO - self.killed_at
        summary.show("Takeover", f"the first commit came {gap:.2f} s after the kill, with new "
                     "sessions; from then on:")
        summary.show_windows(figures.windows(
            done.where(done.end < done.end.min() + GRACE_SECONDS * figures.MICRO),
            int(done.end.min()), GRACE_SECONDS, 2))
        unsettled = self.killed_at + GRACE_SECONDS - figures.START_UP_SECONDS
        return figures.write_figures(
            log.where(log.end >= unsettled * figures.MICRO), self.rate,
            int(done.end.max() / figures.MICRO - unsettled), self.options.window)

    def check_writes(self, rows_before: data.RowCounts, committed: Log) -> answers.Answer:
        """Each writer may have had a commit under way, whose reply was lost. Holds are deleted
        again, so they can only be counted, and may be off by one for each writer."""
        clients = self.options.clients
        unheard, problems = numbered_payments.check_invoices(
            self.cluster, numbered_payments.numbered_rows(self.last_earlier_id),
            *numbered_payments.acknowledged_and_in_doubt(self.earlier_logs(), clients))
        self.outcome.answers.append(answers.Answer(
            "each payment that was acknowledged before the kill is stored once", problems))
        return answers.check_acknowledgements(self.cluster, rows_before, committed,
                                              above=self.uncounted, unheard=unheard,
                                              holds_in_doubt=clients - unheard)
