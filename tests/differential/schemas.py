"""Random tables, indexes and rows."""

from collections.abc import Sequence
from dataclasses import dataclass
from random import Random

from sqltypes import COMMON_KINDS, TYPES, Kind, SqlType, quote, types_of

TABLES = 4


@dataclass(frozen=True)
class Column:
    name: str
    type: SqlType
    not_null: bool = False


@dataclass(frozen=True)
class Table:
    """Its first column, id, is unique and not null, but not always the primary key."""

    name: str
    columns: tuple[Column, ...]


def random_cell(random: Random, column: Column) -> str:
    if not column.not_null and random.random() < 0.2:
        return "NULL"
    return quote(random.choice(column.type.values))


def make_table(random: Random, name: str) -> Table:
    columns = [Column("id", random.choice(TYPES[2:4]), not_null=True)]
    kinds = [Kind.INTEGER, *(random.choice(COMMON_KINDS) for _ in range(random.randint(2, 6)))]
    for number, kind in enumerate(kinds):
        # Tables share some names, for USING. A name always has the same kind.
        columns.append(Column(f"{kind.name[0].lower()}{kind.value}_{number}",
                              random.choice(types_of(kind)), random.random() < 0.25))
    return Table(name, tuple(columns))


def create_table(random: Random, table: Table) -> str:
    key = random.choice(("PRIMARY KEY", "PRIMARY KEY", "NOT NULL UNIQUE"))
    definitions = [f"id {table.columns[0].type.name} {key}"]
    for column in table.columns[1:]:
        default = f" DEFAULT {random_cell(random, column)}" if random.random() < 0.4 else ""
        not_null = " NOT NULL" if column.not_null else ""
        definitions.append(f"{column.name} {column.type.name}{not_null}{default}")
    return f"CREATE TABLE {table.name} ({', '.join(definitions)})"


def create_index(random: Random, table: Table) -> str:
    number = table.columns[1].name
    keys = [column.name + random.choice(("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"))
            for column in random.sample(table.columns, random.randint(1, 3))]
    if random.random() < 0.15:
        keys.insert(0, f"({number} + 1)")
    where = random.choice(("", "", "", f" WHERE {number} > 1", f" WHERE {number} IS NOT NULL"))
    # By a generator of its own, so that a seed's other choices stay as they were.
    apart = Random(f"{table.name} {keys}")
    included = [column.name for column in table.columns if apart.random() < 0.7]
    include = f" INCLUDE ({', '.join(included)})" if included and apart.random() < 0.4 else ""
    return f"CREATE INDEX ON {table.name} ({', '.join(keys)}){include}{where}"


def insert_rows(random: Random, table: Table, count: int) -> str:
    rows = [", ".join([str(key), *(random_cell(random, column) for column in table.columns[1:])])
            for key in random.sample(range(count + 5), count)]
    return f"INSERT INTO {table.name} VALUES ({'), ('.join(rows)})"


def make_schema(random: Random, row_counts: Sequence[int]) -> tuple[list[Table], list[str]]:
    """The tables, and the statements that create and fill them."""
    tables = [make_table(random, f"t{number}") for number in range(TABLES)]
    statements = []
    for table in tables:
        statements.append(create_table(random, table))
        steps = [create_index(random, table) for _ in range(random.randint(0, 3))]
        if count := random.choice(row_counts):
            steps.insert(random.randint(0, len(steps)), insert_rows(random, table, count))
        statements += steps
    return tables, statements
