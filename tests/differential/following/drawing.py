"""What both kinds of history are made of: a first schema, writes, faults and falling behind.

Each step is drawn from the publisher's system tables as the steps before have left them. Names come
from small pools, so that they are often used again.
"""

import contextlib
import itertools
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from random import Random
from typing import TypeVar

from .ends import BatonEnd
from .shapes import (GATE, KEYS, SCHEMAS, Table, read_fields, read_labels, read_publications,
                     read_tables)
from .steps import Step
from .subscription import Subscription

Choice = TypeVar("Choice")
Steps = Iterator[Step]
Move = Callable[[], Steps]  # Raises IndexError if it finds nothing to choose from.

TYPES = ["integer", "integer", "text", "text", "numeric(8,2)", "character varying(20)",
         "a.mood", "a.mood", "a.mood[]", "a.amount", "a.pair", "a.feeling", "a.state"]
LABELS = ["new", "held", "paid", "lost", "void", "late"]
LARGE = "(SELECT string_agg(md5(i::text), '') FROM generate_series(1, 200) i)"


class Drawing:
    check = Step("check")
    has_enum_here = True  # Or else the subscriber keeps the publisher's labels as text.

    def __init__(self, seed: int, subscription: Subscription) -> None:
        self.random = Random(seed)
        self.subscription, self.publisher = subscription, subscription.publisher
        self.is_from_postgres = not isinstance(self.publisher, BatonEnd)
        self.numbers = itertools.count(1)
        self.orders = Random(seed)  # Its own, so that it does not change the other steps.

    def moves(self, only: str) -> Sequence[Move]:
        """All of them if `only` is set, for the caller to choose from."""
        raise NotImplementedError

    def look(self) -> None:
        self.tables = read_tables(self.publisher)
        self.publications = read_publications(self.publisher)
        self.labels, self.fields = read_labels(self.publisher), read_fields(self.publisher)

    def maybe(self, chance: float) -> bool:
        return self.random.random() < chance

    def pick(self, *choices: Choice) -> Choice:
        return self.random.choice(choices)

    def some(self, names: Iterable[str]) -> list[str]:
        return [name for name in names if self.maybe(0.6)]

    def unused(self, prefix: str, used: Iterable[str]) -> str:
        taken = set(used)
        free = (name for number in itertools.count(1) if (name := f"{prefix}{number}") not in taken)
        return self.pick(next(free), next(free))

    def table(self, suits: Callable[[Table], object] = bool) -> Table:
        return self.random.choice([table for table in self.tables.values() if suits(table)])

    def root(self) -> Table:
        return self.table(lambda table: not table.parent)

    def roots(self) -> list[str]:
        return [name for name, table in self.tables.items() if not table.parent]

    def new_table_name(self) -> str:
        bare_name = self.unused("t", (table.bare_name for table in self.tables.values()))
        return f"{self.pick('a', *SCHEMAS)}.{bare_name}"

    def value(self, kind: str) -> str:
        number, label = self.random.randrange(1, 90), self.pick(*self.labels)
        return {"text": f"'{number}'", "numeric(8,2)": f"{number}.25", "a.mood": f"'{label}'",
                "a.state": f"'{label}'",
                "a.mood[]": f"'{{{label}}}'", "a.feeling": f"'({label},{number})'",
                "a.pair": f"'({','.join(str(number + n) for n in range(len(self.fields)))})'",
                }.get(kind, f"'{number}'")

    def insert(self, table: Table, ids: range | None = None) -> str:
        ids = ids or self.random.choice(
            [each for each in table.family() if not each.parts]).ids()
        rows = (", ".join([str(self.random.choice(ids)), str(next(self.numbers)),
                           *(self.value(table.types[column]) for column in table.plain())])
                for _ in range(self.random.randint(1, 3)))
        return (f"INSERT INTO {table.name} ({', '.join(KEYS + table.plain())}) "
                f"VALUES ({'), ('.join(rows)})")

    def write(self, table: Table | None = None) -> str:
        table = table or self.table()
        which = f"WHERE u % 3 = {self.random.randrange(3)}"
        kind = self.random.random()
        if kind < 0.5 or not table.plain():
            return self.insert(table)
        if kind < 0.75:
            column = self.pick(*table.plain())
            is_large = table.types[column] == "text" and self.maybe(0.2)
            value = LARGE if is_large else self.value(table.types[column])
            return f"UPDATE {table.name} SET {column} = {value} {which}"
        if kind < 0.85:
            return f"UPDATE {table.name} SET id = {self.random.choice(table.ids())} {which}"
        if kind < 0.97 or table.parent:  # To truncate a partition is one of the hazards.
            return f"DELETE FROM {table.name} {which}"
        return f"TRUNCATE {table.name}"

    def writes(self, table: Table | None = None) -> Steps:
        """Most go to `table` or its kin, if it still has its name."""
        self.look()
        table = self.tables.get(table.name) if table else None
        for _ in range(self.random.choice([0, 1, 1, 2]) if self.tables else 0):
            kin = table.ancestors() + table.family() if table and self.maybe(0.8) else []
            yield Step("there", self.write(self.pick(*kin) if kin else None))

    def making(self, name: str, is_partitioned: bool) -> str:
        columns = [f"c{n} {self.pick(*TYPES)}" for n in range(1, self.random.randint(3, 4))]
        if self.maybe(0.2):
            columns.append("c4 integer GENERATED ALWAYS AS (u * 2) STORED")
        elif self.maybe(0.25) and not is_partitioned:
            return (f"CREATE TABLE {name} (id int NOT NULL, u int NOT NULL, {', '.join(columns)}); "
                    f"ALTER TABLE {name} REPLICA IDENTITY FULL")
        return (f"CREATE TABLE {name} (id int, u int, {', '.join(columns)}, PRIMARY KEY (id, u))"
                + " PARTITION BY RANGE (id)" * is_partitioned)

    def free_range(self, parent: Table) -> tuple[str, range]:
        ids, taken = parent.ids(), [part.ids() for part in parent.parts if part.bound != "DEFAULT"]
        width = len(ids) // 4
        free = self.random.choice([each for start in ids[::width]
                                   if (each := range(start, start + width)) not in taken])
        return f"FOR VALUES FROM ({free.start}) TO ({free.stop})", free

    def partition(self, parent: Table) -> str:
        has_default = any(part.bound == "DEFAULT" for part in parent.parts)
        bound = "DEFAULT" if not has_default and self.maybe(0.35) else self.free_range(parent)[0]
        return (f"CREATE TABLE {self.new_table_name()} PARTITION OF {parent.name} {bound}"
                + " PARTITION BY RANGE (id)" * (not parent.parent and self.maybe(0.15)))

    def publishing(self, name: str, tables: list[str]) -> str:
        what = "ALL TABLES" if self.maybe(0.2) else f"TABLE {', '.join([GATE, *tables])}"
        return (f"CREATE PUBLICATION {name} FOR {what}"
                + " WITH (publish_via_partition_root)" * self.maybe(0.6))

    def first_publications(self) -> Steps:
        yield Step("there", self.publishing("p1", self.roots()))

    def beginning(self) -> Steps:
        yield Step("both" if self.has_enum_here else "there",
                   "CREATE TYPE a.mood AS ENUM ('new', 'held', 'paid')")
        if not self.has_enum_here:
            yield Step("here", "CREATE DOMAIN a.mood AS text")
        yield Step("both", "CREATE DOMAIN a.amount AS int; CREATE DOMAIN a.state AS a.mood; "
                           "CREATE TYPE a.pair AS (x int, y int); "
                           "CREATE TYPE a.feeling AS (how a.mood, much int)")
        for is_partitioned in False, self.maybe(0.2), True:
            self.look()
            yield Step("both", self.making(self.new_table_name(), is_partitioned))
        for _ in range(3):
            self.look()
            yield Step("both", self.partition(self.table(lambda table: table.is_partitioned)))
        self.look()
        for table in self.tables.values():
            if not table.is_partitioned:
                yield Step("there", self.insert(table))
        yield from self.reorder()
        yield from self.first_publications()
        self.look()
        if not self.publications:
            yield Step("there", self.publishing("p1", self.roots()))
            self.look()
        names = (self.maybe(0.5) and self.some(self.publications)) or [*self.publications][:1]
        is_binary = self.has_enum_here and self.maybe(0.3)
        yield Step("subscribe", ", ".join(names) + " WITH (binary)" * is_binary)

    def fall_behind(self) -> Steps:
        if how := self.pick("disabled", "disabled", "held", "held", "locked", "paused", ""):
            yield Step("behind", how)

    def reorder(self) -> Steps:
        """Either end may keep a table's rows in either order. PostgreSQL has only one."""
        self.look()
        for side in ["here"] if self.is_from_postgres else ["here", "there"]:
            for name in self.tables:
                if self.orders.random() < 0.3:
                    order = self.orders.choice(["insertion", "insertion", "key"])
                    yield Step(side, f"ALTER TABLE {name} SET (row_order = {order})")

    def disturb(self) -> Steps:
        kind = self.random.random()
        if kind < 0.06:
            yield Step(self.pick("kill", "kill", "restart"), self.pick("publisher", "subscriber"))
        elif kind < 0.12:
            yield Step("cut")
        elif kind < 0.22:
            yield Step("leak", str(self.random.randrange(600)))
        elif kind < 0.27:
            yield Step(self.pick("resume", "wait"))
            yield from self.fall_behind()

    def history(self, rounds: int, only: str) -> Steps:
        """A round has few moves, since the stop that one earns would hide the others' harm."""
        moves = [move for move in self.moves(only) if re.search(only, move.__name__)]
        yield from self.beginning()
        if self.maybe(0.85):
            yield self.check
        for _ in range(rounds):
            yield from self.reorder()
            yield from self.fall_behind()
            for _ in range(self.random.choice([1, 1, 2, 2, 3, 5])):
                yield from self.writes()
                with contextlib.suppress(IndexError):
                    yield from self.pick(*moves)()
                yield from self.disturb()
            yield from self.writes()
            yield self.check
