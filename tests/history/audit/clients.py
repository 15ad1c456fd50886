"""The clients. Each writes down what it was told and judges none of it."""

import contextlib
import itertools
import random
import time
from collections import Counter, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from . import model, statements
from .records import Journal, Kind, Operation, View
from .wire import Failure, Reply, Session, format_lsn, parse_lsn

BEGIN_READ = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"
READ_PATIENCE = 15
BEHIND_BYTES = 1 << 20


@dataclass
class Shared:
    """What the clients of one process have in common."""
    hosts: list[str]
    journal: Journal
    txns: Iterator[int]
    rest: Callable[[float], bool]  # Sleeps, or returns true at once if the run is ending.
    newest_lsn: int = 0
    primary: int = 0  # A guess.
    turns: Iterator[int] = field(default_factory=lambda: itertools.count(1))
    # Writes that have ended, and whose IDs are known.
    latest: deque[Operation] = field(default_factory=lambda: deque(maxlen=20))
    unanswered: deque[Operation] = field(default_factory=deque)
    names: list[str] = field(default_factory=list)  # Of kept snapshots, with the newest last.
    cells: Counter[int] = field(default_factory=Counter)  # The highest count seen of each.


def read_view(session: Session, with_scans: bool = False, query: str = statements.VIEW,
              rewrite: Callable[[str], str] = str) -> View:
    """Scans are statements of their own, so they need REPEATABLE READ."""
    lanes, shape = session.row(rewrite(query))
    pairs = [lane.split(":") for lane in lanes.split()]
    view = View(time.monotonic(), [int(count) for count, _ in pairs],
                [int(writer) for _, writer in pairs], shape)
    for name, scan in statements.SCANS.items() if with_scans else ():
        items = session.row(rewrite(scan))[0].split()
        if name == "backward":
            items.reverse()
        elif name == "index":
            items.sort(key=lambda item: [int(part) for part in item.split(":")[:3]])
        view.scans[name] = model.digest(items)
    return view


def read_totals(session: Session) -> dict[str, list[int]]:
    return {table: [int(total) for total in session.row(query)]
            for table, query in statements.TOTALS.items()}


class Client:
    """Subclasses define `step`, which is called until the run ends."""

    def __init__(self, shared: Shared, seed: str):
        self.shared = shared
        self.chance = random.Random(seed)
        self.sessions: dict[int, Session] = {}

    def step(self) -> None:
        raise NotImplementedError

    def open(self, host: str) -> Session:
        return Session(host, READ_PATIENCE)

    def session(self, node: int) -> Session:
        if node not in self.sessions:
            self.sessions[node] = self.open(self.shared.hosts[node])
        return self.sessions[node]

    def any_node(self) -> int:
        return self.chance.randrange(len(self.shared.hosts))

    @contextlib.contextmanager
    def operation(self, kind: Kind, form: str, node: int) -> Iterator[tuple[Session, Operation]]:
        session = self.session(node)
        operation = Operation(kind, form, node, session.on_primary(), time.monotonic(),
                              connected=session.connected)
        try:
            yield session, operation
            if kind not in ("write", "cell"):
                operation.outcome = "ok"
        except Failure as failure:
            operation.sqlstate, operation.message = failure.sqlstate, str(failure)[:300]
        operation.end = time.monotonic()
        self.shared.journal.add(operation)
        if operation.message and not session.recover():
            self.sessions.pop(node).close()


