"""A history, arranged for the checks."""

from collections import defaultdict

from .ledger import Ledger
from .records import History, Operation, Why

LOGGED_WITHIN_SECONDS = 10  # Of ending its sessions, a node says why.
DATA_REPLACED = "terminating connection due to conflict with recovery"


class Evidence:
    def __init__(self, history: History):
        self.history = history
        self.operations = history.operations
        self.writes = {op.txn: op for op in self.operations if op.kind == "write"}
        self.subscribed_at = {op.subscription: op.start for op in self.operations
                              if op.form == "first_snapshot" and op.subscription}
        self.visits: dict[str, list[Operation]] = defaultdict(list)  # By subscription.
        for op in self.operations:
            if op.form == "follow":
                self.visits[op.subscription].append(op)
        self.ledgers = {final.node: Ledger(final, self.writes) for final in history.finals}
        self.ledger = self.ledgers[history.finals[0].node]
        self.all_sightings = [(op, view) for op in self.operations for view in op.views]
        self.all_sightings += [
            (Operation("read", "final", final.node, False, final.view.end), final.view)
            for final in history.finals]
        # The others are reported once, as having vanished.
        self.sightings = [(op, view) for op, view in self.all_sightings
                          if self.ledger.explains(view)]
        self.fresh = [(op, view) for op, view in self.sightings
                      if op.kind != "import" and not op.form.endswith("dump")]

    def saw_turn(self, op: Operation, why: Why) -> bool:
        """Whether its node did that in its session's time."""
        return any((turn.node, turn.why) == (op.node, why)
                   and op.connected <= turn.at <= op.end + LOGGED_WITHIN_SECONDS
                   for turn in self.history.turns)

    def may_be_ended(self, op: Operation) -> bool:
        return self.went_with_its_data(op) or any(
            fault.may_end_snapshots and fault.start <= op.end and op.start <= fault.end
            for fault in self.history.faults)

    def went_with_its_data(self, op: Operation) -> bool:
        """Only with the documented error, and for a documented cause. Damage may lie unread."""
        return (op.sqlstate == "40001" and DATA_REPLACED in op.message
                and self.saw_turn(op, "replaced its data")
                and any(fault.start <= op.end
                        and (fault.name.startswith(("damage_", "fail_disk")) or
                             fault.name in ("lapse_lease", "recover") and op.connected <= fault.end)
                        for fault in self.history.faults))

    def may_be_shut_out(self, op: Operation) -> bool:
        return op.on_primary or self.saw_turn(op, "stopped or led")

    def errors_from_faults(self, op: Operation) -> set[str]:
        return {sqlstate for fault in self.history.faults for sqlstate in fault.may_cause
                if fault.start <= op.end and op.start <= fault.end}


def name(op: Operation) -> str:
    return f"{op.form}{f' {op.txn}' if op.txn else ''} on node {op.node} at {op.start:.6f}"
