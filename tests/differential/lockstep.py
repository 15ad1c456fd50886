"""Runs one schedule on two servers a step at a time, and compares replies and who waits."""

import contextlib
import select
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from driver.cluster import Session
from outcomes import Outcome, Statement, failure, read_rows
from psycopg.pq import TransactionStatus
from schedules import CONTENTS, NOTES, SCHEMA, Generator, State, Step

STEPS = 40
PATIENCE_SECONDS = 120  # Only ends a hung test.
DEADLOCK = "40P01"
# A snapshot that shows a deleted row cannot be given another with its key. PostgreSQL shows both.
KEY_IS_IN_SNAPSHOT = "40001 for a key that the snapshot has"
Waits = dict[int, set[int]]  # For each session that waits, those that it waits for.
Pause = Callable[[], contextlib.AbstractContextManager[None]]


@dataclass
class Turn:
    """All that a step led to, by session."""
    replies: dict[int, list[str]] = field(default_factory=dict)
    waits: Waits = field(default_factory=dict)

    def count(self, error: str) -> int:
        return sum(error in reply for reply in self.replies.values())

    def agrees_with(self, other: "Turn") -> bool:
        return self.replies == other.replies and self.waits.keys() == other.waits.keys()


def has_cycle(waits: Waits) -> bool:
    while stuck := {one: others for one, others in waits.items() if others & waits.keys()}:
        if stuck == waits:
            return True
        waits = stuck
    return False


class Server:
    def __init__(self, observer: Session, sessions: list[Session]):
        self.observer, self.sessions = observer, sessions
        self.pids = [session.info.backend_pid for session in sessions]
        self.running: dict[int, list[str]] = {}
        self.last_sql: dict[int, str] = {}

    def send(self, number: int, sql: str) -> None:
        self.sessions[number].pgconn.send_query(sql.encode())
        self.running[number] = []
        self.last_sql[number] = sql

    def name_of(self, error: Outcome, number: int) -> str:
        in_upsert = "DO UPDATE" in self.last_sql[number] and "concurrent delete" in error.message
        reused = in_upsert or "reuse of a key" in error.message
        return KEY_IS_IN_SNAPSHOT if reused else error.sqlstate

    def has_finished(self, number: int) -> bool:
        connection = self.sessions[number].pgconn
        connection.consume_input()
        while not connection.is_busy():
            if (result := connection.get_result()) is None:
                return True
            error = failure(result)
            self.running[number].append(
                self.name_of(error, number) if error else
                f"{(result.command_status or b'').decode()} {read_rows(result, Statement(''))}")
        return False

    def list_waits(self) -> Waits:
        waits = {}
        for number in self.running:
            row = self.observer.execute(f"SELECT pg_blocking_pids({self.pids[number]})").fetchone()
            if row and row[0]:
                waits[number] = {self.pids.index(pid) for pid in row[0] if pid in self.pids}
        return waits

    def settle(self) -> Turn:
        """Returns once each session has finished, or waits for one that will not by itself."""
        turn = Turn()
        deadline = time.monotonic() + PATIENCE_SECONDS
        while True:
            assert time.monotonic() < deadline, (
                f"stuck: {[self.last_sql[number] for number in self.running]}, {turn.waits}")
            for number in list(self.running):
                if self.has_finished(number):
                    turn.replies[number] = self.running.pop(number)
            before, turn.waits = turn.waits, self.list_waits()
            if turn.waits.keys() != self.running.keys() or has_cycle(turn.waits):
                select.select([self.sessions[number] for number in self.running], [], [], 0.001)
            elif turn.waits == before:
                return turn

    def reset(self) -> None:
        while self.running:
            for number in self.running:
                self.observer.execute(f"SELECT pg_cancel_backend({self.pids[number]})")
            self.settle()
        for session in self.sessions:
            session.pgconn.exec_(b"ROLLBACK")
            session.pgconn.exec_(b"SELECT pg_advisory_unlock_all()")
        self.observer.execute(SCHEMA)


class Difference(Exception):
    pass


class Schedule:
    def __init__(self, seed: int, postgres: Server, baton: Server, pause_saving: Pause):
        self.generator = Generator(seed)
        self.postgres, self.baton, self.pause_saving = postgres, baton, pause_saving
        self.states = [State() for _ in range(self.generator.sessions)]
        self.waiting: dict[int, Step] = {}
        self.script: list[str] = []

    def steps(self) -> Iterator[tuple[int, Step]]:
        for _ in range(STEPS):
            number = self.generator.chance.choice(
                [number for number in range(len(self.states)) if number not in self.waiting])
            only_end = any(step.wants_table for step in self.waiting.values())
            yield number, self.generator.next(self.states[number], only_end)
        for sql in "COMMIT; SELECT pg_advisory_unlock_all()", CONTENTS, NOTES:
            for number in range(len(self.states)):
                if number not in self.waiting:
                    yield number, Step(sql)

    def run(self, tally: Counter[str]) -> None:
        self.postgres.reset()
        self.baton.reset()
        for number, step in self.steps():
            wanted, got = self.take(number, step)
            woken = len(wanted.replies.keys() - {number})
            tally.update(steps=1, waits=number in wanted.waits, wakes=woken)
            if wanted.count(DEADLOCK) and got.count(DEADLOCK):  # The victims may differ.
                tally["deadlocks"] += 1
                return
            agreed = wanted.agrees_with(got)
            if (self.may_differ(step, wanted, got) and (not agreed or woken > 1)
                    or got.count(KEY_IS_IN_SNAPSHOT)):
                tally["cut short"] += 1
                return
            if not agreed:
                raise Difference("\n".join(self.script) + f"\nPostgreSQL: {wanted}\nBaton: {got}")
            self.waiting = {each: self.waiting.get(each, step) for each in wanted.waits}
            self.follow_states()

    def take(self, number: int, step: Step) -> tuple[Turn, Turn]:
        self.postgres.send(number, step.sql)
        wanted = self.postgres.settle()
        hands_on = bool(wanted.replies.keys() & self.waiting.keys())
        with self.pause_saving() if hands_on else contextlib.nullcontext():
            self.baton.send(number, step.sql)
        self.script.append(f"{number}: {step.sql.replace(CONTENTS, ' SELECT ...')}  -- "
                           f"{str(wanted.replies):.70}")
        return wanted, self.baton.settle()

    def may_differ(self, step: Step, wanted: Turn, got: Turn) -> bool:
        """PostgreSQL promises no order among those who want one lock, and they race."""
        waiters = self.waiting.keys() | wanted.waits.keys() | got.waits.keys()
        contends = step.has("NOWAIT", "SKIP LOCKED", "pg_try_", "; COMMIT;", "; ROLLBACK;")
        return len(waiters) + contends > 1 and not got.count(DEADLOCK)

    def follow_states(self) -> None:
        for number, state in enumerate(self.states):
            status = self.postgres.sessions[number].info.transaction_status
            state.failed = status == TransactionStatus.INERROR
            if status == TransactionStatus.IDLE:
                state.level, state.has_savepoint = "", False
