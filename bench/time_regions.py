#!/usr/bin/python3
"""Time a standby region under the night's writes: what it costs the primary, how far it lags, and
how long writes pause in a switch there and back, and in a forced promotion.

It needs root, and `cmake --build build --target delay_line`. Each region gets a network of its own,
and only what passes between the two is delayed. The clients are near both.
"""

import argparse
import contextlib
import ctypes
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import psycopg
from driver import data
from driver.cluster import Cluster, Node, value_of
from driver.pgbench import pgbench, read_logs
from driver.processes import ROOT, RunError, run, started

CLONE_NEWNET = 0x40000000
PORT = 5432


def configure(launcher: list[str], *commands: str) -> None:
    run([*launcher, "ip", "-batch", "-"], input="\n".join(commands))


class Region:
    def __init__(self, number: int, folder: Path, options: argparse.Namespace,
                 cleanup: contextlib.ExitStack):
        self.folder, self.options, self.cleanup = folder / f"region{number}", options, cleanup
        self.hosts = [f"10.{number}.0.{10 + node}" for node in range(3)]
        self.processes: list[subprocess.Popen[str]] = []
        holder = cleanup.enter_context(started(
            ["unshare", "--net", "sh", "-c", "echo; exec sleep 1d"], stdout=subprocess.PIPE))
        assert holder.stdout is not None
        holder.stdout.readline()
        self.launcher = ["nsenter", f"--target={holder.pid}", "--net"]
        link = f"region{number}"
        configure([], f"link add {link} type veth peer name eth0 netns {holder.pid}",
                  f"address add 10.{number}.0.1/24 dev {link}", f"link set {link} up",
                  f"rule add preference 1 iif {link} to 10.{3 - number}.0.10/29 lookup 100")
        configure(self.launcher, "link set lo up", "link set eth0 up",
                  *(f"address add {host}/24 dev eth0" for host in self.hosts),
                  f"route add default via 10.{number}.0.1")

    def start(self, *options: str | Path) -> None:
        run([self.options.program, "init", "--dir", self.folder, f"--name={self.folder.name}",
             f"--memory={self.options.memory}", "--data-dir=data", *options,
             *(f"db{node}={host}" for node, host in enumerate(self.hosts))])
        log = self.cleanup.enter_context((self.folder / "all.log").open("w"))
        for node in range(3):
            own = self.folder / f"db{node}"
            text = (own / "etcd/etcd.env").read_text()
            for place in ("/etc/etcd", "/var/lib/etcd"):
                text = text.replace(place, str(own / "etcd"))
            settings = own / "baton/baton.toml"
            settings.write_text(settings.read_text().replace(
                "workers = 0", f"workers = {self.options.workers}"))
            for command in (["env", *text.split(), "etcd"],
                            [self.options.program, "serve", "--config", settings]):
                self.processes.append(self.cleanup.enter_context(
                    started([*self.launcher, *command], stdout=log, stderr=log)))

    def login(self) -> dict[str, str]:
        lines = (self.folder / "env").read_text().splitlines()
        found = dict(line.removeprefix("export ").split("=", 1) for line in lines)
        return {name: found[name] for name in ("PGUSER", "PGDATABASE", "PGPASSWORD")}

    def once_open(self, is_standby: bool = False) -> Cluster:
        nodes = [Node(host, PORT) for host in self.hosts]
        cluster = Cluster(nodes[0], [], self.login())
        for _ in range(3000):
            with contextlib.suppress(psycopg.OperationalError):
                nodes.sort(key=lambda node: bool(cluster.ask(node, "SELECT pg_is_in_recovery()")))
                if is_standby or not cluster.ask(nodes[0], "SELECT pg_is_in_recovery()"):
                    return Cluster(nodes[0], nodes[1:], cluster.login)
            time.sleep(0.1)
        raise RunError((self.folder / "all.log").read_text()[-2000:])

    def promote(self, *options: str) -> None:
        run([*self.launcher, self.options.program, "promote", *options, "--config",
             self.folder / "db0/baton/baton.toml"])


@contextlib.contextmanager
def writers(cluster: Cluster, options: argparse.Namespace, rate: int,
            is_timed: bool = True) -> Iterator[list[float]]:
    """Afterwards the list has their rate, and their p99 in ms, after the first two seconds."""
    seconds = options.seconds if is_timed else 3600
    figures: list[float] = []
    with tempfile.TemporaryDirectory() as scratch, pgbench(
            cluster, cluster.primary, Path(scratch, "w"),
            [f"-Daccounts={options.accounts}", f"-c{options.writers}", "-j8", f"-T{seconds}",
             *([f"-R{rate}"] if rate else []), "-fpipelined/pay.sql@80", "-fpipelined/hold.sql@10",
             "-fpipelined/settle.sql@10"]) as running:
        yield figures
        if is_timed:
            if complaint := running.finish():
                raise RunError(complaint)
            log = read_logs(running.log_files()).succeeded()
            log = log.where(log.end > log.end.min() + 2_000_000)
            figures += [len(log) / np.ptp(log.end) * 1e6, np.percentile(log.latency, 99) / 1e3]


