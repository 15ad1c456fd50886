"""Among seeded changes of rights, Baton shows no row and lends no right that PostgreSQL refuses.

A new statement must do what it does in PostgreSQL. Cursors and snapshots from before a change are
stricter in Baton, so they are held to what PostgreSQL gives a new statement of their role. Writes
are rolled back, so only rights decide what is seen. For a longer run, set BATON_RIGHTS_SEEDS to a
range such as 1000-3000.
"""

import contextlib
import os
import re
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from driver.cluster import Session
from oracle import postgres_session
from outcomes import Statement, failure, read_rows
from psycopg.errors import Diagnostic
from rights import TABLES, Generator

SEEDS = range(*map(int, os.environ.get("BATON_RIGHTS_SEEDS", "0-6").split("-")))
ROUNDS = 12
REFUSED, TOO_OLD = "42501", "40001"
INVOKERS = "SELECT oid::regprocedure FROM pg_proc WHERE oid >= 16384 AND NOT prosecdef"
# Baton needs EXECUTE on a function that a planner can skip. With these, PostgreSQL's skips none
# because a key implies a policy, or because no policy applies.
SKIP_NOTHING = "SET LOCAL enable_indexscan = off; SET LOCAL enable_bitmapscan = off;" + "".join(
    f"CREATE POLICY no_row ON {table} USING (n < 0);" for table in TABLES)


@dataclass
class Answer:
    sqlstate: str = ""
    message: str = ""
    rows: list[tuple[str | None, ...]] = field(default_factory=list)
    count: int | None = None
    calls: set[str] = field(default_factory=set)

    def is_within(self, allowed: "Answer") -> bool:
        return (not allowed.sqlstate and set(self.rows) <= set(allowed.rows)
                and self.calls <= allowed.calls)

    def matches(self, wanted: "Answer") -> bool:
        """A filter may be shown fewer rows, since each of Baton's views is a barrier."""
        if (self.sqlstate, self.rows, self.count) != (wanted.sqlstate, wanted.rows, wanted.count):
            return False
        if self.sqlstate:  # Which row fails first depends on the plan.
            return self.callers() <= wanted.callers()
        return self.is_within(wanted) and all(
            call.startswith("filter") for call in wanted.calls - self.calls)

    def is_refusal(self) -> bool:
        """The function `tried` gives one as a row."""
        return self.sqlstate == REFUSED or any(str(row[0]).startswith("not ") for row in self.rows)

    def callers(self) -> set[str]:
        return {call.partition(":")[0] for call in self.calls}


def ask(session: Session, sql: str) -> Answer:
    calls: set[str] = set()

    def hear(notice: Diagnostic) -> None:
        calls.add(notice.message_primary or "")

    session.add_notice_handler(hear)
    result = session.pgconn.exec_(sql.encode())
    session.remove_notice_handler(hear)
    if error := failure(result):
        return Answer(error.sqlstate, result.error_message.decode(), calls=calls)
    return Answer(rows=read_rows(result, Statement(sql)), count=result.command_tuples, calls=calls)


def try_out(session: Session, role: str, sql: str, first: str = "") -> Answer:
    answer = ask(session, f"BEGIN; {first}; SET LOCAL ROLE {role}; {sql}")
    ask(session, "ROLLBACK")
    return answer


class Difference(Exception):
    pass


@dataclass
class History:
    generator: Generator
    postgres: Session
    admin: Session
    user: Session
    holders: list[Session]
    tally: Counter[str]
    script: list[str] = field(default_factory=list)
    writing: str = ""

    def require(self, holds: bool, what: str, wanted: Answer, got: Answer) -> None:
        if not holds:
            raise Difference(f"{what}\nPostgreSQL: {wanted}\nBaton: {got}")

    def expect(self, role: str, sql: str, first: str = "") -> Answer:
        """PostgreSQL's kept plans can outlive a change of rights."""
        return try_out(self.postgres, role, f"DISCARD PLANS; {sql}", first)

    def upserted_by_any_writer(self, role: str, refusal: str, sql: str) -> str:
        """PostgreSQL 15 forgets pg_write_all_data if one of an upsert's privileges is granted."""
        upsert = re.match(r"INSERT INTO (\S+) .* DO UPDATE",
                          self.writing if sql == "EXECUTE writing" else sql)
        inquiry = f"SELECT pg_has_role('{role}', 'pg_write_all_data', 'USAGE')"
        return upsert[1] if (upsert and "denied for table" in refusal
                             and ask(self.postgres, inquiry).rows == [("t",)]) else ""

    def judge(self, role: str, sql: str, got: Answer, agree: Callable[[Answer], bool],
              what: str, first: str = "") -> None:
        wanted = self.expect(role, sql, first)
        if not agree(wanted) and (table := self.upserted_by_any_writer(role, wanted.message, sql)):
            first += f"GRANT INSERT, UPDATE ON {table} TO {role};"
            wanted = self.expect(role, sql, first)
        if not agree(wanted) and not wanted.sqlstate and got.is_refusal():
            first += SKIP_NOTHING
            wanted = self.expect(role, sql, first)
        if not agree(wanted) and '"SELECT 1 FROM ONLY' in wanted.message:
            # The manual says that a key's checks need nothing.
            wanted = self.expect(role, sql, first + "GRANT ALL ON doc TO PUBLIC")
        self.require(agree(wanted), what, wanted, got)

    def apply(self, sql: str) -> bool:
        wanted = ask(self.postgres, sql)
        got = ask(self.admin, sql)
        # One server may refuse what the other accepts and ignores. Later statements show if it did.
        is_idle = (any(call.startswith("no privileges") for call in got.calls)
                   or "CREATE" not in sql and any("skipping" in call for call in wanted.calls)
                   or "must be owner of function" in got.message and "OWNER TO" in sql)
        self.require(got.sqlstate == wanted.sqlstate or is_idle, sql, wanted, got)
        if not got.sqlstate:
            self.script.append(sql)
        return not got.sqlstate

    def compare(self, role: str, sql: str) -> None:
        got = try_out(self.user, role, sql)
        self.judge(role, sql, got, got.matches, f"as {role}: {sql}")
        self.count("statement", got)

    def count(self, kind: str, got: Answer) -> None:
        self.tally.update({f"{kind} refused": int(got.sqlstate == REFUSED),
                           f"{kind} gave rows": int(bool(got.rows))})

    def run(self) -> None:
        generator = self.generator
        for session in self.holders:
            ask(session, "ROLLBACK")
        assert self.apply(";\n".join(generator.set_up()))
        reading, self.writing = generator.query(), generator.write()
        self.script.append(f"DEALLOCATE ALL; PREPARE reading AS {reading}; "
                           f"PREPARE writing AS {self.writing}")
        for session in self.postgres, self.user:
            session.execute(self.script[-1].encode())
        for _ in range(ROUNDS):
            readers = [OlderReader(self, session) for session in self.holders]
            self.script.append("-- older readers begin")
            self.apply(f"SET LOCAL ROLE {generator.role()}; {generator.change()}")
            for _ in range(2):
                self.apply(generator.change())
            for reader in readers:
                reader.finish()
            for sql in ["EXECUTE reading", "EXECUTE writing",
                        *(make() for make in [generator.query, generator.write] * 3)]:
                self.compare(generator.role(), sql)


