"""Workloads for the shapes that the planner rewrites, which random queries seldom have."""

from collections.abc import Iterator

from outcomes import Statement
from queries import Queries, table_source
from schemas import Column, Table
from sqltypes import Kind, quote

OPERATORS = ("=", "<>", "<", "<=", ">", ">=")


def start(queries: Queries) -> Table:
    queries.start_statement()
    queries.expressions.subquery_rate = 0
    queries.expressions.use_parameters = False
    return queries.random.choice(queries.tables)


def value_for(queries: Queries, column: Column, may_bind: bool = True) -> str:
    random = queries.random
    text = str(random.randrange(400)) if column.name == "id" else random.choice(column.type.values)
    written = ("NULL" if queries.chance(0.04) else
               f"<<{text}>>" if may_bind and queries.chance(0.3) else quote(text))
    return f"{written}::{column.type.name}"


def spelled_test(queries: Queries, column: Column, name: str, may_bind: bool = True) -> str:
    """One of the many spellings of a test against constants."""
    choose = queries.random.choice
    a, b = (value_for(queries, column, may_bind) for _ in range(2))
    forms = [f"{name} {choose(OPERATORS)} {a}", f"{a} {choose(OPERATORS)} {name}", f"{name} = {a}",
             f"{name} IS {choose(('', 'NOT '))}NULL", f"{name} IS NOT DISTINCT FROM {a}",
             f"{name} = coalesce({a}, {name})", f"({a} IS NULL OR {name} = {a})",
             f"CASE WHEN {a} < {b} THEN {name} = {a} WHEN {a} > {b} THEN {name} > {b} END"]
    if column.type.kind is not Kind.ARRAY:
        forms += [f"{name} {choose(('', 'NOT '))}IN ({a}, {b})",
                  f"{name} {choose(('= ANY', '<> ALL', '< ANY', '> ALL'))} (ARRAY[{a}, {b}])"]
    if column.type.kind is Kind.BOOL:
        forms += [name, f"{name} IS {choose(('TRUE', 'FALSE', 'NOT TRUE'))}"] * 2
    if column.type.kind is Kind.TEXT:
        forms += [f"{name} ~ '^{choose(('a', 'ab', 'ab?', 'a*b', 'a|b', 'A', 'ab+', 'ab{0}'))}'"]
    test = choose(forms)
    return choose((test, test, test, f"NOT ({test})", f"({test}) IS {choose(('', 'NOT '))}FALSE"))


def spelled_tests(queries: Queries, columns: list[Column], may_bind: bool) -> str:
    column = queries.random.choice(columns)
    test = spelled_test(queries, column, column.name, may_bind)
    if queries.chance(0.6):
        return test
    return (f"({test} {queries.random.choice(('AND', 'OR'))} "
            f"{spelled_tests(queries, columns, may_bind)})")


def implied_predicates(queries: Queries) -> Iterator[Statement]:
    """A partial index, and conditions that may or may not imply its predicate."""
    table = start(queries)
    columns = queries.random.sample(table.columns[1:], queries.random.randint(1, 2))
    yield Statement(f"CREATE INDEX partial ON {table.name} (id) "
                    f"WHERE {spelled_tests(queries, columns, False)}")
    for _ in range(12):
        yield Statement.of(f"SELECT count(*), sum(id) FROM {table.name} "
                           f"WHERE {spelled_tests(queries, columns, True)}")
    yield Statement("DROP INDEX IF EXISTS partial")


