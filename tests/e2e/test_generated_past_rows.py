"""baton_rows_at gives what an importer of the snapshot reads, whatever has been done since.

The importer's rows are put in a plain table, and each query is run over both.
"""

import itertools
import random

import pytest

VALUES = {"int": "(id * {n}) % 97", "text": "'w' || (id * {n}) % 50",
          "int[]": "ARRAY[id % 7, id * {n} % 11]", "numeric(8,2)": "id * {n} % 300 / 8.0"}
TESTS = {"int": ["{c} = {n}", "{c} IN ({n}, 3, 5)", "{c} BETWEEN {n} AND {n} + 2", "{c} IS NULL",
                 "{c} = ANY (ARRAY[{n}, 8])", "{c} = (SELECT {n})", "twice({c}::int) = {n}"],
         "text": ["{c} = 'w{n}'", "{c} LIKE 'w{n}%'", "upper({c}) = 'W{n}'",
                  "nullif({c}, 'w1') > 'w{n}'"],
         "int[]": ["{c} @> ARRAY[{n} % 7]", "{n} % 11 = ANY ({c})"],
         "numeric(8,2)": ["{c} < {n}", "{c} = {n} / 2.0"]}
QUERIES = ["SELECT {all} FROM {past} o WHERE {test} ORDER BY id",
           "SELECT {all} FROM {past} o WHERE {test} OR {other} ORDER BY id DESC LIMIT 7",
           "SELECT count(*), max(id) FROM {past} o WHERE {test} AND NOT {other}",
           "SELECT id FROM {past} o WHERE {other} ORDER BY {column} DESC, id LIMIT 5",
           "SELECT k, {all} FROM keys LEFT JOIN {past} o ON id = k AND {test} ORDER BY k",
           "SELECT k, (SELECT count(*) FROM {past} o WHERE id < k AND {test}) FROM keys ORDER BY k",
           "SELECT id FROM {now} WHERE id NOT IN (SELECT id FROM {past} o WHERE {test}) "
           "AND id < 60 ORDER BY id",
           "SELECT id FROM {now} n WHERE id % 100 = 1 AND EXISTS "
           "(SELECT FROM {past} o WHERE o.id = n.id AND {test}) ORDER BY id",
           "SELECT a.id, b.id FROM (SELECT * FROM {past} o WHERE {test} AND id < 99) a "
           "JOIN {past} b ON b.id = a.id + 1 ORDER BY 1"]


