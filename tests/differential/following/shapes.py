"""What a server's system tables say of the generated tables, types and publications."""

import re
from dataclasses import dataclass, field

from .ends import End

SCHEMAS = ["a", "b"]
KEYS = ["id", "u"]  # Every table has these. No two rows ever get the same `u`.
GATE = "public.gate"  # In every publication, so that a lock on it can hold the subscriber up.


@dataclass
class Table:
    oid: int
    name: str  # With its schema.
    is_partitioned: bool
    bound: str | None
    parent: "Table | None" = field(default=None, repr=False, compare=False)
    parts: list["Table"] = field(default_factory=list)
    types: dict[str, str] = field(default_factory=dict)  # By column.
    formulas: dict[str, str] = field(default_factory=dict)  # Of the generated columns.

    @property
    def bare_name(self) -> str:
        return self.name.partition(".")[2]

    def family(self) -> list["Table"]:
        """It and all below it."""
        return [self, *(each for part in self.parts for each in part.family())]

    def ancestors(self) -> list["Table"]:
        return [self.parent, *self.parent.ancestors()] if self.parent else []

    def ids(self) -> range:
        if limits := re.findall(r"\d+", self.bound or ""):
            return range(*map(int, limits))
        return self.parent.ids() if self.parent else range(400)

    def others(self) -> list[str]:
        return sorted(self.types.keys() - KEYS)

    def plain(self) -> list[str]:
        return [column for column in self.others() if column not in self.formulas]


def read_tables(end: End) -> dict[str, Table]:
    tables = {oid: Table(oid, *rest) for oid, *rest in end.rows(f"""
        SELECT c.oid, nspname || '.' || relname, relkind = 'p', pg_get_expr(relpartbound, c.oid)
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE nspname IN {tuple(SCHEMAS)} AND relkind IN ('r', 'p') ORDER BY 2""")}
    for oid, parent in end.rows("SELECT inhrelid, inhparent FROM pg_inherits"):
        if oid in tables:
            tables[oid].parent = tables[parent]
            tables[parent].parts.append(tables[oid])
    for oid, column, kind, formula in end.rows("""
            SELECT attrelid, attname, format_type(atttypid, atttypmod),
                CASE WHEN attgenerated <> '' THEN pg_get_expr(adbin, adrelid) END
            FROM pg_attribute LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
            WHERE attrelid >= 16384 AND attnum > 0 AND NOT attisdropped ORDER BY attnum"""):
        if oid in tables:
            tables[oid].types[column] = kind
            if formula:
                tables[oid].formulas[column] = formula
    for table in tables.values():
        table.parts.sort(key=lambda part: part.name)
    return {table.name: table for table in tables.values()}


def read_labels(end: End) -> list[str]:
    return end.values("""SELECT enumlabel FROM pg_enum WHERE enumtypid = to_regtype('a.mood')
                         ORDER BY enumsortorder""")


def read_fields(end: End) -> list[str]:
    return end.values("""SELECT attname FROM pg_attribute JOIN pg_type t ON typrelid = attrelid
        WHERE t.oid = to_regtype('a.pair') AND attnum > 0 AND NOT attisdropped ORDER BY attnum""")


def read_outline(end: End, has_enum: bool) -> object:
    """What must be the same on both sides, for their rows to be comparable."""
    return has_enum and set(read_labels(end)), len(read_fields(end)), {
        name: (table.types, table.bound, table.parent and table.parent.name)
        for name, table in read_tables(end).items()}


def read_publications(end: End) -> dict[str, list[str]]:
    """The tables that each names."""
    found: dict[str, list[str]] = {
        name: [] for name in end.values("SELECT pubname FROM pg_publication ORDER BY 1")}
    for name, table in end.rows("""SELECT pubname, prrelid::regclass::text FROM pg_publication p
                                   JOIN pg_publication_rel ON prpubid = p.oid ORDER BY 2"""):
        found[name] += [table] if "." in table else []
    return found


@dataclass
class Published:
    """What some publications together send of a table."""

    table: Table
    columns: list[str]
    condition: str
    has_every_change: bool

    def rows_at(self, end: End) -> list[tuple[str, ...]]:
        return sorted(end.rows(
            f"""SELECT {", ".join(f"coalesce({each}::text, 'NULL')" for each in self.columns)}
                FROM {self.table.name} WHERE {self.condition}"""))


def read_published(publisher: End, names: list[str]) -> dict[str, Published]:
    """A partition is left out if a table above it is published."""
    tables = read_tables(publisher)
    found: dict[str, Published] = {}
    for publication, name, listed, condition, has_every_change in publisher.rows("""
            SELECT pubname, schemaname || '.' || tablename, attnames::text[], rowfilter,
                pubinsert AND pubupdate AND pubdelete AND pubtruncate
            FROM pg_publication_tables JOIN pg_publication USING (pubname) ORDER BY 2, 1"""):
        if publication in names and (table := tables.get(name)):
            is_whole = set(table.plain()) <= set(listed)
            each = found.setdefault(name, Published(
                table, KEYS + table.others() if is_whole else listed, "false", True))
            each.condition += f" OR {condition or 'true'}"
            each.has_every_change &= has_every_change
    return {name: each for name, each in found.items()
            if not any(above.name in found for above in each.table.ancestors())}