def keys_and_pages(queries: Queries) -> Iterator[Statement]:
    """Long lists of composite keys, and the rows on one side of a key."""
    random = queries.random
    table = start(queries)
    key = [*random.sample(table.columns[1:], random.randint(1, 2)), table.columns[0]]
    names = [column.name for column in key]
    parts = ", ".join(name + queries.expressions.direction() for name in names)
    yield Statement(f"CREATE INDEX paged ON {table.name} ({parts})")

    def row(width: int) -> list[str]:
        return [value_for(queries, column) for column in key[:width]]

    for _ in range(4):
        width = random.randint(2, len(key))
        left, values = f"({', '.join(names[:width])})", row(width)
        way, other_way = random.choice("<>"), random.choice("<>")
        extra = spelled_test(queries, table.columns[1], table.columns[1].name)
        listed = [row(width) for _ in range(random.choice((3, 20, 60)))]
        spelled = [" AND ".join(f"{name} = {value}" for name, value in zip(names, each))
                   + f" AND {extra}" * queries.chance(0.05) for each in listed]
        first = value_for(queries, key[0], may_bind=False)
        test = random.choice((
            f"{left} {way}{random.choice(('', '='))} ({', '.join(values)})",
            f"{left} >= ({', '.join(values)}) AND {left} < ({', '.join(row(width))})",
            f"({names[0]} {way} {first} OR {names[0]} = {first} "
            f"AND {names[1]} {other_way} {values[1]})",
            f"{left} IN (({'), ('.join(map(', '.join, listed))}))",
            f"({' OR '.join(spelled)})"))
        test += f" AND {extra}" * queries.chance(0.3)
        yield Statement.of(f"SELECT id FROM {table.name} WHERE {test}" + random.choice(
            ("", " FOR UPDATE", f" ORDER BY {parts} LIMIT 9")))
    yield Statement("DROP INDEX IF EXISTS paged")


def window_pages(queries: Queries) -> Iterator[Statement]:
    """The first rows of a window, over several batches."""
    random, maker = queries.random, queries.expressions
    source = table_source(start(queries), "r")
    a, b = (random.choice(source.values).sql for _ in range(2))
    partition = random.choice(("", "", f"PARTITION BY {a} IS NULL", f"PARTITION BY {a}"))
    ties = f"{partition} ORDER BY {b}{maker.direction()}"
    total = random.choice((f"{ties}, id", f"{partition} ORDER BY id{maker.direction()}"))
    distance = random.choice((0, 1, 3, 70, 600))
    frame = random.choice((
        "ROWS UNBOUNDED PRECEDING", f"ROWS BETWEEN 2 PRECEDING AND {distance} FOLLOWING",
        f"ROWS BETWEEN {distance} PRECEDING AND 1 PRECEDING",
        f"ROWS BETWEEN 5 FOLLOWING AND {distance} FOLLOWING"))
    peers = random.choice(("RANGE UNBOUNDED PRECEDING", "GROUPS 1 PRECEDING EXCLUDE GROUP",
                           "RANGE BETWEEN CURRENT ROW AND CURRENT ROW EXCLUDE TIES"))
    window, rank, call = random.choice((
        (total, "row_number", f"sum(id) OVER (w {frame})"),
        (total, "row_number", f"{random.choice(('lag', 'lead'))}(id, "
                              f"{random.choice((distance, -distance, 'id::int % 3 - 1'))}) OVER w"),
        (total, "rank", f"last_value(id) OVER (w {frame})"),
        (ties, random.choice(("rank", "dense_rank")), f"sum(id) OVER (w {peers})"),
        (ties, "rank", random.choice(("dense_rank() OVER w", "cume_dist() OVER w")))))
    rows = f"SELECT id, {rank}() OVER w AS n, {call} FROM {source.sql} WINDOW w AS ({window})"
    most = random.choice(("0", "3", "<<5>>", "600", "NULL"))
    yield Statement.of(random.choice((
        rows, f"{rows} ORDER BY id LIMIT 20",
        f"SELECT * FROM ({rows}) s WHERE n {random.choice(OPERATORS)} {most}",
        f"SELECT * FROM ({rows}) s WHERE {most} >= n AND n > 1 AND id % 2 = 0")))


