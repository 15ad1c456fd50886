"""Records a history and checks it. The exit status is 1 if a promise was broken."""

import argparse
import bisect
import contextlib
import fnmatch
import itertools
import math
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from . import checker, recorder, records
from .copies import Copier
from .crowd import Crowd
from .disks import Folders, LoopDisks
from .faults import Nemesis
from .lab import ETCD, STANDBY, Lab, node_names, ports_needed
from .network import Loopback, Namespaces
from .past import HISTORY_SECONDS
from .records import Fault, History, Journal
from .regions import RegionNemesis

ROOT = Path(__file__).resolve().parents[3]
BREACHES_SHOWN = 5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    modes = parser.add_subparsers(dest="mode", required=True)
    local = modes.add_parser("local", help="start a cluster here, and inject faults")
    record = modes.add_parser("record", help="use a running cluster, while you inject the faults. "
                              "The login comes from PGUSER, PGDATABASE and PGPASSWORD. It replaces "
                              "the audit_* and pgbench_* tables")
    check = modes.add_parser("check", help="check histories again, and add up their counts")
    check.add_argument("folders", type=Path, nargs="+")
    for mode in (local, record):
        mode.add_argument("--out", type=Path, required=True, help="a new folder for the history")
        mode.add_argument("--seconds", type=float, default=300)
        mode.add_argument("--seed", type=int, default=1)
        mode.add_argument("--processes", type=int, default=4, help="of recording clients")
        mode.add_argument("--pgbench-scale", type=int, default=4)
        mode.add_argument("--pgbench-rate", type=int, default=2000)
        mode.add_argument("--postings", action="store_true",
                          help="also keep a ledger of triggers and partitions, and listen")
        mode.add_argument("--level", default="SERIALIZABLE",
                          help="of those who must be serializable; a weaker one must be caught")
        mode.add_argument("--stream", action="store_true",
                          help="publish every table, and follow two slots")
    local.add_argument("--baton", type=Path, default=ROOT / "build" / "baton")
    local.add_argument("--nodes", type=int, default=5, help="at least 4; 6 or more have a relay")
    local.add_argument("--borrowers", type=int, default=0,
                       help="borrowing replicas, besides those; 3 or more have a relay")
    local.add_argument("--page-servers", type=int, default=0, help="none, or at least 3")
    local.add_argument("--page-copies", type=int, default=2, help="fewer than the page servers")
    local.add_argument("--copies", action="store_true",
                       help="keep taking dumps and backups, and read what they restore")
    local.add_argument("--crowd", type=int, metavar="RATE",
                       help="add a load that must make so many commits a second, outages included, "
                            "with each form of leaf in use")
    local.add_argument("--tls", action="store_true", help="not with --partitions; needs openssl")
    local.add_argument("--port", type=int, default=7000, help="the first of 2 a node, and 8 more")
    local.add_argument("--memory", default="64MB")
    local.add_argument("--retention",
                       help="such as 8MB, to end snapshots; use --pgbench-scale 1")
    local.add_argument("--history", action="store_true", help="also read past moments")
    local.add_argument("--faults", type=lambda text: text.split(","), metavar="NAME,...",
                       help="from audit/faults.py, * for any part; by default not damage_*")
    local.add_argument("--once", action="store_true", help="each fault once, whatever the time")
    local.add_argument("--partitions", action="store_true",
                       help="give each process a network namespace; needs root and nftables")
    local.add_argument("--regions", action="store_true",
                       help="add a standby cluster like the first, with as many ports again; only "
                            "with --partitions, --stream, --postings and --history")
    local.add_argument("--zones", action="store_true", help="three, each with a member of etcd")
    local.add_argument("--disks", nargs="?", const="sole", choices=["sole", "data", "log"],
                       help="give each node a disk that can be made to fail, or one for its data "
                            "and one for its log, of which this one fails; needs root")
    record.add_argument("--hosts", type=lambda text: text.split(","), required=True,
                        metavar="HOST:PORT,...", help="every node but page servers")
    record.add_argument("--gone", type=int, nargs="*", default=[], metavar="N",
                        help="places in --hosts of nodes that need not answer at the end")
    record.add_argument("--leases-may-lapse", action="store_true",
                        help="a replica may be cut off for a minute, so 40001 is allowed")
    record.add_argument("--may-cause", nargs="*", default=[], metavar="SQLSTATE",
                        help="errors that the manual gives for your faults, such as 58030")
    return parser.parse_args()


def load_for(options: argparse.Namespace, hosts: list[str]) -> recorder.Load:
    return recorder.Load(hosts, options.out, options.seed, options.processes,
                         options.pgbench_scale, options.pgbench_rate, options.stream,
                         options.postings, getattr(options, "history", False),
                         getattr(options, "borrowers", 0), options.level)


def schedule(options: argparse.Namespace, nemesis: Nemesis) -> Iterator[str]:
    names = [name for pattern in options.faults or []
             for name in fnmatch.filter(nemesis.faults, pattern)]
    names = names or nemesis.by_default
    if options.once:
        yield from names
        return
    deadline = time.monotonic() + options.seconds
    while True:
        for name in nemesis.chance.sample(names, len(names)):
            if time.monotonic() > deadline:
                return
            yield name


