"""Judges a history. Each check is one promise, and yields a sentence for each breach of it."""

import bisect
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import accumulate, pairwise
from operator import le

from . import cells, fresh, model, names, past, stream_checks
from .evidence import Evidence, name
from .records import History, Operation, View

Sighting = tuple[Operation, View]

# What the documents let each kind of operation fail with. The empty one is a lost connection.
SESSION_ENDED = {""}
ALLOWED_ERRORS = {
    "write": SESSION_ENDED | {"40001", "40P01", "57014"},
    "upkeep": SESSION_ENDED | {"40P01", "57014"},
    "read": SESSION_ENDED | {"40001"},
    "import": SESSION_ENDED | {"40001", "42704", "55000"},
    "stream": SESSION_ENDED | {"08006", "55006"},
    "rule": SESSION_ENDED | {"40001", "40P01", "57014", "23502", "23503", "23505", "23514"},
    "grant": SESSION_ENDED | {"57014"},
    "purse": SESSION_ENDED | {"57014"},
    "outcome": SESSION_ENDED | {"22023"},
    "copy": {""},
    "payment": SESSION_ENDED | {"57014"},
    "posting": SESSION_ENDED | {"40P01", "57014"},
    "cell": SESSION_ENDED | {"40001", "40P01", "57014"},
    "name": SESSION_ENDED | {"08006"},
}
ALLOWED_ERRORS_BY_FORM = {"in_vain": {"23514"}, "wait_then_glance": {"57014", "55000"},
                          "drop_slot": {"42704"}, "drop_snapshot": {"42704"},
                          "import_by_name": {"08006", "22023"}, "rewind": {"08006"},
                          "peek": {"42501"}, **dict.fromkeys(fresh.FORMS, {"55000"}),
                          "against_a_deferred_key": {"23503"}, "post_a_lone_leg": {"P0004"},
                          "pay_step_by_step": {"23505"}, "rest_on_a_payment": {"23503", "23514"}}


def progress(sighting: Sighting) -> int:
    return sum(sighting[1].counts)


def acknowledged_at(op: Operation) -> float | None:
    return op.end if op.outcome == "ok" else None


def acknowledged_commits_survive(evidence: Evidence) -> Iterator[str]:
    for node, ledger in evidence.ledgers.items():
        for txn, op in evidence.writes.items():
            if op.outcome == "ok" and txn not in ledger.counts:
                yield f"node {node} lacks {name(op)}"


def failed_commits_never_appear(evidence: Evidence) -> Iterator[str]:
    for node, ledger in evidence.ledgers.items():
        for txn in ledger.counts:
            op = evidence.writes.get(txn)
            if op is None:
                yield f"node {node} has {txn}, which no client tried to commit"
            elif op.outcome == "failed":
                yield f"node {node} has {name(op)}, which failed with {op.message!r}"


def nothing_seen_vanishes(evidence: Evidence) -> Iterator[str]:
    ledger = evidence.ledger
    for op, view in evidence.all_sightings:
        if not ledger.explains(view):
            lost = [seen for seen in zip(range(model.LANES), view.counts, view.writers)
                    if not ledger.has(*seen)]
            yield f"{name(op)} read {len(view.counts)} lanes, with (lane, count, writer) {lost}"
    for op in evidence.writes.values():
        for seen in op.saw:
            if not ledger.has(*seen):
                yield f"{name(op)} locked (lane, count, writer) {seen}"


def sequences_never_repeat(evidence: Evidence) -> Iterator[str]:
    owners: dict[int, list[int]] = defaultdict(list)
    for op in evidence.writes.values():
        for serial in op.serials:
            owners[serial].append(op.txn)
    for _, _, txn, serial in evidence.history.finals[0].entries:
        if txn not in owners[serial]:
            owners[serial].append(txn)
    for serial, txns in owners.items():
        if len(txns) > 1:
            yield f"{serial} went to each of {txns}"


