"""Each case takes a whole cluster, leaves it whole, and returns a line of the table."""

import contextlib
import math
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import ContextManager

import numpy as np
import psutil
import psycopg
from driver.cluster import Node, value_of
from driver.processes import RunError

from .lab import Lab, Status, wait_until
from .limits import losing_packets, short_of_cpu

WARM_UP_SECONDS = 6
CAPACITY_SECONDS = 5
FEW_SESSIONS = 512
SICK_SECONDS = 16
BACKFILL = 1_500_000  # Rows.


@dataclass
class Timing:
    start: float = field(default_factory=time.monotonic)
    remark: str = ""
    figures: str = ""
    starts_at_gap: bool = False  # For a fault that comes some time after it is asked for.

    def __str__(self) -> str:
        return f"{self.figures:<{len(HEADING)}}  {self.remark}"


HEADING = "".join(f"{name:>10}"
                  for name in ("p99, ms", "gap, s", "rate back", "p99 back", "last p99", "reports",
                               "their p99"))


@contextlib.contextmanager
def timed(lab: Lab, sessions: int = FEW_SESSIONS) -> Iterator[Timing]:
    """The block is the fault and what follows it. p99 is back once it is within its target, or
    within half as much again as it was before."""
    rate = lab.options.rate
    with lab.paying(sessions) as payers:
        payers.offer(rate, lab.options.load_seconds)
        timing = Timing()
        yield timing
        start, end = timing.start, time.monotonic()
        last_from = (time.time() - 3) * 1e6
    record = payers.record
    ends = payers.reports.end
    reports = payers.reports.where((ends >= last_from) & (ends < last_from + 3e6))
    reports_p99 = float(np.quantile(reports.latency, 0.99)) if len(reports) else math.inf
    before = record.p99(start - 3, start)
    if timing.starts_at_gap:
        start = record.start_of_longest_gap(start, end)
    target = max(lab.options.p99_ms / 1000, 1.5 * before)
    timing.figures = (f"{before * 1000:10.1f}{record.longest_gap(start, end):10.2f}"
                      f"{record.seconds_until_rate(0.9 * rate, start, end):10.2f}"
                      f"{record.seconds_until_p99(target, start, end):10.2f}"
                      f"{record.p99(end - 3, end) * 1000:10.1f}"
                      f"{len(reports) / 3:10,.0f}{reports_p99 / 1000:10.1f}")


def address(node: Status) -> Node:
    return Node(node["host"], node["port"])


def seconds_for(work: Callable[[], object]) -> float:
    start = time.monotonic()
    work()
    return time.monotonic() - start


def act_as_operator(lab: Lab, primary: Status) -> None:
    """Logs in, lists the sessions, and has one statement timed out and one cancelled."""
    with lab.cluster.connect(address(primary)) as session:
        session.execute("SELECT count(*) FROM pg_stat_activity")
        threading.Timer(0.5, session.cancel).start()
        for statement in "", "SET statement_timeout = 100; ":
            with contextlib.suppress(psycopg.errors.QueryCanceled):
                session.execute(f"{statement}SELECT pg_sleep(20)")
                raise RunError("a statement was not cancelled")


def busy_cores(node: Status, seconds: float) -> float:
    return float(psutil.Process(node["pid"]).cpu_percent(seconds)) / 100


def measure_capacity(lab: Lab) -> float:
    with lab.paying(FEW_SESSIONS) as payers:
        payers.offer(-1, 2 + CAPACITY_SECONDS)
        end = time.monotonic()
    return payers.record.rate(end - CAPACITY_SECONDS, end)


