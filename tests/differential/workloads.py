"""Each workload turns a seed's tables into statements to run on both servers."""

import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial

from expressions import Value
from order_of_rows import set_returning, upserts, volatile_calls
from outcomes import Statement
from pushed_conditions import limits_over_nothing, tests_over_branches
from queries import Queries, column_names, table_source
from relations import cursors, materialized_views, partitioned, temporary
from rewrites import (correlated_aggregates, implied_predicates, join_orders, keys_and_pages,
                      window_pages)
from routines import calls, functions, guarded, inlined, procedures, stored_calls, triggered
from schemas import Column, Table, random_cell
from sqltypes import Kind
from structured_values import structured_values

COLUMN = re.compile(r"\br\d+\.(\w+)")
MISPLACED = (
    "{name}", "(SELECT {same})", "(SELECT (SELECT {name}))", "(VALUES ({same}))",
    "mode() WITHIN GROUP (ORDER BY {same})", "(SELECT mode() WITHIN GROUP (ORDER BY {same}))",
    "lag({same}) OVER ()", "(SELECT lag({same}) OVER (PARTITION BY {same} ORDER BY {other}))",
    "CASE WHEN {other} IS NULL THEN {same} END",
    "CASE WHEN (SELECT count({other})) > 0 THEN {same} END",
    "(SELECT {same} GROUP BY 1 ORDER BY count(*))", "(SELECT {same} UNION SELECT {same} LIMIT 1)",
    "(SELECT {same} FROM t0 GROUP BY {other} LIMIT 1)",
)


@dataclass(frozen=True)
class Workload:
    make_round: Callable[[Queries], Iterator[Statement]]
    rounds: int = 150
    row_counts: tuple[int, ...] = (0, 1, 5, 12, 12, 30, 30)


def expressions(queries: Queries) -> Iterator[Statement]:
    """Deep expressions over one table, compared to the digit."""
    source = table_source(queries.random.choice(queries.tables), "r")
    kind = queries.expressions.kind()
    expression = queries.expressions.make(kind, source.values, queries.random.randint(1, 3))
    yield Statement.of(f"SELECT id, {expression} FROM {source.sql}", exact=True)


def type_resolution(queries: Queries) -> Iterator[Statement]:
    """Operands of the wrong type or of none, so that the choice of a function or error shows."""
    maker = queries.expressions
    maker.mistake_rate = 0.3
    maker.use_parameters = maker.chance(0.4)
    kind = maker.kind()
    form = maker.make(kind, (), 1)
    yield Statement.of(f"SELECT {form}", exact=True)


def selects(queries: Queries) -> Iterator[Statement]:
    queries.start_statement()
    query = queries.query(queries.kinds(), ())
    yield Statement.of(query.sql, ordered=query.ordered)


def misplaced(queries: Queries) -> Iterator[Statement]:
    """One column is replaced by something that may not belong there. Only acceptance counts."""
    random = queries.random
    queries.start_statement()
    queries.expressions.use_parameters = False
    sql = queries.query(queries.kinds(), ()).sql
    # PostgreSQL runs a full join only on a plain equality.
    if "FULL JOIN" not in sql and (columns := list(COLUMN.finditer(sql))):
        old = random.choice(columns)
        new = random.choice(MISPLACED).format(
            same=old[0], other=random.choice(columns)[0], name=old[1])
        yield Statement(f"{sql[:old.start()]}{new}{sql[old.end():]}", check_rows=False)


def large_selects(queries: Queries) -> Iterator[Statement]:
    """Over tables of several batches, with at most one join, whose rows are counted."""
    queries.start_statement()
    queries.budget = min(queries.budget, 1)
    queries.join_on_keys = True
    kinds = queries.kinds()
    names = ", ".join(column_names(kinds))
    yield Statement.of(f"SELECT {names}, count(*) FROM ({queries.query(kinds, ()).sql}) AS q "
                       f"GROUP BY {names} ORDER BY count(*) DESC, {names} LIMIT 100", ordered=True)


