"""Seeded bodies keep a row in one holder after another while its table's columns change.

For a longer run, set BATON_ROW_SEEDS to a range such as 100-200.
"""

import os
from random import Random
from typing import Any

import pytest
from driver.cluster import Session
from oracle import postgres_session
from outcomes import Statement, failure, run

SEEDS = range(*map(int, os.environ.get("BATON_ROW_SEEDS", "0-2").split("-")))
BODIES_FOR_A_SEED = 100
START = """
    DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE TABLE entry AS SELECT 1 AS id, 2 AS legacy, 10 AS debit, 20 AS credit, 30 AS last;
    CREATE TABLE archive (LIKE entry);
    CREATE TABLE seen (what text);
    CREATE FUNCTION same(e entry) RETURNS entry LANGUAGE sql AS 'SELECT e LIMIT 1';
    CREATE FUNCTION any_same(e anyelement) RETURNS anyelement LANGUAGE plpgsql
      AS 'BEGIN RETURN e; END';
    CREATE FUNCTION typed(r record) RETURNS entry LANGUAGE plpgsql AS 'BEGIN RETURN r; END';
    CREATE FUNCTION each_of(list entry[]) RETURNS SETOF entry LANGUAGE plpgsql
      AS 'DECLARE e entry; BEGIN FOREACH e IN ARRAY list LOOP RETURN NEXT e; END LOOP; END';
    CREATE PROCEDURE pass(e entry, INOUT copy entry) LANGUAGE plpgsql AS 'BEGIN copy := e; END';
    CREATE FUNCTION late(change text) RETURNS entry LANGUAGE plpgsql
      AS 'DECLARE e entry; BEGIN EXECUTE change; SELECT * INTO e FROM entry; RETURN e; END';
    CREATE FUNCTION late_record(change text) RETURNS record LANGUAGE plpgsql
      AS 'DECLARE r record; BEGIN EXECUTE change; SELECT * INTO r FROM entry; RETURN r; END';
    CREATE PROCEDURE fill_late(change text, INOUT e entry) LANGUAGE plpgsql
      AS 'BEGIN EXECUTE change; SELECT * INTO e FROM entry; END';
    CREATE FUNCTION out_across(INOUT e entry, change text) LANGUAGE plpgsql
      AS 'BEGIN EXECUTE change; END';
    CREATE FUNCTION put(r record) RETURNS void LANGUAGE plpgsql
      AS 'BEGIN INSERT INTO entry VALUES (r.*); END';
    CREATE FUNCTION across(e entry, change text) RETURNS entry LANGUAGE plpgsql
      AS 'BEGIN EXECUTE change; PERFORM FROM seen; RETURN e; END';
    CREATE FUNCTION set_across(change text) RETURNS SETOF entry LANGUAGE plpgsql AS
      'DECLARE r record; BEGIN SELECT * INTO r FROM entry; EXECUTE change; RETURN NEXT r; END'"""
TYPES = {"row": "entry", "record": "record", "whole": "record", "nest": "record",
         "list": "entry[]", "other": "archive", "text": "text"}
ROWS = {"nest": "({}.part)", "list": "({}[1])", "text": "({}::entry)"}
# Each has the kind of variable that holds the row afterwards: `new` if it names one.
READS = [
    ("row", "SELECT * INTO {new} FROM entry"), ("row", "{new} := (SELECT entry FROM entry)"),
    ("row", "EXECUTE 'TABLE entry' INTO {new}"), ("row", "FOR {new} IN TABLE entry LOOP END LOOP"),
    ("record", "SELECT * INTO {new} FROM entry"),
    ("record", "SELECT * INTO {new} FROM (TABLE entry) s"),
    ("record", "OPEN c FOR TABLE entry; FETCH c INTO {new}; CLOSE c"),
    ("whole", "{new} := (SELECT entry FROM entry)"),
    ("nest", "SELECT entry AS part, ARRAY[entry] AS parts INTO {new} FROM entry"),
    ("list", "{new} := ARRAY(SELECT entry FROM entry)")]
OPEN_READS = [(kind, read) for kind in ("row", "record") for read in (
    "FOR {new} IN TABLE entry LOOP", "OPEN c FOR TABLE entry; LOOP FETCH c INTO {new}",
    "OPEN c FOR TABLE entry FOR UPDATE; LOOP FETCH c INTO {new}")]
