"""Runs a statement and reduces the reply to what two servers must agree on."""

import re
from dataclasses import dataclass, field
from decimal import Decimal
from itertools import count

from driver.cluster import Session
from psycopg.pq import DiagnosticField, ExecStatus
from psycopg.pq.abc import PGresult

PARAMETER = re.compile("<<(.*?)>>")
NUMERIC, FLOAT8, INTERVAL, BPCHAR = 1700, 701, 1186, 1042
EQUIVALENT_ERRORS = {
    "22008": "22007",  # A bare number is a bad date either way.
    "22015": "22007",  # As is a date for an interval.
    "42P08": "42883",  # One parameter cannot meet two unrelated types.
    "42P20": "42803",  # A window call in an aggregate in HAVING breaks two rules.
    "42725": "42883",  # PostgreSQL finds a bad call ambiguous among types that Baton lacks.
}
MICROSECONDS = {"year": 360 * 86400 * 10**6, "mon": 30 * 86400 * 10**6, "day": 86400 * 10**6}


@dataclass(frozen=True)
class Statement:
    sql: str
    parameters: list[str] | None = None  # They are given no types.
    ordered: bool = False
    # Otherwise either of two equal values will do, since a group may show 1.0 or 1.00.
    exact: bool = False
    check_rows: bool = True  # Off for a query that may have several right answers.
    copied: str = ""  # The input of a COPY.
    only_for_postgres: bool = False  # Baton must be right without it.

    @staticmethod
    def of(text: str, ordered: bool = False, exact: bool = False) -> "Statement":
        """Makes a parameter of each <<value>> in the text."""
        numbers = count(1)
        sql = PARAMETER.sub(lambda _: f"${next(numbers)}", text)
        return Statement(sql, PARAMETER.findall(text) or None, ordered, exact)


@dataclass
class Outcome:
    sqlstate: str = ""
    message: str = field(default="", compare=False)
    tag: str = ""
    parameter_types: list[int] = field(default_factory=list)
    # Each one's name, type and modifier.
    columns: list[tuple[bytes | None, int, int]] = field(default_factory=list)
    rows: list[tuple[str | None, ...]] = field(default_factory=list)


def interval_length(text: str) -> Decimal:
    words = text.split()
    total = sum((Decimal(amount) * MICROSECONDS[unit.rstrip("s")]
                 for amount, unit in zip(words[::2], words[1::2])), Decimal(0))
    if len(words) % 2 == 1:
        hours, minutes, seconds = map(Decimal, words[-1].lstrip("+-").split(":"))
        total += ((hours * 60 + minutes) * 60 + seconds) * (-10**6 if "-" in words[-1] else 10**6)
    return total


def canonical(text: str, type_oid: int) -> str:
    if type_oid == BPCHAR:
        return text.rstrip(" ")
    if type_oid in (NUMERIC, FLOAT8):
        return str(Decimal(text).normalize() + 0)
    return str(interval_length(text).normalize() + 0) if type_oid == INTERVAL else text


def read_rows(result: PGresult, statement: Statement) -> list[tuple[str | None, ...]]:
    def cell(row: int, column: int) -> str | None:
        value = result.get_value(row, column)
        if value is None:
            return None
        text = value.decode()
        return text if statement.exact else canonical(text, result.ftype(column))

    rows = [tuple(cell(row, column) for column in range(result.nfields))
            for row in range(result.ntuples)]
    return rows if statement.ordered else sorted(rows, key=repr)


def failure(result: PGresult) -> Outcome | None:
    if result.status != ExecStatus.FATAL_ERROR:
        return None
    sqlstate = result.error_field(DiagnosticField.SQLSTATE)
    if sqlstate is None:
        raise ConnectionError(result.error_message.decode())
    message = result.error_field(DiagnosticField.MESSAGE_PRIMARY) or b""
    return Outcome(EQUIVALENT_ERRORS.get(sqlstate.decode(), sqlstate.decode()),
                   message.decode(errors="replace"))  # PostgreSQL may quote half a character.


def run(session: Session, statement: Statement) -> Outcome:
    """Types come from Describe, since PostgreSQL's planner can add a modifier to a result."""
    connection, sql = session.pgconn, statement.sql.encode()
    if refused := failure(connection.prepare(b"", sql)):
        return refused
    described = connection.describe_prepared(b"")
    if statement.parameters is None:
        result = connection.exec_(sql)
        if result.status == ExecStatus.COPY_IN:
            connection.put_copy_data(statement.copied.encode())
            connection.put_copy_end()
            result, = iter(connection.get_result, None)
    else:
        result = connection.exec_prepared(b"", [text.encode() for text in statement.parameters])
    return failure(result) or Outcome(
        tag=(result.command_status or b"").decode() if statement.check_rows else "",
        parameter_types=[described.param_type(index) for index in range(described.nparams)],
        columns=[(described.fname(column), described.ftype(column), described.fmod(column))
                 for column in range(described.nfields)],
        rows=read_rows(result, statement) if statement.check_rows else [()])
