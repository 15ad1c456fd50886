"""Loading one workload, timing its writes and its reports, and checking their answers."""

import random
import re
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from driver import figures
from driver.cluster import Cluster, Session
from driver.pgbench import pgbench, read_logs
from driver.processes import RunError
from driver.usage import CpuMeter

from .workloads import Workload

UNITS_AT_ONCE = 200_000


@dataclass
class Speed:
    done: int
    per_second: float
    p99_ms: float
    cores: float  # The server's.


@dataclass
class Trial:
    cluster: Cluster
    workload: Workload
    units: int

    def connect(self) -> Session:
        return self.cluster.connect(self.cluster.primary)

    def execute(self, sql: str) -> None:
        with self.connect() as session:
            session.execute(sql)

    def load(self, streams: int) -> None:
        self.execute(self.workload.schema)
        inserts = [
            f"INSERT INTO {table} SELECT {row.replace(':units', str(self.units))} FROM "
            f"generate_series({first}::bigint, {min(first + UNITS_AT_ONCE, self.units) - 1}) AS n"
            for first in range(0, self.units, UNITS_AT_ONCE)
            for table, row in self.workload.rows.items()]
        with ThreadPoolExecutor(streams) as pool:
            list(pool.map(self.execute, inserts))
        for index in self.workload.indexes:
            self.execute(index)

    def time_scripts(self, scripts: Sequence[tuple[int, str]], prefix: Path, clients: int,
                     threads: int, seconds: int) -> Speed:
        choices = "".join(f"\\set {name} random(0, {end - 1})\n"
                          for name, end in self.workload.variables(self.units).items())
        arguments = [f"--client={clients}", f"--jobs={min(threads, clients)}", f"--time={seconds}"]
        for number, (weight, script) in enumerate(scripts):
            file = prefix.with_name(f"{prefix.name}-{number}.sql")
            file.write_text(f"{choices}{script}\n")
            arguments.append(f"--file={file}@{weight}")
        assert self.cluster.primary.pid
        with pgbench(self.cluster, self.cluster.primary, prefix, arguments) as running:
            meter = CpuMeter({"server": [self.cluster.primary.pid]})
            time.sleep(seconds * 0.9)  # PostgreSQL's processes end with their clients.
            cores = meter.cores_used()["server"]
            if complaint := running.finish():
                raise RunError(f"{prefix.name} failed:\n{complaint}")
        log = read_logs(running.log_files()).succeeded()
        if not len(log):
            raise RunError(f"none of the {prefix.name} finished")
        whole = figures.write_figures(log, 0, seconds, seconds)
        return Speed(len(log), whole.per_second, whole.p99_ms, cores)

    def audit(self) -> tuple[int, list[str]]:
        """How many writes the data shows, and what is wrong with it."""
        with self.connect() as session:
            writes, *zeros = session.execute(self.workload.audit).fetchall()[0]
        return int(writes), [f"the audit gives {zeros}, not zeros"] if any(zeros) else []

    def answers(self, without_indexes: bool = False) -> dict[str, str]:
        """Of each report, always for the same variables."""
        chance = random.Random(1)
        values = {name: chance.randrange(end)
                  for name, end in self.workload.variables(self.units).items()}

        def answer(sql: str) -> str:
            sql = re.sub(r"(?<!:):(\w+)", lambda name: str(values[name[1]]), sql)
            with self.connect() as session:
                return repr(session.execute(
                    re.sub(r"/\*|\*/", "", sql) if without_indexes else sql).fetchall())

        with ThreadPoolExecutor() as pool:
            return dict(zip(self.workload.reports,
                            pool.map(answer, self.workload.reports.values())))