def overload(lab: Lab) -> Timing:
    """The capacity changes as the data grows, so it is measured before and after."""
    primary, capacity = lab.primary(), measure_capacity(lab)
    with lab.paying(lab.options.sessions) as payers:
        payers.offer(2 * capacity, 3)
        start = time.monotonic()
        operator = seconds_for(lambda: act_as_operator(lab, primary)) - 0.6
        cores = busy_cores(primary, lab.options.overload_seconds)
        end = time.monotonic()
        blocked = lab.cluster.ask(address(primary), "SELECT count(*) FROM pg_stat_activity "
                                                    "WHERE wait_event_type = 'Lock'")
    rate, later = payers.record.rate(start, end), measure_capacity(lab)
    return Timing(
        figures=f"{payers.record.p99(start, end) * 1000:10.0f}"
                f"{payers.record.longest_gap(start, end):10.2f}",
        remark=f"{rate:,.0f} a second on {cores:.1f} cores, {rate / capacity:.0%} of "
               f"{capacity:,.0f} before and {rate / later:.0%} of {later:,.0f} after; "
               f"{blocked} waited for a lock, and the operator {operator:.1f} s; "
               f"{lab.primary()['epoch'] - primary['epoch']} handovers")


def stall(lab: Lab) -> Timing:
    with (lab.cluster.connect(address(lab.primary())) as session,
          timed(lab, lab.options.sessions) as timing):
        session.execute("SELECT FROM accounts WHERE id = 1 FOR UPDATE; SELECT pg_sleep(1)")
        time.sleep(10)
    return timing


def failover(lab: Lab) -> Timing:
    primary = lab.primary()
    with timed(lab, lab.options.sessions) as timing:
        lab.end(primary, signal.SIGKILL)
        lab.start(primary)
        time.sleep(12)
    return timing


def fill_cache(lab: Lab, node: Status) -> None:
    """As the day's payments would have, but sooner."""
    lab.cluster.ask(address(node), "SELECT sum((SELECT balance FROM accounts WHERE id = n)) "
                                   f"FROM generate_series(1, {lab.options.accounts}, 16) n")


def cool_voters(lab: Lab) -> None:
    fill_cache(lab, lab.primary())
    for voter in lab.with_role("sync"):
        lab.restart_cold(voter)


def cold_failover(lab: Lab) -> Timing:
    """The voters have been restarted, and run no reports."""
    cool_voters(lab)
    primary = lab.primary()
    with timed(lab) as timing:
        lab.end(primary, signal.SIGKILL)
        lab.start(primary)
        time.sleep(lab.options.recovery_seconds)
    return timing


def cold_switchover(lab: Lab) -> Timing:
    cool_voters(lab)
    with timed(lab) as timing:
        timing.starts_at_gap = True
        timing.remark = f"the command took {seconds_for(lambda: lab.baton('switchover')):.1f} s"
        time.sleep(lab.options.recovery_seconds)
    return timing


def power_cut(lab: Lab) -> Timing:
    """Nodes bypass the kernel's cache, so killing them all loses as much. etcd stays up."""
    nodes = lab.up.status()
    with timed(lab) as timing:
        with lab.frozen(nodes):
            for node in nodes:
                lab.end(node, signal.SIGKILL)
        for node in nodes:
            lab.start(node)
        lab.wait_until_all_serve()
        time.sleep(lab.options.recovery_seconds)
    return timing


def cancel(lab: Lab) -> Timing:
    """A payment waits for the first row of a backfill, which is then cancelled."""
    def pay() -> float:
        payer.execute("UPDATE backfilled SET balance = balance + 1 WHERE id = 1")
        return time.monotonic()

    def cancel_job() -> None:
        timing.start = time.monotonic()
        job.cancel()

    primary = address(lab.primary())
    with lab.cluster.connect(primary) as job, lab.cluster.connect(primary) as payer:
        job.execute(f"""CREATE TABLE backfilled (id bigint PRIMARY KEY, balance bigint, ref text);
            INSERT INTO backfilled SELECT n, 0, md5(n::text) FROM generate_series(1, {BACKFILL}) n;
            CREATE INDEX ON backfilled (ref)""")
        with timed(lab) as timing, ThreadPoolExecutor() as pool:
            job.execute("BEGIN; UPDATE backfilled SET ref = md5(ref) WHERE id = 1")
            paid = pool.submit(pay)
            threading.Timer(6, cancel_job).start()
            with contextlib.suppress(psycopg.errors.QueryCanceled):
                job.execute("UPDATE backfilled SET ref = md5(ref); SELECT pg_sleep(60)")
            job.execute("ROLLBACK")
            timing.remark = (f"the job waited {(time.monotonic() - timing.start) * 1000:.0f} ms, "
                             f"and the payment {(paid.result() - timing.start) * 1000:.0f} ms")
            time.sleep(5)
        job.execute("DROP TABLE backfilled")
    return timing