def standby_of(lab: Lab, options: argparse.Namespace) -> Lab:
    if lab.servers or lab.borrowers or options.disks or options.copies or options.crowd:
        raise SystemExit("--regions does not go with those options")
    (folder := lab.folder / STANDBY).mkdir()
    return Lab(lab.program, folder, lab.nodes, [], options.port + ports_needed(len(lab.nodes)),
               lab.network, Folders(folder), lab.journal, 0, source=lab)


def run_local(options: argparse.Namespace, journal: Journal) -> bool:
    nodes, folder = node_names(options.nodes + options.borrowers), options.out.absolute()
    servers = node_names(len(nodes) + options.page_servers)[len(nodes):]
    far = [STANDBY + name for name in nodes + ETCD if options.regions]
    network = Namespaces(nodes + servers + ETCD + far) if options.partitions else Loopback()
    disks = LoopDisks(folder, nodes + servers, options.disks) if options.disks else Folders(folder)
    sizes = {"memory": options.memory}
    if options.history:
        sizes["history"] = f"{HISTORY_SECONDS}s"
    if options.retention:
        sizes["retention"] = options.retention
        journal.add(Fault("small_retention", 0, math.inf, may_end_snapshots=True))
    lab = Lab(options.baton.absolute(), folder, nodes, servers, options.port, network, disks,
              journal, options.page_copies, options.zones, nodes[options.nodes:])
    labs = [lab, standby_of(lab, options)] if options.regions else [lab]
    for each in labs:
        each.write_settings(sizes, options.tls)
    load = load_for(options, [each.endpoint(name) for each in labs for name in nodes])
    nemesis = (RegionNemesis(lab, labs[1], options.seed) if options.regions
               else Nemesis(lab, options.seed))
    if unknown := [name for name in options.faults or []
                   if not fnmatch.filter(nemesis.faults, name)]:
        raise SystemExit(f"{sorted(unknown)} are not among the faults {list(nemesis.faults)}")
    kept = False
    try:
        for each in labs:
            each.start(*ETCD, *each.nodes)
        nemesis.wait_until_whole()
        recorder.prepare(load)
        copying = Copier(lab, load).running() if options.copies else contextlib.nullcontext()
        crowd = Crowd(lab, load, options.crowd)
        crowding = crowd.running() if options.crowd else contextlib.nullcontext()
        with recorder.recording(load), copying, crowding:
            stuck = not nemesis.survives(schedule(options, nemesis))
        statuses = [node for each in labs for node in each.status() if node["name"] in nodes]
        shut = [number for number, node in enumerate(statuses) if not node["serving"]]
        recorder.record_finals(load, journal, gone=shut if stuck else [])
        for each in labs:
            each.record_turns()
        is_crowd_content = stuck or not options.crowd or crowd.report()
        kept = report([options.out]) and is_crowd_content
    finally:
        for each in labs:
            each.close(keep_data=not kept)
    return kept


def run_record(options: argparse.Namespace, journal: Journal) -> bool:
    load = load_for(options, options.hosts)
    recorder.prepare(load)
    start = time.monotonic()
    with recorder.recording(load):
        print("recording", flush=True)
        time.sleep(options.seconds)
    journal.add(Fault("external", start, time.monotonic(), options.leases_may_lapse,
                      [*options.may_cause, "57P01"]))  # Any node may have been stopped.
    recorder.record_finals(load, journal, options.gone)
    return report([options.out])


def describe_pauses(history: History) -> str:
    commits = sorted(operation.end for operation in history.operations
                     if (operation.kind, operation.outcome) == ("write", "ok"))
    longest: dict[str, float] = {}
    for fault in history.faults:
        first, last = (bisect.bisect(commits, moment) for moment in (fault.start, fault.end))
        for before, after in itertools.pairwise(commits[max(first - 1, 0):last + 1]):
            longest[fault.name] = max(after - before, longest.get(fault.name, 0))
    return ", ".join(f"{name} {seconds:.1f}" for name, seconds in sorted(longest.items()))


def report(folders: list[Path]) -> bool:
    counts: Counter[str] = Counter()
    verdicts = []
    for folder in folders:
        history = records.load(folder)
        counts += checker.tally(history)
        print(f"Most seconds between two recorded commits: {describe_pauses(history)}")
        for promise, breaches in checker.check(history).items():
            verdicts.append(f"BROKEN in {folder}, {len(breaches)} times: {promise}")
            verdicts += [f"    {breach}" for breach in breaches[:BREACHES_SHOWN]]
    for what, count in sorted(counts.items()):
        print(f"{count:>10,}  {what}")
    if not counts["write ok"]:
        verdicts.append("No commit was acknowledged, so this history shows nothing")
    print("\n".join(verdicts) or "Every promise was kept")
    return not verdicts


def main() -> int:
    options = parse_arguments()
    if options.mode == "check":
        return 0 if report(options.folders) else 1
    options.out.mkdir(parents=True)
    run = run_local if options.mode == "local" else run_record
    return 0 if run(options, Journal(options.out, "runner")) else 1
