"""Runs a stress client against a cluster, and reports its rates, races and wrong answers."""

from collections import Counter
from dataclasses import dataclass
from pathlib import Path

from driver.clients import connected_client
from driver.cluster import Cluster, Node
from driver.data import log_position, wait_for_replicas
from driver.summary import show


@dataclass(frozen=True)
class Load:
    seconds: int
    threads: int
    writers: int
    readers: int
    rate: int  # Commits a second for the imports, and structural changes for the scans.
    scan_rate: int = 0


@dataclass(frozen=True)
class Outcome:
    seconds: float
    counts: Counter[str]  # The client's.
    counters: list[Counter[str]]  # How far baton_counters rose on each node, the primary first.
    logged_bytes: int
    problems: list[str]

    def rate(self, count: float) -> str:
        return f"{count / self.seconds:,.0f}/s"

    def on_nodes(self, counter: str) -> str:
        primary, *replicas = [node[counter] for node in self.counters]
        return f"{counter}: {primary:,} on the primary, {sum(replicas):,} on replicas"


def counters_of(cluster: Cluster, node: Node) -> Counter[str]:
    with cluster.connect(node) as session:
        rows = session.execute("SELECT name, value FROM baton_counters").fetchall()
    return Counter({name: value for name, value in rows})


def stress(program: Path, cluster: Cluster, load: Load) -> Outcome:
    settings = {"nodes": [node.conninfo for node in cluster.nodes], **vars(load)}
    with connected_client(program, cluster, settings) as client:
        before = [counters_of(cluster, node) for node in cluster.nodes]
        start = log_position(cluster, cluster.primary)
        client.tell()
        answer = client.answer()
    # Read at once, so that a replica gets no credit for what it replays after the run.
    counters = [counters_of(cluster, node) - was for node, was in zip(cluster.nodes, before)]
    logged = log_position(cluster, cluster.primary) - start
    wait_for_replicas(cluster)
    return Outcome(answer["seconds"], Counter(answer["counts"]), counters, logged,
                   answer["problems"])


def show_imports(outcome: Outcome) -> None:
    counts, rate = outcome.counts, outcome.rate
    show("Ends", f"{rate(counts['commits'] + 2 * counts['handoffs'])} over {outcome.seconds:.0f} s,"
         f" of which {rate(counts['commits'])} are writers' commits")
    show("Imports", f"{counts['handoffs']:,}, or {rate(counts['handoffs'])}")
    show("", f"{counts['before_end']:,} answered while the exporter was open")
    show("", f"{counts['overlapping_end']:,} overlapped its end, and "
         f"{counts['overlapping_end_refused']:,} of those were refused")
    show("", f"{counts['after_end']:,} sent after its end, and "
         f"{counts['after_end_refused']:,} of those were refused")
    show("Compared", f"{counts['compared_at_once']:,} at once, and "
         f"{counts['compared_after_cleanup']:,} after waiting for cleanup")
    for counter in ("imports_during_floor_raise", "imports_below_floor", "snapshots_revoked"):
        show("Windows", outcome.on_nodes(counter))


def show_scans(outcome: Outcome) -> None:
    counts, rate = outcome.counts, outcome.rate
    made, *replayed = [node["structure_changes"] for node in outcome.counters]
    scans = counts["forward_scans"] + counts["backward_scans"]
    show("Changes", f"{rate(made)} splits and merges over {outcome.seconds:.0f} s, and "
         f"{rate(min(replayed))} replayed by the slowest replica")
    show("Writes", f"{rate(counts['commits'])} commits, and "
         f"{outcome.logged_bytes / 1e6 / outcome.seconds:,.0f} MB/s of log")
    show("Scans", f"{counts['forward_scans']:,} forward and {counts['backward_scans']:,} backward, "
         f"or {rate(scans)}, with {counts['rows']:,} rows")
    show("", f"{counts['scans_of_a_changed_lane']:,} found their range changed since the last")
    for counter in ("moved_fences", "descent_restarts", "snapshots_revoked"):
        show("Windows", outcome.on_nodes(counter))
