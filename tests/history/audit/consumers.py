"""Clients of the change stream. Each has one slot, which it uses through any node."""

import contextlib
import itertools
import time

from .clients import BEGIN_READ, READ_PATIENCE, Client, Shared, read_view
from .pgoutput import MALFORMED, Stream
from .records import Operation
from .wire import Failure, Session, format_lsn, parse_lsn

CONFIRM_SECONDS = 0.2
SLOT_LOST = "55000"


class Consumer(Client):
    """Makes its slot under load, reads the first snapshot, and follows from node to node."""

    def __init__(self, shared: Shared, seed: str, slot: str, visits: float):
        """After about that many visits to nodes, it starts again with a new slot."""
        super().__init__(shared, seed)
        self.slot = slot
        self.visits = visits
        self.importer = Client(shared, seed)
        self.numbers = itertools.count(1)
        self.subscription = ""
        self.position = 0

    def open(self, host: str) -> Session:
        return Session(host, READ_PATIENCE, replication=True)

    def step(self) -> None:
        if self.subscription:
            self.follow(self.chance.uniform(0.2, 4))
            if self.chance.random() < 1 / self.visits:
                self.subscription = ""
        else:
            self.subscribe(self.any_node())
        self.hang_up()

    def hang_up(self) -> None:
        while self.sessions:
            self.sessions.popitem()[1].close()
        time.sleep(0.05)

    def subscribe(self, node: int) -> None:
        with self.operation("stream", "drop_slot", node) as (session, drop):
            session.ask(f"DROP_REPLICATION_SLOT {self.slot}")
        if drop.message and drop.sqlstate != "42704":
            return
        with self.operation("stream", "create_slot", node) as (session, _):
            _, lsn, token, _ = session.row(f"CREATE_REPLICATION_SLOT {self.slot} LOGICAL pgoutput")
            self.position = parse_lsn(lsn)
            with contextlib.suppress(Failure):
                self.read_first_snapshot(token)

    def read_first_snapshot(self, token: str) -> None:
        with self.importer.operation("import", "first_snapshot", self.any_node()) as (session, op):
            session.ask(BEGIN_READ, f"SET TRANSACTION SNAPSHOT '{token}'")
            op.views.append(read_view(session, with_scans=True))
            op.subscription = self.subscription = f"{self.slot} {next(self.numbers)}"
            op.position = self.position
            session.ask("COMMIT")

    def follow(self, seconds: float) -> None:
        """Asks for its own position, or leaves it to the slot and may get repeats."""
        with self.operation("stream", "follow", self.any_node()) as (session, op):
            op.subscription, op.position = self.subscription, self.chance.choice([0, self.position])
            try:
                session.start_copy(
                    f"START_REPLICATION SLOT {self.slot} LOGICAL {format_lsn(op.position)} "
                    "(proto_version '1', publication_names 'audit')")
                self.consume(Stream(session), op, time.monotonic() + seconds)
            except (ValueError, KeyError) as error:
                raise Failure(repr(error), MALFORMED) from error
            except Failure as failure:
                if failure.sqlstate == SLOT_LOST and op.position:  # Otherwise it must name one.
                    self.subscription = ""
                raise

    def consume(self, stream: Stream, operation: Operation, deadline: float) -> None:
        confirm_at = 0.0
        while (now := time.monotonic()) < deadline:
            if delivery := stream.receive(CONFIRM_SECONDS):
                operation.deliveries.append(delivery)
            self.position = max(self.position, stream.position)
            if now > confirm_at:
                stream.confirm(self.position)
                confirm_at = now + CONFIRM_SECONDS

    def drain(self, lsn: int, deadline: float) -> None:
        """Follow until the server says that it has sent everything up to `lsn`."""
        start = time.monotonic()
        while self.subscription and self.position < lsn and time.monotonic() < deadline:
            with contextlib.suppress(Failure):
                self.follow(2)
            self.hang_up()
        self.shared.journal.add(Operation("stream", "drain", 0, False, start, time.monotonic(),
                                          "ok", subscription=self.subscription, position=lsn))
