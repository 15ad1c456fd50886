"""Workloads whose answer depends on the order in which rows meet a key or a call."""

from collections.abc import Iterator
from random import Random

from outcomes import Statement
from queries import Queries, table_source
from sqltypes import Kind

UNIQUE_KEYS = ("(a)", "(b)", "(a, b)", "(b, id)", "((nullif(a, 1)))", "(a) WHERE b > 0")
SEQUENCE_CALLS = ("nextval('s')", "nextval('s')", "currval('s')", "currval('s')", "nextval('z')",
                  "currval('z')", "lastval()", "setval('z', {n} + 50)",
                  "(SELECT currval('s') + {n})")


def small_or_null(random: Random) -> str:
    return random.choice(("NULL", "NULL", "0", "1", "2", "3", "4"))


def upserts(queries: Queries) -> Iterator[Statement]:
    """Rows that often clash on several unique keys at once, some of which hold NULLs."""
    random = queries.random
    identity = random.choice(("PRIMARY KEY", "PRIMARY KEY", "UNIQUE", ""))
    yield Statement(f"CREATE TABLE u (id int {identity}, a int, b int, n int)")
    keys = random.sample(UNIQUE_KEYS, random.randint(1, 2))
    for key in keys:
        columns, _, predicate = key.partition(" WHERE")
        nulls = random.choice(("", "", " NULLS NOT DISTINCT"))
        yield Statement(f"CREATE UNIQUE INDEX ON u {columns}{nulls}"
                        f"{predicate and ' WHERE' + predicate}")
    for number in range(10):
        rows = ", ".join(f"({random.randrange(6)}, {small_or_null(random)}, "
                         f"{small_or_null(random)}, {number})" for _ in range(random.randint(1, 2)))
        arbiter = random.choice([*keys, *keys, "(id)"])
        action = random.choice((
            "DO NOTHING", f"{arbiter} DO NOTHING", f"{arbiter} DO UPDATE SET n = excluded.n",
            f"{arbiter} DO UPDATE SET a = excluded.b, n = -u.n WHERE u.n % 2 = 0"))
        yield Statement(f"INSERT INTO u VALUES {rows} ON CONFLICT {action} RETURNING *")
    yield Statement("SELECT * FROM u")
    yield Statement("SELECT * FROM u WHERE a IS NULL OR b IS NULL")
    yield Statement("DROP TABLE u")


def volatile_calls(queries: Queries) -> Iterator[Statement]:
    """Calls that see each other's effects, in every clause, over rows in a known order."""
    random = queries.random

    def calls(n: str, is_sorted: bool = False) -> str:
        # PostgreSQL puts off volatile calls until after a sort, but overlooks those in subqueries.
        forms = [call for call in SEQUENCE_CALLS if not is_sorted or "SELECT" not in call]
        first, second = (random.choice(forms).format(n=n) for _ in range(2))
        return random.choice((
            first, first, n, f"{first} * 100 + {second}", f"coalesce(nullif({n} % 2, 0), {first})",
            f"CASE WHEN {first} % 2 = 0 THEN {second} ELSE {n} END"))

    yield Statement("CREATE SEQUENCE s")
    yield Statement("CREATE SEQUENCE z")
    yield Statement("SELECT nextval('s'), nextval('z')")
    a, b = random.choices([call for call in SEQUENCE_CALLS if "{n}" not in call], k=2)
    yield Statement(f"CREATE TABLE v (id int PRIMARY KEY, a bigint DEFAULT {a}, "
                    f"b bigint DEFAULT {b})")
    rows = f"generate_series(1, {random.choice((3, 5, 70))}) AS g"
    test = random.choice(("", f" WHERE ({calls('g')}) % 3 <> 0"))
    yield Statement(f"INSERT INTO v (id) SELECT g FROM {rows}{test} RETURNING *, {calls('id')}")
    yield Statement(f"UPDATE v SET b = {calls('id')}, a = {calls('id')} RETURNING *, {calls('id')}")
    yield Statement(f"INSERT INTO v (id, b) SELECT g * 2, {calls('g')} FROM {rows} "
                    f"ON CONFLICT (id) DO UPDATE SET a = {calls('v.id')} RETURNING *")
    limit = random.choice(("", " LIMIT 2", " ORDER BY g DESC", " ORDER BY g DESC LIMIT 2 OFFSET 1"))
    for sql in (f"SELECT g, {calls('g', True)}, {calls('g', True)} FROM {rows}{test}{limit}",
                f"SELECT x, {calls('g')} FROM (SELECT g, {calls('g')} AS x FROM {rows}{test}) AS q",
                f"SELECT sum({calls('g')}), max({calls('g')}) FROM {rows}{test}",
                f"SELECT DISTINCT ON (g / 2) {calls('g', True)} FROM {rows} "
                "ORDER BY g / 2, g",
                "SELECT currval('s'), currval('z')"):
        yield Statement(sql, ordered=True)
    yield Statement("DROP TABLE v")
    yield Statement("DROP SEQUENCE s, z")


def set_returning(queries: Queries) -> Iterator[Statement]:
    """Sets in the select list, under an order that is total over the rows that they expand."""
    random, maker = queries.random, queries.expressions
    queries.start_statement()
    maker.use_parameters = False
    source = table_source(random.choice(queries.tables), "r")
    sets = [maker.fill(random.choice(("unnest({ARRAY})", "generate_series({INTEGER} % 3, 2)",
                                      "unnest({ARRAY}) + generate_series(3, 1, -1)",
                                      "generate_series(1, generate_series(0, {INTEGER} % 3))")),
                       Kind.INTEGER, source.values, 0) for _ in range(2)]
    key = random.choice(source.values).sql
    distinct = random.choice(("", "", f"DISTINCT ON ({key}) "))
    also = random.choice(("", "", "", ", 2 DESC, 3"))
    limit = random.choice(("", " LIMIT 1", " LIMIT 5", " LIMIT 4 OFFSET 3"))
    yield Statement(f"SELECT {distinct}id, {', '.join(sets)} FROM {source.sql} "
                    f"ORDER BY {key}{maker.direction()}, id{also}{limit}", ordered=True)
