"""Clients that add and drop constraints and grants, and clients that run into them.

Constraints: offenders keep writing rows that break each rule, in transactions that straddle its
making. So a snapshot whose catalog shows the rule in force must have no such row.

Grants: the guest's access changes in the same transaction as a count, and is granted while that is
odd. A peek between two equal readings of the count on its node has one right result.
"""

import contextlib
from dataclasses import dataclass

from .clients import BEGIN_READ, Client, Shared, Writer
from .records import Operation
from .wire import Failure, Session

CREATE = [
    "DROP TABLE IF EXISTS audit_guarded, audit_parents, audit_access, audit_secret",
    "DROP ROLE IF EXISTS audit_guest, audit_group",
    "CREATE TABLE audit_parents (id int PRIMARY KEY)",
    "CREATE TABLE audit_guarded (id int PRIMARY KEY, code int, parent int, amount int)",
    "CREATE TABLE audit_access (n bigint PRIMARY KEY)",
    "INSERT INTO audit_access VALUES (0)",
    "CREATE TABLE audit_secret AS SELECT 1 AS secret",
    "CREATE ROLE audit_guest",
    "CREATE ROLE audit_group",
    "GRANT SELECT ON audit_secret TO audit_group",
    "GRANT SELECT ON audit_access TO audit_guest",
]
ALTER = "ALTER TABLE audit_guarded"
ACCESS = "SELECT n FROM audit_access"
SECRET = "SELECT secret FROM audit_secret"


@dataclass(frozen=True)
class Rule:
    in_force: str  # Follows FROM, and finds a row if so.
    broken_by: str  # A condition on the row `g`.
    drop: str
    ways_to_make: list[list[str]]


def constraint(name: str, definition: str, broken_by: str) -> Rule:
    add = f"{ALTER} ADD CONSTRAINT {name} {definition}"
    return Rule(f"pg_constraint WHERE conname = '{name}' AND convalidated", broken_by,
                f"{ALTER} DROP CONSTRAINT IF EXISTS {name}",
                [[add], [f"{add} NOT VALID", f"{ALTER} VALIDATE CONSTRAINT {name}"]])


RULES = {
    "unique": Rule(
        "pg_index JOIN pg_class c ON c.oid = indexrelid WHERE relname = 'audit_one' AND indisvalid",
        "EXISTS (SELECT FROM audit_guarded h WHERE h.code + 0 = g.code AND h.id < g.id)",
        "DROP INDEX IF EXISTS audit_one",
        [[f"CREATE UNIQUE INDEX {how} audit_one ON audit_guarded (code)"]
         for how in ("", "CONCURRENTLY")]),
    "foreign key": constraint("audit_parent", "FOREIGN KEY (parent) REFERENCES audit_parents",
                              "parent NOT IN (SELECT id FROM audit_parents)"),
    "check": constraint("audit_positive", "CHECK (amount > 0)", "amount <= 0"),
    "not null": Rule(
        """pg_attribute JOIN pg_class c ON c.oid = attrelid
           WHERE relname = 'audit_guarded' AND attname = 'amount' AND attnotnull""",
        "amount IS NULL", f"{ALTER} ALTER amount DROP NOT NULL",
        [[f"{ALTER} ALTER amount SET NOT NULL"]]),
}
INSPECT = "SELECT " + ", ".join(
    f"""(SELECT count(*) FROM audit_guarded g WHERE {rule.broken_by}),
        EXISTS (SELECT FROM {rule.in_force})""" for rule in RULES.values())


class Legislator(Writer):
    def step(self) -> None:
        rule = self.chance.choice(list(RULES.values()))
        with self.operation("rule", "make_rule", self.find_primary()) as (session, _):
            session.ask(rule.drop)
            self.shared.rest(self.chance.uniform(0, 0.05))
            session.ask(f"DELETE FROM audit_guarded g WHERE {rule.broken_by}")
            for statement in self.chance.choice(rule.ways_to_make):
                session.ask(statement)
        self.shared.rest(self.chance.uniform(0, 0.1))


class Offender(Writer):
    def step(self) -> None:
        pick = self.chance.randrange
        row = f"{pick(12)}, {pick(20)}, {pick(4)}, {self.chance.choice(['NULL', 0, 1, 1, 1, 1])}"
        write = self.chance.choice([
            f"INSERT INTO audit_guarded VALUES ({row}) ON CONFLICT (id) DO UPDATE SET "
            "code = excluded.code, parent = excluded.parent, amount = excluded.amount"] * 4 + [
            f"INSERT INTO audit_parents VALUES ({pick(4)}) ON CONFLICT DO NOTHING",
            f"DELETE FROM audit_parents WHERE id = {pick(4)}",
            f"DELETE FROM audit_guarded WHERE parent = {pick(4)}"])
        level = self.chance.choice(["READ COMMITTED", "REPEATABLE READ"])
        with self.operation("rule", "offend", self.find_primary()) as (session, _):
            for statement in (f"BEGIN ISOLATION LEVEL {level}; SELECT * FROM audit_guarded", write):
                session.ask(statement)
                self.shared.rest(self.chance.uniform(0, 0.02))
            session.ask("COMMIT")


class Inspector(Client):
    def step(self) -> None:
        with self.operation("read", "inspect", self.any_node()) as (session, operation):
            row = session.row(INSPECT)
            operation.rules = {rule: int(breaches) for rule, breaches, in_force
                               in zip(RULES, row[::2], row[1::2]) if in_force == "t"}
        self.shared.rest(0.03)


class Granter(Writer):
    def step(self) -> None:
        with self.operation("grant", "grant", self.find_primary()) as (session, _):
            count = session.ask("BEGIN", "UPDATE audit_access SET n = n + 1 RETURNING n")[1].rows
            rights = ["SELECT ON audit_secret", "audit_group"]
            if int(count[0][0]) % 2:
                session.ask(f"GRANT {self.chance.choice(rights)} TO audit_guest")
            else:
                session.ask(*(f"REVOKE {right} FROM audit_guest" for right in rights))
            session.ask(self.chance.choice(["COMMIT"] * 4 + ["ROLLBACK"]))
        self.shared.rest(self.chance.uniform(0, 0.4))


class Guest(Client):
    """Peeks from a snapshot, a prepared statement or a cursor that is older than the grants."""

    def __init__(self, shared: Shared, seed: str):
        super().__init__(shared, seed)
        self.witness = Client(shared, seed)

    def open(self, host: str) -> Session:
        session = super().open(host)
        session.ask(f"PREPARE peek AS {SECRET}", "SET ROLE audit_guest")
        return session

    def step(self) -> None:
        first, peek = self.chance.choice([(ACCESS, SECRET), (ACCESS, "EXECUTE peek"),
                                          (f"DECLARE peek CURSOR FOR {SECRET}", "FETCH peek")])
        with self.operation("read", "peek", self.any_node()) as (session, operation):
            session.ask(BEGIN_READ, first)
            self.shared.rest(self.chance.uniform(0, 0.2))
            self.read_count(operation)
            try:
                session.ask(peek)
            finally:
                self.read_count(operation)
            session.ask("COMMIT")

    def read_count(self, peek: Operation) -> None:
        with (contextlib.suppress(Failure),
              self.witness.operation("read", "witness", peek.node) as (session, _)):
            peek.access.append(int(session.row(ACCESS)[0]))