def join_orders(queries: Queries) -> Iterator[Statement]:
    """Joins of every kind on keys, with selective filters and ORs across tables."""
    random = queries.random
    start(queries)
    tables: dict[str, Table] = {}

    def test(aliases: list[str]) -> str:
        alias = random.choice(aliases)
        column = random.choice(tables[alias].columns)
        return spelled_test(queries, column, f"{alias}.{column.name}")

    def link(left: list[str], right: list[str]) -> str:
        keyed, other = random.sample((random.choice(left), random.choice(right)), 2)
        return f"{keyed}.id = {other}.{random.choice(tables[other].columns[:2]).name}"

    def across(aliases: list[str]) -> str:
        return random.choice((test(aliases), test(aliases), "(" + " OR ".join(
            " AND ".join(test([alias]) for alias in aliases[-2:]) for _ in range(2)) + ")"))

    def tree(size: int) -> tuple[str, list[str]]:
        if size == 1:
            tables[alias := queries.alias()] = random.choice(queries.tables)
            return f"{tables[alias].name} {alias}", [alias]
        split = random.choice((size - 1, random.randint(1, size - 1)))
        (left, first), (right, second) = tree(split), tree(size - split)
        join = random.choice(("JOIN", "LEFT JOIN") * 3 + ("RIGHT JOIN", "FULL JOIN"))
        on = link(first, second)
        if join != "FULL JOIN" and queries.chance(0.4):
            on += f" AND {across(first + second)}"
        return f"({left} {join} {right} ON {on})", first + second

    source, aliases = tree(random.randint(2, 4))
    tests = [across(aliases) for _ in range(random.randint(0, 2))]
    for _ in range(random.choice((0, 0, 1, 2))):
        inner, own = tree(random.choice((1, 1, 2)))
        tests.append(f"{random.choice(('', '', 'NOT '))}EXISTS (SELECT FROM {inner} WHERE "
                     f"{link(aliases, own)} AND {across(random.choice((own, aliases + own)))})")
    if queries.chance(0.3):
        tests.append(f"{random.choice(aliases)}.id < 3")
    sums = ", ".join(f"sum({alias}.id), count({alias}.id)" for alias in aliases)
    yield Statement.of(f"SELECT count(*), {sums} FROM {source} "
                       f"WHERE {' AND '.join(tests) or 'true'}")


def correlated_aggregates(queries: Queries) -> Iterator[Statement]:
    """Subqueries that run often enough to be grouped, remembered or tested late."""
    random = queries.random
    outer = table_source(start(queries), "r")
    table = random.choice(queries.tables)
    inner, number = table_source(table, "s"), table.columns[1]
    links = [queries.link(inner.values, outer.values) for _ in range(random.choice((1, 1, 2)))]
    if queries.chance(0.3):
        links[0] = "s.id % 50 = r.id"
    if queries.chance(0.3):
        links.append(random.choice((spelled_test(queries, number, f"s.{number.name}"),
                                    "s.id < r.id")))
    result = random.choice(("count(*)", "sum(s.id)", "coalesce(max(s.id), -1)", "count(*) + r.id",
                            "0.5 * avg(s.id)", f"count(DISTINCT s.{number.name})"))
    having = " HAVING count(*) < 40" * queries.chance(0.1)
    value = f"(SELECT {result} FROM {inner.sql} WHERE {' AND '.join(links)}{having})"
    # Only a group that no row asks for divides by zero.
    risky = f"(SELECT sum(100 / (s.id % 50 - 7)) FROM {inner.sql} WHERE s.id % 50 = r.id % 7)"
    other = table_source(random.choice(queries.tables), "j")
    yield Statement.of(random.choice((
        f"SELECT id, {value} FROM {outer.sql}", f"SELECT id, {risky} FROM {outer.sql}",
        f"SELECT id FROM {outer.sql} WHERE id % 40 < {value}",
        f"SELECT id, (SELECT {result} + r.id FROM {inner.sql} WHERE s.id % 3 > 0) FROM {outer.sql}",
        f"WITH {table.name} AS MATERIALIZED (TABLE {table.name}) "
        f"SELECT id, {random.choice((value, risky))} FROM {outer.sql}",
        f"SELECT r.id, j.id FROM {outer.sql} {random.choice(('', 'LEFT '))}JOIN {other.sql} "
        f"ON j.id = r.id AND j.id % 9 = 0 AND j.id < 200 WHERE r.id % 40 < {value}")))
