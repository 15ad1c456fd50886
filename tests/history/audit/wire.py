"""A session that gives up at a deadline, and keeps whatever came back before an error."""

import contextlib
import select
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from psycopg import OperationalError, pq

Status = pq.ExecStatus


@dataclass
class Reply:
    tag: str
    columns: list[str]
    rows: list[list[str]]


class Failure(Exception):
    """`sqlstate` is empty unless the server sent an error."""

    def __init__(self, message: str, sqlstate: str = ""):
        super().__init__(message)
        self.sqlstate = sqlstate
        self.replies: list[Reply] = []


def text(value: bytes | None) -> str:
    return (value or b"").decode(errors="replace")


def parse_lsn(lsn: str) -> int:
    high, low = lsn.split("/")
    return int(high, 16) << 32 | int(low, 16)


def format_lsn(lsn: int) -> str:
    return f"{lsn >> 32:X}/{lsn & 0xFFFFFFFF:X}"


class Session:
    """The login comes from the PG* variables. After a Failure, use `recover` or `close`."""

    def __init__(self, host: str, patience: float, settings: str = "", replication: bool = False):
        name, _, port = host.rpartition(":")
        self.patience = patience
        self.connected = time.monotonic()
        self.connection = pq.PGconn.connect(
            f"host={name} port={port} connect_timeout=3 gssencmode=disable "
            f"replication={'database' if replication else 'off'} "
            f"options='-c baton.report_commit_lsn=on {settings}'".encode())
        if self.connection.status != pq.ConnStatus.OK:
            message = text(self.connection.error_message)
            self.close()
            raise Failure(message)

    def __enter__(self) -> "Session":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self.connection.finish()

    def parameter(self, name: str) -> str:
        return text(self.connection.parameter_status(name.encode()))

    def on_primary(self) -> bool:
        return self.parameter("in_hot_standby") == "off"

    def recover(self) -> bool:
        """Roll back, and say whether the session can go on."""
        idle = (pq.TransactionStatus.IDLE, pq.TransactionStatus.INERROR)
        if self.connection.transaction_status not in idle or self.connection.pipeline_status:
            return False
        try:
            self.ask("ROLLBACK")
        except Failure:
            return False
        return True

    def row(self, statement: str) -> list[str]:
        return self.ask(statement)[0].rows[0]

    def ask(self, *statements: str, pipelined: bool = False,
            cancel_after: float | None = None) -> list[Reply]:
        """Send them as one simple query, or as one pipeline of extended ones."""
        def send() -> None:
            self.send(statements, pipelined)
            if cancel_after is not None:
                self.cancel_unless_answered(cancel_after)
        return self.exchange(send, pipelined)

    def cancel_unless_answered(self, seconds: float) -> None:
        """The request may reach a later statement instead."""
        if not self.take_input(seconds):
            request = self.connection.get_cancel()
            threading.Thread(target=send_cancel, args=[request], daemon=True).start()

    def copy_in(self, statement: str, rows: list[list[str]]) -> None:
        """The values must need no escapes."""
        def send_rows() -> None:
            self.connection.put_copy_data("".join("\t".join(row) + "\n" for row in rows).encode())
            self.connection.put_copy_end()
        self.start_copy(statement, Status.COPY_IN)
        self.exchange(send_rows, pipelined=False)

    def copy_out(self, statement: str) -> list[list[str]]:
        def take_rows() -> None:
            while (line := self.connection.get_copy_data(0))[0] > 0:
                rows.append(text(bytes(line[1])).split())
        rows: list[list[str]] = []
        self.start_copy(statement, Status.COPY_OUT)
        self.exchange(take_rows, pipelined=False)
        return rows

    def exchange(self, send: Callable[[], None], pipelined: bool) -> list[Reply]:
        replies: list[Reply] = []
        errors: list[Failure] = []
        deadline = time.monotonic() + self.patience
        try:
            send()
            while result := self.next_result(deadline, pipelined):
                if result.status == Status.FATAL_ERROR:
                    errors.append(read_error(result))
                elif result.status != Status.PIPELINE_ABORTED:
                    replies.append(read_reply(result))
        except OperationalError as error:
            errors.append(Failure(str(error)))
        if errors:
            errors[0].replies = replies
            raise errors[0]
        return replies

    def send(self, statements: tuple[str, ...], pipelined: bool) -> None:
        if not pipelined:
            self.connection.send_query(";".join(statements).encode())
            return
        self.connection.enter_pipeline_mode()
        for statement in statements:
            self.connection.send_query_params(statement.encode(), None)
        self.connection.pipeline_sync()

    def next_result(self, deadline: float, pipelined: bool) -> pq.abc.PGresult | None:
        while True:
            while self.connection.is_busy():
                if not self.take_input(deadline - time.monotonic()):
                    raise OperationalError("the client gave up waiting")
            result = self.connection.get_result()
            if result is not None and result.status == Status.PIPELINE_SYNC:
                self.connection.exit_pipeline_mode()
                return None
            if result is not None or not pipelined:
                return result
            if self.connection.status != pq.ConnStatus.OK:
                raise OperationalError("the connection was lost")

    def take_input(self, seconds: float) -> bool:
        poller = select.poll()
        poller.register(self.connection.socket, select.POLLIN)
        if not poller.poll(max(0, seconds) * 1000):
            return False
        self.connection.consume_input()
        return True

    def take_notifications(self, seconds: float) -> list[str]:
        """Their payloads. It waits only if none has come."""
        def take() -> list[str]:
            return [text(each.extra) for each in iter(self.connection.notifies, None)]
        with as_failure():
            return take() or (take() if self.take_input(seconds) else [])

    def start_copy(self, statement: str, kind: Status = Status.COPY_BOTH) -> None:
        with as_failure():
            self.connection.send_query(statement.encode())
            self.expect_copy(kind)

    def expect_copy(self, kind: Status = Status.COPY_BOTH) -> None:
        result = self.next_result(time.monotonic() + self.patience, pipelined=False)
        if result is None or result.status != kind:
            while result and self.next_result(time.monotonic() + self.patience, pipelined=False):
                pass
            raise read_error(result) if result else Failure("the stream ended")

    def receive_copy(self, seconds: float) -> bytes:
        """Empty if no whole message has come."""
        with as_failure():
            length, message = self.connection.get_copy_data(1)
            if length < 0:
                self.expect_copy()
            elif length == 0:
                self.take_input(seconds)
            return bytes(message)

    def send_copy(self, message: bytes) -> None:
        with as_failure():
            self.connection.put_copy_data(message)
            self.connection.flush()


def send_cancel(request: pq.abc.PGcancel) -> None:
    """It waits for as long as the node is frozen."""
    with contextlib.suppress(OperationalError):
        request.cancel()


@contextlib.contextmanager
def as_failure() -> Iterator[None]:
    try:
        yield
    except OperationalError as error:
        raise Failure(str(error)) from error


def read_error(result: pq.abc.PGresult) -> Failure:
    return Failure(text(result.error_message) or "the stream ended",
                   text(result.error_field(pq.DiagnosticField.SQLSTATE)))


def read_reply(result: pq.abc.PGresult) -> Reply:
    columns = range(result.nfields)
    return Reply(text(result.command_status), [text(result.fname(column)) for column in columns],
                 [[text(result.get_value(row, column)) for column in columns]
                  for row in range(result.ntuples)])