class Writer(Client):
    def open(self, host: str) -> Session:
        # Some leave a silent primary for its successor, and some stay to hear what it says.
        # Some have a timeout that can strike while their commit waits to be saved.
        timeout = self.chance.choice([0, 0, 300])
        return Session(host, self.chance.choice([1.5, 2.5, 15]), f"-c statement_timeout={timeout}")

    def find_primary(self) -> int:
        for node in (self.shared.primary, self.any_node()):
            with contextlib.suppress(Failure):
                if self.session(node).on_primary():
                    self.shared.primary = node
                    return node
                self.sessions.pop(node).close()
            self.shared.primary = self.any_node()
        raise Failure("found no primary")

    def step(self) -> None:
        form = self.chance.choice([self.in_one_message, self.in_a_pipeline, self.after_locking,
                                   self.from_its_snapshot, self.past_a_savepoint, self.in_vain,
                                   self.by_merge, self.by_copy, self.under_a_deferred_key,
                                   self.against_a_deferred_key, self.by_function,
                                   self.by_procedure, self.serializably])
        lanes = self.chance.sample(range(1, model.LANES), self.chance.randint(1, 3))
        self.write(form, sorted(lanes))

    def write(self, form: Callable[[Session, Operation], None], lanes: list[int]) -> None:
        with self.operation("write", form.__name__, self.find_primary()) as (session, operation):
            operation.txn, operation.lanes = next(self.shared.txns), lanes
            form(session, operation)
        if operation.xid:
            self.shared.latest.append(operation)
            if operation.outcome == "unknown":
                self.shared.unanswered.append(operation)

    def in_one_message(self, session: Session, operation: Operation) -> None:
        self.commit(session, operation, *advance_all(operation))

    def in_a_pipeline(self, session: Session, operation: Operation) -> None:
        self.commit(session, operation, "BEGIN", *advance_all(operation), "COMMIT", pipelined=True)

    def after_locking(self, session: Session, operation: Operation) -> None:
        send(session, operation, "BEGIN", *map(statements.lock, operation.lanes), statements.OWN_ID)
        counts = {lane: count for lane, count, _ in operation.saw}
        operation.views.append(read_view(session))
        send(session, operation, *advance_all(operation, counts))
        self.commit(session, operation, "COMMIT")

    def from_its_snapshot(self, session: Session, operation: Operation) -> None:
        session.ask("BEGIN ISOLATION LEVEL REPEATABLE READ")
        operation.views.append(read_view(session))
        counts = dict(enumerate(operation.views[0].counts))
        send(session, operation, *advance_all(operation, counts))
        self.commit(session, operation, "COMMIT")

    def serializably(self, session: Session, operation: Operation) -> None:
        """Its lanes are hot, so its statements are often run again from a later snapshot."""
        begin = "BEGIN ISOLATION LEVEL SERIALIZABLE"
        if self.chance.random() < 0.5:
            self.commit(session, operation, begin, *advance_all(operation), "COMMIT",
                        pipelined=self.chance.random() < 0.5)
            return
        for statement in (begin, *advance_all(operation)):
            send(session, operation, statement)
        self.commit(session, operation, "COMMIT")

    def past_a_savepoint(self, session: Session, operation: Operation) -> None:
        undone = statements.advance(operation.lanes[0], -operation.txn)
        send(session, operation, "BEGIN", "SAVEPOINT s", *undone, "ROLLBACK TO s")
        send(session, operation, *advance_all(operation))
        self.commit(session, operation, "COMMIT")

    def by_merge(self, session: Session, operation: Operation) -> None:
        self.commit(session, operation, *(statement for lane in operation.lanes
                                          for statement in statements.merge(lane, operation.txn)))

    def by_function(self, session: Session, operation: Operation) -> None:
        self.commit(session, operation, *(statement for lane in operation.lanes
                                          for statement in statements.call(lane, operation.txn)))

    def by_procedure(self, session: Session, operation: Operation) -> None:
        self.commit(session, operation, statements.pay(operation.lanes, operation.txn),
                    cancel_after=self.chance.choice([None, 0, 0.001, 0.005, 0.1]))

    def by_copy(self, session: Session, operation: Operation) -> None:
        send(session, operation, "BEGIN", statements.OWN_ID)
        for lane in operation.lanes:
            send(session, operation, statements.count_up(lane, operation.txn),
                 statements.enter(lane), statements.trim(lane))
            session.copy_in(statements.COPY_QUEUE, session.ask(statements.queue_rows(lane))[0].rows)
        self.commit(session, operation, "COMMIT")

    def under_a_deferred_key(self, session: Session, operation: Operation) -> None:
        send(session, operation, "BEGIN", statements.receipt(operation.txn), statements.OWN_ID,
             *advance_all(operation), statements.order(operation.txn))
        self.commit(session, operation, "COMMIT")

    def against_a_deferred_key(self, session: Session, operation: Operation) -> None:
        send(session, operation, "BEGIN", statements.receipt(operation.txn), statements.OWN_ID,
             *advance_all(operation))
        self.commit(session, operation, "COMMIT")

    def in_vain(self, session: Session, operation: Operation) -> None:
        send(session, operation, statements.NEXT_SERIAL)
        send(session, operation, "BEGIN", *advance_all(operation), statements.OWN_ID)
        break_check = f"UPDATE audit_lanes SET n = -1 WHERE lane = {operation.lanes[0]}"
        session.ask(self.chance.choice(["ROLLBACK", break_check]))

    def commit(self, session: Session, operation: Operation, *last: str,
               pipelined: bool = False, cancel_after: float | None = None) -> None:
        """The last statement's reply is the acknowledgement. Any error before it is a refusal."""
        try:
            replies = send(session, operation, *last, pipelined=pipelined,
                           cancel_after=cancel_after)
        except Failure as failure:
            if len(failure.replies) == len(last):
                operation.outcome = "ok"
            elif not failure.sqlstate:
                operation.outcome = "unknown"
            raise
        if replies[-1].tag != "ROLLBACK":
            operation.outcome = "ok"
            operation.commit_lsn = parse_lsn(session.parameter("baton.commit_lsn"))
            self.shared.newest_lsn = operation.commit_lsn


