"""Makes the tables, runs the clients and pgbench, and reads what each node holds afterwards."""

import contextlib
import itertools
import math
import multiprocessing
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path
from typing import TypeVar

from . import (cells, clients, fresh, guards, names, outcomes, past, payments, postings, purses,
               statements)
from .consumers import Consumer
from .records import Final, Incident, Journal
from .wire import Failure, Session, parse_lsn

Result = TypeVar("Result")
PATIENCE_SECONDS = 120  # Only ends a run that is stuck.
TXNS_PER_PROCESS = 10**8
SLOTS = {"audit_lasting": math.inf, "audit_passing": 2}  # With the visits that each lasts for.


@dataclass(frozen=True)
class Load:
    hosts: list[str]
    folder: Path
    seed: int
    processes: int
    pgbench_scale: int
    pgbench_rate: int
    stream: bool
    postings: bool
    history: bool = False
    borrowers: int = 0  # The last of the hosts. They serve no slot.
    level: str = "SERIALIZABLE"  # Of the clients in cells.py.


def retry(attempt: Callable[[], Result]) -> Result:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while True:
        try:
            return attempt()
        except Failure:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def on_primary(hosts: list[str], *sql: str) -> str:
    """Commit the statements, which must be safe to repeat, and return the log's position."""
    def attempt() -> str:
        problems = []
        for host in hosts:
            try:
                with Session(host, PATIENCE_SECONDS) as session:
                    if session.on_primary():
                        session.ask(*sql)
                        return session.row("SELECT pg_current_wal_lsn()")[0]
            except Failure as failure:
                problems.append(str(failure))
        raise Failure(f"no primary took a commit: {problems}")
    return retry(attempt)


def caught_up(host: str, lsn: str) -> Session:
    session = Session(host, PATIENCE_SECONDS)
    if not session.on_primary():
        session.ask(f"WAIT FOR LSN '{lsn}' WITH (TIMEOUT '10s')")
    return session


def any_of(hosts: list[str]) -> str:
    """A connection string."""
    machines, _, ports = zip(*(host.rpartition(":") for host in hosts))
    return f"host={','.join(machines)} port={','.join(ports)} connect_timeout=2"


def pgbench(load: Load, *arguments: str) -> list[str]:
    return ["pgbench", *arguments, f"{any_of(load.hosts)} target_session_attrs=read-write"]


def prepare(load: Load) -> None:
    on_primary(load.hosts, "SELECT 1")
    subprocess.run(pgbench(load, "-i", "-I", "dtpG", f"--scale={load.pgbench_scale}"),
                   check=True, capture_output=True)
    lsn = on_primary(load.hosts, *statements.CREATE, *statements.routines(),
                     *guards.CREATE, *purses.CREATE, *cells.CREATE,
                     *([*postings.CREATE, *payments.create()] if load.postings else []),
                     *(statements.PUBLISH if load.stream else []))
    for host in load.hosts:
        retry(lambda: caught_up(host, lsn)).close()


def keep_running_pgbench(load: Load, stopping: threading.Event, log_name: str,
                         *arguments: str) -> None:
    """It ends at its first lost connection, and hangs on a silent one."""
    command = pgbench(load, "-n", "--jobs=2", "--time=4", "--protocol=prepared",
                      "--latency-limit=500", *arguments)
    with (load.folder / log_name).open("w") as log:
        while not stopping.wait(0.1):
            with contextlib.suppress(subprocess.TimeoutExpired):
                subprocess.run(command, stdout=log, stderr=log, timeout=6, check=False)


def keep_stepping(client: clients.Client, stopping: threading.Event) -> None:
    while not stopping.is_set():
        try:
            client.step()
        except Failure:  # It could not connect, so nothing was sent.
            stopping.wait(0.05)


def run_clients(load: Load, number: int, parent: Connection) -> None:
    stopping = threading.Event()
    shared = clients.Shared(load.hosts, Journal(load.folder, f"clients{number}"),
                            itertools.count((number + 1) * TXNS_PER_PROCESS), stopping.wait)
    seeds = (f"{load.seed} {number} {client}" for client in itertools.count())
    team: list[clients.Client] = [clients.Writer(shared, next(seeds)) for _ in range(3)]
    team += [clients.Sharer(shared, next(seeds)), outcomes.Asker(shared, next(seeds))]
    for node in range(len(load.hosts)):
        team += [clients.Sleeper(shared, next(seeds), node) for _ in range(2)]
        if node % load.processes == number:
            team += [role(shared, next(seeds), node)
                     for role in (clients.Reader, clients.Holder, clients.Straggler)]
    if number == 0:
        team.append(clients.Reshaper(shared, next(seeds)))
    nodes = range(number, len(load.hosts), load.processes)
    team += [clients.Keeper(shared, next(seeds), node) for node in nodes]
    roles = [clients.Loader, guards.Legislator, guards.Granter, guards.Inspector, guards.Guest,
             guards.Guest, guards.Offender, guards.Offender, *[purses.Withdrawer] * 4]
    if load.postings:
        roles += [postings.Closer, *[postings.Poster, postings.Examiner, postings.Listener] * 2]
        team += [role(shared, next(seeds)) for role in (payments.Cashier, payments.Cashier,
                                                        payments.Follower)]
        roles.append(payments.Bookkeeper)
    if load.history:
        roles += [past.Rewinder] * 2
    team += [role(shared, next(seeds)) for role in roles[number::load.processes]]
    if number == load.processes - 1:
        team += [role(shared, next(seeds))
                 for role in (names.Namer, names.NameReader, names.NameReader)]
    team += [fresh.FreshReader(shared, next(seeds), node) for node in nodes]
    team += [cells.Marker(shared, next(seeds), load.level) for _ in range(2)]
    team += [cells.Viewer(shared, next(seeds), node) for node in nodes]
    run_team(team, stopping, parent)


