"""Starts the servers, loads the data, and runs the night at each rate."""

import contextlib
import dataclasses
import json
import os
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import psycopg

from . import data, summary
from .baton import BatonUp
from .cluster import Cluster
from .night import Night
from .options import Options, parse_options
from .postgres import local_postgres
from .processes import RunError, format_cores, free_ports
from .spread import night_for

WRONG_ANSWER, COULD_NOT_RUN, MISSED_TARGET = 1, 2, 3
# Pages and their slack, then the log that each node may keep.
DISK_BYTES_FOR_ACCOUNT, DISK_BYTES_FOR_NODE = 145, 400 << 20

MakeNight = Callable[[Cluster, Options, int, Path], Night]


@contextlib.contextmanager
def local_baton(options: Options, folder: Path) -> Iterator[Cluster]:
    http_port = free_ports(options.replicas + options.page_servers + 1) if options.waits else 0
    up = BatonUp(options.build / "baton", folder, options.replicas - options.borrowing_replicas, [
        *([f"--borrowing-replicas={options.borrowing_replicas}"]
          if options.borrowing_replicas else []),
        f"--memory={options.memory}", f"--replica-memory={options.replica_memory}",
        f"--primary-cores={format_cores(options.primary_cores)}",
        f"--replica-cores={format_cores(options.replica_cores)}",
        *([f"--replica-workers={options.replica_workers}"] if options.replica_workers else []),
        *(["--tls"] if options.tls else []),
        *([f"--page-servers={options.page_servers}", "--page-copies=1"]
          if options.page_servers else []),
        *([f"--page-server-memory={options.page_server_memory}"]
          if options.page_servers and options.page_server_memory != options.replica_memory else []),
        *([f"--http-port={http_port}"] if http_port else []),
    ], options.port or free_ports(options.replicas + options.page_servers + 8))
    try:
        up.start()
        if options.page_servers:
            up.wait_for_warm_caches()
        cluster = up.cluster(options.pg_bin)
        if http_port:
            [primary], replicas, page_servers = (
                [dataclasses.replace(node, http_port=http_port + node.port - up.port)
                 for node in nodes] for nodes in cluster.groups.values())
            cluster = dataclasses.replace(cluster, primary=primary, replicas=replicas,
                                          page_servers=page_servers, has_tls=options.tls)
        yield cluster
    finally:
        up.stop()


@contextlib.contextmanager
def servers(options: Options) -> Iterator[Cluster]:
    if options.primary:
        yield Cluster(options.primary, options.replica, client_bin=options.pg_bin)
        return
    local = local_baton if options.engine == "baton" else local_postgres
    with (tempfile.TemporaryDirectory(prefix="night-") as scratch,
          local(options, (options.folder or Path(scratch)).absolute()) as cluster):
        yield cluster


def load_if_needed(cluster: Cluster, options: Options) -> dict[str, Any] | None:
    if options.part is not None or data.is_loaded(cluster, options.accounts):
        return None
    progress = partial(summary.show, "Loading") if options.checks_in_ranges else None
    streams = min(8, max(len({*options.client_cores, *options.writer_cores}),
                         len(options.primary_cores)))
    times = data.load(cluster, options.accounts, streams,
                      postgres=options.engine == "postgres", progress=progress,
                      partitions=options.partitions)
    summary.show("Loaded", f"in {times.load_seconds:.1f} s on {times.streams} streams, and indexed "
                 f"in {times.index_seconds:.1f} s; {times.logged_bytes / 1e9:.2f} GB of log")
    return dataclasses.asdict(times)


def load_before_replicas_join(options: Options) -> dict[str, Any] | None:
    """Every replica would write all the load's log to the same disk, and keep none of its pages."""
    folder = options.folder
    if options.primary or not options.page_servers or not folder or (folder / "env").exists():
        return None
    folder.parent.mkdir(parents=True, exist_ok=True)
    needed = (options.accounts * DISK_BYTES_FOR_ACCOUNT
              + (1 + options.replicas + options.page_servers) * DISK_BYTES_FOR_NODE)
    if (free := shutil.disk_usage(folder.parent).free) < needed:
        raise RunError(f"{folder} needs {needed / 1e9:.0f} GB, and has {free / 1e9:.0f}")
    with servers(dataclasses.replace(options, replicas=min(options.replicas, 2),
                                     borrowing_replicas=0, replica_workers=2)) as cluster:
        return load_if_needed(cluster, options)


def run_nights(cluster: Cluster, options: Options, load: dict[str, Any] | None,
               make_night: MakeNight) -> int:
    version = cluster.ask(cluster.primary, "SELECT version()")
    summary.show_setup(options, version)
    record: dict[str, Any] = {"version": version, "hardware": summary.hardware(),
                              "placement": summary.placement(options), "options": vars(options),
                              "load": load or load_if_needed(cluster, options), "runs": []}
    missed = False
    for rate in options.rates:
        with tempfile.TemporaryDirectory(prefix="night-logs-") as logs:
            outcome = make_night(cluster, options, rate, Path(logs)).run()
        if options.part is not None:
            continue  # The writers' driver has its figures.
        targets, departures = summary.targets(outcome), summary.departures(options, rate)
        print()
        summary.show_figures(outcome)
        summary.show_verdict(outcome, departures)
        record["runs"].append({**dataclasses.asdict(outcome), "floors": targets,
                               "less_than_full": departures})
        if options.json:
            options.json.write_text(json.dumps(record, indent=1, default=str) + "\n")
        if any(answer.problems for answer in outcome.answers):
            return WRONG_ANSWER
        missed |= not all(targets.values())
    return MISSED_TARGET if missed and options.require_targets else 0


def main(make_night: MakeNight = night_for) -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the servers are stopped.
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    try:
        load = load_before_replicas_join(options)
        with servers(options) as cluster:
            os.sched_setaffinity(0, options.client_cores)  # Every client inherits it.
            return run_nights(cluster, options, load, make_night)
    except (RunError, OSError, subprocess.TimeoutExpired, psycopg.Error) as error:
        print(f"the night could not run: {error}", file=sys.stderr)
    except KeyboardInterrupt:
        print("interrupted", file=sys.stderr)
    return COULD_NOT_RUN
