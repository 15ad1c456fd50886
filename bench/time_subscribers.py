#!/usr/bin/python3
"""Time Baton and PostgreSQL as subscribers to one --engine: the first copy of the night's tables,
and then three backlogs of the night's writes, which each applies in turn. From PostgreSQL, the
manual's switch to Baton comes last, straight after all the writes that it can take.

    time_subscribers.py [options of run_night.py]

The subscribers have --replica-memory, --replicas and --replica-cores.
"""

import contextlib
import dataclasses
import os
import sys
import tempfile
import time
from pathlib import Path

import psutil
from driver import data
from driver.cluster import Cluster, value_of
from driver.main import local_baton
from driver.manual import ManualPage
from driver.options import Options, parse_options
from driver.pgbench import pgbench, read_logs, writer_arguments
from driver.postgres import local_postgres
from driver.processes import NIGHT, RunError, run
from psycopg.conninfo import make_conninfo

TOTALS = """SELECT concat_ws(' ', (SELECT sum(balance * (id % 1000)) FROM accounts),
              (SELECT sum(amount * (id % 1000)) FROM transfers), (SELECT sum(id) FROM holds))"""


def execute(cluster: Cluster, *arguments: str) -> None:
    run(cluster.psql(cluster.primary, *arguments), env=cluster.environment, cwd=NIGHT)


def cpu_seconds(cluster: Cluster) -> float:
    """Of the primary, with the processes that it has started."""
    parent, total = psutil.Process(cluster.primary.pid), 0.0
    for process in [*parent.children(), parent]:
        with contextlib.suppress(psutil.NoSuchProcess):
            total += sum(process.cpu_times()[:4])
    return total


def timed(publisher: Cluster, subscriber: Cluster, statement: str, is_done: str, units: int,
          unit: str) -> str:
    os.sync()
    sending = -cpu_seconds(publisher)
    began, cpu_before = time.monotonic(), cpu_seconds(subscriber)
    execute(subscriber, "-c", statement)
    with subscriber.connect(subscriber.primary) as session:
        while not value_of(session, is_done):
            time.sleep(0.02)
    seconds, cpu = time.monotonic() - began, cpu_seconds(subscriber) - cpu_before
    sending += cpu_seconds(publisher)
    data.wait_for_replicas(subscriber)
    return (f"{units:,} {unit} in {seconds:.2f} s: {units / seconds:,.0f} a second, "
            f"and {cpu / units * 1e6:.1f} µs of CPU each; the publisher used "
            f"{sending / seconds:.2f} cores")


def write_backlog(publisher: Cluster, options: Options, prefix: Path) -> int:
    """Payees are uniform, or else PostgreSQL makes only a small backlog in the time."""
    before = publisher.ask(publisher.primary, "SELECT txid_current()")
    arguments = writer_arguments(dataclasses.replace(options, skew="uniform"), 0)
    with pgbench(publisher, publisher.primary, prefix, arguments) as writers:
        if writers.process.wait() != 0:
            raise RunError(prefix.with_suffix(".err").read_text())
    execute(publisher, "-c", "INSERT INTO night_probe (beat) VALUES (0)")
    return int(publisher.ask(publisher.primary, "SELECT txid_current()") - before)


def conninfo_of(cluster: Cluster) -> str:
    return make_conninfo(cluster.primary.conninfo, user=cluster.login["PGUSER"],
                         dbname=cluster.login["PGDATABASE"], password=cluster.login["PGPASSWORD"])


def time_switch(old: Cluster, new: Cluster, options: Options, folder: Path) -> None:
    manual = ManualPage("subscriptions.md", options.build, folder, OLD=conninfo_of(old),
                        NEW=conninfo_of(new))
    *_, prepare, switch, _ = manual.steps
    execute(new, "-c", "ALTER SUBSCRIPTION baton RENAME TO move")
    manual.run(prepare)
    commits = write_backlog(old, options, folder / "last")
    manual.run(switch)
    execute(new, "-c", "INSERT INTO night_probe (beat) VALUES (0)")
    pause = time.time() - read_logs(list(folder.glob("last.[0-9]*"))).end.max() / 1e6
    print(f"after {commits / options.seconds:,.0f} commits a second, {pause:.2f} s passed between "
          "the last on PostgreSQL and the first on Baton")
    if new.ask(new.primary, TOTALS) != old.ask(old.primary, TOTALS):
        raise RunError("WRONG: the two differ after the switch")


def compare(publisher: Cluster, subscribers: dict[str, Cluster], options: Options,
            folder: Path) -> None:
    conninfo = conninfo_of(publisher)
    for name, each in subscribers.items():
        execute(each, "-f", "schema.sql", "-f", "indexes.sql", "-c", data.PROBE_TABLE,
                *(["-f", "postgresql.sql"] if name == "postgres" else []))
        print(name, "copied", timed(
            publisher, each,
            f"CREATE SUBSCRIPTION {name} CONNECTION '{conninfo}' PUBLICATION night",
            "SELECT bool_and(srsubstate IN ('f', 's', 'r')) FROM pg_subscription_rel",
            2 * options.accounts + data.HOLDS, "rows"), flush=True)
    for number in range(1, 4):
        for name, each in subscribers.items():
            execute(each, "-c", f"ALTER SUBSCRIPTION {name} DISABLE")
        commits = write_backlog(publisher, options, folder / "writers")
        for name, each in subscribers.items():
            print(name, "applied", timed(publisher, each, f"ALTER SUBSCRIPTION {name} ENABLE",
                                         f"SELECT count(*) = {number} FROM night_probe",
                                         commits, "transactions"), flush=True)
            if each.ask(each.primary, TOTALS) != publisher.ask(publisher.primary, TOTALS):
                raise RunError(f"WRONG: {name} differs from its publisher")


def main() -> None:
    options = parse_options([*sys.argv[1:], "--only=writes"])
    publishing = dataclasses.replace(options, replicas=0, pg_wal_level="logical")
    subscribing = dataclasses.replace(options, memory=options.replica_memory,
                                      primary_cores=options.replica_cores)
    moves_in = options.engine == "postgres"
    local_publisher = local_postgres if moves_in else local_baton
    with tempfile.TemporaryDirectory(prefix="subscribers-") as scratch:
        (folder := Path(scratch)).chmod(0o755)  # PostgreSQL may run as another user.
        with (local_publisher(publishing, folder / "old") as publisher,
              local_postgres(subscribing, folder / "postgres") as postgres,
              local_baton(subscribing, folder / "baton") as baton):
            data.load(publisher, options.accounts, most_streams=8, postgres=moves_in)
            execute(publisher, "-c", "CREATE PUBLICATION night FOR ALL TABLES")
            # Or it would wait up to 5 s to start each worker.
            execute(postgres, "-c", "ALTER SYSTEM SET wal_retrieve_retry_interval = '20ms'",
                    "-c", "SELECT pg_reload_conf()")
            compare(publisher, {"postgres": postgres, "baton": baton}, options, folder)
            execute(postgres, "-c", "DROP SUBSCRIPTION postgres")
            if moves_in:
                time_switch(publisher, baton, options, folder)


if __name__ == "__main__":
    main()