def transactions_are_atomic(evidence: Evidence) -> Iterator[str]:
    ledger = evidence.ledger
    for txn, counts in ledger.counts.items():
        if txn in evidence.writes and sorted(counts) != evidence.writes[txn].lanes:
            yield f"{name(evidence.writes[txn])} was kept in lanes {sorted(counts)}"

    def with_txn(least: list[int], txn: int) -> list[int]:
        least = least.copy()
        for lane, count in ledger.counts[txn].items():
            least[lane] = max(least[lane], count)
        return least
    implied = [list(accumulate(lane[1:], with_txn, initial=[0] * model.LANES))
               for lane in ledger.writers]
    for op, view in evidence.sightings:
        if not all(all(map(le, lane[count], view.counts))
                   for lane, count in zip(implied, view.counts)):
            yield f"{name(op)} saw part of a transaction in {view.counts}"
    for final in evidence.history.finals:
        if len(set(final.books)) != 1:
            yield f"pgbench's totals on node {final.node} are {final.books}"


def reads_are_prefixes_of_one_order(evidence: Evidence) -> Iterator[str]:
    in_order = sorted(evidence.sightings, key=progress)
    for (first, less), (second, more) in pairwise(in_order):
        if not all(map(le, less.counts, more.counts)):
            yield f"{name(first)} saw {less.counts} and {name(second)} saw {more.counts}"
    ledger = evidence.ledger
    for order, included, excluded in [
            ("was acknowledged before it began", ledger.greatest_included(lambda op: op.start),
             ledger.least_excluded(acknowledged_at)),
            ("has a lower position", ledger.greatest_included(lambda op: op.commit_lsn),
             ledger.least_excluded(lambda op: op.commit_lsn))]:
        for op, view in evidence.sightings:
            (latest, later), (earliest, earlier) = included(view), excluded(view)
            if earliest < latest:
                yield f"{name(op)} saw {later} without {earlier}, which {order}"


def went_back(earlier: Iterable[Sighting], later: Iterable[Sighting]) -> Iterator[str]:
    """Finds `later` views that show less than an `earlier` one that ended before they began."""
    by_end = sorted(earlier, key=lambda sighting: sighting[1].end)
    ends = [view.end for _, view in by_end]
    best = list(accumulate(by_end, lambda a, b: max(a, b, key=progress)))
    for op, view in later:
        if before := bisect.bisect_left(ends, op.start):
            other, seen = best[before - 1]
            if (missing := sum(seen.counts) - sum(view.counts)) > 0:
                yield f"{name(op)} lacks {missing} entries that {name(other)} had already seen"


def the_primary_is_never_stale(evidence: Evidence) -> Iterator[str]:
    on_primary = [(op, view) for op, view in evidence.fresh if op.on_primary]
    first_missing = evidence.ledger.least_excluded(acknowledged_at)
    for op, view in on_primary:
        acknowledged, txn = first_missing(view)
        if acknowledged < op.start:
            yield f"{name(op)} lacks {txn}, acknowledged {op.start - acknowledged:.6f} s before"
    yield from went_back(evidence.sightings, on_primary)


def a_node_never_goes_back(evidence: Evidence) -> Iterator[str]:
    for node in {op.node for op in evidence.operations}:
        here = [(op, view) for op, view in evidence.fresh if op.node == node]
        yield from went_back(here, here)


def no_update_is_lost(evidence: Evidence) -> Iterator[str]:
    for final in evidence.history.finals:
        found = Counter((lane, count) for lane, count, _, _ in final.entries)
        wanted = Counter((lane, count) for lane, last in enumerate(final.view.counts)
                         for count in range(1, last + 1))
        for lane, count in (found - wanted) + (wanted - found):
            yield f"node {final.node} has {found[lane, count]} entries for {count} in lane {lane}"


def content(view: View) -> object:
    return view.counts, view.writers, view.shape


def repeatable_read_is_stable(evidence: Evidence) -> Iterator[str]:
    for op in evidence.operations:
        for first, second in pairwise(op.views):
            if content(first) != content(second):
                yield f"{name(op)} saw {content(first)} and then {content(second)}"


def imports_are_exact(evidence: Evidence) -> Iterator[str]:
    exported = {op.token: op.views[0] for op in evidence.operations
                if op.form == "export" and op.views}
    for op, view in evidence.all_sightings:
        if op.token in exported and content(view) != content(exported[op.token]):
            yield f"{name(op)} saw {content(view)}, not {content(exported[op.token])}"


