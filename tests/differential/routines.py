"""Workloads that put generated expressions and queries inside functions, triggers and policies."""

from collections.abc import Callable, Iterator

from expressions import Value
from outcomes import Statement
from queries import Queries, table_source
from schemas import Table


def start_definition(queries: Queries) -> Table:
    queries.start_statement()
    queries.expressions.use_parameters = False
    queries.expressions.subquery_rate = 0
    return queries.random.choice(queries.tables)


def functions(queries: Queries) -> Iterator[Statement]:
    """An expression over a row's fields or over variables, whose errors may be caught."""
    table, maker = start_definition(queries), queries.expressions
    declared = "".join(f"v_{column.name} {column.type.name} := r.{column.name}; "
                       for column in table.columns)
    scope = [*table_source(table, "r").values,
             *(Value(f"v_{column.name}", column.type.kind) for column in table.columns)]
    target = queries.random.choice(table.columns)
    value = maker.make(target.type.kind, scope, queries.random.randint(1, 2))
    handler = queries.random.choice(("", "EXCEPTION WHEN data_exception THEN RETURN NULL;"))
    yield Statement.of(
        f"CREATE FUNCTION f(r {table.name}) RETURNS {target.type.name} LANGUAGE plpgsql AS $f$ "
        f"DECLARE {declared} BEGIN FOR i IN 1..2 LOOP v_{target.name} := {value}; "
        f"EXIT WHEN ({maker.condition(scope, 1)}); END LOOP; RETURN v_{target.name}; "
        f"{handler} END $f$")
    yield Statement.of(f"SELECT id, f(r) FROM {table.name} r")
    yield Statement.of("DROP FUNCTION f")


def guarded(changes: Callable[[Queries], Iterator[Statement]],
            queries: Queries) -> Iterator[Statement]:
    """Changes, while a trigger skips some rows and a policy hides and refuses others."""
    table, maker = start_definition(queries), queries.expressions
    skipped = maker.condition(table_source(table, "new").values, 0)
    seen = maker.condition(table_source(table, table.name).values, 0)
    yield Statement.of(
        "CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS $f$ BEGIN "
        f"IF ({skipped}) AND new.id % 2 = 0 THEN RETURN NULL; END IF; RETURN new; END $f$")
    yield from map(Statement.of, (
        f"CREATE TRIGGER skip BEFORE INSERT OR UPDATE ON {table.name} "
        "FOR EACH ROW EXECUTE FUNCTION skip()",
        f"CREATE POLICY seen ON {table.name} USING (({seen}) OR id % 3 > 0)",
        f"ALTER TABLE {table.name} ENABLE ROW LEVEL SECURITY", "CREATE ROLE tenant",
        "GRANT USAGE ON SCHEMA public TO tenant",
        "GRANT ALL ON ALL TABLES IN SCHEMA public TO tenant", "SET ROLE tenant"))
    for _ in range(8):
        yield from changes(queries)
    yield from map(Statement.of, (
        "RESET ROLE", "DROP OWNED BY tenant", "DROP ROLE tenant", "DROP FUNCTION skip CASCADE",
        f"DROP POLICY seen ON {table.name}", f"ALTER TABLE {table.name} DISABLE ROW LEVEL SECURITY",
        f"SELECT * FROM {table.name}"))
