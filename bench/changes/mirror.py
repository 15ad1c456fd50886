"""Tables rebuilt from a first snapshot and the change stream alone.

The stream carries no DDL, so whoever changes a table also writes its new shape to the table
`shapes`, in the same transaction. Each change must then come with exactly the shape last written.
"""

import json
from dataclasses import dataclass, field
from typing import Any

from driver.cluster import Session

from .consumer import Change, Row, Transaction

SHAPES = "CREATE TABLE shapes (id bigserial PRIMARY KEY, relation oid, shape text)"
COLUMNS = """SELECT attnum, attname::text, atttypid::int8 FROM pg_attribute
             WHERE attrelid = {} AND attnum > 0 AND NOT attisdropped ORDER BY attnum"""
TABLES = "SELECT oid::int8, relname::text FROM pg_class WHERE relkind = 'r' AND oid >= 16384"


def note_shape(session: Session, oid: int, filler: str | None = None) -> None:
    """`filler` is what a column that has just been added holds in the rows that were there."""
    shape = {"columns": session.execute(COLUMNS.format(oid)).fetchall(), "filler": filler}
    session.execute("INSERT INTO shapes (relation, shape) VALUES (%s, %s)",
                    [oid, json.dumps(shape)])


def printed_rows(session: Session, table: str) -> list[Row]:
    result = session.execute(f"SELECT * FROM {table}").pgresult
    assert result
    return [tuple(None if (value := result.get_value(row, column)) is None else value.decode()
                  for column in range(result.nfields)) for row in range(result.ntuples)]


@dataclass
class Table:
    """Its first column is its key. A row keeps the column numbers that it was written with."""

    numbers: tuple[int, ...] = ()
    columns: tuple[tuple[str, int], ...] = ()
    fillers: dict[int, str | None] = field(default_factory=dict)
    rows: dict[str | None, tuple[tuple[int, ...], Row]] = field(default_factory=dict)

    def reshape(self, columns: list[tuple[Any, ...]], filler: str | None = None) -> None:
        self.numbers = tuple(number for number, _, _ in columns)
        self.columns = tuple((name, type_) for _, name, type_ in columns)
        for number in self.numbers:
            self.fillers.setdefault(number, filler)

    def apply(self, change: Change) -> None:
        assert change.relation.columns == self.columns, f"{change} should have {self.columns}"
        if change.kind == "T":
            self.rows.clear()
        elif change.kind != "I":
            key = (change.old or change.new or ())[0]
            assert self.rows.pop(key, None), f"{change} names a row that is not there"
        if change.new:
            assert change.new[0] not in self.rows, f"{change} repeats a key"
            self.rows[change.new[0]] = (self.numbers, change.new)

    def contents(self) -> set[Row]:
        return {row if numbers == self.numbers else
                tuple({**self.fillers, **dict(zip(numbers, row))}[each] for each in self.numbers)
                for numbers, row in self.rows.values()}


class Mirror:
    def __init__(self, session: Session, snapshot: str, position: int):
        self.position = position
        self.transactions = 0
        self.repeats = 0
        self.tables: dict[int, Table] = {}
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        session.execute(f"SET TRANSACTION SNAPSHOT '{snapshot}'")
        for oid, name in session.execute(TABLES).fetchall():
            table = self.tables[oid] = Table()
            table.reshape(session.execute(COLUMNS.format(oid)).fetchall())
            table.rows = {row[0]: (table.numbers, row) for row in printed_rows(session, name)}
        session.execute("COMMIT")

    def apply(self, transaction: Transaction) -> None:
        if transaction.end <= self.position:  # Sent again, since its confirmation was lost.
            self.repeats += 1
            return
        for change in transaction.changes:
            self.tables[change.relation.oid].apply(change)
            if change.relation.name == "shapes" and change.new:
                _, oid, shape = change.new
                self.tables.setdefault(int(oid or 0), Table()).reshape(**json.loads(shape or ""))
        self.position = transaction.end
        self.transactions += 1

    def differences(self, session: Session) -> list[str]:
        found = []
        for oid, name in session.execute(TABLES).fetchall():
            ours, theirs = self.tables[oid].contents(), set(printed_rows(session, name))
            if ours != theirs:
                found.append(f"{name} differs in {len(ours ^ theirs)} rows, such as "
                             f"{next(iter(ours ^ theirs))}")
        return found
