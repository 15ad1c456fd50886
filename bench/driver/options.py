"""The driver's command line. Defaults are the full night on 32 cores, and a small one on fewer."""

import argparse
import os
from dataclasses import dataclass
from pathlib import Path

from .cluster import Node
from .processes import ROOT, parse_cores

FULL_CORES = 32
FULL = {"accounts": 3_000_000, "replicas": 12, "sessions": 2000, "dump_workers": 64,
        "clients": 64, "rates": [40_000], "seconds": 120, "memory": "4GB", "replica_memory": "2GB"}
# With --rate, each writer keeps a schedule of its own, so a few would queue behind themselves.
FULL_TOGETHER = {"clients": 1024, "replica_memory": "4GB", "dump_mb_s": 550}
SMALL = {"accounts": 100_000, "replicas": 2, "sessions": 8, "dump_workers": 4, "clients": 16,
         "rates": [1000], "seconds": 15, "memory": "512MB", "replica_memory": "512MB"}
# Each is run on page servers, with one copy of each page, and its data is kept for the next run.
# Sizes whose names begin alike share that data.
LARGE_TOGETHER: dict[str, object] = {"page_servers": 2, "clients": 512, "p99_ms": 25}
LARGE: dict[str, dict[str, object]] = {
    "100gb": {"accounts": 410_000_000, "memory": "10GB", "replica_memory": "2GB",
              "page_server_memory": "38GB", "seconds": 180},
    "100gb-on-disk": {"accounts": 410_000_000, "memory": "2GB", "replica_memory": "512MB",
                      "page_server_memory": "13GB", "seconds": 180, "clients": 1024,
                      "borrowing_replicas": 9},
    "10gb": {"accounts": 41_000_000, "memory": "1GB", "replica_memory": "400MB",
             "page_server_memory": "3800MB", "seconds": 60},
    # A twentieth of 100gb-on-disk, in data, memory and every rate.
    "5gb-on-disk": {"accounts": 20_500_000, "memory": "102MB", "replica_memory": "154MB",
                    "page_server_memory": "666MB", "seconds": 60, "clients": 51, "replicas": 2,
                    "rates": [2000], "sessions": 100, "report_rate": 1000, "dump_workers": 3,
                    "dump_mb_s": 27.5}}
MOST_ACCOUNTS_TO_SORT = 100_000_000
PAY_SCRIPTS = {"zipfian": "pay.sql", "uniform": "pay_uniform.sql", "house": "pay_house.sql"}


@dataclass
class Options:
    engine: str
    build: Path
    pg_bin: Path | None
    pg_max_wal_size: str
    pg_wal_level: str
    folder: Path | None
    port: int | None
    primary: Node | None
    replica: list[Node]
    replicas: int
    borrowing_replicas: int
    memory: str
    replica_memory: str
    page_servers: int
    page_server_memory: str
    replica_workers: int | None
    tls: bool
    primary_cores: list[int]
    replica_cores: list[int]
    client_cores: list[int]
    writer_cores: list[int]
    accounts: int
    partitions: int
    rates: list[int]
    seconds: int
    clients: int
    threads: int
    form: str
    skew: str
    sessions: int
    report_rate: int
    dump_workers: int
    dump_mb_s: float
    dump_on: str
    hold_snapshot: str | None
    hold_margin: int
    purge: int | None
    purge_rows: int
    back_up_to: Path | None
    spread: str | None
    part: int | None
    window: int
    waits: bool
    json: Path | None
    p99_ms: float
    require_targets: bool

    @property
    def checks_in_ranges(self) -> bool:
        """Page servers keep no room for check.sql, and every node would read the same pages."""
        return self.page_servers > 0 or self.accounts > MOST_ACCOUNTS_TO_SORT


def node(text: str) -> Node:
    host, _, port = text.rpartition(":")
    return Node(host, int(port))


def rate(text: str) -> int:
    return 0 if text == "max" else positive(text)


def rates(text: str) -> list[int]:
    return [rate(part) for part in text.split(",")]


def positive(text: str) -> int:
    if int(text) <= 0:
        raise ValueError(text)
    return int(text)