def lags(cluster: Cluster, standby: Cluster, seconds: float) -> list[float]:
    """From a commit's acknowledgement until every node of the standby shows it, in ms."""
    found = []
    with contextlib.ExitStack() as stack:
        writer, *readers = (stack.enter_context(cluster.connect(node))
                            for node in [cluster.primary, *standby.nodes])
        end = time.monotonic() + seconds
        while (now := time.monotonic()) < end:
            position = value_of(writer, "SELECT pg_current_wal_lsn()::text")
            for reader in readers:
                reader.execute(f"WAIT FOR LSN '{position}'")
            found.append((time.monotonic() - now) * 1e3)
    return found


@contextlib.contextmanager
def longest_pause(regions: list[Region]) -> Iterator[list[float]]:
    """Afterwards the list has the most seconds between two commits of a client of both."""
    commits, stopping, login = [time.monotonic()], threading.Event(), regions[0].login()

    def keep_writing(host: str) -> None:
        while not stopping.wait(0.01):
            with contextlib.suppress(psycopg.Error), psycopg.connect(
                    host=host, user=login["PGUSER"], dbname=login["PGDATABASE"], autocommit=True,
                    password=login["PGPASSWORD"], connect_timeout=2) as session:
                while not stopping.wait(0.01):
                    with contextlib.suppress(psycopg.errors.ReadOnlySqlTransaction):
                        session.execute("INSERT INTO pulse DEFAULT VALUES")
                        commits.append(time.monotonic())
    threads = [threading.Thread(target=keep_writing, args=[host], daemon=True)
               for region in regions for host in region.hosts]
    for thread in threads:
        thread.start()
    figure: list[float] = []
    yield figure
    time.sleep(0.5)
    stopping.set()
    figure.append(float(np.diff(sorted([*commits, time.monotonic()])).max()))


def time_load(name: str, cluster: Cluster, options: argparse.Namespace,
              standby: Cluster | None = None) -> None:
    with writers(cluster, options, options.rate) as steady:
        time.sleep(2)
        lag = lags(cluster, standby, options.seconds - 2) if standby else []
    with writers(cluster, options, 0) as most:
        pass
    print(f"{name}: p99 {steady[1]:.2f} ms at {steady[0]:.0f}/s; at most {most[0]:.0f}/s"
          + (f"; lag {np.median(lag):.0f} ms, p99 {np.percentile(lag, 99):.0f}" if lag else ""),
          flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--program", type=Path, default=ROOT / "build" / "baton")
    parser.add_argument("--round-trip-ms", type=int, default=70)
    parser.add_argument("--accounts", type=int, default=1_000_000)
    parser.add_argument("--rate", type=int, default=40_000)
    parser.add_argument("--seconds", type=int, default=20, help="of each load")
    parser.add_argument("--writers", type=int, default=256)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--memory", default="4GB")
    parser.add_argument("--alone", action="store_true", help="with no standby, to compare")
    options = parser.parse_args()
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise SystemExit("it needs root")
    configure([], "link set lo up", "tuntap add far mode tun", "link set far txqueuelen 30000 up",
              "route add default dev far table 100")
    for setting, value in [("ip_forward", 1), ("conf/all/rp_filter", 0), ("conf/far/rp_filter", 0)]:
        Path("/proc/sys/net/ipv4", setting).write_text(str(value))
    with contextlib.ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        line = cleanup.enter_context(started(
            [options.program.with_name("delay_line"), "far", str(options.round_trip_ms * 500)]))
        os.setpriority(os.PRIO_PROCESS, line.pid, -20)
        east, west = regions = [Region(number, folder, options, cleanup) for number in (1, 2)]
        east.start()
        cluster = east.once_open()
        if not options.alone:
            west.start("--standby-of", east.folder)
        data.load(cluster, options.accounts, most_streams=4)
        run(cluster.psql(cluster.primary, "-c", "CREATE TABLE pulse ()"), env=cluster.environment)
        if options.alone:
            time_load("alone", cluster, options)
            return 0
        standby = west.once_open(is_standby=True)
        lags(cluster, standby, 0.1)
        time_load("with a standby", cluster, options, standby)
        for name, old, new in [("there", east, west), ("back", west, east)]:
            with (writers(old.once_open(), options, options.rate, is_timed=False),
                  longest_pause(regions) as gap):
                time.sleep(2)
                new.promote()
            print(f"a switch {name} pauses writes for {gap[0]:.2f} s", flush=True)
        west.once_open(is_standby=True)
        with (writers(east.once_open(), options, options.rate, is_timed=False),
              longest_pause(regions) as gap):
            time.sleep(3)
            configure([], "route replace blackhole default table 100")
            for process in east.processes:
                process.kill()
            west.promote("--force")
        print(f"a forced promotion takes writes after {gap[0]:.2f} s")
    return 0


if __name__ == "__main__":
    sys.exit(main())