# Another session's change comes in the middle of these.
WAIT = "'SELECT pg_advisory_xact_lock(1)'"
READS_ACROSS = [
    ("row", "{new} := across((SELECT entry FROM entry), {wait})"),
    ("row", "{new} := out_across((SELECT entry FROM entry), {wait})"),
    ("row", "SELECT * INTO {new} FROM set_across({wait})"),
    ("row", "OPEN c FOR TABLE entry; EXECUTE {wait}; FETCH c INTO {new}"),
    ("record", "OPEN c FOR TABLE entry; EXECUTE {wait}; FETCH c INTO {new}")]
LATE_READS = [("row", "{new} := late({wait})"), ("row", "{new} := late_record({wait})"),
              ("record", "{new} := late_record({wait})"), ("text", "{new} := late_record({wait})"),
              ("record", "{new} := (SELECT ROW(entry.*) FROM entry)"),
              ("row", "CALL fill_late({wait}, {new})"), ("whole", "{new} := late({wait})"),
              ("text", "{new} := late({wait})")]
# Each makes the change itself, and then gives a row.
MIGRATIONS = ["late({})", "across(ROW(1, 2, 10, 20, 30), {})", "late_record({})",
              "out_across(ROW(1, 2, 10, 20, 30), {})"]
CALLERS = ["SELECT {}", "SELECT to_json({})", "SELECT {}::text", "SELECT json_agg({})",
           "SELECT concat('row ', r) FROM (SELECT {} AS r) s", "DO $$BEGIN PERFORM {}; END$$",
           "DO $$DECLARE r record; BEGIN r := {}; INSERT INTO seen VALUES (to_json(r)); END$$",
           "DO $$DECLARE r record; BEGIN r := {}; INSERT INTO entry VALUES (r.*); END$$"]
MOVES: dict[str, list[tuple[str, str]]] = {
    "row": [("row", "{new} := {old}"), ("row", "{new} := same({old})"), ("row", "{old}.id := 7"),
            ("row", "{new} := any_same(same({old}))"), ("row", "CALL pass({old}, {new})"),
            ("whole", "{new} := {old}"), ("list", "{new} := ARRAY[{old}]"),
            ("list", "{new}[1] := {old}"), ("row", "SELECT {old}.* INTO {new}"),
            ("nest", "SELECT {old} AS part, ARRAY[{old}] AS parts INTO {new}"),
            ("row", "EXECUTE 'SELECT ($1).*' INTO {new} USING {old}")],
    "record": [("row", "{new} := {old}"), ("record", "{new} := {old}"),
               ("record", "{old}.id := 8"), ("row", "{new} := typed({old})")],
    "whole": [("whole", "{old}.id := 9"), ("row", "{new} := same({old})"),
              ("list", "{new} := ARRAY[{old}]")],
    "nest": [("row", "{new} := {old}.part"), ("list", "{new} := {old}.parts"),
             ("nest", "{old}.part := {old}.parts[1]")],
    "list": [("row", "{new} := {old}[1]"), ("row", "FOREACH {new} IN ARRAY {old} LOOP END LOOP"),
             ("row", "SELECT * INTO {new} FROM each_of({old})"), ("list", "{old}[2] := {old}[1]")],
    "other": [], "text": []}
# After these nothing tells which columns the fields came from.
NAMELESS_MOVES = {
    "row": [("other", "{new} := {old}"), ("text", "{new} := {old}"),
            ("record", "SELECT {old}.* INTO {new}"),
            ("record", "{new} := (SELECT s FROM (SELECT {old}.*) s)")],
    "record": [("other", "{new} := {old}"), ("text", "{new} := {old}"),
               ("record", "SELECT {old}.* INTO {new}"), ("row", "SELECT {old}.* INTO {new}"),
               ("record", "FOR {new} IN SELECT {old}.* LOOP END LOOP")],
    "list": [("record", "SELECT * INTO {new} FROM unnest({old})")],
    "other": [("row", "{new} := {old}"), ("other", "{new} := (SELECT {old})")],
    "text": [("row", "{new} := {old}"), ("row", "{new} := {old}::entry")]}
