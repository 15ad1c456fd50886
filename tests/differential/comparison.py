"""Runs one seed of a workload on Baton and on PostgreSQL."""

from dataclasses import dataclass, field, fields
from random import Random

from driver.cluster import Session
from outcomes import Outcome, Statement, run
from queries import Queries
from schemas import make_schema
from workloads import Workload


@dataclass(frozen=True)
class Difference:
    statement: Statement
    expected: Outcome
    actual: Outcome

    def __str__(self) -> str:
        lines = [self.statement.sql + ";"]
        if self.statement.parameters:
            lines.append(f"  parameters: {self.statement.parameters}")
        for name in (part.name for part in fields(Outcome)):
            expected, actual = getattr(self.expected, name), getattr(self.actual, name)
            if name == "rows" and sorted(expected, key=repr) != sorted(actual, key=repr):
                expected, actual = (
                    [row for row in own if own.count(row) > other.count(row)][:5]
                    for own, other in ((expected, actual), (actual, expected)))
            if expected != actual:
                lines.append(f"  {name}: PostgreSQL {expected!r:.300}, Baton {actual!r:.300}")
                if name == "message":
                    break
        return "\n".join(lines)


@dataclass
class Report:
    schema: list[str]
    queries: int = 0  # The statements that have a result.
    answered: int = 0  # Those that gave at least one row on both servers.
    differences: list[Difference] = field(default_factory=list)


def compare(workload: Workload, seed: int, postgres: Session, baton: Session) -> Report:
    random = Random(seed)
    tables, schema = make_schema(random, workload.row_counts)
    for session in (postgres, baton):
        session.execute("DROP SCHEMA IF EXISTS generated CASCADE; CREATE SCHEMA generated; "
                        "SET search_path = generated; SET TimeZone = 'America/New_York'")
        for sql in schema:
            session.execute(sql)

    report, queries = Report(schema), Queries(random, tables)
    for _ in range(workload.rounds):
        for statement in workload.make_round(queries):
            expected = run(postgres, statement)
            if statement.only_for_postgres:
                continue
            try:
                actual = run(baton, statement)
            except ConnectionError as error:
                raise ConnectionError(f"seed {seed}: {statement.sql}") from error
            report.queries += bool(expected.columns)
            report.answered += bool(expected.rows and actual.rows)
            if expected != actual:
                report.differences.append(Difference(statement, expected, actual))
                if expected.tag != actual.tag and not statement.sql.startswith(("SELECT", "(")):
                    return report  # The tables may differ from here on.
    return report