def sick(fault: Callable[[int], ContextManager[None]]) -> Callable[[Lab], Timing]:
    """The fault takes the primary's process ID."""
    def case(lab: Lab) -> Timing:
        victim, voters = lab.primary(), lab.with_role("sync")
        with timed(lab) as timing, fault(victim["pid"]):
            end, timing.remark = timing.start + SICK_SECONDS, "no handover"
            while time.monotonic() < end and all(answers_as_replica(lab, each) for each in voters):
                time.sleep(0.1)
            if time.monotonic() < end:
                timing.remark = f"it handed over after {time.monotonic() - timing.start:.1f} s"
                time.sleep(6)
        timing.remark += f"; {lab.primary()['epoch'] - victim['epoch']} in all"
        return timing
    return case


def answers_as_replica(lab: Lab, node: Status) -> bool:
    with contextlib.suppress(psycopg.OperationalError):
        return bool(lab.cluster.ask(address(node), "SELECT pg_is_in_recovery()"))
    return False


def pause(lab: Lab) -> Timing:
    primary = lab.primary()
    with timed(lab) as timing:
        with lab.frozen([primary]):
            time.sleep(4)
        took = seconds_for(lambda: wait_until(lambda: answers_as_replica(lab, primary), "it is up"))
        timing.remark = f"it answered as a replica {took:.1f} s after waking"
        time.sleep(6)
    return timing


def slow(role: str, disk: bool = False, link: bool = False) -> Callable[[Lab], Timing]:
    def case(lab: Lab) -> Timing:
        victim, delay = lab.with_role(role)[0], lab.options.slow_ms
        with timed(lab) as timing:
            lab.slow.slow_down(victim, disk * delay, link * delay)
            time.sleep(19 if role == "primary" else 8)
            lab.slow.slow_down(victim)
        timing.remark = f"{lab.primary()['epoch'] - victim['epoch']} handovers"
        return timing
    return case


def slow_relay(lab: Lab) -> Timing:
    replicas = {node["name"]: node for node in lab.with_role("replica")}
    leaf = next(node for node in replicas.values() if node["upstream"] in replicas)
    relay = replicas[leaf["upstream"]]
    with (lab.cluster.connect(address(lab.primary())) as primary,
          lab.cluster.connect(address(leaf)) as reader, timed(lab) as timing):
        lab.slow.slow_down(relay, link_ms=100)
        lagged = 0.0
        while time.monotonic() < timing.start + 15:
            position = value_of(primary, "SELECT pg_current_wal_lsn()")
            if seconds_for(lambda: reader.execute(f"WAIT FOR LSN '{position}'")) > 0.1:
                lagged = time.monotonic() - timing.start
            time.sleep(0.05)
        lab.slow.slow_down(relay)
        timing.remark = f"its child lagged until {lagged:.1f} s"
    return timing