def held_snapshots_can_be_imported(evidence: Evidence) -> Iterator[str]:
    held_until = {op.token: op.views[-1].end for op in evidence.operations
                  if op.form == "export" and len(op.views) > 1}
    for op in evidence.operations:
        if (op.sqlstate == "42704" and op.end < held_until.get(op.token, 0)
                and not evidence.may_be_ended(op)):
            yield f"{name(op)} was refused while its exporter was open: {op.message!r}"


def connected_readers_are_never_cancelled(evidence: Evidence) -> Iterator[str]:
    for op in evidence.operations:
        if (op.kind in ("read", "import") and op.sqlstate == "40001"
                and not evidence.may_be_ended(op)):
            yield f"{name(op)} failed with {op.message!r}"


def errors_are_the_documented_ones(evidence: Evidence) -> Iterator[str]:
    for op in evidence.operations:
        if op.sqlstate == "40001" and evidence.may_be_ended(op):
            continue
        if op.sqlstate == "57P01" and evidence.may_be_shut_out(op):
            continue
        if op.sqlstate == "55000" and stream_checks.may_be_refused(evidence, op):
            continue
        if (op.sqlstate not in ALLOWED_ERRORS[op.kind] | ALLOWED_ERRORS_BY_FORM.get(op.form, set())
                and op.sqlstate not in evidence.errors_from_faults(op)):
            yield f"{name(op)} failed with {op.sqlstate} {op.message!r}"


def waits_never_yield_staler_data(evidence: Evidence) -> Iterator[str]:
    first_missing = evidence.ledger.least_excluded(lambda op: op.commit_lsn)
    for op, view in evidence.sightings:
        lsn, txn = first_missing(view)
        if lsn <= op.waited_for:
            yield f"{name(op)} waited for {op.waited_for} and lacks {txn}, committed at {lsn}"


def wrong_scans(evidence: Evidence, *ways: str) -> Iterator[str]:
    for op, view in evidence.sightings:
        if view.scans:
            wanted = evidence.ledger.queue(view.counts)
            for way in ways:
                if view.scans[way] != wanted:
                    yield f"the {way} scan of {name(op)} gave {view.scans[way]}, not {wanted}"


def scans_are_right_both_ways(evidence: Evidence) -> Iterator[str]:
    return wrong_scans(evidence, "forward", "backward")


def indexes_agree_with_tables(evidence: Evidence) -> Iterator[str]:
    yield from wrong_scans(evidence, "index")
    for final in evidence.history.finals:
        if final.entries_by_index != len(final.entries):
            yield f"node {final.node} finds {final.entries_by_index} of {len(final.entries)} rows"


def snapshots_see_their_own_shape(evidence: Evidence) -> Iterator[str]:
    for op, view in evidence.sightings:
        wanted = model.shape(view.counts[model.SHAPE_LANE], view.writers[model.SHAPE_LANE])
        if view.shape != wanted:
            yield f"{name(op)} saw {view.shape}, not {wanted}"


def whole_tables_add_up(evidence: Evidence) -> Iterator[str]:
    for op in evidence.operations:
        first: dict[str, list[int]] = {}
        for view in op.views:
            for table, totals in view.totals.items():
                if set(totals) != {first.setdefault(table, totals)[0]}:
                    yield f"{name(op)} added up {table} as {totals}, and at first as {first[table]}"


def constraints_hold(evidence: Evidence) -> Iterator[str]:
    for op in evidence.operations:
        for rule, breaches in op.rules.items():
            if breaches:
                yield f"{name(op)} saw the rule {rule} in force, and {breaches} rows that break it"


def postings_add_up(evidence: Evidence) -> Iterator[str]:
    for op in evidence.operations:
        if odd := {what: count for what, count in op.odd_rows.items() if count}:
            yield f"{name(op)} found {odd}"


def each_key_is_paid_once(evidence: Evidence) -> Iterator[str]:
    done = [op for op in evidence.operations if op.key and op.outcome == "ok"]
    for key, count in Counter(op.key for op in done if op.paid).items():
        if count > 1:
            yield f"{count} clients were told that they had paid {key}"
    for final in evidence.history.finals:
        kept = Counter(final.paid_keys)
        for op in done:
            if kept[op.key] != 1:
                yield f"node {final.node} has {kept[op.key]} payments for the key of {name(op)}"


