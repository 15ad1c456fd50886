"""The measures of `run_handoffs.py space`. Each prints its figures and returns its problems."""

import itertools
import time

from driver.cluster import value_of
from driver.summary import show

from .space import CHURNED_ROWS, MB, SETTLED_BYTES, Space, Usage

RELEASE_SECONDS = 30
STEPS = 12


def describe(nodes: list[Usage]) -> str:
    def each(field: str) -> str:
        return "/".join(f"{getattr(node, field) / MB:,.0f}" for node in nodes)
    return (f"MB by node: {each('retained')} retained, {each('stored')} stored, "
            f"{each('pages')} in page files, {each('log')} in the log")


def watch_release(space: Space) -> None:
    released = time.monotonic()
    samples: list[tuple[float, list[Usage]]] = []
    while not samples or samples[-1][0] < RELEASE_SECONDS:
        time.sleep(0.25)
        nodes = space.usage()
        samples.append((time.monotonic() - released, nodes))
    last = samples[-1][1]

    def steady_from(field: str) -> float:
        return next(at for at, nodes in samples
                    if all(getattr(now, field) <= getattr(end, field) + SETTLED_BYTES
                           for now, end in zip(nodes, last)))

    show("", f"{RELEASE_SECONDS} s later, {describe(last)}")
    show("", f"stored bytes were that low after {steady_from('stored'):.1f} s, and page files "
         f"after {steady_from('pages'):.1f} s")


def release(space: Space, megabytes: int) -> list[str]:
    problems = []
    for deletes, node in itertools.product([False, True], [0, len(space.cluster.replicas)]):
        case = f"{'deletes' if deletes else 'updates'} under a snapshot on node{node}"
        with space.snapshot_on(space.cluster.nodes[node]) as old:
            expected = value_of(old, CHURNED_ROWS)
            space.churn(megabytes, deletes)
            if value_of(old, CHURNED_ROWS) != expected:
                problems.append(f"the rows changed after {case}")
            space.checkpoint()
            show("Release", f"{megabytes:,} MB of {case}")
            show("", f"held, {describe(space.usage())}")
        watch_release(space)
    return problems


def level(space: Space, megabytes: int) -> list[str]:
    for step in range(1, STEPS + 1):
        space.churn(megabytes // 4)
        space.churn(megabytes // 4, deletes=False)
        show("Level", f"{step * (megabytes // 2):,} MB churned, {describe(space.usage())}")
    return []


def idle(space: Space, megabytes: int) -> list[str]:
    added = 0
    for size in (megabytes // 10, megabytes):
        space.add_idle_rows(size - added)
        added = size
        costs = []
        for _ in range(3):
            space.settle()
            before = space.cleanup_seconds()
            space.churn_both_ways(megabytes // 2)
            costs.append(f"{space.cleanup_seconds() - before:.2f}")
        show("Cleanup", f"{', '.join(costs)} s of CPU for each {megabytes // 2:,} MB churned, "
             f"beside {size:,} MB of idle rows")
    return []


def old_read(space: Space, updates: int) -> list[str]:
    read = space.read_after_updates(updates)
    show("Old read", f"behind {read.updates:,} updates, which keep {read.retained / MB:,.0f} MB: "
         f"{read.first_ms:.2f} ms at first, then a median of {read.median_ms:.3f} ms")
    return [f"the old snapshot saw {read.seen} updates"] if read.seen else []