PLAIN_CHANGES = [
    "DROP legacy", "DROP last", "ADD fee int", "DROP legacy, ADD fine int",
    "DROP last, ADD toll int", "RENAME legacy TO former", "ALTER id SET DEFAULT 0"]
CHANGES_THAT_PASS_A_NAME = [
    "DROP debit, ADD debit int", "RENAME debit TO was; ADD debit int",
    "ADD wide int; DROP debit; RENAME wide TO debit", "DROP debit; RENAME legacy TO debit",
    "RENAME debit TO t; RENAME credit TO debit; RENAME t TO credit",
    "DROP last, ADD last int", "DROP credit; RENAME last TO credit; ADD last int"]
# After its own, PostgreSQL misreads a kept row, or gives the default only on some paths.
CHANGES_BY_OTHERS = ["ALTER debit TYPE bigint", "ADD tax int DEFAULT 5"]
Result = str | list[list[tuple[str | None, ...]]]


class Body:
    def __init__(self, seed: int) -> None:
        self.random = Random(seed)
        self.is_plain = seed % 3 == 0  # Then no change may cost it an error.
        self.kinds: list[str] = []
        self.steps: list[str] = []
        self.in_postgres: dict[str, str] = {}  # It cannot expand a record, so it has other steps.

    def take(self, choices: list[tuple[str, str]]) -> None:
        """PostgreSQL misreads a variable that is set both before and after a change."""
        kind, step = self.random.choice(choices)
        count = len(self.kinds)
        self.steps.append(step.format(old=f"v{count - 1}", new=f"v{count}", wait=WAIT))
        if "{old}.*" in step and self.kinds[-1] == "record":
            self.in_postgres[self.steps[-1]] = f"v{count} := v{count - 1}"
        self.kinds += [kind] * ("{new}" in step)

    def move(self) -> None:
        for _ in range(self.random.randrange(3)):
            more = [] if self.is_plain else NAMELESS_MOVES.get(self.kinds[-1], [])
            self.take(MOVES[self.kinds[-1]] + more * 2)

    def change(self, *more: str) -> str:
        pick = self.random.choice
        actions = pick([*PLAIN_CHANGES, *more, *CHANGES_THAT_PASS_A_NAME * (not self.is_plain)])
        tables = ["entry"] if self.is_plain else pick([["entry"], ["entry", "archive"]])
        return "; ".join(f"ALTER TABLE {table} {action}"
                         for table in tables for action in actions.split("; "))

    def look(self) -> None:
        row = ROWS.get(self.kinds[-1], "{}").format(f"v{len(self.kinds) - 1}")
        looks = [f"seen VALUES (concat({row}.id, ' ', {row}.debit, ' ', {row}.credit))",
                 f"seen VALUES (to_json({row}))"]
        if not self.is_plain:
            looks += [f"entry SELECT {row}.*", f"archive VALUES ({row}.*)",
                      f"entry SELECT * FROM (SELECT {row}.*) s"]
        steps = [f"INSERT INTO {look}" for look in looks]
        step = self.random.choice(steps + [f"PERFORM put({row})"] * (not self.is_plain))
        self.steps.append(step)
        if self.kinds[-1] == "record" and "seen" not in step:
            table = "archive" if "archive" in step else "entry"
            self.in_postgres[step] = f"""EXECUTE (
                SELECT format('INSERT INTO {table} VALUES (%s)', string_agg(value::text, ','))
                FROM json_each(to_json({row})))"""

    def text(self, for_postgres: bool = False) -> str:
        variables = "".join(f"v{at} {TYPES[kind]}; " for at, kind in enumerate(self.kinds))
        steps = [self.in_postgres.get(step, step) if for_postgres else step for step in self.steps]
        return f"DO $$DECLARE c refcursor; {variables}BEGIN {'; '.join(steps)}; END$$"

    def may_get(self, result: Result) -> bool:
        """An old record can also have too many fields for an INSERT."""
        return not self.is_plain and result in ["40001"] + ["42601"] * bool(self.in_postgres)


def tables(session: Session) -> Result:
    return [run(session, Statement(f"TABLE {name}")).rows for name in ("seen", "entry", "archive")]


