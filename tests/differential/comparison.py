"""Runs one seed of a workload on Baton and on PostgreSQL."""

from dataclasses import dataclass, field, fields
from itertools import count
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


ROW_REFUSALS = {"23502", "42501"}
SKIP_ROWS = """
    CREATE FUNCTION skip_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN CASE WHEN
        set_config('rows.left', (current_setting('rows.left')::int - 1)::text, true)::int < 0
        THEN new END; END $$;
    DO $$ DECLARE name regclass; BEGIN
        FOR name IN SELECT oid FROM pg_class WHERE relrowsecurity LOOP
            EXECUTE format('CREATE TRIGGER a_skip BEFORE INSERT OR UPDATE ON %s '
                           || 'FOR EACH ROW EXECUTE FUNCTION skip_rows()', name);
        END LOOP; END $$"""


def errors_of_later_rows(postgres: Session, statement: Statement) -> set[str]:
    """A change stops at its first bad row, and no order of rows is promised. This gives the error
    that each other row would have got, by skipping more and more of them."""
    errors: set[str] = set()
    with postgres.transaction(force_rollback=True):
        (role,), = postgres.execute("SELECT current_user")
        postgres.execute(f"SET LOCAL ROLE NONE; {SKIP_ROWS}; SET LOCAL ROLE {role}; SAVEPOINT s")
        for skipped in count(1):
            postgres.execute(f"ROLLBACK TO s; SET LOCAL \"rows.left\" = {skipped}")
            if (error := run(postgres, statement).sqlstate) not in ROW_REFUSALS or skipped > 2000:
                break
            errors.add(error)
    return errors


def compare(workload: Workload, seed: int, postgres: Session, baton: Session) -> Report:
    random = Random(seed)
    tables, schema = make_schema(random, workload.row_counts)
    for session in (postgres, baton):
        session.execute("DROP SCHEMA IF EXISTS generated CASCADE; CREATE SCHEMA generated; "
                        "SET search_path = generated; SET TimeZone = 'America/New_York'")
        for sql in schema:
            session.execute(sql)
    if seed % 2:  # PostgreSQL has no such option, and it must change no answer.
        for table in tables[::2]:
            baton.execute(f"ALTER TABLE {table.name} SET (row_order = insertion)")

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
            if ({expected.sqlstate, actual.sqlstate} == ROW_REFUSALS
                    and actual.sqlstate in errors_of_later_rows(postgres, statement)):
                continue
            if expected != actual:
                report.differences.append(Difference(statement, expected, actual))
                if expected.tag != actual.tag and not statement.sql.startswith(("SELECT", "(")):
                    return report  # The tables may differ from here on.
    return report