def first_rows(queries: Queries) -> Iterator[Statement]:
    """The first few rows or groups of large tables, in an order that an index may give."""
    random, maker = queries.random, queries.expressions
    queries.start_statement()
    maker.subquery_rate = 0
    table = random.choice(queries.tables)
    source = table_source(table, "r")
    rows = random.choice((
        source.sql, source.sql, f"(TABLE {table.name} UNION ALL TABLE {table.name}) AS r"))
    if queries.chance(0.5):
        rows += f" WHERE {maker.condition(source.values, 0)}"
    keys = [value.sql for value in random.sample(source.values, random.randint(1, 2))]
    if queries.chance(0.1):
        keys.insert(0, f"{source.values[1].sql} + 1")
    listed = ", ".join(keys)
    order = ", ".join(key + maker.direction() for key in keys)
    total = f"{order}, id{random.choice(('', ' DESC'))}"
    limit = random.choice(("LIMIT 1", "LIMIT 2", "LIMIT 3 OFFSET 1", "LIMIT 70"))
    call = maker.aggregate(maker.kind_in(source.values), source.values) or "count(*)"
    yield Statement.of(random.choice((
        f"SELECT {listed}, id FROM {rows} ORDER BY {total} {limit}",
        f"SELECT {listed}, {call} FROM {rows} GROUP BY {listed} ORDER BY {order} {limit}",
        f"SELECT DISTINCT {listed} FROM {rows} ORDER BY {order} {limit}",
        f"SELECT DISTINCT ON ({listed}) id FROM {rows} ORDER BY {total} {limit}")), ordered=True)


def views(queries: Queries) -> Iterator[Statement]:
    """A view is stored as text, so this checks that queries print as they were written."""
    queries.start_statement()
    queries.expressions.use_parameters = False
    kinds = queries.kinds()
    yield Statement.of(f"CREATE VIEW v AS {queries.query(kinds, ()).sql}")
    values = [Value(f"v.c{number}", kind) for number, kind in enumerate(kinds)]
    yield Statement.of(f"SELECT * FROM v WHERE {queries.expressions.condition(values, 1)}")
    yield Statement.of("DROP VIEW v")


def new_value(queries: Queries, column: Column, scope: list[Value]) -> str:
    """Something that fits the column, and keeps its values small however often it is applied."""
    if queries.chance(0.1):
        return "DEFAULT"
    if queries.chance(0.4) or column.type.kind not in (Kind.INTEGER, Kind.BOOL, Kind.TEXT):
        return random_cell(queries.random, column)
    value = queries.expressions.make(column.type.kind, scope, queries.depth())
    bounded = {Kind.INTEGER: f"{value} % 50", Kind.TEXT: f"left({value}, 4)", Kind.BOOL: value}
    return bounded[column.type.kind]


def set_list(queries: Queries, table: Table, scope: list[Value]) -> str:
    columns = queries.random.sample(table.columns[1:], queries.random.randint(1, 2))
    return ", ".join(f"{column.name} = {new_value(queries, column, scope)}" for column in columns)


def insert(queries: Queries, table: Table) -> str:
    random = queries.random
    rows = [", ".join([str(key), *(new_value(queries, column, []) for column in table.columns[1:])])
            for key in random.sample(range(40), random.randint(1, 4))]
    source = f"VALUES ({'), ('.join(rows)})"
    if queries.chance(0.25):
        names = ", ".join(column.name for column in table.columns[1:])
        source = (f"SELECT id + {random.randint(1, 9)}, {names} FROM {table.name} "
                  "ORDER BY id DESC LIMIT 6")
    scope = [*table_source(table, "r").values, *table_source(table, "excluded").values]
    conflict = random.choice((
        "", " ON CONFLICT DO NOTHING",
        f" ON CONFLICT (id) DO UPDATE SET {set_list(queries, table, scope)}",
        f" ON CONFLICT (id) DO UPDATE SET {set_list(queries, table, scope)} "
        f"WHERE {queries.expressions.condition(scope, 1)}"))
    return f"INSERT INTO {table.name} AS r {source}{conflict}"


def update_or_delete(queries: Queries, table: Table) -> str:
    target = table_source(table, "r")
    scope, other, tests = list(target.values), "", []
    if queries.chance(0.3):
        # At most one row matches, so the change does not depend on the plan.
        joined = table_source(queries.random.choice(queries.tables), "j")
        scope += joined.values
        other = joined.sql
        tests.append(f"j.id = r.{queries.random.choice(table.columns[:2]).name}")
    tests.append(queries.expressions.condition(scope, queries.depth()))
    where = " AND ".join(tests)
    if queries.chance(0.25):
        using = other and f"USING {other}"
        return f"DELETE FROM {target.sql} {using} WHERE {where} AND r.id % 2 = 0"
    changes = set_list(queries, table, scope)
    return f"UPDATE {target.sql} SET {changes} {other and 'FROM ' + other} WHERE {where}"


