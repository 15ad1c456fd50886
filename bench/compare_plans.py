#!/usr/bin/python3
"""Run generated queries over large tables on Baton and PostgreSQL, and list the worst ratios.

    bench/compare_plans.py --baton 'port=5500' --baton-pid 4711 --postgres 'port=5432' --load

Both servers must be on this machine. Each query runs on one core, and its figure is the least CPU
time of a few runs, so a busy machine matters little. The answers must agree.
"""

import argparse
import ctypes
import statistics
import sys
import time
from collections.abc import Callable
from random import Random

import psycopg
from driver.cluster import Session

RUNS = 3
# Each column's value for row g. The tables have the same columns, and different indexes.
COLUMNS = {
    "id": "g",
    "even": "g::bigint * 7919 % 5003",
    "skewed": "floor(1000 / (1 + g::bigint * 104729 % 1009))::int",
    "clustered": "g / 2000",
    "few": "g % 7",
    "sparse": "CASE WHEN g % 97 = 0 THEN g / 97 END",
    "ref": "1 + g::bigint * 15485863 % 20000",
    "at": "timestamp '2030-01-01' + g * interval '1 minute'",
    "name": "md5((g % 50021)::text)",
}
TABLES = {  # Rows, and indexes besides the primary key.
    "big": (400_000, ("even", "skewed", "clustered", "at", "ref", "name", "few, at", "sparse")),
    "mid": (100_000, ("ref", "clustered, even", "at DESC")),
    "dim": (20_000, ("name",)),
}
PARTIAL_INDEX = "ON mid (at) WHERE even = ANY (ARRAY[1, 2, 3]) AND NOT few = 0"
NUMBERS = ("id", "even", "skewed", "clustered", "few", "sparse", "ref")
TOPS = {"even": 5000, "skewed": 12, "clustered": 60, "few": 7, "sparse": 900}  # Of tested values.


def load(session: Session) -> None:
    session.execute("DROP SCHEMA IF EXISTS plans CASCADE; CREATE SCHEMA plans")
    values = ", ".join(f"{value} AS {name}" for name, value in COLUMNS.items())
    for table, (rows, indexes) in TABLES.items():
        session.execute(f"CREATE TABLE {table} AS SELECT {values} FROM generate_series(1, 0) g")
        session.execute(f"ALTER TABLE {table} ADD PRIMARY KEY (id)")
        session.execute(f"INSERT INTO {table} SELECT {values} FROM generate_series(1, {rows}) g")
        for columns in indexes:
            session.execute(f"CREATE INDEX ON {table} ({columns})")
        session.execute(f"VACUUM ANALYZE {table}")
    session.execute(f"CREATE INDEX {PARTIAL_INDEX}")
    session.execute("CREATE VIEW linked AS SELECT big.*, mid.even AS other "
                    "FROM big LEFT JOIN mid ON mid.id = big.id")


