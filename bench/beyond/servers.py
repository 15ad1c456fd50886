"""One standalone server of either engine: with plenty of memory to load, or held to a limit."""

import argparse
import contextlib
import dataclasses
import os
from collections.abc import Iterator
from pathlib import Path

from driver.cluster import Cluster
from driver.main import local_baton
from driver.options import Options, parse_options
from driver.postgres import PostgresServers, install
from driver.processes import format_cores, parse_cores

from .memory_limit import MemoryLimit, memory_limit, uncache

ENGINES = ["baton", "postgres"]
MB = 1 << 20


def add_server_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    cores = sorted(os.sched_getaffinity(0))
    add("--engine", choices=ENGINES, action="append", help="both unless given")
    add("--server-cores", type=parse_cores, default=cores[:8], metavar="LIST")
    add("--client-cores", type=parse_cores, default=cores[8:16] or cores, metavar="LIST")
    add("--cgroup", type=Path, help="make the servers' cgroup in this one, not in the driver's")
    add("--no-limit", action="store_true", help="use no cgroup, to try it out without the right to")
    add("--build", help="the folder with baton")
    add("--pg-bin", help="as for run_night.py")
    add("--pg-max-wal-size", default="4GB")
    add("--json", type=Path, metavar="FILE", help="write the figures there too")


def server_options(given: argparse.Namespace, engine: str, clients: int) -> Options:
    return parse_options([
        f"--engine={engine}", "--replicas=0", "--only=writes",
        f"--clients={clients}",
        f"--primary-cores={format_cores(given.server_cores)}",
        *(f"--{name.replace('_', '-')}={value}" for name in ("build", "pg_bin", "pg_max_wal_size")
          if (value := getattr(given, name)))])


class TunedPostgres(PostgresServers):
    """The night's settings, but with its parts of the memory in proportion to the whole."""

    def __init__(self, options: Options, folder: Path, megabytes: int):
        super().__init__(options, options.pg_bin or install(), folder)
        self.megabytes = megabytes

    def settings(self, index: int) -> dict[str, str | int]:
        shares = {"shared_buffers": 4, "effective_cache_size": 1, "work_mem": 64,
                  "maintenance_work_mem": 8, "autovacuum_work_mem": 32, "wal_buffers": 64}
        return {**super().settings(index), "max_connections": self.options.clients + 20,
                "huge_pages": "off",  # A cgroup would not count them.
                **{name: f"{max(1, self.megabytes // share)}MB" for name, share in shares.items()}}


@contextlib.contextmanager
def server(options: Options, folder: Path, megabytes: int) -> Iterator[Cluster]:
    if options.engine == "baton":
        with local_baton(dataclasses.replace(options, memory=f"{megabytes}MB"), folder) as cluster:
            yield cluster
        return
    postgres = TunedPostgres(options, folder, megabytes)
    try:
        yield postgres.start()
    finally:
        postgres.stop()


@contextlib.contextmanager
def limited_server(given: argparse.Namespace, options: Options, folder: Path, megabytes: int,
                   most_megabytes: int) -> Iterator[tuple[Cluster, MemoryLimit | None]]:
    """The second size counts the kernel's cache. Programs started meanwhile get the clients' cores.
    """
    uncache(folder)
    with contextlib.ExitStack() as stack:
        limit = None if given.no_limit else stack.enter_context(
            memory_limit(most_megabytes * MB, given.cgroup))
        with limit.inherited() if limit else contextlib.nullcontext():
            cluster = stack.enter_context(server(options, folder, megabytes))
        stack.callback(os.sched_setaffinity, 0, os.sched_getaffinity(0))
        os.sched_setaffinity(0, given.client_cores)
        yield cluster, limit