def run_consumer(load: Load, slot: str, parent: Connection) -> None:
    stopping = threading.Event()
    shared = clients.Shared(load.hosts[:len(load.hosts) - load.borrowers],
                            Journal(load.folder, slot), iter(()), stopping.wait)
    consumer = Consumer(shared, f"{load.seed} {slot}", slot, SLOTS[slot])
    run_team([consumer], stopping, parent)
    with contextlib.suppress(Failure):  # A cluster with no primary is reported with the finals.
        lsn = on_primary(load.hosts, "SELECT 1")
        consumer.drain(parse_lsn(lsn), time.monotonic() + PATIENCE_SECONDS)


def run_team(team: list[clients.Client], stopping: threading.Event, parent: Connection) -> None:
    """One process's clients run until the parent closes the pipe, or dies."""
    with ThreadPoolExecutor(len(team)) as pool:
        running = [pool.submit(keep_stepping, client, stopping) for client in team]
        parent.poll(None)
        stopping.set()
    for client in running:
        client.result()


@contextlib.contextmanager
def recording(load: Load) -> Iterator[None]:
    context = multiprocessing.get_context("spawn")
    theirs, ours = context.Pipe(duplex=False)
    processes = [context.Process(target=run_clients, args=(load, number, theirs))
                 for number in range(load.processes)]
    processes += [context.Process(target=run_consumer, args=(load, slot, theirs))
                  for slot in SLOTS if load.stream]
    for process in processes:
        process.start()
    stopping = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        bench = pool.submit(keep_running_pgbench, load, stopping, "pgbench.log", "--client=8",
                            f"--rate={load.pgbench_rate}")
        try:
            yield
        finally:
            stopping.set()
            ours.close()
            for process in processes:
                process.join()
    bench.result()
    if any(process.exitcode for process in processes):
        raise RuntimeError("a client crashed, so the history is not whole")


def read_final(host: str, node: int, lsn: str, token: str) -> Final:
    with caught_up(host, lsn) as session:
        session.ask("SET baton.max_replicas_per_query = 0")  # Or its peers would answer for it.
        session.ask(clients.BEGIN_READ)  # The clients' tables must be right in its own snapshot.
        entries = session.ask(statements.ENTRIES)[0].rows
        final = Final(node, sorted([int(value) for value in row] for row in entries),
                      clients.read_view(session, with_scans=True),
                      int(session.row(statements.ENTRIES_BY_INDEX)[0]),
                      [int(total) for total in session.row(statements.BOOKS)],
                      int(session.row(statements.QUEUED_BYTES)[0]))
        final.marks = [[int(value) for value in row] for row in session.ask(cells.MARKS)[0].rows]
        final.spared_reads = int(session.row(statements.SPARED_READS)[0])
        if session.row("SELECT to_regclass('till.payments') IS NULL") == ["f"]:
            final.paid_keys = [int(key) for key, in session.ask(payments.PAID_KEYS)[0].rows]
        session.ask("COMMIT")
        session.ask(clients.BEGIN_READ, f"SET TRANSACTION SNAPSHOT '{token}'")
        final.tables = {table: " ".join(session.row(statements.digest(table)))
                        for table, in session.ask(statements.TABLES)[0].rows}
        return final


def record_finals(load: Load, journal: Journal, gone: list[int]) -> None:
    """Digests are of one snapshot, since a session whose client has left may yet commit."""
    hosts = {node: host for node, host in enumerate(load.hosts) if node not in gone}
    in_turn = itertools.cycle(hosts.values())
    try:
        lsn = on_primary(list(hosts.values()), *statements.SEAL, cells.SEAL)
        exporter = retry(lambda: caught_up(next(in_turn), lsn))
        token = exporter.ask(clients.BEGIN_READ, "SELECT pg_export_snapshot()")[1].rows[0][0]
    except Failure as failure:
        journal.add(Incident(f"after the run, {failure}"))
        return
    with exporter:
        for node, host in hosts.items():
            try:
                journal.add(retry(lambda: read_final(host, node, lsn, token)))
            except Failure as failure:
                journal.add(Incident(f"after the run, node {node} gave no answer: {failure}"))