class Generator:
    """Queries with one right answer. Some of their values are parameters."""

    def __init__(self, random: Random):
        self.random = random
        self.parameters: list[object] = []

    def value(self, value: object, cast: str) -> str:
        if self.random.random() < 0.6:
            return f"'{value}'::{cast}"
        self.parameters.append(str(value))
        return f"%(p{len(self.parameters)})s::{cast}"

    def test(self, alias: str) -> str:
        random = self.random
        name = random.choice(NUMBERS)
        column = f"{alias}.{name}"
        top = TOPS.get(name, 20000)
        low = random.randrange(top)
        day = f"2030-{random.choice((1, 1, 2, 3, 9, 10)):02}-{random.randint(1, 28):02}"
        forms: list[Callable[[], str]] = [
            lambda: f"{column} = {self.value(low, 'int')}",
            lambda: f"{column} = {self.value(low, 'int')}",
            lambda: f"{column} IN ({low}, {low + 3}, {low + 5})",
            lambda: f"{column} {random.choice('<>')} {self.value(low, 'int')}",
            lambda: f"{column} BETWEEN {self.value(low, 'int')} AND {low + top // 50}",
            lambda: f"{alias}.at {random.choice('<>')} "
                    f"{self.value(day, random.choice(('timestamp', 'timestamptz', 'date')))}",
            lambda: f"{alias}.name LIKE '{low % 256:02x}%%'",
            lambda: f"{alias}.sparse IS NOT NULL",
            lambda: f"({self.test(alias)} OR {self.test(alias)})",
            lambda: self.roundabout_test(alias, column, low),
            lambda: self.roundabout_test(alias, column, low),
        ]
        return random.choice(forms)()

    def roundabout_test(self, alias: str, column: str, number: int) -> str:
        """One that an index serves only if the planner sees what it means."""
        value = self.value(number, "int")
        count = self.random.choice((5, 20, 200))
        pairs = [(self.random.randrange(50), self.random.randrange(5000)) for _ in range(count)]
        prefix = self.value(f"{number % 256:02x}", "text")
        return self.random.choice((
            f"({value} IS NULL OR {column} = {value})",
            f"{column} = coalesce({value}, {column})",
            f"({column} = {value}) IS TRUE",
            f"{alias}.name LIKE {prefix} || '%%'",
            f"{alias}.name ~ ('^' || {prefix})",
            f"{alias}.even IN ({self.value(1, 'int')}, 2) AND {alias}.few > 0",
            f"({alias}.clustered, {alias}.even) IN ({', '.join(map(str, pairs))})"))

    def where(self, alias: str, counts: tuple[int, ...] = (0, 1, 1, 1, 2, 2)) -> str:
        return " AND ".join(self.test(alias) for _ in range(self.random.choice(counts))) or "true"

    def link(self) -> str:
        return self.random.choice(("b.id = a.ref", "b.id = a.ref", "b.ref = a.id", "b.id = a.id"))

    def source(self) -> str:
        choose = self.random.choice
        a, b = f"{choose(('big', 'big', 'mid'))} a", f"{choose(list(TABLES))} b"
        forms: list[Callable[[], str]] = [
            lambda: f"{a} WHERE",
            lambda: f"{a} WHERE",
            lambda: f"{a} WHERE",
            lambda: "(TABLE big UNION ALL TABLE mid) a WHERE",
            lambda: f"{a} JOIN {b} ON {self.link()} WHERE {self.where('b')} AND",
            lambda: f"{a} LEFT JOIN {b} ON {self.link()} AND {self.where('b')} WHERE",
            lambda: f"{a} JOIN {b} ON {self.link()} JOIN dim c ON c.id = b.ref "
                    f"WHERE {self.where('c')} AND",
            lambda: f"{a} WHERE {choose(('', 'NOT ', 'a.few = 1 OR '))}EXISTS "
                    f"(SELECT FROM {b} WHERE {self.link()} AND {self.where('b')}) AND",
            lambda: f"{a} WHERE a.{choose(('id', 'ref'))} IN "
                    f"(SELECT b.{choose(('id', 'ref'))} FROM {b} WHERE {self.where('b')}) AND",
            lambda: f"{a} LEFT JOIN {b} ON {self.link()} JOIN dim c ON c.id = a.ref "
                    f"WHERE {self.test('c')} AND",
            lambda: f"dim c {choose(('', 'LEFT '))}JOIN linked a ON a.ref = c.id "
                    f"WHERE {self.test('c')} AND",
            lambda: f"{a} JOIN {b} ON {self.link()} WHERE ({self.test('a')} AND {self.test('b')} "
                    f"OR {self.test('a')} AND {self.test('b')}) AND",
            lambda: f"{a} JOIN dim c ON c.id = a.ref WHERE {self.test('c')} AND a.even > "
                    f"(SELECT {choose(('avg', 'max'))}(b.even) FROM {b} "
                    f"WHERE {choose((self.link(), 'b.few = a.few', 'b.even = a.even'))}) AND",
        ]
        return f"{choose(forms)()} {self.where('a')}"

    def query(self) -> tuple[str, dict[str, object]]:
        choose = self.random.choice
        self.parameters = []
        rows, key = self.source(), f"a.{choose((*NUMBERS, 'at', 'name'))}"
        way, limit = choose(("", " DESC")), choose((1, 10, 50))
        place = (f"{self.value(self.random.randrange(7), 'int')}, "
                 f"{self.value(f'2030-0{self.random.randint(1, 9)}-01', 'timestamp')}")
        sql = choose((
            f"SELECT count(*), sum(a.even) FROM {rows}",
            f"SELECT {choose(('min', 'max'))}({key}) FROM {rows}",
            f"SELECT a.* FROM {rows} ORDER BY {key}{way}, a.id{way} LIMIT {limit}",
            f"SELECT a.* FROM {rows} ORDER BY {key}{way}, a.id LIMIT {limit}",
            f"SELECT {key}, count(*) FROM {rows} GROUP BY 1 ORDER BY 1{way} LIMIT {limit}",
            f"SELECT {key}, max(a.even) FROM {rows} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {limit}",
            f"SELECT DISTINCT {key} FROM {rows} ORDER BY 1{way} LIMIT {limit}",
            f"SELECT count(DISTINCT {key}) FROM {rows}",
            f"SELECT EXISTS (SELECT FROM {rows})",
            f"SELECT a.id, rank() OVER (ORDER BY {key}{way}) FROM {rows} "
            f"ORDER BY {key}{way}, a.id{way} LIMIT {limit}",
            f"SELECT a.* FROM {rows} AND (a.few, a.at) {'<' if way else '>'} ({place}) "
            f"ORDER BY a.few{way}, a.at{way} LIMIT {limit}",
            f"SELECT a.id, sum(a.even) OVER (ORDER BY a.id{way}) FROM {rows} "
            f"ORDER BY a.id{way} LIMIT {limit}",
            f"SELECT * FROM (SELECT a.id, row_number() OVER (ORDER BY a.id{way}) AS n "
            f"FROM {rows}) ranked WHERE n BETWEEN 21 AND {20 + limit} ORDER BY n",
        ))
        return sql, {f"p{number + 1}": value for number, value in enumerate(self.parameters)}


