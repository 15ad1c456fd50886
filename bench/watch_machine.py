#!/usr/bin/python3
"""Say where this machine's time goes over some seconds, and what its node waits for.

Run it on every machine at once while they work, with the --me and PGPASSWORD of serve_node.py.
Without --me it shows the machine alone.
"""

import argparse
import contextlib
import re
import time
from collections import Counter
from dataclasses import dataclass

import psutil
from driver import summary, waits
from driver.breakdown import longest, waiting
from driver.cluster import Node
from driver.machines import HTTP_PORT_OFFSET, secret

COUNTER = re.compile(r"^baton_(\w+)_total (\S+)$", re.MULTILINE)
LEAST_CORES_SHOWN = 0.03


@dataclass
class Reading:
    at: float
    machine: dict[str, float]
    threads: dict[int, tuple[str, float]]  # By ID, its kind and its seconds of CPU.
    metrics: str


def thread_seconds(by_thread: bool) -> dict[int, tuple[str, float]]:
    """A thread's kind is its program, or with `by_thread` for Baton's, its name without numbers."""
    seconds = {}
    for process in psutil.process_iter(["name"]):
        with contextlib.suppress(psutil.NoSuchProcess):
            for thread in process.threads():
                kind = process.info["name"].partition("/")[0]
                if by_thread and process.info["name"] == "baton":
                    kind = psutil.Process(thread.id).name().rstrip("0123456789 -")
                seconds[thread.id] = kind, thread.user_time + thread.system_time
    return seconds


def read(options: argparse.Namespace) -> Reading:
    cpu, disk = psutil.cpu_times(), psutil.disk_io_counters()
    network = psutil.net_io_counters(pernic=True)[options.interface]
    assert disk
    node = Node(options.me, options.port, http_port=options.port + HTTP_PORT_OFFSET)
    return Reading(
        time.monotonic(),
        {"user": cpu.user + cpu.nice, "kernel": cpu.system + cpu.irq + cpu.softirq,
         "idle": cpu.idle + cpu.iowait, "stolen": cpu.steal,
         "MB in": network.bytes_recv / 1e6, "MB out": network.bytes_sent / 1e6,
         "thousand packets": (network.packets_recv + network.packets_sent) / 1e3,
         "MB read": disk.read_bytes / 1e6, "MB written": disk.write_bytes / 1e6},
        thread_seconds(options.all),
        waits.metrics_of(node, options.tls, secret("metrics")) if options.me else "")


def show_node(first: str, last: str, seconds: float, everything: bool) -> None:
    waited = waits.between(waits.parse(first), waits.parse(last), seconds)
    summary.show("Node", f"{waits.resident_bytes(last) / 2**30:.2f} GiB"
                 + longest(waiting([waited])))
    if everything:
        summary.show_waits("it", waited)
        before = dict(COUNTER.findall(first))
        rates = {name: (float(count) - float(before.get(name, 0))) / seconds
                 for name, count in COUNTER.findall(last)}
        summary.show("A second", ", ".join(f"{name} {rate:,.0f}"
                                           for name, rate in rates.items() if rate >= 1))


def show_between(first: Reading, last: Reading, options: argparse.Namespace) -> None:
    seconds = last.at - first.at
    summary.show(time.strftime("%T"), ", ".join(
        f"{name} {(total - first.machine[name]) / seconds:.1f}"
        for name, total in last.machine.items()))
    used: Counter[str] = Counter()
    for thread, (kind, total) in last.threads.items():
        used.update({kind: total - first.threads.get(thread, (kind, 0))[1]})
    summary.show("Cores", ", ".join(f"{kind} {total / seconds:.2f}" for kind, total
                                    in used.most_common() if total >= LEAST_CORES_SHOWN * seconds))
    if options.me:
        show_node(first.metrics, last.metrics, seconds, options.all)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--me", help="this machine's node, as serve_node.py was told")
    add("--port", type=int, default=5500)
    add("--tls", action="store_true", help="if the node has a certificate")
    add("--interface", default="eth0", help="on which to count traffic")
    add("--seconds", type=float, default=10)
    add("--times", type=int, default=1, help="go on for so many spans, to find a bad one later")
    add("--all", action="store_true", help="show each kind of thread, every wait and the counters")
    options = parser.parse_args()
    first = read(options)
    for _ in range(options.times):
        time.sleep(options.seconds)
        last = read(options)
        show_between(first, last, options)
        first = last


if __name__ == "__main__":
    main()