def notifications_follow_commits(evidence: Evidence) -> Iterator[str]:
    """Each can be read once it is heard. In a lane none is left out, repeated or overtaken."""
    ledger = evidence.ledger
    notifiers = {txn for txn, op in evidence.writes.items() if op.form == "by_function"}
    for op in (op for op in evidence.operations if op.heard):
        if lost := [txn for txn in op.heard if txn not in ledger.counts]:
            yield f"{name(op)} heard of {lost}, which were not kept"
            continue
        for lane, start in enumerate(op.listened_from):
            counts = [ledger.counts[txn][lane] for txn in op.heard if lane in ledger.counts[txn]]
            if not counts:
                continue
            wanted = [count for count in range(min(start + 1, *counts), max(counts) + 1)
                      if ledger.writers[lane][count] in notifiers]
            if counts != wanted or any(view.counts[lane] < counts[-1] for view in op.views):
                yield (f"{name(op)} heard {counts} of {wanted} in lane {lane}, and then read "
                       f"{[view.counts[lane] for view in op.views]}")


def steady_peeks(operations: list[Operation]) -> Iterator[tuple[Operation, bool]]:
    """Those during which their node's grants stood still, and whether they had access."""
    for op in operations:
        if len(op.access) == 2 and op.access[0] == op.access[1]:
            yield op, op.access[0] % 2 == 1


def grants_bind_open_sessions(evidence: Evidence) -> Iterator[str]:
    for op, granted in steady_peeks(evidence.operations):
        if op.sqlstate == "42501" if granted else op.outcome == "ok":
            yield f"{name(op)} was {'refused' if granted else 'let in'} at count {op.access[0]}"


def a_lock_shows_its_last_holders_commit(evidence: Evidence) -> Iterator[str]:
    """A withdrawal holds its lock until it commits. So it is seen by the next withdrawal, and by
    whoever asked for the lock once it had it."""
    done = [op for op in evidence.operations if op.kind == "purse" and op.outcome == "ok"]
    newest: dict[int, Operation] = {}
    for op in sorted(done, key=lambda op: op.locked_at if op.form == "withdraw" else op.start):
        last = newest.get(op.purse)
        if last and op.withdrawn <= last.withdrawn:
            yield f"{name(op)} had the lock after {name(last)}, and missed its withdrawal"
        elif op.form == "withdraw":
            newest[op.purse] = op


def outcomes_are_told_truly(evidence: Evidence) -> Iterator[str]:
    """Only a replica may not have heard of an ID, or of a commit that was acknowledged."""
    for op in evidence.operations:
        if op.kind != "outcome" or (op.outcome != "ok" and op.sqlstate != "22023"):
            continue
        right = {"committed" if op.txn in evidence.ledger.counts else "aborted"}
        if not op.on_primary or evidence.writes[op.txn].outcome != "ok":
            right.add("in progress")
        if not op.on_primary:
            right.add("22023")
        if (op.sqlstate or op.status) not in right:
            yield f"{name(op)} was told {op.sqlstate or op.status!r}, not one of {sorted(right)}"


def transaction_ids_never_repeat(evidence: Evidence) -> Iterator[str]:
    for xid, count in Counter(op.xid for op in evidence.writes.values() if op.xid).items():
        if count > 1:
            yield f"{count} transactions were given the ID {xid}"


def finished_copies_can_be_restored(evidence: Evidence) -> Iterator[str]:
    for op in evidence.operations:
        if op.kind == "copy" and op.outcome == "ok" and not op.views:
            yield f"{name(op)} succeeded, and its restore failed with {op.message!r}"


def nodes_end_equal(evidence: Evidence) -> Iterator[str]:
    for one, other in pairwise(evidence.history.finals):
        if one.entries != other.entries:
            yield f"nodes {one.node} and {other.node} have different entries"
        for table in sorted({table for table, _ in one.tables.items() ^ other.tables.items()}):
            yield f"nodes {one.node} and {other.node} have different rows in {table}"


