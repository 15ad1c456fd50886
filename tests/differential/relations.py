"""Workloads that run generated statements on other kinds of relation than a plain table."""

from collections.abc import Iterator

from expressions import Value
from outcomes import Statement
from queries import Queries, column_names, table_source
from routines import Round, start_definition
from schemas import create_index, create_table

SCHEMAS = ("generated", "pg_temp")
BOUNDS = {
    "RANGE": ["FOR VALUES FROM (MINVALUE) TO (4)", "FOR VALUES FROM (9) TO (20)", "DEFAULT"],
    "LIST": ["FOR VALUES IN (1, 2, 3, 10)", "FOR VALUES IN (0, 7, 21)", "DEFAULT"],
    "HASH": [f"FOR VALUES WITH (MODULUS 3, REMAINDER {number})" for number in range(3)],
}


def partitioned(work: Round, queries: Queries) -> Iterator[Statement]:
    """Every table is split anew. One partition has its columns in another order."""
    random = queries.random
    for table in queries.tables:
        name, kind = table.name, random.choice(list(BOUNDS))
        bounds = random.sample(BOUNDS[kind], 3)
        backward = ", ".join(f"{column.name} {column.type.name} {'NOT NULL' * column.not_null}"
                             for column in reversed(table.columns))
        yield from map(Statement.of, (
            f"CREATE UNLOGGED TABLE kept AS TABLE {name}", f"DROP TABLE {name}",
            f"{create_table(random, table)} PARTITION BY {kind} (id)",
            f"CREATE TABLE {name}_a PARTITION OF {name} {bounds[0]}", create_index(random, table),
            f"CREATE TABLE {name}_b PARTITION OF {name} {bounds[1]}",
            f"CREATE TABLE {name}_c ({backward})",
            f"ALTER TABLE {name} ATTACH PARTITION {name}_c {bounds[2]}",
            f"INSERT INTO {name} TABLE kept", "DROP TABLE kept"))
    yield from work(queries)


def temporary(work: Round, queries: Queries) -> Iterator[Statement]:
    """Temporary copies hide some of the tables."""
    for table in queries.random.sample(queries.tables, 3):
        yield from map(Statement.of, (
            create_table(queries.random, table).replace("CREATE", "CREATE TEMP"),
            f"INSERT INTO {table.name} TABLE generated.{table.name}",
            create_index(queries.random, table)))
    yield Statement.of(
        f"DO $$ BEGIN EXECUTE format('DELETE FROM %I.{queries.random.choice(SCHEMAS)}.{table.name} "
        "WHERE id < 3', current_database()); END $$")
    yield Statement.of("SELECT relname, pg_is_other_temp_schema(relnamespace) FROM pg_class "
                       "WHERE relpersistence = 't' AND relkind = 'r'")
    yield from work(queries)
    yield Statement.of("DISCARD TEMP")


def materialized_views(changes: Round, queries: Queries) -> Iterator[Statement]:
    """A view keeps its rows through changes, until it is refreshed."""
    queries.start_statement()
    queries.expressions.use_parameters = False
    kinds, pick = queries.kinds(), queries.random.choice
    values = [Value(f"m.{name}", kind) for name, kind in zip(column_names(kinds), kinds)]
    data = ["", "", "", "WITH NO DATA"]
    create, option = f"CREATE MATERIALIZED VIEW m AS {queries.query(kinds, ()).sql}", pick(data)
    yield Statement.of(f"{create} {option}")
    if not option:  # Version 15's planner can add a length to a type. Baton follows 18's.
        yield Statement(f"DO $m$ BEGIN DROP MATERIALIZED VIEW m; {create} WITH NO DATA; "
                        "REFRESH MATERIALIZED VIEW m; END $m$", only_for_postgres=True)
    yield Statement.of("CREATE INDEX ON m (c0)")
    for _ in range(2):
        yield from changes(queries)
        yield from map(Statement.of, (
            "TABLE m", "BEGIN", f"REFRESH MATERIALIZED VIEW m {pick(data)}",
            pick(["COMMIT", "COMMIT", "ROLLBACK"]), "TABLE m"))
    yield from map(Statement.of, (
        "REFRESH MATERIALIZED VIEW m",
        f"SELECT * FROM m WHERE {queries.expressions.condition(values, 0)}",
        "DROP MATERIALIZED VIEW m"))


def cursors(changes: Round, queries: Queries) -> Iterator[Statement]:
    """A held cursor keeps its rows through changes."""
    table, pick = start_definition(queries), queries.random.choice
    source = table_source(table, "r")
    sample = pick(["", "", "TABLESAMPLE BERNOULLI (100)", "TABLESAMPLE SYSTEM (0) REPEATABLE (1)"])
    yield Statement.of(
        f"DECLARE c SCROLL CURSOR WITH HOLD FOR SELECT * FROM {source.sql} {sample} "
        f"WHERE id % 2 = 0 OR {queries.expressions.condition(source.values, 0)} ORDER BY id")
    for _ in range(3):
        yield from changes(queries)
        yield Statement.of(f"FETCH {pick(['3', 'BACKWARD 2', 'LAST', 'ABSOLUTE 2', 'ALL'])} FROM c",
                           ordered=True)
    yield Statement.of("CLOSE c")
