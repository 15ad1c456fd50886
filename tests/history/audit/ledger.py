"""The transactions that a cluster kept, and what a snapshot with given counts must hold."""

import math
from collections.abc import Callable
from itertools import accumulate

from . import model
from .records import Final, Operation, View

Measure = Callable[[Operation], float | None]
Extreme = tuple[float, int]  # A measure, and the transaction that has it.


class Ledger:
    def __init__(self, final: Final, writes: dict[int, Operation]):
        self.writes = writes
        self.writers = [[0] for _ in range(model.LANES)]  # By lane and count.
        self.counts: dict[int, dict[int, int]] = {}  # By transaction and lane.
        self.serials: dict[tuple[int, int], int] = {}  # By lane and transaction.
        for lane, count, txn, serial in final.entries:
            self.serials[lane, txn] = serial
            self.writers[lane].append(txn)
            self.counts.setdefault(txn, {})[lane] = count

    def has(self, lane: int, count: int, writer: int) -> bool:
        return 0 <= count < len(self.writers[lane]) and self.writers[lane][count] == writer

    def explains(self, view: View) -> bool:
        return len(view.counts) == model.LANES and all(
            map(self.has, range(model.LANES), view.counts, view.writers))

    def queue(self, counts: list[int]) -> str:
        return model.digest(
            model.queue_item(lane, count, slot, self.writers[lane][count])
            for lane, last in enumerate(counts)
            for count in range(max(0, last - model.WINDOW) + 1, last + 1)
            for slot in range(model.SLOTS))

    def changes(self, txn: int) -> str:
        return model.digest(sorted(
            row for lane, count in self.counts[txn].items() for row in model.changes(
                lane, count, txn, self.writers[lane][count - 1], self.serials[lane, txn])))

    def measured(self, measure: Measure, default: float) -> list[list[Extreme]]:
        def pair(txn: int) -> Extreme:
            return (txn in self.writes and measure(self.writes[txn])) or default, txn
        return [[pair(txn) for txn in lane] for lane in self.writers]

    def greatest_included(self, measure: Measure) -> Callable[[View], Extreme]:
        """For a view, the greatest measure of a transaction in it, and that transaction."""
        lanes: list[list[Extreme]] = [list(accumulate(lane, max))
                                      for lane in self.measured(measure, -math.inf)]
        return lambda view: max(lane[count] for lane, count in zip(lanes, view.counts))

    def least_excluded(self, measure: Measure) -> Callable[[View], Extreme]:
        """For a view, the least measure of a kept transaction that it lacks, and which that is."""
        lanes = [list(accumulate(reversed(lane), min, initial=(math.inf, 0)))[::-1]
                 for lane in self.measured(measure, math.inf)]
        return lambda view: min(lane[count + 1] for lane, count in zip(lanes, view.counts))