def result_of(session: Session, *texts: str) -> Result:
    session.execute(START)
    for text in texts:
        if error := failure(session.pgconn.exec_(text.encode())):
            return error.sqlstate
    return tables(session)


def in_either_order(postgres: Session, body: Body, change: str) -> list[Result]:
    text = body.text(for_postgres=True)
    return [result_of(postgres, change, text), result_of(postgres, text, change)]


def result_beside(caller: Session, other: Session, body: str, change: str) -> Result:
    other.execute(f"{START}; SELECT pg_advisory_lock(1)")
    caller.pgconn.send_query(body.encode())
    while caller.pgconn.is_busy() and not other.execute(
            "SELECT 1 FROM pg_locks WHERE NOT granted").fetchall():
        caller.pgconn.consume_input()
    other.execute(change)
    other.execute("SELECT pg_advisory_unlock(1)")
    reply, = iter(caller.pgconn.get_result, None)
    return error.sqlstate if (error := failure(reply)) else tables(caller)


def bodies(seed: int) -> list[Body]:
    return list(map(Body, range(seed * BODIES_FOR_A_SEED, (seed + 1) * BODIES_FOR_A_SEED)))


@pytest.mark.parametrize("seed", SEEDS)
def test_a_body_that_changes_the_table_has_postgresqls_rows(standalone: Any, seed: int) -> None:
    differences = []
    with postgres_session() as postgres, standalone.connect() as baton:
        for body in bodies(seed):
            body.take(READS)
            body.move()
            if body.random.random() < 0.3:
                body.steps.append(f"BEGIN {body.change()}")
                body.look()
                body.steps.append("RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END")
            for _ in range(body.random.choice([1, 1, 2])):
                body.steps.append(body.change())
                body.move()
                body.look()
            body.look()
            expected = result_of(postgres, body.text(for_postgres=True))
            actual = result_of(baton, body.text())
            if actual != expected:
                differences.append(f"{body.text()}\n  {actual}, not {expected}")
    assert not differences, "\n".join(differences)


@pytest.mark.parametrize("seed", SEEDS)
def test_anothers_change_comes_wholly_before_or_after_a_body(standalone: Any, seed: int) -> None:
    differences = []
    with (postgres_session() as postgres, standalone.connect() as baton,
          standalone.connect() as other):
        for body in bodies(seed):
            body.take(READS + READS_ACROSS + LATE_READS * (not body.is_plain))
            body.move()
            body.steps.append(f"EXECUTE {WAIT}")
            body.move()
            body.look()
            text, change = body.text(), body.change(*CHANGES_BY_OTHERS)
            allowed = in_either_order(postgres, body, change)
            actual = result_beside(baton, other, text, change)
            if actual not in allowed and not body.may_get(actual):
                differences.append(f"{text} | {change}\n  {actual}, not {allowed}")
    assert not differences, "\n".join(differences)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_change_under_a_reader_comes_wholly_before_or_after(standalone: Any, seed: int) -> None:
    """PostgreSQL refuses such a change."""
    differences = []
    with postgres_session() as postgres, standalone.connect() as baton:
        for body in bodies(seed)[::2]:
            body.take(OPEN_READS)
            body.move()
            body.steps.append(f"EXECUTE {WAIT}")
            body.move()
            body.look()
            body.steps.append("EXIT; END LOOP")
            text, change = body.text(), body.change()
            allowed = in_either_order(postgres, body, change)
            actual = result_of(baton, text.replace(f"EXECUTE {WAIT}", change))
            if actual not in allowed and not body.may_get(actual):
                differences.append(f"{text} | {change}\n  {actual}, not {allowed}")
    assert not differences, "\n".join(differences)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_migration_gives_its_caller_postgresqls_row(standalone: Any, seed: int) -> None:
    def answer(session: Session, text: str) -> Any:
        session.execute(START)
        outcome = run(session, Statement(text))
        return outcome.sqlstate, outcome.rows, tables(session)

    with postgres_session() as postgres, standalone.connect() as baton:
        for body in bodies(seed)[::2]:
            call = body.random.choice(MIGRATIONS).format(f"'{body.change()}'")
            text = body.random.choice(CALLERS).format(call)
            assert answer(baton, text) == answer(postgres, text), text
