"""Judging a run against the targets in bench/README.md, and printing it."""

import platform
import re
from pathlib import Path

import psutil

from .breakdown import longest
from .figures import START_UP_SECONDS, Window
from .night import Outcome
from .options import FULL, Options
from .processes import format_cores
from .usage import Costs
from .waits import LONG_SECONDS, NodeWaits

SETTLED = f"without the first {START_UP_SECONDS} s"


def targets(outcome: Outcome) -> dict[str, bool]:
    """Whether each target held, for the parts that ran."""
    held = {}
    if (writes := outcome.writes) and writes.offered:
        held["99% of the offered transactions commit"] = writes.per_second >= 0.99 * writes.offered
        held[f"p99 at most {outcome.p99_target_ms:g} ms in every minute"] = (
            max(writes.settled_p99_ms) <= outcome.p99_target_ms)
    if reports := outcome.reports:
        held["at least 20,000 reports a second"] = reports.per_second >= 20_000
        held["reports' p99 at most 500 ms"] = reports.p99_ms <= 500
        held["no report cancelled"] = reports.cancelled == 0
    if outcome.settled_lag:
        held["replica lag's p99 at most 50 ms"] = outcome.settled_lag.p99_ms <= 50
    if outcome.dump:
        held["dump of at least 500 MB/s"] = outcome.dump.mb_per_second >= 500
    if writes and outcome.purge:
        held["old transfers go 1.25 times as fast as new ones come"] = (
            outcome.purge.per_second >= 1.25 * writes.payments / writes.seconds)
    return held


def departures(options: Options, rate: int) -> list[str]:
    """The ways in which this is less than the headline night."""
    found = [f"{getattr(options, key):,} {key.replace('_', ' ')}"
             for key in ("accounts", "replicas", "sessions", "dump_workers")
             if getattr(options, key) < FULL[key]]
    conditions = {
        f"{options.seconds} s": options.seconds < (1800 if options.primary else 120),
        "no offered rate": not rate or not options.clients,
        f"{options.report_rate:,} reports a second": bool(options.report_rate),
        options.form: options.form != "pipelined",
        options.skew: options.skew != "zipfian",
        "a primary on more than 8 cores": not options.primary and len(options.primary_cores) > 8,
    }
    return found + [name for name, departs in conditions.items() if departs]


def hardware() -> str:
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    return (f"{model[1] if model else platform.machine()}, {psutil.cpu_count()} cores, "
            f"{psutil.virtual_memory().total / 2**30:.0f} GiB")


def placement(options: Options) -> str:
    clients = (f"writers on cores {format_cores(options.writer_cores)} and other clients on "
               f"{format_cores(options.client_cores)}")
    if options.primary:
        return (f"{clients} of {platform.node()}, primary at {options.primary}, replicas at "
                f"{', '.join(map(str, options.replica)) or 'none'}")
    return (f"one machine: primary on cores {format_cores(options.primary_cores)} with "
            f"{options.memory}, replicas on {format_cores(options.replica_cores)} with "
            f"{options.replica_memory} each, "
            + (f"of which {options.borrowing_replicas} keep only a cache, "
               if options.borrowing_replicas else "")
            + (f"as are {options.page_servers} page servers with {options.page_server_memory}, "
               if options.page_servers else "") + clients)


def show(label: str, text: str) -> None:
    print(f"{label:<10}{text}", flush=True)


def show_setup(options: Options, version: str) -> None:
    show("Engine", version)
    show("Hardware", hardware())
    show("Placement", placement(options))
    show("Load", f"{options.accounts:,} accounts, {options.seconds} s, {options.clients} writers "
         f"({options.form}, {options.skew}), {options.replicas} replicas, {options.sessions:,} "
         f"report sessions, {options.dump_workers} dump workers (on the {options.dump_on})"
         + (f", a snapshot held on the {options.hold_snapshot}" if options.hold_snapshot else ""))


def show_windows(windows: list[Window]) -> None:
    for window in windows:
        show("", f"from {window.start_second:>4} s: {window.per_second:>9,.0f}/s, "
             f"p99 {window.p99_ms:.2f} ms, p99.9 {window.p999_ms:.2f}, "
             f"longest stall {window.longest_stall_ms:.1f}")


def show_costs(costs: Costs) -> None:
    known = [text.format(value) for text, value in (
        ("{:.1f} us of CPU", costs.cpu_microseconds), ("{:.2f} page reads", costs.page_reads),
        ("{:,.0f} bytes written", costs.bytes_written)) if value is not None]
    if known:
        show("Primary", f"{', '.join(known)} for each transaction")


def show_waits(node: str, waits: NodeWaits) -> None:
    show("Waits", f"on {node}: a second, mean ms, and percent over "
         + ", ".join(f"{seconds * 1000:g}" for seconds in LONG_SECONDS) + " ms")
    for name, wait in waits.events.items():
        show("", f"{name:<18}{wait.per_second:>9,.0f}{wait.mean_ms:>9.3f}"
             + "".join(f"{share * 100:>8.3f}" for share in wait.shares_over))
    show("", "seconds without a core, each second: " + ", ".join(
        f"{name} {share:.3f}" for name, share in waits.without_core.items() if share >= 0.001))


