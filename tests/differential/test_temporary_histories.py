"""Seeded histories of a temporary table and a stored one give PostgreSQL's results."""

from random import Random
from typing import Any

import pytest
from oracle import postgres_session
from outcomes import Statement, run

COLUMNS = "(id int PRIMARY KEY, n int CHECK (n < 60), note text)"


def step(random: Random) -> str:
    pick = random.choice
    table, other = pick([("own", "kept")] * 4 + [("kept", "own")])
    low = random.randrange(3000)
    where = pick([f"id BETWEEN {low} AND {low + pick([0, 40, 900])}", f"n = {low % 50}",
                  f"id % 7 = {low % 7}"])
    rows = (f"SELECT i, i % 50, repeat('x', i * {low} % {pick([9, 300, 5000])}) "
            f"FROM generate_series({low}, {low + pick([0, 30, 600])}) i")
    return pick([
        f"INSERT INTO {table} {rows}",
        f"INSERT INTO {table} {rows} ON CONFLICT DO NOTHING",
        f"INSERT INTO {table} {rows} ON CONFLICT (id) DO UPDATE SET note = excluded.note",
        f"INSERT INTO {table} SELECT * FROM {other} WHERE id NOT IN (SELECT id FROM {table})",
        f"UPDATE {table} SET n = n + {pick([-3, 1, 9])}, note = note || 'y' WHERE {where}",
        f"DELETE FROM {table} WHERE {where} RETURNING id, n",
        f"SELECT count(*), sum(id), sum(n), sum(length(note)) FROM {table}",
        f"SELECT ARRAY(SELECT id FROM {table} WHERE {where} "
        f"ORDER BY {pick(['id', 'id DESC', 'n, id', 'n DESC, id DESC'])} LIMIT 20)",
        f"SELECT count(*), sum(b.n) FROM (SELECT id FROM {other} WHERE {where}) a "
        f"JOIN {table} b USING (id)",
        pick(["BEGIN", "BEGIN", "COMMIT", "ROLLBACK"]),
        pick(["SAVEPOINT s", "SAVEPOINT s", "ROLLBACK TO s", "COMMIT"]),
        pick([f"TRUNCATE {table}", "CREATE INDEX IF NOT EXISTS by_n ON own (n)",
              "DROP INDEX IF EXISTS by_n",
              f"ALTER TABLE own ALTER n TYPE {pick(['int', 'int8'])}"])])


@pytest.mark.parametrize("seed", range(2))
def test_histories_match(standalone: Any, seed: int) -> None:
    random = Random(seed)
    script = [f"CREATE TABLE kept {COLUMNS}", f"CREATE TEMP TABLE own {COLUMNS}",
              *(step(random) for _ in range(800))]
    with postgres_session() as postgres, standalone.connect() as baton:
        baton.execute(f"SET debug_parallel_query = {'on' if seed % 2 else 'off'}")
        for at, sql in enumerate(script):
            expected, actual = run(postgres, Statement(sql)), run(baton, Statement(sql))
            assert actual == expected, ";\n".join(script[:at + 1])
