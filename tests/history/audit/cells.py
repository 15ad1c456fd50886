"""Serializable clients, and the check that they ran as if one at a time in commit order.

A cell is a count. Each writer adds one to it, under the row's lock, and leaves a mark with the new
count and its own number. So the marks give each cell's writers in order. A read learns the least
and the most that a cell's count can be, from one tree and in one way, so it must come after the
writer of the least, and before the writer of the count after the most.

The count is also in a narrow table, and in the key of a row that moves with it. One more cell has
it in a view's definition too, and another in a table that is quiet enough to be read as columns.
"""

import functools
import graphlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import cycle, pairwise

from .clients import Reader, Shared, Writer
from .evidence import Evidence, name
from .records import Operation
from .wire import Failure, Session

CELLS = 10
VIEWED, QUIET = CELLS, CELLS + 1  # These two are seldom marked.
SPAN = 10**9  # A cell and a count make one label.
UNBOUNDED = SPAN - 1
VIEW = "CREATE OR REPLACE VIEW audit_edition AS SELECT {}::bigint AS n"


def undone(name: str, result: str, statement: str, handlers: str) -> str:
    """A function whose statement is rolled back, with its locks, so only its answer is left."""
    return f"""CREATE OR REPLACE FUNCTION audit_{name}(c int, next bigint) RETURNS {result}
        LANGUAGE plpgsql AS $$ BEGIN {statement}; RAISE 'undo'; EXCEPTION {handlers}; END $$"""


CREATE = [
    "DROP TABLE IF EXISTS audit_cells, audit_marks, audit_claims",
    "DROP TABLE IF EXISTS audit_latest, audit_twins, audit_quiet",
    f"""CREATE TABLE audit_cells (cell int PRIMARY KEY, n bigint,
            label bigint GENERATED ALWAYS AS (cell::bigint * {SPAN} + n) STORED,
            wide text GENERATED ALWAYS AS (repeat(n::text || ' ', 200)) STORED)""",
    "ALTER TABLE audit_cells ALTER wide SET STORAGE EXTERNAL",
    "CREATE INDEX ON audit_cells (label)",
    "INSERT INTO audit_cells SELECT generate_series(0, 400), 0",
    "CREATE TABLE audit_twins (cell int PRIMARY KEY, twin int UNIQUE, n bigint)",
    "INSERT INTO audit_twins SELECT cell, cell, n FROM audit_cells",
    "CREATE TABLE audit_quiet (id int PRIMARY KEY, n bigint)",
    "INSERT INTO audit_quiet SELECT generate_series(-1000, 1000), 0",
    "CREATE TABLE audit_latest (cell int, n bigint, PRIMARY KEY (cell, n))",
    "INSERT INTO audit_latest SELECT cell, n FROM audit_cells",
    VIEW.format(0),
    f"""CREATE TABLE audit_marks (cell int, n bigint, txn bigint, PRIMARY KEY (cell, n),
            tags bigint[] GENERATED ALWAYS AS (ARRAY[cell::bigint * {SPAN} + n]) STORED)
        PARTITION BY HASH (cell)""",
    *(f"CREATE TABLE audit_marks_{n} PARTITION OF audit_marks "
      f"FOR VALUES WITH (MODULUS 2, REMAINDER {n})" for n in range(2)),
    "CREATE INDEX ON audit_marks USING gin (tags)",
    "CREATE TABLE audit_claims (cell int, n bigint, FOREIGN KEY (cell, n) REFERENCES audit_marks)",
    """CREATE OR REPLACE FUNCTION audit_count(c int) RETURNS bigint LANGUAGE plpgsql
       AS 'BEGIN RETURN (SELECT n FROM audit_cells WHERE cell = c); END'""",
    *(undone(name, "bool", f"INSERT INTO audit_{table} VALUES (c, next)",
             f"WHEN raise_exception THEN RETURN {table == 'claims'};"
             f"WHEN {error}_violation THEN RETURN {table != 'claims'}")
      for name, table, error in [("unique", "marks", "unique"), ("taken", "latest", "unique"),
                                 ("foreign_key", "claims", "foreign_key")]),
    undone("lock", "bool",
           "PERFORM FROM audit_latest WHERE (cell, n) = (c, next) FOR UPDATE SKIP LOCKED",
           "WHEN raise_exception THEN RETURN FOUND"),
    # It stops before it locks a row, since one that it skipped would tell nothing.
    undone("gap", "bool", """PERFORM FROM audit_marks WHERE cell = c AND n >= next
               AND CASE WHEN cell = c AND n >= next THEN n / 0 = 0 END FOR SHARE SKIP LOCKED""",
           "WHEN raise_exception THEN RETURN false; WHEN division_by_zero THEN RETURN true"),
    undone("update", "bigint",
           "UPDATE audit_twins SET n = -n WHERE cell = c RETURNING -n INTO next",
           "WHEN raise_exception THEN RETURN (next)"),
    undone("upsert", "bigint", """INSERT INTO audit_twins AS old VALUES (-1, c, 0)
               ON CONFLICT (twin) DO UPDATE SET n = (old.n || ':')::bigint""",
           "WHEN invalid_text_representation THEN RETURN substring(SQLERRM, '([0-9]+):')"),
]
SEAL = "ALTER TABLE audit_cells ADD CHECK (false) NOT VALID"
MARKS = "SELECT cell, n, txn FROM audit_marks"


