"""Loading the ledger, running its scripts, and checking it."""

import contextlib
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from driver import figures
from driver.cluster import Cluster
from driver.pgbench import Log, Pgbench, pgbench, read_logs
from driver.processes import RunError, run
from driver.usage import cpu_seconds, total_of

HERE = Path(__file__).resolve().parent
PAYMENTS_AT_ONCE = 50_000
POSTGRES_PAGE_BYTES = 8192
# PostgreSQL's processes are counted with their parent once it has reaped them.
REAPING_SECONDS = 0.3


@dataclass
class Costs:
    """The server's, for each run of a script."""

    per_second: float
    p99_ms: float
    cpu_microseconds: float
    page_reads: float
    kb_read: float
    kb_written: float


def finished(running: Pgbench) -> Log:
    if complaint := running.finish():
        raise RunError(f"pgbench failed:\n{complaint}")
    if not len(log := read_logs(running.log_files()).succeeded()):
        raise RunError("pgbench finished nothing")
    return log


@dataclass
class Books:
    cluster: Cluster
    engine: str
    payments: int  # Of history.
    threads: int  # For pgbench.

    def psql(self, *arguments: str | Path) -> str:
        return run(self.cluster.psql(self.cluster.primary, f"-vpayments={self.payments}",
                                     *arguments), env=self.cluster.environment, cwd=HERE)

    def load(self, streams: int) -> None:
        def add_history(first: int) -> None:
            last = min(first + PAYMENTS_AT_ONCE - 1, self.payments)
            self.psql(f"-vfirst={first}", f"-vlast={last}", "-fhistory.sql")

        self.psql("-fschema.sql")
        with ThreadPoolExecutor(streams) as pool:
            list(pool.map(add_history, range(1, self.payments + 1, PAYMENTS_AT_ONCE)))
        self.psql("-ffinish.sql", "-cCHECKPOINT")

    def problems(self) -> list[str]:
        lines = [line.rpartition("|") for line in self.psql("-fcheck.sql").splitlines()]
        return [f"{what}: {number}" for what, _, number in lines if number != "0"]

    @contextlib.contextmanager
    def running(self, script: str, clients: int, *arguments: str,
                merchants: int = 10_000) -> Iterator[Pgbench]:
        with (tempfile.TemporaryDirectory(prefix="ledger-logs-") as logs,
              pgbench(self.cluster, self.cluster.primary, Path(logs) / "log", [
                  f"--define=payments={self.payments}", "--define=key=1",
                  f"--define=merchants={merchants}", f"--client={clients}",
                  f"--jobs={min(self.threads, clients)}", f"--file={HERE / script}.sql",
                  *arguments]) as running):
            yield running

    def usage(self) -> list[float]:
        """So far: CPU seconds, pages read, bytes read and bytes written."""
        pid = self.cluster.primary.pid
        assert pid
        time.sleep(REAPING_SECONDS)
        read = total_of(pid, lambda process: float(process.io_counters().read_bytes))
        written = total_of(pid, lambda process: float(process.io_counters().write_bytes))
        pages = read / POSTGRES_PAGE_BYTES if self.engine == "postgres" else self.cluster.ask(
            self.cluster.primary, "SELECT sum(value)::bigint FROM baton_counters "
                                  "WHERE name IN ('page_misses', 'stored_queues_read')")
        return [cpu_seconds(pid), pages, read, written]

    def measure(self, script: str, clients: int, seconds: int, merchants: int = 10_000) -> Costs:
        before = self.usage()
        with self.running(script, clients, f"--time={seconds}", merchants=merchants) as running:
            log = finished(running)
        cpu, pages, read, written = ((now - then) / len(log)
                                     for now, then in zip(self.usage(), before))
        whole = figures.write_figures(log, 0, seconds, seconds)
        return Costs(whole.per_second, whole.p99_ms, cpu * 1e6, pages, read / 1e3, written / 1e3)

    def warm_up(self, clients: int, payments: int) -> None:
        with self.running("pipelined", clients,
                          f"--transactions={-(-payments // clients)}") as running:
            running.process.wait()
            finished(running)

    def seconds_beside_payments(self, sql: str, clients: int, rate: int) -> float:
        with self.running("pipelined", clients, f"--rate={rate}", "--time=86400") as running:
            time.sleep(1)
            began = time.monotonic()
            self.psql(f"-c{sql}")
            if running.process.poll() is not None:
                raise RunError(f"the payments stopped:\n{running.finish()}")
            return time.monotonic() - began
