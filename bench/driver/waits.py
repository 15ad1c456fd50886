"""What each node waited for during a run, from its metrics."""

import re
import ssl
import urllib.request
from collections import defaultdict
from dataclasses import dataclass

from .cluster import Node

SAMPLE = re.compile(
    r"^baton_(wait_seconds_\w+|core_wait_seconds_total|request_duration_seconds_\w+)"
    r"(?:\{(.*)\})? (\S+)$", re.MULTILINE)
LONG_SECONDS = (0.0025, 0.01, 0.1)

Samples = dict[tuple[str, str, float], float]  # By series, event or thread, and upper bound.


@dataclass
class Wait:
    per_second: float
    mean_ms: float
    shares_over: list[float]  # For each of LONG_SECONDS.


@dataclass
class NodeWaits:
    events: dict[str, Wait]
    without_core: dict[str, float]  # Seconds a second, by kind of thread.


def parse(text: str) -> Samples:
    samples: Samples = {}
    for series, labelled, value in SAMPLE.findall(text):
        labels = dict(re.findall(r'(\w+)="([^"]*)"', labelled))
        name = labels.get("event") or labels.get("thread") or "Request"
        samples[series.rpartition("_")[2], name, float(labels.get("le", 0))] = float(value)
    return samples


def metrics_of(node: Node, tls: bool, token: str = "") -> str:
    """Only for a node on this machine, whose certificate therefore needs no check."""
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    url = f"{'https' if tls else 'http'}://{node.host}:{node.http_port}/metrics"
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    with urllib.request.urlopen(request, timeout=60, context=context) as reply:
        return str(reply.read().decode())


def resident_bytes(metrics: str) -> float:
    return float(re.findall(r"^baton_resident_memory_bytes (\S+)$", metrics, re.MULTILINE)[0])


def scrape(node: Node, tls: bool) -> Samples:
    return parse(metrics_of(node, tls))


def between(first: Samples, last: Samples, seconds: float) -> NodeWaits:
    grown = defaultdict(float, {key: value - first.get(key, 0) for key, value in last.items()})
    waits = NodeWaits({}, {})
    for series, name, _ in last:
        if series == "total":
            waits.without_core[name] = grown[series, name, 0] / seconds
        elif series == "count" and (count := grown[series, name, 0]):
            waits.events[name] = Wait(
                count / seconds, grown["sum", name, 0] / count * 1000,
                [1 - grown["bucket", name, bound] / count for bound in LONG_SECONDS])
    return waits