def exactly(rows: str) -> str:
    return f"SELECT cell, n, n FROM ({rows}) r (cell, n)"


def reached(test: str) -> str:
    return f"""SELECT {{c}}, CASE WHEN it THEN {{next}} ELSE 0 END,
                      CASE WHEN it THEN {UNBOUNDED} ELSE {{next}} - 1 END
               FROM (SELECT {test} OFFSET 0) r (it)"""


def if_still(test: str) -> str:
    return exactly(f"SELECT {{c}}, {{next}} - 1 WHERE {test}")


# Each gives rows of a cell, its least count and its most. {next} is a guess at its next count.
READS = {
    "lookup": exactly("SELECT cell, n FROM audit_cells WHERE cell = {c}"),
    "lookups": exactly("SELECT cell, n FROM audit_cells WHERE cell IN ({c}, {c} / 2)"),
    "range": exactly("SELECT cell, n FROM audit_cells WHERE cell BETWEEN {c} - 1 AND {c}"),
    "index": exactly(f"""SELECT {{c}}, label % {SPAN} FROM audit_cells WHERE label BETWEEN
                         {{c}} * {SPAN}::bigint AND {{c}} * {SPAN}::bigint + {UNBOUNDED}"""),
    "wide value": exactly("""SELECT cell, split_part(wide, ' ', 200)::bigint FROM audit_cells
                             WHERE cell = {c}"""),
    "function": exactly("SELECT {c}, audit_count({c})"),
    "join": exactly("SELECT cell, n FROM generate_series({c}, {c}) cell "
                    "JOIN audit_cells USING (cell)"),
    "last": exactly("SELECT {c}, coalesce(max(n), 0) FROM audit_marks WHERE cell = {c}"),
    "whole table": exactly("SELECT cell, count(*) FROM audit_marks GROUP BY cell"),
    "first": exactly("SELECT * FROM audit_latest WHERE cell >= {c} ORDER BY cell, n LIMIT 1"),
    "backward": exactly("SELECT cell, n FROM audit_cells WHERE cell <= {c} "
                        "ORDER BY cell DESC LIMIT 1"),
    "catalog": exactly(f"SELECT {VIEWED}, n FROM audit_edition"),
    "absence": reached("EXISTS (SELECT FROM audit_marks WHERE (cell, n) = ({c}, {next}))"),
    "gap": reached("EXISTS (SELECT FROM audit_marks WHERE cell = {c} AND n >= {next})"),
    "inverted index": reached(f"""(SELECT count(*) > 0 FROM audit_marks
                                   WHERE tags @> ARRAY[{{c}} * {SPAN}::bigint + {{next}}])"""),
}
# Only a writer can read in these ways.
PROBES = {
    "unique check": reached("audit_unique({c}, {next})"),
    "foreign key check": reached("audit_foreign_key({c}, {next})"),
    "failed insert": if_still("audit_taken({c}, {next} - 1)"),
    "failed upsert": exactly("SELECT {c}, audit_upsert({c}, 0)"),
    "undone update": exactly("SELECT {c}, audit_update({c}, 0)"),
    "gap, skipping": reached("audit_gap({c}, {next})"),
    "row that was not skipped": if_still("audit_lock({c}, {next} - 1)"),
}
# A scan that is repeated comes to use cached columns. A first one takes packed leaves as columns.
QUIET_SUM = exactly(f"SELECT {QUIET}, sum(n) FROM audit_quiet")
WAYS = READS | PROBES | {"cached columns": QUIET_SUM, "packed columns": QUIET_SUM}
CELL_OF_WAY = {"catalog": VIEWED, "cached columns": QUIET, "packed columns": QUIET}
ALSO_MARKED = {VIEWED: VIEW, QUIET: "UPDATE audit_quiet SET n = {} WHERE id = 0"}


