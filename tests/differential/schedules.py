"""Statements for several sessions, which contend for a few rows, a table and a sequence.

Locks differ from PostgreSQL's on purpose in three ways (docs/schema-changes.md), and these stay
clear of them. Readers take no lock, so a read of `note` locks it by hand. Every lock that excludes
writers is one mode, which is EXCLUSIVE. And a request for it lets new writers pass, so while one
waits, others only end their transactions.
"""

import random
from dataclasses import dataclass, field

SCHEMA = """
    DROP TABLE IF EXISTS entry, card, account, note; DROP SEQUENCE IF EXISTS ticket;
    CREATE TABLE account (id int PRIMARY KEY, code int UNIQUE, balance int);
    CREATE TABLE entry (id int PRIMARY KEY, account int REFERENCES account, amount int);
    CREATE TABLE card (id int PRIMARY KEY,
                       code int REFERENCES account (code) ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE note (id int PRIMARY KEY, n int DEFAULT 0);
    CREATE SEQUENCE ticket;
    INSERT INTO account VALUES (1, 1, 10), (2, 2, 20), (3, 3, 30);
    INSERT INTO entry VALUES (1, 1, 5); INSERT INTO card VALUES (2, 2);
    INSERT INTO note VALUES (1, 1)"""
CONTENTS = """
    SELECT 'account', id, code, balance FROM account UNION ALL SELECT 'entry', * FROM entry
    UNION ALL SELECT 'card', *, 0 FROM card"""
NOTES = "LOCK TABLE note IN ROW SHARE MODE; SELECT id, n FROM note"
MODES = ["UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE"]
LEVELS = ["READ COMMITTED", "REPEATABLE READ"]


@dataclass
class State:
    """What a session's own statements have done to it."""
    level: str = ""  # Empty outside a block.
    failed: bool = False
    has_savepoint: bool = False
    advisory: list[str] = field(default_factory=list)  # How to unlock what the session may hold.


@dataclass(frozen=True)
class Step:
    sql: str
    wants_table: bool = False

    def has(self, *words: str) -> bool:
        return any(word in self.sql for word in words)


