"""A workload on composite types, domains, networks and bits, and on inverted indexes."""

import json
from collections.abc import Iterator
from random import Random

from outcomes import Statement
from queries import Queries

SCHEMA = (
    "CREATE EXTENSION pgcrypto", "CREATE EXTENSION pg_trgm",
    "CREATE DOMAIN small AS int DEFAULT 3 CHECK (VALUE < 9)",
    "CREATE TYPE leg AS (side text, cents small)",
    "CREATE TABLE s (id int PRIMARY KEY, n small, leg leg, host inet, flags bit(4), tags int[], "
    "doc jsonb, memo text)")
INDEXED = ("tags", "doc", "doc jsonb_path_ops", "memo gin_trgm_ops", "tags, doc", "(doc -> 'a')")


def document(random: Random, depth: int) -> object:
    if depth == 0 or random.random() < 0.2:
        return random.choice([1, 1.0, 2, "a", "b", None, True])
    members = {key: document(random, depth - 1)
               for key in random.sample("abc", random.randint(0, 2))}
    return members if random.random() < 0.7 else list(members.values())


def cells(random: Random) -> dict[str, str]:
    pick, number = random.choice, random.randrange
    return {
        "n": str(number(10)), "leg": f"'({pick('dc')},{pick(['', number(10)])})'::leg",
        "host": pick([f"'10.{number(2)}.0.{number(3)}/{pick([8, 16, 32])}'", f"'::{number(3)}'"]),
        "flags": f"B'{number(16):04b}'",
        "tags": f"ARRAY[{', '.join(random.sample([*'1234', 'NULL'], number(3)))}]::int[]",
        "doc": f"'{json.dumps(document(random, 2))}'",
        "memo": f"'{' '.join(random.sample(['rent', 'Refund', 'fee', 'é'], 2))}'"}


def condition(random: Random) -> str:
    pick, cell = random.choice, cells(random)
    return pick([
        f"tags {pick(['@>', '&&', '=', '<@'])} {cell['tags']}", f"doc @> {cell['doc']}",
        f"doc -> 'a' @> '{json.dumps(document(random, 1))}'", f"doc ? '{pick('abc')}'",
        f"doc {pick(['?|', '?&'])} '{{{','.join(random.sample('abc', random.randrange(3)))}}}'",
        f"memo {pick(['LIKE', 'ILIKE'])} '{pick(['%ref%', 'fee%', '%e_t%', '%t é'])}'",
        f"host {pick(['<', '=', '<<', '<<=', '>>=', '&&'])} {cell['host']}",
        f"flags & {cell['flags']} > B'0011'", f"leg {pick('<=>')} {cell['leg']}",
        f"(leg).cents < n + {random.randrange(3)}"])


def step(random: Random) -> str:
    pick, cell = random.choice, cells(random)
    column, key = pick(list(cell)), pick(["'a'", "'b'", 1])
    where = pick([condition(random)] * 2 + [f"{condition(random)} {word} {condition(random)}"
                                            for word in ("AND", "OR")])
    change = pick([f"{column} = {pick([cell[column], 'DEFAULT'])}", "n = s.n + 2",
                   f"leg.cents = {cell['n']}", f"tags[{random.randrange(4)}] = {cell['n']}",
                   f"doc[{key}][{pick([key, 0, 2, -1])}] = {cell['doc']}, doc['c'] = NULL",
                   f"flags = ~s.flags # {cell['flags']}", f"doc = s.doc || {cell['doc']}"])
    if change.startswith("doc["):  # Rows fail in different ways, so their order would show.
        where = f"id = {random.randrange(40)}"
    insert = (f"INSERT INTO s VALUES ({random.randrange(40)}, {', '.join(cell.values())}) "
              f"ON CONFLICT (id) DO UPDATE SET {change} RETURNING s::text, xmax = 0")
    return pick([
        insert, insert, insert, *[f"SELECT id FROM s WHERE {where}"] * 3,
        f"UPDATE s SET {change} WHERE {where} RETURNING to_jsonb(s)",
        pick([f"SELECT (leg).*, network(host), masklen(host), flags::int, "
              f"encode(digest(memo, 'sha256'), 'hex'), length(gen_random_bytes(n + 1)), "
              f"parse_ident(replace(memo, ' ', '.')) FROM s WHERE {where}",
              f"SELECT count(*), min(id) FROM s GROUP BY {column}"]),
        pick([f"CREATE INDEX ON s USING gin ({pick(INDEXED)})", "REINDEX TABLE s",
              f"CREATE INDEX ON s ({pick(['n', 'host', 'flags', 'leg'])})",
              f"DELETE FROM s WHERE ctid IN (SELECT ctid FROM s WHERE {where} ORDER BY id LIMIT 2)"
              ])])


def structured_values(queries: Queries) -> Iterator[Statement]:
    yield from map(Statement, (
        *SCHEMA, *(f"CREATE INDEX ON s USING gin ({parts})"
                   for parts in queries.random.sample(INDEXED, 3)),
        *(step(queries.random) for _ in range(300))))