def show_breakdown(outcome: Outcome) -> None:
    show("Time", "cores in the program + in the kernel + awaited; how many wait for what (mean ms)")
    for name, times in outcome.thread_times.items():
        show("", f"{name} {times.user:.1f} + {times.kernel:.1f} + {times.without_core:.1f}"
             + longest(outcome.group_waits.get(name, {})))
    for what, spread in (("replicas' mean report, ms", outcome.report_ms_by_replica),
                         ("dump workers' first pass, s", outcome.first_pass_seconds)):
        if spread:
            show("Spread", f"half / 90% / all of the {what}: {spread}")


def show_figures(outcome: Outcome) -> None:
    if writes := outcome.writes:
        show("Writes", f"{writes.per_second:,.0f}/s committed, "
             + (f"{writes.offered:,}/s offered" if writes.offered else "unthrottled")
             + f", {writes.failed} failed")
        show("Latency", f"p50 {writes.p50_ms:.2f} ms, p99 {writes.p99_ms:.2f}, p99.9 "
             f"{writes.p999_ms:.2f}, max {writes.max_ms:.1f}; longest stall "
             f"{writes.longest_stall_ms:.1f} ms")
        show("", "p99 in each minute: " + ", ".join(f"{m.p99_ms:.2f}" for m in writes.minutes))
        show("", f"{SETTLED}: " + ", ".join(f"{p99:.2f}" for p99 in writes.settled_p99_ms))
        if len(writes.windows) > 1:
            show_windows(writes.windows)
        show("Bytes", f"{outcome.logged_bytes_each:.0f} logged and {outcome.stored_bytes_each:.0f} "
             "stored for each transaction")
    if outcome.costs:
        show_costs(outcome.costs)
    if outcome.page_files:
        live, files = outcome.page_files
        show("Pages", f"the page servers' tables take {files / 1e6:,.0f} MB of files, "
             f"{files / live:.2f} times what is live in them")
    if disk := outcome.traffic:
        show("Disk", f"load {disk.load:.3f}: {disk.reads:,.0f} reads/s of {disk.read_mb:,.1f} "
             f"MB/s, {disk.writes:,.0f} writes/s of {disk.written_mb:,.1f} MB/s; "
             f"a read takes {disk.read_ms:.2f} ms and a write {disk.write_ms:.2f}")
        show("", "MB/s read and written: " + ", ".join(
            f"{name} {read:,.1f} and {written:,.1f}"
            for name, (read, written) in disk.mb_by_group.items()))
    if reports := outcome.reports:
        show("Reports", f"{reports.per_second:,.0f}/s, p50 {reports.p50_ms:.1f} ms, p99 "
             f"{reports.p99_ms:.1f}, {reports.cancelled} cancelled")
        if reports.worst_replicas_p99_ms:
            show("", f"on the worst replica: p99 {reports.worst_replicas_p99_ms:.1f}")
        show("", "p99 by kind: "
             + ", ".join(f"{name} {ms:.1f}" for name, ms in reports.p99_ms_by_kind.items()))
    if lag := outcome.lag:
        show("Lag", f"p50 {lag.p50_ms:.1f} ms, p99 {lag.p99_ms:.1f}, max {lag.max_ms:.1f} on the "
             f"worst replica, {lag.replica} ({lag.samples} commits)")
    if lag := outcome.settled_lag:
        show("", f"{SETTLED}: p99 {lag.p99_ms:.1f}, max {lag.max_ms:.1f}")
    if dump := outcome.dump:
        show("Dump", f"{dump.mb_per_second:,.0f} MB/s, {dump.passes:.1f} passes, "
             f"{len(dump.cancelled)} queries cancelled")
    if purge := outcome.purge:
        show("Purge", f"{purge.per_second:,.0f} rows/s deleted and cleaned up, {purge.rows:,} in "
             f"all; longest transaction {purge.longest_delete_seconds:.1f} s; cleanup ended "
             f"{purge.cleanup_seconds:.1f} s after the last")
        show("", f"stored MB: {purge.first_bytes / 1e6:,.0f} at first, at most "
             + ", ".join(f"{size / 1e6:,.0f}" for size in purge.most_bytes)
             + f" in each quarter, {purge.last_bytes / 1e6:,.0f} at last")
    if backups := outcome.backup_seconds:
        show("Backups", f"{len(backups)} full ones, of {min(backups):.1f} to {max(backups):.1f} s")
    show("Cores", ", ".join(f"{name} {cores:.1f}" for name, cores in outcome.cores_used.items()))
    if outcome.thread_times:
        show_breakdown(outcome)
    for node, waits in outcome.node_waits.items():
        show_waits(node, waits)


def show_verdict(outcome: Outcome, less: list[str]) -> None:
    for answer in outcome.answers:
        show("WRONG" if answer.problems else "right", answer.claim)
        for problem in answer.problems[:5]:
            show("", problem[:2000])
    held = targets(outcome)
    for target, holds in held.items():
        show("held" if holds else "missed", target)
    if any(answer.problems for answer in outcome.answers):
        show("Result", "WRONG ANSWERS")
    elif less:
        show("Result", f"every answer is right; less than the full night ({', '.join(less)})")
    else:
        show("Result", "the night counts" if all(held.values()) else
             "every answer is right, but a target is missed")
