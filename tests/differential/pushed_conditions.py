"""Workloads whose conditions travel down to several branches, or close a part of the plan."""

from collections.abc import Iterator

from outcomes import Statement
from queries import SET_OPERATIONS, Queries, named_source, table_source
from sqltypes import Kind

EMPTY_RANGES = ("{low} < {high}", "{low} > {high}", "(SELECT {low}) >= {high}",
                "EXISTS (SELECT WHERE {low} < {high})")


def tests_over_branches(queries: Queries) -> Iterator[Statement]:
    """A subquery tests the rows of a set operation, in WHERE or in a join's ON."""
    random = queries.random
    queries.start_statement()
    kinds = queries.kinds()
    rows = f"({queries.select(kinds, (), '')})"
    for _ in range(random.randint(1, 2)):
        rows += f" {random.choice(SET_OPERATIONS)} ({queries.select(kinds, (), '')})"
    source = named_source(f"({rows}) AS b", "b", kinds)
    queries.budget = 1
    # With no columns to see, the subquery leaves the condition free to move.
    left = random.sample(source.values, random.randint(1, len(kinds)))
    inner = queries.query([value.kind for value in left], random.choice(((), (), source.values)))
    test = (f"({', '.join(value.sql for value in left)}) "
            f"{random.choice(('IN', 'NOT IN', '< ANY', '>= ALL'))} ({inner.sql})")
    if queries.chance(0.5):
        test += f" OR {queries.expressions.condition(source.values, 0)}"
    yield Statement.of(random.choice((
        f"SELECT b.* FROM {source.sql} WHERE {test}",
        f"WITH w AS ({rows}) SELECT b.* FROM w AS b WHERE {test}",
        f"SELECT b.* FROM (VALUES (1), (2)) AS v(n) LEFT JOIN {source.sql} ON {test}")))


def limits_over_nothing(queries: Queries) -> Iterator[Statement]:
    """The first rows of a key range, under a condition that holds for all of them or for none."""
    random, maker = queries.random, queries.expressions
    queries.start_statement()
    maker.subquery_rate = 0
    maker.use_parameters = True
    table = random.choice(queries.tables)
    source = table_source(table, "r")

    def branch() -> str:
        key = random.choice(source.values)
        low, high = (maker.leaf(Kind.INTEGER, ()) for _ in range(2))
        return (f"SELECT id FROM {source.sql} WHERE {key.sql} >= {maker.leaf(key.kind, ())} "
                f"AND {random.choice(EMPTY_RANGES).format(low=f'{low}::int8', high=high)}")

    rows = " UNION ALL ".join(branch() for _ in range(random.randint(1, 3)))
    limit = random.choice(("LIMIT 0", "LIMIT 1", "LIMIT 20", "LIMIT 3 OFFSET 2"))
    yield Statement.of(f"{rows} ORDER BY id{maker.direction()} {limit}", ordered=True)
