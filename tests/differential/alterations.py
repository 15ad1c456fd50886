"""Random tables, and ALTER TABLE statements of several clauses for them."""

from collections.abc import Iterator
from random import Random

# Types among which a cast exists, with values for them and expressions over two of their columns.
FAMILIES = {
    "n": (("smallint", "integer", "bigint", "numeric", "numeric(9,1)", "text"),
          ("1", "2", "3", "'5'", "7.5", "40"),
          ("{0} / 2", "{0} + {1}", "{0} * 1.5", "coalesce({0}, '3')", "abs({0} - {1})")),
    "t": (("date", "timestamp", "timestamptz"),
          ("'2031-05-01'", "'2031-05-01 23:30'", "'2031-05-02 03:00+09'", "'2031-04-30'"),
          ("{0} + interval '5 hours'", "greatest({0}, {1})", "coalesce({0}, '2031-05-01')")),
    "s": (("text", "varchar(30)", "char(30)"),
          ("'a'", "'b '", "'10'", "''"),
          ("left({0} || 'x', 3)", "upper({0})", "nullif({0}, {1})")),
}
NAMES = [f"{family}{number}" for family in FAMILIES for number in range(3)]


class Alterations:
    """Clauses are not checked against the table, so some name what it lacks, or has already."""

    def __init__(self, random: Random):
        self.random = random
        self.pick = random.choice
        self.columns = [name for name in NAMES if not name.endswith("2")]

    def maybe(self, text: str, chance: float = 0.3) -> str:
        return text if self.random.random() < chance else ""

    def value(self, column: str) -> str:
        return self.pick(FAMILIES[column[0]][1])

    def expression(self, column: str) -> str:
        other = self.pick([name for name in self.columns if name[0] == column[0]])
        return self.pick(("{0}", "{1}", *FAMILIES[column[0]][2])).format(column, other)

    def check(self, column: str) -> str:
        value = self.value(column)
        test = self.pick((f"<> {value}", f">= {value}", f"NOT IN ({value}, {self.value(column)})"))
        return f"CHECK ({self.expression(column)} {test})"

    def definition(self, column: str) -> str:
        kind = self.pick([name for name in FAMILIES[column[0]][0] if name != "text"])
        return f"{column} {kind}{self.maybe(' DEFAULT ' + self.value(column), 0.6)}"

    def clause(self) -> str:
        column, constraint = self.pick(self.columns), f"c{self.random.randint(0, 3)}"
        new = f"{column[0]}2"
        retype = f"ALTER {column} TYPE {self.pick(FAMILIES[column[0]][0])}"
        return self.pick((
            retype, retype, f"{retype} USING {self.expression(column)}",
            f"{retype} USING {self.expression(column)}",
            f"ADD IF NOT EXISTS {self.definition(new)}{self.maybe(' NOT NULL')}"
            f"{self.maybe(' ' + self.check(new))}",
            f"ADD IF NOT EXISTS {column[0]}_made {FAMILIES[column[0]][0][0]} "
            f"GENERATED ALWAYS AS ({self.pick(('{}', 'coalesce({0}, {0})')).format(column)}) STORED"
            if column[0] != "t" else "ALTER n_made DROP EXPRESSION",
            f"DROP IF EXISTS {self.pick((new, new, column))}{self.maybe(' CASCADE')}",
            f"ALTER {column} SET DEFAULT {self.value(column)}",
            f"ALTER {column} {self.pick(('DROP DEFAULT', 'SET NOT NULL', 'DROP NOT NULL'))}",
            f"ADD CONSTRAINT {constraint} {self.check(column)}{self.maybe(' NOT VALID', 0.6)}",
            f"ADD CONSTRAINT {constraint} UNIQUE (id, {column})",
            f"DROP CONSTRAINT IF EXISTS {self.pick((constraint, 'a_pkey'))}"))

    def insert(self, key: int) -> str:
        columns = self.random.sample(self.columns, 3)
        return (f"INSERT INTO a (id, {', '.join(columns)}) "
                f"VALUES ({key}, {', '.join(map(self.value, columns))})")

    def statements(self) -> Iterator[str]:
        yield "DROP TABLE IF EXISTS a"
        columns = ", ".join(map(self.definition, self.columns))
        yield f"CREATE TABLE a (id int PRIMARY KEY, {columns})"
        yield from map(self.insert, range(3))
        yield f"ALTER TABLE a ADD {self.check(self.pick(self.columns))}"
        yield f"CREATE UNIQUE INDEX ON a (({self.expression('n0')})) WHERE id > 2"
        for key in range(3, 8):
            clauses = [self.clause() for _ in range(self.random.randint(1, 4))]
            yield f"ALTER TABLE a {', '.join(clauses)}"
            yield f"SET TimeZone = '{self.pick(('UTC', 'Asia/Tokyo', 'America/Chicago'))}'"
            yield self.insert(key)
            column = self.pick(self.columns)
            yield (f"UPDATE a SET {column} = {self.value(column)} "
                   f"WHERE id = {self.random.randint(0, key)} RETURNING *")
            yield "SELECT * FROM a"
