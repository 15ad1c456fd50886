"""The change stream's promises, in the form that checker.py describes."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from . import model
from .evidence import Evidence, name
from .records import Delivery, Fault, Operation, View

DOUBTED_SECONDS = 2  # The manual says about one.


def kept_deliveries(evidence: Evidence) -> Iterator[tuple[Operation, Delivery]]:
    return ((op, delivery) for op in evidence.operations for delivery in op.deliveries
            if delivery.txn in evidence.ledger.counts)


def only_saved_commits_are_streamed(evidence: Evidence) -> Iterator[str]:
    for op in evidence.operations:
        for delivery in op.deliveries:
            if delivery.txn not in evidence.ledger.counts:
                yield f"{name(op)} got {delivery}, which was not kept"


def streamed_commits_are_whole(evidence: Evidence) -> Iterator[str]:
    for op, delivery in kept_deliveries(evidence):
        if delivery.changes != (wanted := evidence.ledger.changes(delivery.txn)):
            yield f"{name(op)} got {delivery}, not {wanted}"


def streamed_rows_have_their_own_shape(evidence: Evidence) -> Iterator[str]:
    for op, delivery in kept_deliveries(evidence):
        write, wanted = evidence.writes.get(delivery.txn), ""
        if write and write.wrote_shaped_rows:
            wanted = model.shape(evidence.ledger.counts[write.txn][model.SHAPE_LANE], write.txn)
        if delivery.shape != wanted:
            yield f"{name(op)} got {delivery}, not {wanted!r}"


def streams_are_in_commit_order(evidence: Evidence) -> Iterator[str]:
    for op in evidence.operations:
        for first, second in pairwise(op.deliveries):
            if first.lsn >= second.lsn:
                yield f"{name(op)} got {first} and then {second}"
    for op, delivery in kept_deliveries(evidence):
        write = evidence.writes.get(delivery.txn)
        if write and write.commit_lsn not in (0, delivery.lsn):
            yield f"{name(op)} got {delivery}, which was committed at {write.commit_lsn}"


def streams_have_no_gap_or_repeat(evidence: Evidence) -> Iterator[str]:
    subscriptions = defaultdict(list)
    for op in sorted(evidence.operations, key=lambda op: op.end):
        if op.subscription:
            subscriptions[op.subscription].append(op)
    for first, *visits in subscriptions.values():
        if evidence.ledger.explains(first.views[0]):
            yield from gaps_and_repeats(evidence, first, visits)


def gaps_and_repeats(evidence: Evidence, first: Operation,
                     visits: list[Operation]) -> Iterator[str]:
    """The first snapshot and the stream must make each count once. Only a visit that names no
    position may be sent again what an earlier visit was."""
    counts, given = first.views[0].counts.copy(), set()
    for op in visits:
        for delivery in op.deliveries:
            if delivery.txn in given and not op.position:
                continue
            given.add(delivery.txn)
            for lane, count in evidence.ledger.counts.get(delivery.txn, {}).items():
                if count != counts[lane] + 1:
                    yield f"{name(op)} got {count} after {counts[lane]} in lane {lane}"
                counts[lane] = max(counts[lane], count)
        if op.form == "drain":
            first_missing = evidence.ledger.least_excluded(lambda write: write.commit_lsn)
            lsn, txn = first_missing(View(op.end, counts, [], ""))
            if lsn <= op.position:
                yield f"{op.subscription} never got {txn}, committed at {lsn}"


def recoveries_of_its_slot(evidence: Evidence, op: Operation) -> list[Fault]:
    made = evidence.subscribed_at.get(op.subscription, math.inf)
    return [fault for fault in evidence.history.faults if fault.name == "recover"
            and op.form == "follow" and made <= fault.end and fault.start <= op.end]


def positions_given(evidence: Evidence, recovery: Fault, op: Operation) -> list[Operation]:
    """The visits since the recovery and before `op` in which its consumer named a position."""
    return [visit for visit in evidence.visits[op.subscription]
            if visit.position and recovery.start <= visit.end <= op.start]


def got_later_commits(evidence: Evidence, recovery: Fault, op: Operation) -> bool:
    return any(evidence.writes[each.txn].start > recovery.start
               for each in op.deliveries if each.txn in evidence.writes)


def is_doubted(evidence: Evidence, recovery: Fault, position: int) -> bool:
    saved = [op for op in evidence.writes.values() if op.commit_lsn and op.end < recovery.start]
    doubted_from = max((op.end for op in saved), default=0) - DOUBTED_SECONDS
    return recovery.passed_over_an_epoch and all(
        op.commit_lsn < position for op in saved if op.end < doubted_from)


def may_be_refused(evidence: Evidence, op: Operation) -> bool:
    """No recovery here loses a commit, so a consumer that names its position goes on."""
    return any((not op.position or is_doubted(evidence, recovery, op.position))
               and not any(visit.node == op.node and got_later_commits(evidence, recovery, visit)
                           for visit in positions_given(evidence, recovery, op))
               for recovery in recoveries_of_its_slot(evidence, op))


def slots_wait_for_a_position_after_a_recovery(evidence: Evidence) -> Iterator[str]:
    for op in evidence.operations:
        for recovery in recoveries_of_its_slot(evidence, op) if op.deliveries else []:
            if (not op.position and evidence.subscribed_at[op.subscription] < recovery.start
                    and got_later_commits(evidence, recovery, op)
                    and not positions_given(evidence, recovery, op)):
                yield f"{name(op)} went on past the recovery at {recovery.start:.6f}"


CHECKS = [only_saved_commits_are_streamed, streamed_commits_are_whole,
          streamed_rows_have_their_own_shape, streams_are_in_commit_order,
          streams_have_no_gap_or_repeat, slots_wait_for_a_position_after_a_recovery]