class Generator:
    def __init__(self, seed: int):
        self.chance = random.Random(seed)
        self.sessions = self.chance.randint(2, 4)
        kinds = [self.on_rows, self.on_keys, self.upsert, self.on_table, self.on_sequence,
                 self.advisory]
        self.kinds = self.chance.sample(kinds, self.chance.randint(1, 3))
        self.names = 0

    def key(self) -> int:
        return self.chance.choice([1, 1, 1, 2, 2, 3, 4])

    def next(self, state: State, only_end: bool) -> Step:
        roll = self.chance.random()
        if state.level and (only_end or state.failed or roll < 0.2):
            return self.end(state)
        if only_end:
            return Step(CONTENTS)
        if not state.level and roll < 0.8:
            state.level = self.chance.choice(LEVELS)
            return Step(f"BEGIN ISOLATION LEVEL {state.level}")
        if state.level and roll < 0.27:
            state.has_savepoint = True
            return Step("SAVEPOINT s")
        if roll > 0.93:
            return Step(CONTENTS)
        step = self.chance.choice(self.kinds)(state)
        if state.level and self.chance.random() < 0.15:
            # With no round trip after a wait, the last holder's commit may not be saved yet.
            return Step(f"{step.sql}; {self.chance.choice(['COMMIT;', 'ROLLBACK;', ''])}{CONTENTS}",
                        step.wants_table)
        return step

    def end(self, state: State) -> Step:
        ways = ["COMMIT"] * 3 + ["ROLLBACK"] + ["ROLLBACK TO s"] * 3 * state.has_savepoint
        return Step(self.chance.choice(ways))

    def on_rows(self, _: State) -> Step:
        key, mode = self.key(), self.chance.choice(MODES)
        policy = self.chance.choice(["", "", "", "NOWAIT", "SKIP LOCKED"])
        return Step(self.chance.choice([
            f"SELECT * FROM account WHERE id = {key} FOR {mode} {policy}",
            f"SELECT * FROM account WHERE balance % 2 = 0 ORDER BY id LIMIT 2 FOR {mode} {policy}",
            f"UPDATE account SET balance = balance + 1 WHERE id = {key} RETURNING *",
            f"UPDATE account SET balance = balance * 2 + 1 WHERE id = {key} AND balance % 2 = 0"]))

    def on_keys(self, state: State) -> Step:
        key, other = self.key(), self.key()
        return Step(self.chance.choice([
            f"INSERT INTO entry VALUES ({self.chance.randint(2, 9)}, {key}, 1)",
            f"INSERT INTO card VALUES ({key}, {key})",
            f"UPDATE entry SET account = {key} WHERE id = 1",
            f"DELETE FROM entry WHERE id = {key}",
            f"DELETE FROM card WHERE id = {key}",
            f"INSERT INTO account VALUES ({key}, {other}, 0)",
            f"DELETE FROM account WHERE id = {key} RETURNING *",
            f"UPDATE account SET id = {other} WHERE id = {key}",
            f"UPDATE account SET code = {other + 3} WHERE id = {key}",
            self.on_rows(state).sql]))

    def upsert(self, _: State) -> Step:
        key = self.key() + self.chance.randrange(3)
        action = self.chance.choice([
            "DO NOTHING", "(id) DO NOTHING",
            "(id) DO UPDATE SET balance = account.balance + 1",
            "(code) DO UPDATE SET balance = account.balance + 1 WHERE account.balance % 2 = 0"])
        upsert = f"INSERT INTO account VALUES ({key}, {key}, 0) ON CONFLICT {action} RETURNING *"
        return Step(self.chance.choice([upsert] * 3 + [f"DELETE FROM account WHERE id = {key}"]))

    def on_table(self, state: State) -> Step:
        self.names += 1
        key = self.key()
        lock = "LOCK TABLE note IN EXCLUSIVE MODE"
        changes = [f"CREATE INDEX index{self.names} ON note (n)",
                   f"COMMENT ON TABLE note IS '{self.names}'",
                   f"ALTER TABLE note ADD COLUMN c{self.names} int DEFAULT 7",
                   f"ALTER TABLE note ALTER n SET DEFAULT {self.names}",
                   f"ALTER TABLE note ADD CONSTRAINT k{self.names} CHECK (n <> {self.names})"]
        if self.chance.random() < 0.35:
            # A snapshot that is older than a table's shape cannot change that shape.
            may_change = state.level != "REPEATABLE READ" and self.chance.random() < 0.7
            return Step(f"{lock}; {self.chance.choice(changes) if may_change else NOTES}", True)
        return Step(self.chance.choice([
            NOTES, f"INSERT INTO note (id) VALUES ({self.chance.randint(1, 9)}) RETURNING id, n",
            f"UPDATE note SET n = n + 1 WHERE id = {key} RETURNING id, n",
            f"DELETE FROM note WHERE id = {key}",
            f"SELECT id FROM note WHERE n = {key} ORDER BY id FOR SHARE"]))

    def on_sequence(self, state: State) -> Step:
        if state.has_savepoint:  # PostgreSQL would keep the sequence's lock past a rollback to it.
            return self.on_rows(state)
        if state.level != "REPEATABLE READ" and self.chance.random() < 0.3:
            change = self.chance.choice(["RESTART 50", f"INCREMENT BY {self.key()}"])
            return Step(f"ALTER SEQUENCE ticket {change}", True)
        return Step(self.chance.choice(["SELECT nextval('ticket')"] * 3 + [
            f"SELECT setval('ticket', {self.key() * 100})"]))

    def advisory(self, state: State) -> Step:
        if state.advisory and self.chance.random() < 0.5:
            return Step(state.advisory.pop())
        key, shared = self.chance.randint(1, 2), self.chance.choice(["", "_shared"])
        how = self.chance.choice(["advisory", "advisory_xact", "advisory_xact"])
        if how == "advisory":
            state.advisory.append(f"SELECT pg_advisory_unlock{shared}({key})")
        return Step(f"SELECT pg_{self.chance.choice(['', '', 'try_'])}{how}_lock{shared}({key})")