def advance_all(operation: Operation, counts: dict[int, int] | None = None) -> list[str]:
    return [statement for lane in operation.lanes for statement
            in statements.advance(lane, operation.txn, counts[lane] + 1 if counts else None)]


def send(session: Session, operation: Operation, *sql: str, pipelined: bool = False,
         cancel_after: float | None = None) -> list[Reply]:
    """Notes the rows and sequence values that come back, even if an error follows them."""
    replies: list[Reply] = []
    try:
        replies = session.ask(*sql, pipelined=pipelined, cancel_after=cancel_after)
    except Failure as failure:
        replies = failure.replies
        raise
    finally:
        for reply in replies:
            rows = [[int(value) for value in row] for row in reply.rows]
            if reply.columns == ["serial"]:
                operation.serials += [serial for serial, in rows]
            elif reply.columns == ["xid"]:
                operation.xid = rows[0][0]
            else:
                operation.saw += rows
    return replies


class Reshaper(Writer):
    """Changes the schema."""

    def step(self) -> None:
        self.shared.rest(self.chance.uniform(0, 0.3))
        if self.chance.random() < 0.8:
            self.write(self.with_a_new_shape, [model.SHAPE_LANE])
            return
        with self.operation("upkeep", "upkeep", self.find_primary()) as (session, _):
            for statement in statements.upkeep(self.chance, next(self.shared.turns)):
                session.ask(statement)

    def with_a_new_shape(self, session: Session, operation: Operation) -> None:
        send(session, operation, "BEGIN", statements.lock(model.SHAPE_LANE))
        count = operation.saw[0][1] + 1
        changes = statements.reshape(self.chance, count, operation.txn)
        operation.wrote_shaped_rows = changes[-1].startswith(("INSERT", "UPDATE"))
        send(session, operation, *changes)
        self.commit(session, operation, "COMMIT")


class Loader(Writer):
    """Replaces every row of the bulk table, so that its files grow and shrink."""

    def step(self) -> None:
        size = self.chance.choice([10, 3000, 12000])
        with self.operation("upkeep", "reload", self.find_primary()) as (session, _):
            session.ask(*statements.reload(next(self.shared.txns), size))
            session.ask(self.chance.choice(["COMMIT", "COMMIT", "ROLLBACK"]))
        self.shared.rest(self.chance.uniform(0, 5))