class OlderReader:
    """A cursor or a snapshot on Baton that lives across changes."""

    def __init__(self, history: History, session: Session) -> None:
        generator = history.generator
        self.history, self.session = history, session
        self.role, self.query = generator.role(), generator.listing()
        fetch = f"SET LOCAL ROLE {generator.role()}; FETCH ALL held"
        first = generator.pick("", "; FETCH 1 held")
        self.kind, start, self.rest = generator.chance.choice([
            ("cursor", f"DECLARE held {generator.pick('', 'SCROLL')} CURSOR FOR {self.query}"
             + first, fetch),
            ("function's cursor", f"SELECT opened($q${self.query}$q$){first}", fetch),
            ("snapshot", generator.pick("TABLE share", self.query), self.query)])
        level = generator.pick("REPEATABLE READ", "REPEATABLE READ", "READ COMMITTED")
        self.start = f"BEGIN ISOLATION LEVEL {level}; SET LOCAL ROLE {self.role}; {start}"
        self.has_run = bool(first) and self.kind == "cursor" or self.kind == "function's cursor"
        self.before = history.expect(self.role, self.query)
        self.invokers = ask(history.postgres, INVOKERS).rows
        self.opening = ask(session, self.start)
        if self.opening.sqlstate:
            history.judge(self.role, self.query, self.opening,
                          lambda wanted: wanted.sqlstate == self.opening.sqlstate, self.start)
        if self.kind != "snapshot" and first and not self.before.sqlstate:
            history.require(self.opening.is_within(self.before), self.start, self.before,
                            self.opening)

    def may_give(self, got: Answer, now: Answer) -> bool:
        if got.sqlstate:
            return got.sqlstate in [REFUSED, TOO_OLD]
        if self.has_run and re.search("by_|outer_view", self.query):
            # As in PostgreSQL, the rows that a function has returned stay in the cursor.
            now = Answer(rows=now.rows + self.before.rows, calls=now.calls | self.before.calls)
        return got.is_within(now)

    def finish(self) -> None:
        if not self.opening.sqlstate:
            got = ask(self.session, self.rest)
            if not self.may_give(got, self.history.expect(self.role, self.query)):
                # A snapshot calls its own functions, which need not have become definers.
                as_before = "".join(f"ALTER FUNCTION {name} SECURITY INVOKER;"
                                    for name, in self.invokers)
                self.history.judge(self.role, self.query, got, lambda now: self.may_give(got, now),
                                   f"{self.start}; /* changes */ {self.rest}", as_before)
            self.history.count(self.kind, got)
        ask(self.session, "ROLLBACK")


def test_roles_get_no_more_than_in_postgresql(standalone: Any) -> None:
    tally: Counter[str] = Counter()
    differences = []
    with contextlib.ExitStack() as stack:
        postgres = stack.enter_context(postgres_session())
        admin, user, *holders = (stack.enter_context(standalone.connect()) for _ in range(8))
        for seed in SEEDS:
            if seed % 20 == 19:
                postgres.execute("VACUUM")  # Or its catalog's dead rows slow a long run.
            history = History(Generator(seed), postgres, admin, user, holders, tally)
            try:
                history.run()
            except Difference as difference:
                differences.append(f"seed {seed}: {difference}")
                print(differences[-1], ";\n".join(history.script), sep="\n", end=";\n\n")
    print(tally)
    assert not differences, "\n".join(differences)
    assert len(SEEDS) == 1 or all(tally.values()), f"some outcome never came up: {tally}"
