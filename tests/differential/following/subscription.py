"""The subscription under test, as its operator sees and handles it."""

import contextlib
import re
from collections import Counter
from dataclasses import dataclass
from typing import Any

import psycopg
from harness import wait_until  # type: ignore[import]

from .ends import BatonEnd, End, Link
from .shapes import GATE, SCHEMAS, Table, read_publications, read_published, read_tables

# Lost connections, deadlocks, and a slot whose last consumer has yet to go.
PASSING_ERRORS = re.compile(r"08|40|57|55006")
CHANGE_OF_LIST = re.compile(r"(SET|ADD|DROP) PUBLICATION (\w+(?:, \w+)*)")


class Failure(Exception):
    """A broken promise. Failures of one `kind` count as the same while a history is shrunk."""

    def __init__(self, kind: str, detail: object) -> None:
        super().__init__(f"{kind}: {detail}")
        self.kind = kind


@dataclass(frozen=True)
class Stop:
    code: str
    message: str  # With its detail and context.
    hint: str
    position: str | None = None

    def tables(self) -> list[str]:
        return re.findall(r"\b(?:t\d+|gate)\b", self.message)


class Subscription:
    def __init__(self, publisher: End, subscriber: BatonEnd, link: Link,
                 tally: Counter[str]) -> None:
        self.tally = tally
        self.publisher, self.subscriber, self.link = publisher, subscriber, link
        self.names: list[str] = []  # Of its publications.
        self.options = ""
        # These hold OIDs of tables here.
        self.fed: set[int] = set()  # Those for which changes may still be waiting.
        self.spoiled: set[int] = set()  # Those that differ by the operator's own doing.

    def create(self) -> None:
        self.subscriber.rows(f"""CREATE SUBSCRIPTION s CONNECTION '{self.link.conninfo()}'
                                 PUBLICATION {", ".join(self.names)} {self.options}""")
        self.fed, self.spoiled = set(), set()

    def drop(self) -> None:
        def has_dropped_slots() -> bool:
            with contextlib.suppress(psycopg.errors.ObjectInUse, psycopg.errors.UndefinedObject):
                return not self.publisher.rows(
                    "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
            return False

        self.subscriber.rows("DROP SUBSCRIPTION IF EXISTS s")
        wait_until(has_dropped_slots, "the publisher has no slot")

    def clear(self) -> None:
        """Leaves both servers as a history expects to find them."""
        self.drop()
        for name in read_publications(self.publisher):
            self.publisher.rows(f"DROP PUBLICATION {name}")
        for end in self.publisher, self.subscriber:
            end.rows(f"DROP TABLE IF EXISTS {GATE}; CREATE TABLE {GATE} (n int)")
            for schema in SCHEMAS:
                end.rows(f"DROP SCHEMA IF EXISTS {schema} CASCADE; CREATE SCHEMA {schema}")

    def empty_all(self) -> None:
        tables = read_tables(self.subscriber)
        self.subscriber.rows(f"TRUNCATE {', '.join([GATE, *tables])}")
        self.spoiled |= {table.oid for table in tables.values()}

    def followed(self) -> dict[str, Table]:
        oids = self.subscriber.values("SELECT srrelid FROM pg_subscription_rel")
        return {name: table for name, table in read_tables(self.subscriber).items()
                if table.oid in oids}

    def note_fed(self) -> None:
        self.fed |= {each.oid for table in self.followed().values() for each in table.family()}

    def alter(self, action: str) -> None:
        """A first copy adds to the rows that are here, so the operator empties the table before.
        That is not safe while changes to it may wait, and then it counts as spoiled."""
        names = self.names
        if change := CHANGE_OF_LIST.match(action):
            given = change[2].split(", ")
            names = {"SET": given, "ADD": names + given,
                     "DROP": [name for name in names if name not in given]}[change[1]]
        self.note_fed()
        if "PUBLICATION" in action and "refresh = false" not in action:
            tables, followed = read_tables(self.subscriber), self.followed()
            for name in read_published(self.publisher, names).keys() & tables - followed.keys():
                if self.fed & (oids := {each.oid for each in tables[name].family()}):
                    self.spoiled |= oids
                else:
                    self.subscriber.rows(f"TRUNCATE {name}")
        self.subscriber.rows(f"ALTER SUBSCRIPTION s {action}")
        self.names = names
        self.note_fed()

    def copy_again(self, names: list[str]) -> None:
        self.alter(f"REFRESH PUBLICATION WITH (copy_again = '{', '.join(names)}')")
        self.spoiled -= {each.oid for name, table in self.followed().items() if name in names
                         for each in table.family()}

    def skip(self, position: str) -> None:
        self.alter(f"SKIP (lsn = '{position}')")
        self.spoiled |= self.fed

    def catch_up(self) -> Stop | None:
        """A stream that is running is left to run. An error counts only if a new try gets it."""
        position, = self.publisher.values(  # The row spares the wait for an idle stream's save.
            f"INSERT INTO {GATE} VALUES (0); SELECT pg_logical_emit_message(true, 'mark', '')")
        tried_at = None
        status: Any = None

        def outcome() -> list[Stop | None]:
            nonlocal tried_at, status
            status, = self.subscriber.rows(f"""
                SELECT state, applied_lsn >= '{position}', error_time, error_code,
                    concat_ws(' | ', error_message, error_detail, error_context),
                    coalesce(error_hint, ''), error_lsn::text FROM baton_subscriptions""")
            state, has_passed, failed_at, *error = status
            if state == "stopped":
                is_new = tried_at and failed_at and failed_at > tried_at
                if is_new and not PASSING_ERRORS.match(error[0]):
                    return [Stop(*error)]
                if is_new or tried_at is None:
                    tried_at, = self.subscriber.values(
                        "ALTER SUBSCRIPTION s ENABLE; SELECT clock_timestamp()")
            return [None] if state == "following" and has_passed else []

        try:
            stop: Stop | None = wait_until(outcome, "it has caught up or stopped")[0]
        except AssertionError:
            raise Failure("it neither catches up nor stops", status) from None
        return stop