def merge(queries: Queries, table: Table) -> str:
    """New rows get keys that no row had, so the order of the source's rows does not matter."""
    random, maker = queries.random, queries.expressions
    target, source = table_source(table, "r"), table_source(random.choice(queries.tables), "j")
    both = [*target.values, *source.values]
    join = f"r.id = j.id + {random.randrange(3)}"
    if queries.chance(0.2):
        join = f"r.{table.columns[1].name} = j.id"
    key, clauses = f"j.id + {random.randrange(10**4, 10**7)}", []
    for matched in random.sample((True, True, True, False, False), random.randint(1, 4)):
        values = ", ".join(new_value(queries, column, source.values)
                           for column in table.columns[1:])
        actions = (["DELETE", *[f"UPDATE SET {set_list(queries, table, both)}"] * 3] if matched
                   else [f"INSERT VALUES ({key}, {values})"] * 4)
        test = f" AND {maker.condition(both if matched else source.values, 1)}"
        clauses.append(f"WHEN {'' if matched else 'NOT '}MATCHED{test * queries.chance(0.7)} "
                       f"THEN {random.choice([*actions, 'DO NOTHING'])}")
    return f"MERGE INTO {target.sql} USING {source.sql} ON {join} {' '.join(clauses)}"


def merges(queries: Queries) -> Iterator[Statement]:
    queries.start_statement()
    table = queries.random.choice(queries.tables)
    yield Statement.of(merge(queries, table))
    yield Statement.of(f"SELECT * FROM {table.name}", exact=True)


def change(queries: Queries, table: Table) -> str:
    return insert(queries, table) if queries.chance(0.4) else update_or_delete(queries, table)


def changes(queries: Queries) -> Iterator[Statement]:
    """A change, then the whole table, then a part of it that an index may give."""
    queries.start_statement()
    table = queries.random.choice(queries.tables)
    sql = change(queries, table)
    yield Statement.of(queries.random.choice((
        sql, f"{sql} RETURNING r.*",
        f"WITH done AS ({sql} RETURNING r.id) SELECT id, (SELECT count(*) FROM {table.name}) "
        "FROM done")))
    source = table_source(table, "r")
    yield Statement.of(f"SELECT * FROM {source.sql}", exact=True)
    yield Statement.of(f"SELECT id FROM {source.sql} "
                       f"WHERE {queries.expressions.condition(source.values, 0)}")


def mixed(queries: Queries) -> Iterator[Statement]:
    for work in queries.random.choices((changes, selects, selects, first_rows, merges), k=30):
        yield from work(queries)


def reports(queries: Queries) -> Iterator[Statement]:
    """Filters and joins over whole tables, and then a change to a few of their rows."""
    random, maker = queries.random, queries.expressions

    def some_tests(table: Table, alias: str) -> str:
        def one() -> str:
            column = random.choice(table.columns[1:])
            operator = random.choice(("=", "<", "<=", ">", ">=", "<>"))
            return random.choice((
                f"{alias}.{column.name} {operator} {random_cell(random, column)}",
                f"{random.randrange(2600)} {operator} {alias}.id",
                maker.condition(table_source(table, alias).values, 0)))
        return " AND ".join(one() for _ in range(random.randint(1, 2)))

    for _ in range(6):
        queries.start_statement()
        maker.subquery_rate = 0
        maker.use_parameters = False
        table, other, third = random.choices(queries.tables, k=3)
        shown = ", ".join(f"r.{column.name}" for column in random.sample(table.columns, 2))
        key = random.choice(table.columns[:2]).name
        kind, next_kind = random.choices(("", "", "LEFT", "RIGHT", "FULL"), k=2)
        some = f"(SELECT * FROM {other.name} j WHERE {some_tests(other, 'j')}) j"
        more = f"(SELECT * FROM {third.name} k WHERE {some_tests(third, 'k')}) k"
        yield Statement.of(random.choice((
            f"SELECT {shown} FROM {table.name} r WHERE {some_tests(table, 'r')}",
            f"SELECT {shown}, j.id, k.id FROM {table.name} r {kind} JOIN {some} ON j.id = r.{key} "
            f"{next_kind} JOIN {more} ON k.id + 1 = {random.choice('rj')}.id",
            f"SELECT {shown} FROM {table.name} r WHERE {random.choice(('', 'NOT'))} "
            f"EXISTS (SELECT FROM {some} WHERE j.id - 1 = r.{key})",
            f"SELECT j.id, n FROM (SELECT {key} AS g, count(*) AS n FROM {table.name} GROUP BY "
            f"{random.choice(('', 'ROLLUP'))} ({key})) r {kind} JOIN {some} ON j.id - 1 = g")))
    column = random.choice(table.columns[1:])
    few = f"id % 400 = {random.randrange(400)}"
    update = f"UPDATE {table.name} SET {column.name} = {random_cell(random, column)}"
    start = update if queries.chance(0.75) else f"DELETE FROM {table.name}"
    yield Statement.of(f"{start} WHERE {few}")


