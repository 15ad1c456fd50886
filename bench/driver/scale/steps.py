"""The steps of run_scale.py. Each returns its figures, and raises RunError for a wrong answer."""

import contextlib
import dataclasses
import os
import shutil
import subprocess
import tempfile
import time
from argparse import Namespace
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import psycopg

from .. import answers, data
from ..clients import connected_client
from ..cluster import Cluster, Node
from ..figures import MICRO, lag_figures, report_figures, write_figures
from ..pgbench import PAY, pgbench, read_logs, report_arguments
from ..processes import NIGHT, ROOT, RunError, run
from .deployment import Deployment

Figures = dict[str, Any]

WINDOW_SECONDS = 10


def serve(deployment: Deployment, options: Namespace) -> Figures:
    if deployment.me == deployment.voters[-1]:
        with (deployment.folder / "etcd.log").open("a") as log:
            subprocess.Popen(deployment.etcd_command(), stdout=log, stderr=log)
    command = deployment.node_command(options.memory)
    os.execv(command[0], [str(word) for word in command])


def join(deployment: Deployment, options: Namespace) -> Figures:
    """The node goes on running. With a folder that it has used before, this times recovery."""
    cluster, start = deployment.cluster(), time.monotonic()
    with (deployment.folder / "node.log").open("a") as log:
        node = subprocess.Popen(deployment.node_command(options.memory), stdout=log, stderr=log)
    while node.poll() is None:
        with contextlib.suppress(psycopg.OperationalError):
            cluster.ask(Node(deployment.me, deployment.port),
                        f"SELECT balance FROM accounts WHERE id = {options.accounts // 3}")
            return {"seconds": time.monotonic() - start}
        time.sleep(0.02)
    raise RunError("the node ended")


