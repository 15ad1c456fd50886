"""A cluster in three zones on this machine, with the night's data, payers and reports."""

import argparse
import base64
import contextlib
import hashlib
import hmac
import logging
import os
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import psutil
from driver import data
from driver.answers import check_every_node
from driver.baton import BatonUp
from driver.cluster import Node
from driver.numbered_payments import check_invoices
from driver.pgbench import Log, pgbench, read_logs, report_arguments
from driver.processes import RunError, format_cores, on_cores, run, started
from driver.slow_machine import SlowMachine

from .limits import CappedDisks
from .record import COMMITTED, IN_DOUBT, REQUEST, Record

Status = dict[str, Any]
ZONES = "abcabca"  # Of the voters and the other replicas. The last takes its log from a relay.
PATIENCE_SECONDS = 120
NUMBERS_FOR_A_CASE = 10**9


def wait_until(condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise RunError(f"gave up waiting until {what}")
        time.sleep(0.1)
    logging.info("waited %.1f s until %s", time.monotonic() - deadline + PATIENCE_SECONDS, what)


def resume(process: psutil.Process) -> None:
    with contextlib.suppress(psutil.NoSuchProcess):
        process.resume()


def quick_verifier(password: str) -> str:
    """With one round of hashing. Real clients share the usual 4,096 among many machines."""
    salt = os.urandom(16)
    salted = hashlib.pbkdf2_hmac("sha256", password.encode(), salt, 1)
    stored = hashlib.sha256(hmac.digest(salted, b"Client Key", "sha256")).digest()
    parts = salt, stored, hmac.digest(salted, b"Server Key", "sha256")
    return "SCRAM-SHA-256$1:{}${}:{}".format(*(base64.b64encode(part).decode() for part in parts))


class Payers:
    """Its records are there once the block of Lab.paying() has ended."""

    record: Record
    reports: Log

    def __init__(self, process: "subprocess.Popen[str]"):
        self.process = process

    def offer(self, rate: float, seconds: float = 0) -> None:
        print(rate, file=self.process.stdin, flush=True)
        time.sleep(seconds)


class Lab:
    def __init__(self, options: argparse.Namespace, folder: Path, cleanup: contextlib.ExitStack):
        self.options, self.folder, self.cleanup = options, folder, cleanup
        self.slow = SlowMachine(options.build, folder)
        self.first_number = 0
        cores = sorted(os.sched_getaffinity(0))
        self.client_cores = cores[-max(1, len(cores) // 4):]
        self.node_cores = cores[:-len(self.client_cores)]
        workers = max(2, len(cores) // 4)
        pages = ["--page-servers=3", "--page-copies=2"] if options.page_servers else []
        self.up = BatonUp(options.build / "baton", folder / "cluster", len(ZONES) - 1, [
            f"--memory={options.memory}", f"--primary-cores={format_cores(self.node_cores)}",
            f"--replica-cores={format_cores(self.node_cores)}", f"--replica-workers={workers}",
            *pages])
        self.disks = CappedDisks(folder, cleanup) if options.disk_reads else None
        self.start_in_zones(ZONES + "abc" * options.page_servers, workers)
        self.cluster = cluster = self.up.cluster()  # Its roles go stale, but not its addresses.
        data.load(cluster, options.accounts, most_streams=4)
        verifier = quick_verifier(cluster.login["PGPASSWORD"])
        with cluster.connect(cluster.primary) as session:
            session.execute(f"CREATE ROLE payer LOGIN PASSWORD '{verifier}'")
            session.execute("GRANT ALL ON accounts, transfers, holds TO payer")
        if self.disks:
            data.wait_for_replicas(cluster)
            for node in cluster.nodes:
                self.checkpoint(node)
            self.disks.cap(options.disk_reads, options.disk_megabytes)

    def start_in_zones(self, zones: str, workers: int) -> None:
        """Any node may come to lead, so all share the cores, and get the same number of workers."""
        self.up.start()
        self.up.stop()
        for number, zone in enumerate(zones):
            file = self.up.folder / f"node{number}.toml"
            rest = [line for line in file.read_text().splitlines()
                    if not line.startswith(("workers", "max_connections", "memory"))]
            memory = 3 <= number < len(ZONES) and self.options.replica_memory or self.options.memory
            file.write_text("\n".join([f"zone = '{zone}'", f"workers = {workers}",
                                       f"max_connections = {self.options.sessions + 1000}",
                                       f"memory = '{memory}'", *rest, ""]))
            if self.disks:
                self.disks.take_over(file.with_suffix(""))
        self.cleanup.callback(self.up.stop)
        with mock.patch.dict(os.environ, self.slow.environment):
            self.up.start()

    def with_role(self, role: str) -> list[Status]:
        return [node for node in self.up.status() if node["role"] == role]

    def primary(self) -> Status:
        return self.with_role("primary")[0]

    def baton(self, command: str) -> None:
        """Tries until it works, as an operator would while a voter catches up."""
        wait_until(lambda: subprocess.run([self.up.program, command, "--dir", self.up.folder],
                                          capture_output=True).returncode == 0, command)

    def checkpoint(self, node: Node) -> None:
        run(self.cluster.psql(node, "-c", "CHECKPOINT"), env=self.cluster.environment)
        logging.info("%s took a checkpoint", node)

    def end(self, node: Status, how: signal.Signals) -> None:
        process = psutil.Process(node["pid"])
        process.send_signal(how)
        with contextlib.suppress(psutil.NoSuchProcess):
            wait_until(lambda: process.status() == psutil.STATUS_ZOMBIE
                       and process.num_threads() == 1, f"{node['name']} has ended")

    def restart_cold(self, node: Status) -> None:
        """As if it had never used a page."""
        self.checkpoint(Node(node["host"], node["port"]))
        self.end(node, signal.SIGTERM)
        shutil.rmtree(self.up.folder / node["name"] / "hot_pages", ignore_errors=True)
        self.start(node)
        self.wait_until_all_serve()

    def start(self, node: Status, program: str = "baton") -> None:
        log = self.cleanup.enter_context((self.up.folder / f"{node['name']}.log").open("a"))
        command = [self.options.build / program, "serve", "--config",
                   self.up.folder / f"{node['name']}.toml"]
        self.cleanup.enter_context(started(on_cores(self.node_cores, command), stderr=log,
                                           env={**os.environ, **self.slow.environment}))

    @contextlib.contextmanager
    def frozen(self, nodes: list[Status]) -> Iterator[None]:
        with contextlib.ExitStack() as thaws:
            for node in nodes:
                process = psutil.Process(node["pid"])
                process.suspend()
                thaws.callback(resume, process)
            yield

    def wait_until_all_serve(self) -> None:
        wait_until(lambda: all(node["serving"] for node in self.up.status()), "every node serves")

    @contextlib.contextmanager
    def reporting(self) -> Iterator[None]:
        """On each node that began as a replica with no vote, and again whenever that ends them."""
        stop = threading.Event()

        def report(node: Node) -> None:
            arguments = [f"--rate={self.options.report_rate / 4}",
                         *report_arguments(self.options.accounts, 16, 1, 3600)]
            while not stop.wait(0.2):
                with pgbench(self.cluster, node, self.folder / "reports", arguments,
                             self.client_cores) as reports:
                    while reports.process.poll() is None and not stop.wait(0.2):
                        pass
                    reports.process.send_signal(signal.SIGALRM)  # As if its time were up.
                    reports.finish()

        with ThreadPoolExecutor(len(ZONES)) as pool:
            results = pool.map(report, self.cluster.nodes[3:])
            try:
                yield
            finally:
                stop.set()
            list(results)

    @contextlib.contextmanager
    def paying(self, sessions: int) -> Iterator[Payers]:
        """Afterwards checks every node against what they were told."""
        self.first_number += NUMBERS_FOR_A_CASE
        last_id = self.cluster.ask(self.up.cluster().primary, "SELECT max(id) FROM transfers")
        file = self.folder / "record"
        command = [self.options.build / "night_payers", file, *map(str, [
            self.options.accounts, self.first_number, sessions, max(1, len(self.client_cores) - 2)
        ]), *(f"{node.conninfo} user=payer" for node in self.cluster.nodes)]
        with started(on_cores(self.client_cores, command), stdin=subprocess.PIPE,
                     stdout=subprocess.PIPE, stderr=subprocess.DEVNULL,
                     env={**self.cluster.environment, "PGGSSENCMODE": "disable"}) as process:
            assert process.stdout is not None
            if process.stdout.readline() != "ready\n":
                raise RunError("the payers did not log in")
            logging.info("%d payers have logged in", sessions)
            payers = Payers(process)
            with self.reporting():
                yield payers
            process.communicate(timeout=PATIENCE_SECONDS)
        payers.record = Record(np.fromfile(file, REQUEST))
        logs = list(self.folder.glob("reports.[0-9]*"))
        payers.reports = read_logs(logs).succeeded()
        for each in file, *logs:
            each.unlink()
        self.check(payers.record, f"id > {last_id}")

    def check(self, record: Record, new_rows: str) -> None:
        logging.info("checking %s", record)
        self.wait_until_all_serve()
        cluster = self.up.cluster()
        data.wait_for_replicas(cluster)
        _, problems = check_invoices(cluster, new_rows, record.payments(COMMITTED),
                                     record.payments(IN_DOUBT))
        if problems := problems + check_every_node(cluster).problems:
            raise RunError("; ".join(problems))