def lost_pages(lab: Lab) -> Timing:
    """A page server comes back with an empty disk, while the writers go as fast as they can."""
    def count_shards() -> int:
        return sum(len(node["shards"]) for node in lab.with_role("pages") if node["serving"])

    victim, shards = lab.with_role("pages")[0], count_shards()
    for node in lab.cluster.nodes[:3]:  # Or it would replay the log from its start.
        lab.checkpoint(node)
    with lab.paying(FEW_SESSIONS) as payers:
        payers.offer(-1, lab.options.load_seconds + WARM_UP_SECONDS)
        start = time.monotonic()
        lab.end(victim, signal.SIGKILL)
        (lab.up.folder / victim["name"]).rename(lab.folder / f"lost-{start}")
        lab.start(victim)
        wait_until(lambda: count_shards() >= shards, "the shards are rebuilt")
        end = time.monotonic()
    record = payers.record
    before, during = record.rate(start - WARM_UP_SECONDS, start), record.rate(start, end)
    return Timing(
        figures=f"{record.p99(start - 3, start) * 1000:10.1f}"
                f"{record.longest_gap(start, end):10.2f}",
        remark=f"{during / before:.0%} of {before:,.0f} a second for the {end - start:.0f} s of "
               f"rebuilding, at a p99 of {record.p99(start, end) * 1000:.1f} ms")


def rebuilt_pages(lab: Lab) -> Timing:
    """A page server is lost, and the others rebuild its shards under the usual load."""
    def count_shards() -> int:
        return sum(len(node["shards"]) for node in lab.with_role("pages"))

    victim, shards = lab.with_role("pages")[0], count_shards()
    with lab.paying(FEW_SESSIONS) as payers:
        payers.offer(lab.options.rate, lab.options.load_seconds)
        lost = time.monotonic()
        lab.end(victim, signal.SIGKILL)
        wait_until(lambda: any(node["shards_to_copy"] for node in lab.with_role("pages")),
                   "the rebuilding begins")
        start = time.monotonic()
        wait_until(lambda: count_shards() >= shards, "the shards are rebuilt")
        end = time.monotonic()
        lab.start(victim)
    record = payers.record
    return Timing(
        figures=f"{record.p99(lost - 3, lost) * 1000:10.1f}{record.longest_gap(start, end):10.2f}",
        remark=f"p99 was {record.p99(start - 4, start - 1) * 1000:.1f} ms just before, and "
               f"{record.p99(start, end) * 1000:.1f} ms in the {end - start:.0f} s of rebuilding")


def lost_zone(role: str) -> Callable[[Lab], Timing]:
    """That of a node with this role. Its machines all fall silent."""
    def case(lab: Lab) -> Timing:
        zone = lab.with_role(role)[0]["zone"]
        nodes = [node for node in lab.up.status() if node["zone"] == zone]
        with timed(lab) as timing, lab.frozen(nodes):
            time.sleep(9)
        return timing
    return case


def upgrade(lab: Lab) -> Timing:
    """Up, back and up again, as docs/upgrades.md says. Then the version is raised."""
    with timed(lab) as timing:
        for program in "baton-next", "baton", "baton-next":
            for node in sorted(lab.up.status(), key=lambda node: bool(node["role"] == "primary")):
                if node["role"] != "pages":
                    lab.checkpoint(address(node))
                if node["name"] == lab.primary()["name"]:
                    lab.baton("switchover")
                lab.end(node, signal.SIGTERM)
                lab.start(node, program)
                lab.wait_until_all_serve()
        lab.baton("raise-version")
        timing.remark = f"three rounds and the raise took {time.monotonic() - timing.start:.0f} s"
        time.sleep(4)
    return timing


CASES = {"overload": overload, "stall": stall, "failover": failover, "pause": pause,
         "slow-disk": slow("primary", disk=True), "slow-link": slow("primary", link=True),
         "slow-voter": slow("sync", disk=True, link=True), "slow-relay": slow_relay,
         "slow-pages": slow("pages", disk=True, link=True), "lost-pages": lost_pages,
         "lost-zone": lost_zone("primary"), "other-zone": lost_zone("sync"), "upgrade": upgrade,
         "cold-failover": cold_failover, "cold-switchover": cold_switchover,
         "cancel": cancel, "power-cut": power_cut, "rebuilt-pages": rebuilt_pages,
         "lossy-link": sick(lambda pid: losing_packets(pid, 5)),
         "short-cpu": sick(lambda pid: short_of_cpu(pid, 0.15))}
NEED_ROOT = "lossy-link", "short-cpu"