class Past:
    """A table, whose columns are known by the number that each was made with."""

    def __init__(self, session, chance):
        self.run, self.chance, self.numbers = session.execute, chance, itertools.count()
        self.table, self.names, self.types, self.kept = "t", {}, {}, []
        partitioned = chance.random() < 0.4
        self.run("CREATE TABLE t (id int PRIMARY KEY)" + " PARTITION BY HASH (id)" * partitioned)
        for n in range(3 * partitioned):
            self.run(f"CREATE TABLE p{n} PARTITION OF t FOR VALUES WITH (MODULUS 3, REMAINDER {n})")
        self.run("""INSERT INTO t SELECT generate_series(1, 3000);
                    CREATE TABLE keys AS SELECT generate_series(0, 4000, 400) AS k;
                    CREATE FUNCTION twice(int) RETURNS int LANGUAGE sql AS 'SELECT $1 * 2'""")
        for _ in range(4):
            self.add()

    def alter(self, action):
        self.run(f"ALTER TABLE {self.table} {action}")

    def column(self):
        return self.chance.choice(list(self.names))

    def fill(self, column):
        value = VALUES[self.types[column]].format(n=self.chance.randrange(1, 50))
        self.run(f"UPDATE {self.table} SET {self.names[column]} = {value} "
                 f"WHERE id % {self.chance.randrange(2, 9)} <> 0")

    def add(self):
        column = next(self.numbers)
        self.names[column], self.types[column] = f"c{column}", self.chance.choice(list(VALUES))
        self.alter(f"ADD c{column} {self.types[column]}")
        self.fill(column)
        if self.chance.random() < 0.7:
            self.index(column)

    def index(self, column):
        method = "gin" if self.types[column] == "int[]" else "btree"
        self.run(f"CREATE INDEX ON {self.table} USING {method} ({self.names[column]})")

    def change(self):
        column, other, table = self.column(), self.column(), self.table
        match self.chance.randrange(9):
            case 0:
                self.add()
            case 1 if len(self.names) > 3:
                self.alter(f"DROP {self.names.pop(column)}")
            case 2 if column != other:
                one, two = self.names[column], self.names[other]
                for old, new in (one, "spare"), (two, one), ("spare", two):
                    self.alter(f"RENAME {old} TO {new}")
                self.names[column], self.names[other] = two, one
            case 3:
                self.alter(f"RENAME TO t{(number := next(self.numbers))}")
                self.table = f"t{number}"
            case 4 if self.types[column] == "int":
                self.alter(f"ALTER {self.names[column]} TYPE bigint")
            case 5:
                self.index(column)
            case 6:
                self.run(f"TRUNCATE {table}; INSERT INTO {table} SELECT generate_series(9, 2000)")
                self.fill(column)
            case 7:
                self.run(f"DELETE FROM {table} WHERE id % {self.chance.randrange(3, 30)} = 1")
            case _:
                self.fill(column)

    def keep(self):
        name = f"s{len(self.kept)}"
        self.run(f"SELECT baton_keep_snapshot('{name}', '1 hour')")
        self.kept.append((name, self.table, dict(self.names)))

    def compare(self, importer):
        """Returns how many of the answers had rows."""
        snapshot, table, then = self.chance.choice(self.kept)
        columns = [each for each in self.names if each in then]
        if not columns:
            return 0
        self.run("CREATE TEMP TABLE wanted (id int, "
                 + ", ".join(f"{self.names[each]} {self.types[each]}" for each in columns) + ")")
        importer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; "
                         f"SET TRANSACTION SNAPSHOT '{snapshot}'")
        listed = ", ".join(then[each] for each in columns)
        with (importer.cursor().copy(f"COPY (SELECT id, {listed} FROM {table}) TO STDOUT") as rows,
              self.run("SELECT").copy("COPY wanted FROM STDIN") as into):
            into.write(b"".join(rows))
        importer.execute("COMMIT")

        def test():
            column = self.chance.choice(columns)
            return "(" + self.chance.choice(TESTS[self.types[column]]).format(
                c=f"o.{self.names[column]}", n=self.chance.randrange(40)) + ")"
        with_rows = 0
        for query in QUERIES:
            parts = {"all": ", ".join(["id", *(self.names[each] for each in columns)]),
                     "test": test(), "other": test(), "now": self.table,
                     "column": self.names[self.chance.choice(columns)]}
            text = query.format(past=f"baton_rows_at(NULL::{self.table}, '{snapshot}')", **parts)
            wanted = self.run(query.format(past="wanted", **parts)).fetchall()
            assert self.run(text).fetchall() == wanted, text
            with_rows += bool(wanted)
        self.run("DROP TABLE wanted")
        return with_rows


@pytest.mark.parametrize("seed", range(4))
def test_it_gives_an_importers_rows(standalone, seed):
    chance, with_rows = random.Random(seed), 0
    with standalone.connect() as session, standalone.connect() as importer:
        session.prepare_threshold = importer.prepare_threshold = None
        past = Past(session, chance)
        for _ in range(8):
            past.keep()
            is_open = chance.random() < 0.5  # So the changes are its own transaction's.
            session.execute("BEGIN" if is_open else "SELECT")
            for _ in range(chance.randrange(1, 5)):
                past.change()
            with_rows += past.compare(importer) + past.compare(importer)
            session.execute("COMMIT" if is_open else "SELECT")
    assert with_rows > 50