def load(deployment: Deployment, options: Namespace) -> Figures:
    cluster = deployment.find_primary()
    machine, machines = deployment.replicas.index(deployment.me), len(deployment.replicas)
    if machine == 0:
        run(cluster.psql(cluster.primary, "-1", "-f", NIGHT / "schema.sql"),
            env=cluster.environment)
        data.load_part(cluster, "holds", options.accounts, "1/1")
    while not cluster.ask(cluster.primary, "SELECT count(*) FROM pg_class WHERE relname = 'holds'"):
        time.sleep(0.1)
    streams = machines * options.sessions
    count = -(-options.accounts // (data.MOST_ROWS_IN_PART * streams)) * streams
    parts = [(table, f"{number + 1}/{count}") for table in ("accounts", "transfers")
             for number in range(machine, count, machines)]
    start, position = time.monotonic(), data.log_position(cluster, cluster.primary)
    with ThreadPoolExecutor(options.sessions) as pool:
        list(pool.map(lambda part: data.load_part(cluster, part[0], options.accounts, part[1]),
                      parts))
    return {"seconds": time.monotonic() - start,
            "log_bytes": data.log_position(cluster, cluster.primary) - position}


def index(deployment: Deployment, _: Namespace) -> Figures:
    cluster, start = deployment.find_primary(), time.monotonic()
    run(cluster.psql(cluster.primary, "-f", NIGHT / "indexes.sql"), env=cluster.environment)
    return {"seconds": time.monotonic() - start, "page_bytes": data.stored_bytes(cluster)}


def count_new_transfers(cluster: Cluster, accounts: int) -> int:
    return int(cluster.ask(cluster.primary,
                           f"SELECT count(*) FROM transfers WHERE id > {accounts}"))


def pay(deployment: Deployment, options: Namespace) -> Figures:
    """Each time that the primary is lost, every session may have one payment in doubt."""
    before = count_new_transfers(deployment.find_primary(), options.accounts)
    end, runs = time.monotonic() + options.seconds, 0
    with tempfile.TemporaryDirectory(dir=deployment.folder) as logs:
        while (left := round(end - time.monotonic())) > 0:
            cluster = deployment.find_primary()
            arguments = [f"--define=accounts={options.accounts}", f"--client={options.sessions}",
                         "--jobs=2", f"--time={left}", "--file=pipelined/pay.sql@80",
                         "--file=pipelined/hold.sql@10", "--file=pipelined/settle.sql@10",
                         *([f"--rate={options.rate}"] if options.rate else [])]
            with pgbench(cluster, cluster.primary, Path(logs) / f"pay{runs}", arguments) as writers:
                writers.process.wait()
            runs += 1
        log = read_logs(sorted(Path(logs).glob("pay*.[0-9]*")))
    acknowledged = log.succeeded().count(PAY)
    found = count_new_transfers(deployment.find_primary(), options.accounts) - before
    if not acknowledged <= found <= acknowledged + (runs - 1) * options.sessions:
        raise RunError(f"{acknowledged} payments were acknowledged, and {found} are there")
    writes = write_figures(log, options.rate, options.seconds, WINDOW_SECONDS)
    return {**dataclasses.asdict(writes), "restarts": runs - 1, "transfers_found": found}


def report(deployment: Deployment, options: Namespace) -> Figures:
    arguments = report_arguments(options.accounts, options.sessions, 1, options.seconds)
    with (tempfile.TemporaryDirectory(dir=deployment.folder) as logs,
          pgbench(deployment.cluster(), Node(deployment.me, deployment.port),
                  Path(logs) / "reports", arguments) as readers):
        readers.process.wait()
        complaint, log = readers.finish(), read_logs(readers.log_files())
    if not len(log):
        raise RunError(f"no report was answered: {complaint}")
    start = int((log.end - log.latency).min()) / MICRO
    return {**dataclasses.asdict(report_figures(log, start, start + options.seconds)),
            "complaint": complaint}


def lag(deployment: Deployment, options: Namespace) -> Figures:
    cluster = deployment.find_primary()
    with cluster.connect(cluster.primary) as session:
        session.execute("DROP TABLE IF EXISTS night_probe; " + data.PROBE_TABLE)
    data.wait_for_replicas(cluster)
    with connected_client(ROOT / "build" / "night_lag", cluster, {
            "primary": cluster.primary.conninfo,
            "replicas": [node.conninfo for node in cluster.replicas]}) as probe:
        probe.tell()
        time.sleep(options.seconds)
        probe.tell()
        lags = zip(deployment.replicas, probe.answer()["lags_ms"])
    return dataclasses.asdict(lag_figures(dict(lags)))


def dump(deployment: Deployment, options: Namespace) -> Figures:
    folder, leader = deployment.folder / "dump", deployment.replicas[0]
    shutil.rmtree(folder, ignore_errors=True)
    address = f"{leader}:{deployment.port + 4}"
    part = (["--listen", address, "--machines", str(len(deployment.replicas))]
            if deployment.me == leader else ["--join", address])
    sources = f"host={','.join(deployment.replicas)} port={deployment.port}"
    environment = {**deployment.cluster().environment,
                   "BATON_DUMP_SECRET": deployment.secret("dump")}
    start = time.monotonic()
    dumped = run([deployment.program, "dump", "-d", sources, "-j", str(options.sessions),
                  "-f", folder, *part], env=environment)
    middle = time.monotonic()
    checked = run([deployment.program, "restore", "--check", "--share", "-f", folder])
    return {"seconds": middle - start, "verify_seconds": time.monotonic() - middle,
            "dumped": dumped.strip(), "verified": checked.strip()}


def check(deployment: Deployment, options: Namespace) -> Figures:
    cluster, start = deployment.cluster(), time.monotonic()
    if options.in_ranges:
        answer = answers.check_in_ranges(deployment.find_primary(), options.accounts)
        if answer.problems:
            raise RunError("; ".join(answer.problems))
    else:
        with cluster.connect(cluster.replicas[0]) as session:
            rows = session.execute((NIGHT / "check.sql").read_text()).fetchall()
        if any(violations for _, violations in rows):
            raise RunError(f"check.sql gives {rows}")
    return {"seconds": time.monotonic() - start}


ALL: dict[str, Callable[[Deployment, Namespace], Figures]] = {
    step.__name__: step for step in (serve, load, index, pay, report, lag, dump, check, join)}
