"""A replica machine's part in a run: reports, a lag probe, and checks of its own replicas."""

import argparse
import contextlib
import json
import os
import random
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
from driver import answers, books, data, figures
from driver.clients import connected_client
from driver.cluster import USE_NO_OTHER_NODE, Cluster, Node, value_of
from driver.pgbench import pgbench, read_logs, report_arguments
from driver.recompute import ReportSampler
from driver.usage import CpuMeter

from .machine import MOST_ACCOUNTS_FOR_EACH_TO_READ, cluster_of, local_replicas, wait_for

BEAT_MS = 499  # Every machine's lag probe commits this often.
CLIENT_NICENESS = 5  # That of a node's own queries.
ACCOUNTS_IN_SHARE = 100_000


def measure(cluster: Cluster, options: argparse.Namespace, seconds: int) -> dict[str, Any]:
    with contextlib.ExitStack() as stack:
        logs = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        held = [answers.HeldSnapshot(stack.enter_context(cluster.connect(node)))
                for node in cluster.replicas if options.hold_snapshots]
        lag = stack.enter_context(connected_client(options.build / "night_lag", cluster, {
            "primary": cluster.primary.conninfo,
            "replicas": [node.conninfo for node in cluster.replicas],
            "beat_ms": BEAT_MS}))
        os.nice(CLIENT_NICENESS)
        arguments = report_arguments(options.accounts, options.sessions, 1, seconds)
        arguments += [f"--rate={options.report_rate}"] if options.report_rate else []
        reporters = [stack.enter_context(pgbench(cluster, node, logs / f"r{node.port}", arguments))
                     for node in cluster.replicas]
        start = time.time()
        lag.tell()
        sampler = ReportSampler(cluster, options.accounts)
        sampler.start()
        meter = CpuMeter({"replicas": [node.pid for node in cluster.replicas if node.pid]})
        time.sleep(seconds - 1)
        cores = meter.cores_used()
        lag.tell()
        problems = [text for reporter in reporters if (text := reporter.finish())]
        sampler.stop()
        log = read_logs([file for reporter in reporters for file in reporter.log_files()])
        lags = dict(zip(map(str, cluster.replicas), lag.answer()["lags_ms"]))
        problems += sampler.problems + [text for each in held for text in each.check().problems]
    return {"reports": vars(figures.report_figures(log, start, start + seconds)),
            "worst_lag": vars(figures.lag_figures(lags)),
            "median_lag_ms": float(np.median(np.concatenate(list(lags.values())))),
            "cores_used": cores, "sampled": sampler.checked, "held": len(held),
            "problems": problems}


def compare_share(cluster: Cluster, node: Node, accounts: int) -> list[str]:
    """The sums of some accounts and loaded transfers must be the primary's, which checks all."""
    first = random.randrange(accounts - ACCOUNTS_IN_SHARE)
    ids = f"id BETWEEN {first} AND {first + ACCOUNTS_IN_SHARE}"

    def sums_on(any_node: Node) -> list[list[int]]:
        with cluster.connect(any_node) as session:
            session.execute(USE_NO_OTHER_NODE)
            return [books.sums(session, query, ids, accounts)
                    for query in (books.ACCOUNTS, books.TRANSFERS)]

    return [] if sums_on(node) == sums_on(cluster.primary) else [f"{node} differs where {ids}"]


def check(cluster: Cluster, accounts: int, transfers: int) -> list[str]:
    """`transfers` counts those that were not loaded."""
    def problems_of(node: Node) -> list[str]:
        found = data.count_rows(cluster, node, above=accounts).transfers
        miscount = [f"{node} has {found} transfers, not {transfers}"] if found != transfers else []
        if accounts > MOST_ACCOUNTS_FOR_EACH_TO_READ:
            return miscount + compare_share(cluster, node, accounts)
        return miscount + answers.broken_invariants(cluster, node)

    with ThreadPoolExecutor(os.cpu_count()) as pool:
        return [text for problems in pool.map(problems_of, cluster.replicas) for text in problems]


def wait_until_level(options: argparse.Namespace) -> Cluster:
    def level() -> Cluster:
        cluster = cluster_of(options.primary, local_replicas(options))
        data.wait_for_replicas(cluster)
        return cluster
    cluster: Cluster = wait_for(level, "this machine's replicas answer")
    return cluster


def report(options: argparse.Namespace) -> int:
    cluster = cluster_of(options.primary, [])
    loaded = "SELECT count(*) FROM pg_class WHERE relname = 'machines'"
    wait_for(lambda: cluster.ask(cluster.primary, loaded), "the data is loaded")
    cluster = wait_until_level(options)
    with cluster.connect(cluster.primary) as primary:
        def of_run(column: str) -> Any:
            return value_of(primary, f"SELECT max({column}) FROM runs WHERE name = '{options.run}'")

        primary.execute("INSERT INTO machines VALUES (%s, %s)", [options.run, options.host])
        seconds = wait_for(lambda: of_run("seconds"), "the run starts")
        result = measure(cluster, options, seconds) if options.sessions else {"problems": []}
        transfers = wait_for(lambda: of_run("transfers"), "the run ends", poll_seconds=2)
        cluster = wait_until_level(options)
        result["problems"] += check(cluster, options.accounts, transfers)
        result |= {"replicas": len(cluster.replicas), "cores": os.cpu_count()}
        primary.execute("UPDATE machines SET result = %s WHERE run = %s AND host = %s",
                        [json.dumps(result), options.run, options.host])
    return 0
