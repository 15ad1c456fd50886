"""What schema changes cost the night's writers, and how fast a consumer is served."""

import contextlib
import dataclasses
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from driver.clients import Client, connected_client
from driver.cluster import Cluster, Node, Session
from driver.options import Options
from driver.pgbench import Log, pgbench, read_logs, writer_arguments
from driver.processes import RunError

WARM_SECONDS = 3
Span = tuple[float, float]  # Of the wall clock.


class Load:
    log: Log

    def describe(self, spans: list[Span] | None = None) -> str:
        """The latency of the transactions that were under way at some moment of the spans."""
        log = self.log.where(self.log.end > self.log.end.min() + WARM_SECONDS * 1_000_000)
        rate = len(log) / (log.end.max() - log.end.min()) * 1e6
        if spans:
            log = log.where(np.any([(log.end >= start * 1e6) & (log.end - log.latency <= end * 1e6)
                                    for start, end in spans], axis=0))
        p99, most = np.percentile(log.latency, [99, 100]) / 1000
        return f"{len(log):,} commits at {rate:,.0f}/s: p99 {p99:.1f} ms, longest {most:.1f} ms"


@contextlib.contextmanager
def loaded(cluster: Cluster, options: Options, rate: int) -> Iterator[Load]:
    """Runs the writers for --seconds, and waits for them when the block ends."""
    load = Load()
    with (tempfile.TemporaryDirectory(prefix="changes-") as logs,
          pgbench(cluster, cluster.primary, Path(logs) / "writers",
                  writer_arguments(options, rate)) as writers):
        yield load
        if complaint := writers.finish():
            raise RunError(complaint)
        load.log = read_logs(writers.log_files())


def timed(session: Session, sql: str) -> Span:
    start = time.time()
    session.execute(sql)
    return start, time.time()


def time_writers(cluster: Cluster, options: Options) -> None:
    with loaded(cluster, options, options.rates[0]) as load:
        time.sleep(options.seconds)
    print(f"writers alone    {load.describe()}")


def time_columns(cluster: Cluster, options: Options) -> None:
    spans = []
    with loaded(cluster, options, options.rates[0]) as load, \
            cluster.connect(cluster.primary) as session:
        time.sleep(WARM_SECONDS + 1)
        for number in range(options.seconds - WARM_SECONDS - 2):
            alter = f"ALTER TABLE {('accounts', 'transfers')[number % 2]}"
            for change in ("ADD COLUMN tier int NOT NULL DEFAULT 3", "DROP COLUMN tier"):
                spans.append(timed(session, f"{alter} {change}"))
                time.sleep(0.49)
    median, most = np.percentile([(end - start) * 1000 for start, end in spans], [50, 100])
    print(f"{len(spans)} columns added or dropped: median {median:.1f} ms, longest {most:.1f} ms")
    print(f"  whole run      {load.describe()}")
    print(f"  during changes {load.describe(spans)}")


def time_index_builds(cluster: Cluster, options: Options) -> None:
    for table, columns in (("accounts", "balance"), ("transfers", "from_account, created_at")):
        with cluster.connect(cluster.primary) as session:
            with loaded(cluster, options, options.rates[0]) as load:
                time.sleep(WARM_SECONDS + 1)
                span = timed(session, f"CREATE INDEX CONCURRENTLY extra ON {table} ({columns})")
            session.execute("DROP INDEX extra")
        print(f"index on {table} ({columns}) built concurrently in {span[1] - span[0]:.1f} s")
        print(f"  whole run      {load.describe()}")
        print(f"  during build   {load.describe([span])}")


@contextlib.contextmanager
def consumer(cluster: Cluster, options: Options, node: Node) -> Iterator[Client]:
    settings = {"node": node.conninfo, "slot": "figures", "publication": "figures"}
    with cluster.connect(cluster.primary) as session:
        session.execute("CREATE PUBLICATION figures FOR ALL TABLES")
        session.execute("SELECT pg_create_logical_replication_slot('figures', 'pgoutput')")
        with connected_client(options.build / "night_stream", cluster, settings) as client:
            yield client
        while session.execute("SELECT 1 FROM pg_replication_slots "
                              "WHERE slot_name = 'figures' AND active").rowcount:
            time.sleep(0.1)
        session.execute("SELECT pg_drop_replication_slot('figures')")
        session.execute("DROP PUBLICATION figures")


def mark_end(cluster: Cluster) -> None:
    cluster.ask(cluster.primary, "INSERT INTO night_probe (beat) VALUES (0) RETURNING id")


def time_lag(cluster: Cluster, options: Options) -> None:
    for node in cluster.nodes[:2]:
        with consumer(cluster, options, node) as client:
            client.tell()
            with loaded(cluster, options, options.rates[0]) as load:
                time.sleep(options.seconds)
            mark_end(cluster)
            lag_ms = client.answer()["lag_ms"]
        lags = ", ".join(f"{name} {ms:.1f} ms" for name, ms in lag_ms.items())
        print(f"a consumer on {'the primary' if node == cluster.primary else 'a replica'}: {lags}")
        print(f"  writers        {load.describe()}")


def time_backlog(cluster: Cluster, options: Options) -> None:
    """Payees are uniform, so that PostgreSQL too makes a large backlog in the time."""
    with consumer(cluster, options, cluster.primary) as client:
        with loaded(cluster, dataclasses.replace(options, skew="uniform"), options.rates[0]):
            time.sleep(options.seconds)
        mark_end(cluster)
        start = time.monotonic()
        client.tell()
        answer = client.answer()
        seconds = time.monotonic() - start
    print(f"a backlog of {answer['commits']:,} commits drained in {seconds:.2f} s: "
          f"{answer['commits'] / seconds:,.0f} a second, "
          f"{answer['bytes'] / seconds / 1e6:.0f} MB/s")
