"""Seeded pairs of a dependent object and changes to what it uses leave what PostgreSQL's do.

Baton may refuse a change with 0A000, which must then change nothing. Older transactions, prepared
statements, compiled bodies and temporary views live across each change, on the primary and on a
replica. For a longer run, set BATON_CHANGE_SEEDS to a range such as 1000-9000.
"""

import contextlib
import os
import re
from random import Random
from typing import Any

import dependents
import psycopg
from driver.cluster import Session, value_of
from oracle import postgres_session

SEEDS = range(*map(int, os.environ.get("BATON_CHANGE_SEEDS", "0-120").split("-")))
START = """DROP SCHEMA IF EXISTS public, other CASCADE; CREATE SCHEMA public; CREATE SCHEMA other;
    GRANT USAGE ON SCHEMA public, other TO reader;"""
READ = "SELECT x::text FROM dep x"
WRITES = [f"INSERT INTO dep (n) VALUES ({n}) RETURNING dep::text" for n in (5, 6)]
CHECK = "SELECT unnest(baton_check(oid)) FROM pg_class WHERE relname ~ '^dep1?$' AND relkind = 'r'"
Answer = str | list[str]  # A SQLSTATE, or rows.


def ask(session: Session, sql: str) -> Answer:
    try:
        cursor = session.execute(sql.encode(), prepare=False)
        return sorted(map(str, cursor.fetchall())) if cursor.description else []
    except psycopg.Error as error:
        assert error.sqlstate and not error.sqlstate.startswith("XX"), f"{sql}: {error}"
        return error.sqlstate


def try_out(session: Session, sql: str, start: str = "BEGIN") -> Answer:
    session.execute(f"{start}; SET LOCAL ROLE reader".encode())
    answer = ask(session, sql)
    session.execute("ROLLBACK")
    return answer


class Case:
    def __init__(self, seed: int) -> None:
        random = Random(seed)
        everything = dependents.IMMUTABLE + dependents.STABLE + dependents.QUERIES
        form, expressions = random.choice(
            dependents.PARTS + [(view, everything) for view in dependents.VIEWS] * 2)
        self.expression = random.choice(expressions)
        self.is_table = form not in dependents.VIEWS
        self.is_materialized = "MATERIALIZED" in form
        self.script = form.format(*(re.sub(r"\bn\b", n, self.expression)
                                    for n in ["n", "3", "new.n"]))
        if self.is_table:
            self.script = (f"{random.choice(dependents.TABLES)}; {self.script};"
                           "INSERT INTO dep (n) TABLE nums")
        changes = [change for words, group in dependents.CHANGES.items() for change in group
                   if any(word in self.expression for word in words.split())]
        self.changes = random.sample([each for each in changes if not self.differs(each)], 2)

    def differs(self, change: str) -> bool:
        """The manual lists these two differences."""
        if "DOMAIN own" in self.script:
            return "CASCADE" in change
        needs_all_columns = re.search(r"x\(w|src AS x", self.expression)
        return bool(needs_all_columns and re.search(r"src DROP (id|a|b) ", change))


class Node:
    """One node's sessions that began before a change."""

    def __init__(self, lasting: Session, older: Session) -> None:
        self.lasting, self.older = lasting, older
        self.before: Answer = []

    def await_commits_of(self, primary: Session) -> None:
        if value_of(self.lasting, "SELECT pg_is_in_recovery()"):
            self.lasting.execute(f"WAIT FOR LSN '{value_of(primary, 'SHOW baton.commit_lsn')}'")

    def prepare(self, case: Case) -> None:
        self.lasting.execute(f"""DISCARD TEMP; DEALLOCATE ALL; PREPARE reading AS {READ};
            CREATE TEMP VIEW twin AS SELECT n, {case.expression} AS v FROM nums""".encode())

    def take_snapshot(self) -> None:
        self.older.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL ROLE reader;"
                           "SELECT FROM nums; SAVEPOINT s")
        self.before = ask(self.older, READ)
        self.older.execute("ROLLBACK TO s")

    def compare(self, case: Case, rows: Answer) -> None:
        for sql in READ, "EXECUTE reading", "SELECT * FROM reading()":
            assert try_out(self.lasting, sql) == rows, sql
        if not case.is_table and not case.is_materialized and isinstance(rows, list):
            twin = ask(self.lasting, "SELECT x::text FROM twin x")
            assert twin == rows or isinstance(twin, str), "a temporary view"


def compare(case: Case, postgres: Session, baton: Session, nodes: list[Node]) -> None:
    postgres.execute("DISCARD PLANS")
    if case.is_materialized:
        refresh = "REFRESH MATERIALIZED VIEW dep"
        assert ask(baton, refresh) == ask(postgres, refresh), refresh
    for node in nodes:
        node.await_commits_of(baton)
        node.compare(case, try_out(postgres, READ))
    for sql in WRITES if case.is_table else []:
        written = try_out(postgres, sql)
        assert try_out(baton, sql) == written, sql
        assert isinstance(written, str) or ask(baton, CHECK) == []


def run_case(case: Case, postgres: Session, baton: Session, nodes: list[Node]) -> None:
    for session in postgres, baton:
        session.execute(f"""{START} {dependents.BASE}; {case.script};
            GRANT ALL ON ALL TABLES IN SCHEMA public TO reader;
            CREATE FUNCTION reading() RETURNS SETOF text LANGUAGE plpgsql
                AS 'BEGIN RETURN QUERY {READ}; END'""".encode())
    for node in nodes:
        node.await_commits_of(baton)
        node.prepare(case)
    compare(case, postgres, baton, nodes)
    for change in case.changes:
        for node in nodes:
            node.take_snapshot()
        # An older writer goes by its snapshot's rows and names, but never by a replaced function.
        by_snapshot = [] if "FUNCTION" in change else [try_out(postgres, WRITES[0])]
        if (outcome := ask(baton, change)) != "0A000":
            assert outcome == ask(postgres, change), change
        compare(case, postgres, baton, nodes)
        for node in nodes:
            changes_policy = "POLICY" in case.script and re.search("CASCADE|OR REPLACE", change)
            lost_policy = ["40001"] if changes_policy and outcome == [] else []
            assert ask(node.older, READ) in [node.before, *lost_policy], "an older reader"
        if case.is_table:
            written = try_out(nodes[0].older, WRITES[0], "ROLLBACK TO s")
            assert written in ["40001", try_out(postgres, WRITES[0]), *by_snapshot], "a writer"
        for node in nodes:
            node.older.execute("ROLLBACK")


def test_dependents_follow_changes(cluster: Any) -> None:
    with contextlib.ExitStack() as stack:
        postgres = stack.enter_context(postgres_session())
        baton = stack.enter_context(cluster.connect())
        nodes = [Node(*(stack.enter_context(cluster.connect(node)) for _ in range(2)))
                 for node in [cluster.primary(), cluster.with_role("sync")[0]]]
        for session in postgres, baton:
            session.execute("CREATE ROLE reader")
        differences = []
        for seed in SEEDS:
            case = Case(seed)
            try:
                run_case(case, postgres, baton, nodes)
            except (AssertionError, psycopg.Error) as error:
                differences.append(f"{seed}: {case.script}\n  {case.changes}\n  {error!s:.400}")
                for node in nodes:
                    node.older.execute("ROLLBACK")
        assert not differences, "\n".join(differences)