def split_cores(cores: list[int], large: bool = False) -> tuple[list[int], list[int], list[int]]:
    """For the primary, the replicas and the clients: 8, 14 and 10 of 32, or 8, 17 and 7."""
    if len(cores) < 8:
        return cores, cores, cores
    primary = min(8, len(cores) // 4)
    replicas = primary + (len(cores) - primary) * (17 if large else 14) // 24
    return cores[:primary], cores[primary:replicas], cores[replicas:]


def split_client_cores(options: Options) -> tuple[list[int], list[int]]:
    """For the writers and the other clients. A writer's wait for a core would count as latency."""
    cores = options.client_cores
    if len(cores) < 6 or not (options.clients and options.sessions) or options.spread:
        return cores, cores
    writers = (len(cores) + 1) // 2
    return cores[:writers], cores[writers:]


def add_server_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("servers").add_argument
    add("--engine", choices=["baton", "postgres"], default="baton")
    add("--build", type=Path, default=ROOT / "build", help="the folder with baton and the clients")
    add("--pg-bin", type=Path, help="PostgreSQL's programs; without it, PostgreSQL 18 comes from "
        "conda-forge and Baton is driven by the psql and pgbench on the PATH")
    add("--pg-max-wal-size", default="16GB", help="lower it where disk is short")
    add("--pg-wal-level", choices=["replica", "logical"], default="replica")
    add("--dir", dest="folder", type=Path, help="keep the cluster here, and reuse its data")
    add("--port", type=positive, help="the first node's port (any free one)")
    add("--primary", type=node, metavar="HOST:PORT",
        help="use running servers, logging in as the PG* environment variables say")
    add("--replica", type=node, action="append", default=[], metavar="HOST:PORT",
        help="one for each running replica")
    add("--replicas", type=int, help="how many to start")
    add("--borrowing-replicas", type=int, help="how many of those keep only a cache")
    add("--memory", help="the primary's memory budget, or shared_buffers")
    add("--replica-memory", help="the same for each replica")
    add("--page-servers", type=int, help="how many to start, with one copy of each page")
    add("--page-server-memory", help="the budget of each")
    add("--replica-workers", type=positive, help="session threads of each Baton replica")
    add("--tls", action="store_true", help="encrypt every connection of a Baton cluster")
    for group in ("primary", "replica", "client", "writer"):
        add(f"--{group}-cores", type=parse_cores, metavar="LIST", help="such as 0-7")


def add_load_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("load").add_argument
    add("--size", choices=["full", "small", *LARGE],
        help=f"which defaults to use (full with {FULL_CORES} cores or more)")
    add("--accounts", type=positive)
    add("--partitions", type=positive, default=0, help="load the transfers into so many ranges")
    add("--rate", dest="rates", type=rates, metavar="R[,R...]",
        help="offered transactions a second, or max; each rate is one run on the same cluster")
    add("--seconds", type=positive, help="the length of each run")
    add("--clients", type=int, help="writing sessions")
    add("--threads", type=positive, help="the writers' pgbench threads")
    add("--form", choices=["pipelined", "interactive"], default="pipelined")
    add("--skew", choices=list(PAY_SCRIPTS), default="zipfian")
    add("--sessions", type=int, help="report sessions, over all replicas")
    add("--report-rate", type=rate, metavar="R", help="offered reports a second, or max")
    add("--dump-workers", type=int)
    add("--dump-mb-s", type=float, help="hold the dump to this speed, or with 0 do not")
    add("--dump-on", choices=["replicas", "replica", "primary"],
        help="all replicas (Baton), the last one (PostgreSQL), or the primary")
    add("--only", choices=["writes", "reports", "dump"], help="leave the other two out")
    add("--spread", metavar="NAME", help="leave the readers to one driver for each --replica, "
        "which is given the same options and a --part; each run needs a new name")
    add("--part", type=int, help="run the readers of this --replica, counting from 0")
    add("--hold-snapshot", choices=["primary", "replica"], help="keep one open there throughout")
    add("--hold-margin", type=positive, default=0, metavar="SECONDS",
        help="take that snapshot so long after the start, and release it so long before the end")
    add("--purge", type=rate, metavar="R", help="in place of the dump, delete the oldest "
        "transfers, so many a second or max; later runs check this data's books more coarsely")
    add("--purge-rows", type=positive, default=500_000, help="in each of those transactions")
    add("--back-up-to", type=Path, metavar="FOLDER", help="take one full backup after another "
        "throughout, and keep none; give a folder on another disk")
    add = parser.add_argument_group("output").add_argument
    add("--window", type=positive, default=60, help="also show the writes in steps of this many "
        "seconds")
    add("--waits", action="store_true", help="also show what the nodes of a Baton cluster that the "
        "driver starts waited for")
    add("--json", type=Path, metavar="FILE", help="write the figures there too")
    add("--p99-ms", type=float, help="the writers' target (10, or 25 at the large sizes)")
    add("--require-targets", "--require-floors", action="store_true",
        help="exit with 3 if any target is missed")


def parse_options(arguments: list[str] | None = None) -> Options:
    parser = argparse.ArgumentParser(description="Run the night, check it and print its figures.")
    add_server_options(parser)
    add_load_options(parser)
    given = vars(parser.parse_args(arguments))
    only, size = given.pop("only"), given.pop("size")
    cores = sorted(os.sched_getaffinity(0))
    full = size in ("full", *LARGE) or (size is None and len(cores) >= FULL_CORES)
    defaults: dict[str, object] = {"dump_mb_s": 0, "page_servers": 0, "p99_ms": 10,
                                   "report_rate": 0, "borrowing_replicas": 0,
                                   "page_server_memory": "1GB", **(FULL if full else SMALL)}
    if full and not only:
        defaults.update(FULL_TOGETHER)
    if size in LARGE:
        defaults.update({**LARGE_TOGETHER, **LARGE[size]},
                        folder=given["build"] / f"night-{size.removesuffix('-on-disk')}")
    defaults.update(zip(("primary_cores", "replica_cores", "client_cores"),
                        split_cores(cores, size in LARGE)))
    defaults["dump_on"] = "replicas" if given["engine"] == "baton" else "replica"
    if given["primary"]:
        given["replicas"] = len(given["replica"])
        defaults.update(client_cores=cores, folder=None)
    elif given["replica"]:
        parser.error("--replica needs --primary")
    if given["replicas"] is not None:
        defaults["borrowing_replicas"] = 0
    if given["spread"] and (not given["replica"] or given["engine"] != "baton"):
        parser.error("--spread needs Baton's --primary and --replica")
    if given["part"] is not None and not (given["spread"]
                                          and 0 <= given["part"] < len(given["replica"])):
        parser.error("--part needs --spread, and must number a --replica")
    if given["tls"] and (given["primary"] or given["engine"] != "baton"):
        parser.error("--tls is for a Baton cluster that the driver starts; otherwise set PGSSLMODE")
    for part, key in (("writes", "clients"), ("reports", "sessions"), ("dump", "dump_workers")):
        if only not in (None, part):
            given[key] = 0
    if given["purge"] is not None:
        if given["dump_workers"] or given["hold_snapshot"] or given["clients"] == 0:
            parser.error("--purge needs writers, and no dump or held snapshot to stop cleanup")
        given["dump_workers"] = 0
    given.update({key: value for key, value in defaults.items() if given[key] is None})
    options = Options(**given)
    if options.page_servers and options.engine != "baton":
        parser.error("only Baton has page servers")
    if options.borrowing_replicas and (options.engine != "baton" or options.primary
                                       or options.borrowing_replicas >= options.replicas):
        parser.error("--borrowing-replicas is for a Baton cluster that the driver starts, and "
                     "must leave another replica")
    if options.checks_in_ranges and options.purge is not None:
        parser.error("--purge needs a size at which every node can check all the books")
    if options.back_up_to and (not options.folder or options.engine != "baton"):
        parser.error("--back-up-to needs a Baton cluster in --dir")
    writers_share = 0.8 if only else 0.4
    if not options.writer_cores:
        options.writer_cores, options.client_cores = split_client_cores(options)
    if options.writer_cores != options.client_cores:
        writers_share = 1
    options.threads = options.threads or max(1, int(len(options.writer_cores) * writers_share))
    if not {*options.primary_cores, *options.replica_cores, *options.client_cores,
            *options.writer_cores} <= set(cores):
        parser.error("a core list names a core that this process may not use")
    if options.hold_snapshot == "replica" and options.replicas == 0:
        parser.error("--hold-snapshot replica needs a replica")
    return options