def look_anywhere(client: "Marker | Viewer", session: Session, op: Operation,
                  ways: dict[str, str]) -> None:
    cell = client.chance.randrange(CELLS)
    guess = client.shared.cells[cell] + client.chance.choice([0, 1, 1, 1])
    look(client, session, op, client.chance.choice(list(ways)), cell, max(guess, 1))


def look(client: "Marker | Viewer", session: Session, op: Operation, way: str, cell: int,
         guess: int) -> None:
    for row in session.ask(WAYS[way].format(c=cell, next=guess))[0].rows:
        found, least, most = map(int, row)
        client.shared.cells[found] = max(client.shared.cells[found], least)
        if found not in op.marked:
            op.bounds.append([found, least, most])
    op.ways.append(way)


class Marker(Writer):
    """Mostly reads some cells and marks others. Now and then it only marks, at a weaker level."""

    def __init__(self, shared: Shared, seed: str, level: str):
        super().__init__(shared, seed)
        self.level = level
        self.ways = cycle(self.chance.sample(list(WAYS), len(WAYS)))

    def step(self) -> None:
        self.run(self.chance.choice([self.read_and_mark, self.overtaken] * 3 + [self.only_mark]))
        self.shared.rest(self.chance.uniform(0, 0.01))

    def run(self, form: Callable[[Session, Operation], None]) -> None:
        with self.operation("cell", form.__name__, self.find_primary()) as (session, operation):
            operation.txn = next(self.shared.txns)
            form(session, operation)
            self.commit(session, operation, "COMMIT")

    def read_and_mark(self, session: Session, operation: Operation) -> None:
        session.ask(f"BEGIN ISOLATION LEVEL {self.level}")
        for step in self.chance.choice(["rm", "rm", "rrm", "mr", "rmr", "mrm"]):
            if step == "m":
                self.mark(session, operation)
            else:
                look_anywhere(self, session, operation, READS | PROBES)
            self.shared.rest(self.chance.choice([0, 0, 0.01, 0.03]))

    def only_mark(self, session: Session, operation: Operation) -> None:
        session.ask("BEGIN ISOLATION LEVEL READ COMMITTED")
        if self.chance.random() < 0.02:  # All of its trees are replaced.
            order = self.chance.choice(["key", "insertion"])
            session.ask(f"ALTER TABLE audit_cells SET (row_order = {order})")
        self.mark(session, operation)
        self.shared.rest(self.chance.choice([0, 0.02]))

    def overtaken(self, session: Session, operation: Operation) -> None:
        """Has another session mark the cell that it has read, so each way meets that race."""
        way = next(self.ways)
        cell = CELL_OF_WAY.get(way, self.chance.randrange(CELLS))
        if way == "cached columns":
            session.ask(*[QUIET_SUM] * 5)
        count, = session.row(f"SELECT audit_count({cell})")
        session.ask(f"BEGIN ISOLATION LEVEL {self.level}")
        look(self, session, operation, way, cell, int(count) + 1)

        def overtake(other: Session, its_own: Operation) -> None:
            # It may queue behind a schema change that waits for the first session.
            other.ask("BEGIN ISOLATION LEVEL READ COMMITTED", "SET LOCAL statement_timeout = 300")
            self.mark(other, its_own, [cell])
        self.rival.run(overtake)
        self.mark(session, operation, set(range(CELLS)) - {cell})

    @functools.cached_property
    def rival(self) -> "Marker":
        return Marker(self.shared, str(self.chance.random()), self.level)

    def mark(self, session: Session, operation: Operation,
             among: Iterable[int] = range(CELLS)) -> None:
        cell = self.chance.choice([cell for cell in among if cell not in operation.marked])
        count, = session.row(self.chance.choice([
            f"UPDATE audit_cells SET n = n + 1 WHERE cell = {cell} RETURNING n",
            f"""INSERT INTO audit_cells AS c VALUES ({cell}, 0)
                ON CONFLICT (cell) DO UPDATE SET n = c.n + 1 RETURNING n"""]))
        operation.marked.append(cell)
        session.ask(f"UPDATE audit_latest SET n = n + 1 WHERE (cell, n) = ({cell}, {count} - 1)",
                    f"UPDATE audit_twins SET n = n + 1 WHERE cell = {cell}",
                    *([ALSO_MARKED[cell].format(count)] if cell in ALSO_MARKED else []))
        row = [str(cell), count, str(operation.txn)]
        if self.chance.random() < 0.2:
            session.copy_in("COPY audit_marks FROM STDIN", [row])
        else:
            session.ask(f"INSERT INTO audit_marks VALUES ({', '.join(row)})")


