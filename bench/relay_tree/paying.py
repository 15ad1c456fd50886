"""The primary's part in a run: payments, what they cost, and the figures of all machines."""

import argparse
import collections
import json
import re
import tempfile
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import psutil
from driver import answers, data, figures
from driver.cluster import Session, value_of
from driver.pgbench import PAY, pgbench, read_logs
from driver.processes import RunError
from driver.usage import cpu_seconds

from .machine import MOST_ACCOUNTS_FOR_EACH_TO_READ, VOTER_PORT, cluster_of, running, wait_for

SAMPLE_SECONDS = 5
LEAST_WRITERS = 32
RATE_FOR_EACH_WRITER = 100


@dataclass
class Sample:
    at: float
    primary_cpu: float
    etcd_cpu: float
    bytes_sent: int
    following: int


def sample(options: argparse.Namespace, primary: Session) -> Sample:
    with urllib.request.urlopen(f"{options.etcd}/metrics") as metrics:
        etcd = re.findall(rb"^process_cpu_seconds_total (\S+)", metrics.read(), re.M)[0]
    return Sample(time.monotonic(), cpu_seconds(running(options.dir)[VOTER_PORT].pid), float(etcd),
                  psutil.net_io_counters(pernic=True)[options.interface].bytes_sent,
                  value_of(primary, "SELECT count(*) FROM pg_stat_replication "
                                    "WHERE state = 'streaming'"))


def costs(first: Sample, last: Sample) -> str:
    seconds = last.at - first.at
    return (f"primary {(last.primary_cpu - first.primary_cpu) / seconds:.2f} cores and "
            f"{(last.bytes_sent - first.bytes_sent) / seconds / 1e6:.2f} MB/s out, "
            f"etcd {(last.etcd_cpu - first.etcd_cpu) / seconds:.2f} cores")


def describe_tree(primary: Session) -> str:
    rows = primary.execute("SELECT application_name, upstream FROM pg_stat_replication")
    parents = {name: parent for name, parent in rows}

    def depth(name: str) -> int:
        return 1 + depth(parents[name]) if name in parents else 0
    levels = collections.Counter(map(depth, parents))
    return (f"{len(parents)} replicas, by depth {[levels[each] for each in sorted(levels)]}, "
            f"widest fan-out {max(collections.Counter(parents.values()).values())}")


def results_of_survivors(primary: Session, run: str) -> list[dict[str, Any]] | None:
    results = [result for result, in primary.execute(
        "SELECT result FROM machines WHERE run = %s AND "
        "(result IS NOT NULL OR host IN (SELECT client_addr FROM pg_stat_replication))", [run])]
    return [json.loads(result) for result in results] if all(results) else None


def describe_reports(results: list[dict[str, Any]]) -> str:
    def total(part: str, key: str) -> float:
        return float(sum(each[part][key] for each in results))
    reports, cores = total("reports", "per_second"), sum(each["cores"] for each in results)
    lag = max((each["worst_lag"] for each in results), key=lambda lag: float(lag["p99_ms"]))
    return (f"reports: {reports:,.0f}/s on {cores} cores, {reports / cores:,.0f}/s a core, worst "
            f"machine's p99 {max(each['reports']['p99_ms'] for each in results):.0f} ms, "
            f"{total('reports', 'cancelled'):.0f} cancelled; "
            f"{total('cores_used', 'replicas'):.1f} cores in replicas, "
            f"{total('cores_used', 'idle'):.1f} idle\n"
            f"lag: median {np.median([each['median_lag_ms'] for each in results]):.1f} ms; on the "
            f"worst replica p99 {lag['p99_ms']:.1f} ms and most {lag['max_ms']:.1f} ms, of "
            f"{lag['samples']} samples\n"
            f"checked: {sum(each['sampled'] for each in results)} sampled reports and "
            f"{sum(each['held'] for each in results)} held snapshots")


def make_payments(options: argparse.Namespace, primary: Session) -> int:
    """Returns how many were acknowledged."""
    cluster = cluster_of(options.primary, [])
    clients = max(LEAST_WRITERS, options.rate // RATE_FOR_EACH_WRITER)
    arguments = [f"--define=accounts={options.accounts}", f"--client={clients}", "--jobs=2",
                 f"--time={options.seconds + 2}", f"--rate={options.rate}",
                 "--file=pipelined/pay.sql"]
    with (tempfile.TemporaryDirectory() as logs,
          pgbench(cluster, cluster.primary, Path(logs, "writes"), arguments) as writers):
        samples = [sample(options, primary)]
        for _ in range(options.seconds // SAMPLE_SECONDS):
            time.sleep(max(0.0, samples[0].at + len(samples) * SAMPLE_SECONDS - time.monotonic()))
            samples.append(sample(options, primary))
            print(f"{samples[-1].at - samples[0].at:4.0f} s: {samples[-1].following} following, "
                  f"{costs(*samples[-2:])}", flush=True)
        if complaint := writers.finish():
            raise RunError(f"the writers failed:\n{complaint}")
        log = read_logs(writers.log_files())
    writes = figures.write_figures(log, options.rate, options.seconds, options.seconds)
    print(f"payments: {writes.per_second:,.0f}/s, p50 {writes.p50_ms:.1f} ms, p99 "
          f"{writes.p99_ms:.1f} ms, longest stall {writes.longest_stall_ms:.0f} ms\n"
          f"cost: {costs(samples[0], samples[-1])}", flush=True)
    return log.succeeded().count(PAY)


def pay(options: argparse.Namespace) -> int:
    cluster = cluster_of(options.primary, [])
    with cluster.connect(cluster.primary) as primary:
        arrived = f"SELECT count(*) FROM machines WHERE run = '{options.run}'"
        wait_for(lambda: value_of(primary, arrived) >= options.machines, "every machine is ready")
        print("tree before:", describe_tree(primary), flush=True)
        transfers = data.count_rows(cluster, cluster.primary, above=options.accounts).transfers
        logged = data.log_position(cluster, cluster.primary)
        primary.execute("INSERT INTO runs VALUES (%s, %s)", [options.run, options.seconds])
        transfers += make_payments(options, primary)
        logged = data.log_position(cluster, cluster.primary) - logged
        print(f"log: {logged / options.seconds / 1e6:.2f} MB/s")
        primary.execute("UPDATE runs SET transfers = %s WHERE name = %s", [transfers, options.run])
        results = wait_for(lambda: results_of_survivors(primary, options.run), "all have checked")
        print("tree after:", describe_tree(primary))
    if measured := [each for each in results if "reports" in each]:
        print(describe_reports(measured))
    in_shares = options.accounts > MOST_ACCOUNTS_FOR_EACH_TO_READ
    problems = (answers.check_in_ranges(cluster, options.accounts).problems if in_shares
                else answers.broken_invariants(cluster, cluster.primary))
    problems += [text for each in results for text in each["problems"]]
    print(f"{sum(each['replicas'] for each in results)} replicas on {len(results)} machines were "
          f"checked for every acknowledged payment and "
          f"{'each for a share of the books' if in_shares else 'by check.sql'}: {len(problems)} "
          "problems", *problems[:20], sep="\n")
    return 1 if problems else 0