LARGE = (20, 300, 1300)
WORKLOADS = {
    "expressions": Workload(expressions),
    "type_resolution": Workload(type_resolution),
    "selects": Workload(selects, rounds=400),
    "misplaced": Workload(misplaced),
    "large_selects": Workload(large_selects, rounds=30, row_counts=LARGE),
    "first_rows": Workload(first_rows, rounds=60, row_counts=(300, 1300)),
    "tests_over_branches": Workload(tests_over_branches, rounds=60),
    "limits_over_nothing": Workload(limits_over_nothing, rounds=40, row_counts=(300, 1300)),
    "implied_predicates": Workload(implied_predicates, rounds=12, row_counts=(300,)),
    "keys_and_pages": Workload(keys_and_pages, rounds=10, row_counts=(30, 1300)),
    "window_pages": Workload(window_pages, rounds=15, row_counts=(30, 1300)),
    "join_orders": Workload(join_orders, rounds=40, row_counts=(5, 30, 30, 1300)),
    "correlated_aggregates": Workload(correlated_aggregates, rounds=6, row_counts=(300, 700)),
    "views": Workload(views, rounds=40),
    "changes": Workload(changes, rounds=60),
    "functions": Workload(functions, rounds=40),
    "inlined": Workload(inlined, rounds=25),
    "guarded_changes": Workload(partial(guarded, changes), rounds=6),
    "guarded_merges": Workload(partial(guarded, merges), rounds=3),
    "calls": Workload(calls, rounds=12),
    "procedures": Workload(partial(procedures, change), rounds=20),
    "stored_calls": Workload(partial(stored_calls, changes), rounds=8),
    "triggers": Workload(partial(triggered, changes), rounds=2),
    "triggered_merges": Workload(partial(triggered, merges), rounds=1),
    "structured_values": Workload(structured_values, rounds=1, row_counts=(0,)),
    "partitions": Workload(partial(partitioned, mixed), rounds=2),
    "partitions_triggers": Workload(partial(partitioned, partial(triggered, changes)), rounds=1),
    "partitions_policies": Workload(partial(partitioned, partial(guarded, changes)), rounds=2),
    "temporary_tables": Workload(partial(temporary, mixed), rounds=2),
    "temporary_triggers": Workload(partial(temporary, partial(triggered, changes)), rounds=1),
    "materialized_views": Workload(partial(materialized_views, changes), rounds=12),
    "cursors": Workload(partial(cursors, changes), rounds=8),
    "merges": Workload(merges, rounds=30, row_counts=(5, 12, 30, 300)),
    "upserts": Workload(upserts, rounds=10, row_counts=(0,)),
    "volatile_calls": Workload(volatile_calls, rounds=8, row_counts=(0,)),
    "set_returning": Workload(set_returning, rounds=40),
    "large_changes": Workload(changes, rounds=10, row_counts=LARGE),
}
# A table's only leaf is never packed, and is in no stripe.
ON_MANY_LEAVES = {
    "reports": Workload(reports, rounds=12, row_counts=(1300, 2500)),
    **{name: WORKLOADS[name] for name in (
        "large_selects", "first_rows", "keys_and_pages", "join_orders", "correlated_aggregates",
        "large_changes")},
}