class Viewer(Reader):
    def step(self) -> None:
        self.read(self.view_cells)
        self.shared.rest(self.chance.uniform(0, 0.05))

    def view_cells(self, session: Session, operation: Operation) -> None:
        try:
            session.ask("BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY")
            for _ in range(self.chance.randint(2, 5)):
                look_anywhere(self, session, operation, READS)
            session.ask("COMMIT")
        except Failure:
            operation.bounds.clear()
            raise


def marks_are_of_commits(evidence: Evidence) -> Iterator[str]:
    markers = {op.txn: op for op in evidence.operations if op.kind == "cell"}
    for final in evidence.history.finals:
        kept = defaultdict(list)
        for cell, _, txn in final.marks:
            kept[txn].append(cell)
        for txn in kept.keys() - markers.keys():
            yield f"node {final.node} has marks by {txn}, which no client tried to commit"
        for txn, op in markers.items():
            marked = sorted(op.marked)
            right: dict[str, list[list[int]]] = {"ok": [marked], "failed": [[]],
                                                 "unknown": [marked, []]}
            if sorted(kept[txn]) not in right[op.outcome]:
                yield f"{name(op)} is {op.outcome}, and node {final.node} has its marks {kept[txn]}"


def serializable_transactions_follow_commit_order(evidence: Evidence) -> Iterator[str]:
    """One whose commit got no answer has no known position, so only a cycle shows its fault."""
    writer_of = {(cell, n): txn for cell, n, txn in evidence.history.finals[0].marks}
    kept = set(writer_of.values())
    ops = {op.txn or -number: op for number, op in enumerate(evidence.operations, 1)
           if op.txn in kept and op.kind == "cell" or op.form == "view_cells"}
    before: dict[int, dict[int, str]] = defaultdict(dict)  # With why.

    def order(first: int | None, second: int | None, why: str) -> None:
        if first is not None and second is not None and first != second:
            before[second][first] = why
    for (cell, n), txn in writer_of.items():
        order(writer_of.get((cell, n - 1)), txn, f"marked {cell} first")
    for txn, op in ops.items():
        for cell, least, most in op.bounds:
            if least and (cell, least) not in writer_of:
                yield f"{name(op)} saw {cell} at {least}, which it never reached"
            order(writer_of.get((cell, least)), txn, f"was seen in {cell}, by {op.ways}")
            order(txn, writer_of.get((cell, most + 1)), f"missed in {cell}, by {op.ways}")
    for (_, first), (_, second) in pairwise(sorted(
            (op.commit_lsn, txn) for txn, op in ops.items() if op.commit_lsn)):
        order(first, second, "committed first")
    try:
        graphlib.TopologicalSorter(before).prepare()
    except graphlib.CycleError as error:
        steps = [(first, before[second][first]) for first, second in pairwise(error.args[1])]
        yield f"a cycle of {len(steps)}: " + "; ".join(
            f"{name(ops[txn]) if txn in ops else txn} {why}"
            for txn, why in sorted(steps, key=lambda step: "missed" not in step[1])[:6])


CHECKS = [marks_are_of_commits, serializable_transactions_follow_commit_order]