def cpu_seconds(pid: int) -> float:
    """By the process's own clock, which also counts threads that have ended."""
    clock = ctypes.c_int()
    if error := ctypes.CDLL(None).clock_getcpuclockid(pid, ctypes.byref(clock)):
        raise OSError(error, f"process {pid} has no clock")
    return time.clock_gettime(clock.value)


def measure(session: Session, pid: int, sql: str,
            parameters: dict[str, object]) -> tuple[float, object]:
    """The rows are None if it ran out of time."""
    times = []
    for _ in range(RUNS):
        before = cpu_seconds(pid)
        try:
            rows = session.execute(sql, parameters).fetchall()
        except psycopg.errors.QueryCanceled:
            return cpu_seconds(pid) - before, None
        times.append(max(cpu_seconds(pid) - before, 1e-5))
        if len(times) > 1 and min(times) > 0.02:
            break
    return min(times), rows


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--baton", required=True, help="a connection string")
    parser.add_argument("--baton-pid", type=int, required=True)
    parser.add_argument("--postgres", required=True, help="a connection string")
    parser.add_argument("--load", action="store_true", help="make the schema `plans` afresh")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--queries", type=int, default=200)
    parser.add_argument("--show", type=int, default=10, help="how many of the worst to print")
    options = parser.parse_args()
    baton, postgres = (psycopg.connect(target, autocommit=True, prepare_threshold=None)
                       for target in (options.baton, options.postgres))
    for session in (baton, postgres):
        session.execute("SET search_path = plans; SET TimeZone = 'Europe/Paris'; "
                        "SET max_parallel_workers_per_gather = 0; SET work_mem = '64MB'")
        if options.load:
            load(session)
        session.execute("SET statement_timeout = '3s'")

    generator, results, wrong = Generator(Random(options.seed)), [], 0
    for _ in range(options.queries):
        sql, parameters = generator.query()
        theirs, expected = measure(postgres, postgres.info.backend_pid, sql, parameters)
        ours, actual = measure(baton, options.baton_pid, sql, parameters)
        results.append((ours / theirs, ours, theirs, f"{sql} {parameters or ''}"))
        if actual != expected and None not in (actual, expected):
            wrong += 1
            print(f"WRONG: {results[-1][-1]}")
    for ratio, ours, theirs, text in sorted(results, reverse=True)[:options.show]:
        print(f"{ratio:7.1f} {ours * 1e3:8.2f} ms against {theirs * 1e3:7.2f}  {text}")
    ratios = [result[0] for result in results]
    print(f"{1 / statistics.geometric_mean(ratios):.2f} times as fast, as a geometric mean. "
          f"{sum(ratio > 1.5 for ratio in ratios)} of {len(ratios)} are over 1.5 times slower")
    return 1 if wrong else 0


if __name__ == "__main__":
    sys.exit(main())