class Reader(Client):
    """Stays with one node."""

    def __init__(self, shared: Shared, seed: str, node: int):
        super().__init__(shared, seed)
        self.node = node

    def step(self) -> None:
        form = self.chance.choice([self.glance] * 3 + [self.wait_then_glance] * 3
                                  + [self.report, self.glance_at_a_copy])
        self.read(form)
        self.shared.rest(self.chance.uniform(0, 0.01))

    def read(self, form: Callable[[Session, Operation], None]) -> None:
        with self.operation("read", form.__name__, self.node) as (session, operation):
            form(session, operation)

    def glance(self, session: Session, operation: Operation) -> None:
        operation.views.append(read_view(session))

    def glance_at_a_copy(self, session: Session, operation: Operation) -> None:
        session.ask("DISCARD TEMP", f"CREATE TEMP TABLE seen (lanes, shape) AS {statements.VIEW}")
        operation.views.append(read_view(session, query="TABLE seen"))

    def wait_then_glance(self, session: Session, operation: Operation) -> None:
        if not operation.on_primary:
            lsn = self.shared.newest_lsn + self.chance.choice([0, self.chance.randrange(100_000)])
            session.ask(f"WAIT FOR LSN '{format_lsn(lsn)}' WITH (TIMEOUT '50ms')")
            operation.waited_for = lsn
        self.glance(session, operation)

    def report(self, session: Session, operation: Operation, seconds: float = 0.02) -> None:
        session.ask(BEGIN_READ)
        operation.views.append(read_view(session, with_scans=True))
        self.shared.rest(self.chance.uniform(0, seconds))
        operation.views.append(read_view(session, with_scans=True))
        session.ask("COMMIT")


class Sleeper(Reader):
    """Is mostly idle, so it can query a frozen primary after the next one has committed."""

    def step(self) -> None:
        self.read(self.glance)
        self.shared.rest(self.chance.uniform(0, 5))


class Holder(Reader):
    """Keeps a snapshot through whatever happens, and now and then lets cleanup catch up."""

    def step(self) -> None:
        self.read(self.long_report)
        self.shared.rest(self.chance.uniform(0, 25))

    def long_report(self, session: Session, operation: Operation) -> None:
        self.report(session, operation, seconds=8)


class Keeper(Reader):
    """Reads whole tables again and again from a snapshot that outlives several faults."""

    def open(self, host: str) -> Session:
        session = super().open(host)
        session.ask(f"PREPARE view AS {statements.VIEW}")
        return session

    def step(self) -> None:
        self.read(self.old_report)

    def old_report(self, session: Session, operation: Operation) -> None:
        session.ask(BEGIN_READ)
        for _ in range(self.chance.choice([1, 1, 3, 12])):
            operation.views.append(view := read_view(session, True, "EXECUTE view"))
            view.totals = read_totals(session)
            if self.shared.rest(self.chance.uniform(0, 8)):
                break
        session.ask("COMMIT")


class Straggler(Reader):
    """Scans one snapshot until its node has caught up, to meet fast replay or a revocation."""

    def step(self) -> None:
        self.read(self.scan_if_behind)

    def scan_if_behind(self, session: Session, operation: Operation) -> None:
        if operation.on_primary or is_abreast(session, self.shared.newest_lsn):
            self.shared.rest(0.3)
            return
        session.ask(BEGIN_READ)
        caught_up = False
        while not caught_up and not self.shared.rest(0.02):
            caught_up = is_abreast(session, self.shared.newest_lsn)
            operation.views.append(read_view(session, with_scans=True))
        session.ask("COMMIT")


def is_abreast(session: Session, lsn: int) -> bool:
    replayed, = session.row("SELECT pg_last_wal_replay_lsn()")
    return not replayed or parse_lsn(replayed) + BEHIND_BYTES > lsn


class Sharer(Client):
    """Exports on one node and imports on any, before, while or after the exporter ends."""

    def __init__(self, shared: Shared, seed: str):
        super().__init__(shared, seed)
        self.importer = Client(shared, seed)

    def step(self) -> None:
        held = self.chance.random() < 0.4
        with self.operation("read", "export", self.any_node()) as (session, export):
            export.token = session.ask(BEGIN_READ, "SELECT pg_export_snapshot()")[1].rows[0][0]
            export.views.append(read_view(session))
            if held:
                self.import_snapshot(export.token)
                export.views.append(read_view(session))
            session.ask("COMMIT")
        if export.token and not held:
            self.shared.rest(self.chance.choice([0, self.chance.uniform(0, 0.3)]))
            self.import_snapshot(export.token)

    def import_snapshot(self, token: str) -> None:
        with (contextlib.suppress(Failure),
              self.importer.operation("import", "import", self.any_node()) as (session, operation)):
            operation.token = token
            session.ask(BEGIN_READ, f"SET TRANSACTION SNAPSHOT '{token}'")
            operation.views.append(read_view(session, with_scans=True))
            self.shared.rest(self.chance.choice([0, 0, 0.3]))
            operation.views.append(read_view(session, with_scans=True))
            session.ask("COMMIT")