CHECKS: list[Callable[[Evidence], Iterator[str]]] = [
    acknowledged_commits_survive, failed_commits_never_appear, nothing_seen_vanishes,
    sequences_never_repeat, transactions_are_atomic, reads_are_prefixes_of_one_order,
    the_primary_is_never_stale, a_node_never_goes_back, no_update_is_lost,
    repeatable_read_is_stable, imports_are_exact, held_snapshots_can_be_imported,
    connected_readers_are_never_cancelled, errors_are_the_documented_ones,
    waits_never_yield_staler_data, scans_are_right_both_ways, indexes_agree_with_tables,
    snapshots_see_their_own_shape, whole_tables_add_up, constraints_hold, grants_bind_open_sessions,
    a_lock_shows_its_last_holders_commit, outcomes_are_told_truly, transaction_ids_never_repeat,
    finished_copies_can_be_restored, postings_add_up, notifications_follow_commits,
    each_key_is_paid_once, nodes_end_equal, fresh.fresh_reads_are_never_stale,
    *cells.CHECKS, *names.CHECKS, *past.CHECKS, *stream_checks.CHECKS]


def check(history: History) -> dict[str, list[str]]:
    """The breaches, by promise. It is empty if all were kept."""
    breaches = {"the_cluster_stays_up": [incident.text for incident in history.incidents]}
    if history.finals:
        evidence = Evidence(history)
        breaches |= {promise.__name__: list(promise(evidence)) for promise in CHECKS}
    else:
        breaches["the_cluster_stays_up"].append("no node gave its final state")
    return {promise: found for promise, found in breaches.items() if found}


def tally(history: History) -> Counter[str]:
    """How much there was to check, so that an empty run cannot pass for a clean one."""
    counts = Counter(f"fault {fault.name}" for fault in history.faults)
    for op in history.operations:
        if op.form == "scan_if_behind" and not op.views and not op.message:
            continue  # It only asked where its node was.
        counts[f"{op.kind} {op.outcome} {op.sqlstate}".strip()] += 1
        counts["views"] += len(op.views)
        counts["views on a primary"] += len(op.views) * op.on_primary
        counts["fresh views"] += len(op.views) * (op.form in fresh.FORMS and not op.on_primary)
        counts["views after a wait"] += len(op.views) * bool(op.waited_for)
        counts["scans"] += sum(len(view.scans) for view in op.views)
        counts["sequence values"] += len(op.serials)
        counts["shapes"] += op.lanes == [model.SHAPE_LANE] and op.outcome == "ok"
        counts["sums of whole tables"] += sum(len(view.totals) for view in op.views)
        counts["constraints seen in force"] += len(op.rules)
        counts["books examined"] += op.kind != "payment" and bool(op.odd_rows)
        counts["keys paid"] += op.paid
        counts["keys found paid"] += bool(op.key) and op.outcome == "ok" and not op.paid
        counts["counts that rested on a payment"] += op.kind == "payment" and bool(op.odd_rows)
        counts["notifications heard"] += len(op.heard)
        counts["withdrawals"] += op.form == "withdraw" and op.outcome == "ok"
        counts["outcomes told"] += op.status in ("committed", "aborted")
        if op.outcome == "ok" and op.kind in ("write", "copy", "posting", "name", "cell"):
            counts[f"{op.kind} ok, {op.form}"] += 1
        if op.outcome == "ok":
            counts.update(f"serializable {op.kind}s by {way}" for way in op.ways)
        counts["imports by name"] += op.form == "import_by_name" and bool(op.views)
        counts["past moments read"] += op.form == "rewind" and bool(op.views)
        counts["streamed commits"] += len(op.deliveries)
        counts["slots"] += op.form == "first_snapshot" and bool(op.views)
    for _, granted in steady_peeks(history.operations):
        counts["peeks with a grant" if granted else "peeks after a revocation"] += 1
    counts["bytes queued beside cold pages"] = sum(final.queued_bytes for final in history.finals)
    counts["reads spared by filters"] = sum(final.spared_reads for final in history.finals)
    counts["tables compared"] = sum(len(final.tables) for final in history.finals[1:])
    if history.finals:
        kept = {txn for _, _, txn, _ in history.finals[0].entries}
        counts["write unknown, and kept"] = sum(
            op.outcome == "unknown" and op.txn in kept for op in history.operations)
    return counts
