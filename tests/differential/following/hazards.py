"""Histories in which anything may be changed, in any order. The subscriber may stop.

The two sides always end with the same definitions: a change is made on both, or it leaves names and
types as they were. Rows are written only on the publisher.
"""

from collections.abc import Sequence

from .drawing import LABELS, TYPES, Drawing, Move, Steps
from .shapes import GATE, KEYS, SCHEMAS, Table
from .steps import Step


def swap(rename: str, one: str, other: str, spare: str) -> list[str]:
    return [rename.format(*pair) for pair in [(one, spare), (other, one), (spare, other)]]


class Hazards(Drawing):
    def moves(self, only: str) -> Sequence[Move]:
        columns = [
            self.add_column, self.drop_column, self.replace_column, self.replace_column,
            self.rename_column, self.swap_columns, self.retype_column, self.retype_column,
            self.change_formula, self.change_labels, self.change_labels, self.replace_enum,
            self.change_domain, self.change_composite, self.change_here_and_back,
            self.add_column_otherwise]
        tables = [
            self.add_partition, self.attach, self.detach, self.detach_and_attach,
            self.drop_partition, self.change_identity, self.add_table, self.rename_table,
            self.swap_tables, self.remake_table, self.move_to_schema, self.swap_schemas,
            self.rewrite_table, self.passing_partition, self.load_new_partition]
        publications = [
            self.join, self.leave, self.leave_and_return, self.move_between_publications,
            self.hand_over, self.hand_over, self.set_tables, self.add_publication,
            self.rename_publication, self.swap_publications, self.remake_publication,
            self.change_options, self.change_list, self.change_list, self.change_list_and_back]
        everything = columns + tables + publications
        # Some histories keep to one field, where moves meet each other more often.
        field = self.pick(columns, tables, publications, everything, everything)
        return [self.leave_open, self.refresh, self.copy_again, *(everything if only else field)]

    def beginning(self) -> Steps:
        self.has_enum_here = self.maybe(0.85)
        yield from super().beginning()

    def publishing(self, name: str, tables: list[str]) -> str:
        if self.is_from_postgres and self.maybe(0.15):
            tables = [f"TABLES IN SCHEMA {self.pick(*SCHEMAS)}"]
        return super().publishing(name, tables)

    def first_publications(self) -> Steps:
        for name in ["p1", "p2"][:self.pick(1, 2, 2)]:
            tables = self.pick(self.roots(), self.some(self.tables),
                               self.roots() if name == "p1" else [])
            yield Step("there", self.publishing(name, [self.member(each) for each in tables]))

    def change(self, table: Table | None, *statements: str, keeps_shape: bool = False) -> Steps:
        """In one transaction or, with writes between them, in several."""
        verb = self.pick("both", "both", "later", "ahead", *["there"] * 3 * keeps_shape)
        if not self.has_enum_here and statements[0].startswith("ALTER TYPE a.mood "):
            verb = "there"
        yield from self.writes(table)
        if len(statements) > 1 and self.maybe(0.5):
            for statement in statements:
                yield Step(verb, statement)
                yield from self.writes(table)
        else:
            first = self.pick([self.write(table)], [f"TRUNCATE {table.name}", self.insert(table)]
                              ) if table and self.maybe(0.3) else []
            if self.maybe(0.2):
                statements = "SAVEPOINT s", *statements, "RELEASE s"
            yield Step(verb, "; ".join([*first, *statements]))
            yield from self.writes(table)

    def publish(self, table: Table | None, *statements: str) -> Steps:
        yield from self.writes(table)
        for statement in ["; ".join(statements)] if statements and self.maybe(0.4) else statements:
            yield Step("there", statement)
            yield from self.writes(table)
            if self.maybe(0.15):
                yield from self.refresh()

    # Columns.

    def filling(self, kind: str) -> str:
        choices = ["", f" DEFAULT {self.value(kind)}"]
        if kind == "integer":
            choices += [" DEFAULT (random() * 1e6)::int", " DEFAULT pg_backend_pid()",
                        f" GENERATED ALWAYS AS (u * {self.random.randint(3, 9)}) STORED"]
        if kind == "text":
            choices += [" DEFAULT md5(random()::text)", " DEFAULT now()::text"]
        return self.pick(*choices)

    def add_column(self) -> Steps:
        table, kind = self.root(), self.pick(*TYPES)
        column = self.unused("c", table.types)
        yield from self.change(table, f"ALTER TABLE {table.name} ADD {column} {kind}"
                               + self.filling(kind))

    def add_column_otherwise(self) -> Steps:
        """Each side fills it in a way of its own, and both end with the same plain column."""
        table = self.root()
        column, alter = self.unused("c", table.types), f"ALTER TABLE {table.name}"
        add = f"{alter} ADD {column} integer"
        ways = [add, *(f"{add} DEFAULT {value}; {alter} ALTER {column} DROP DEFAULT"
                       for value in ("7", "nullif(1, 1)")),
                f"{add} GENERATED ALWAYS AS (u * 7) STORED; {alter} ALTER {column} DROP EXPRESSION"]
        yield Step("here", self.pick(*ways))
        yield from self.writes(table)
        yield Step("there", self.pick(*ways))
        yield from self.writes(table)

    def drop_column(self) -> Steps:
        table = self.root()
        yield from self.change(table, f"ALTER TABLE {table.name} DROP {self.pick(*table.others())}")

    def replace_column(self) -> Steps:
        table = self.root()
        column = self.pick(*table.others())
        kind, alter = table.types[column], f"ALTER TABLE {table.name}"
        added, spare = kind + self.filling(kind), self.unused("c", table.types)
        yield from self.change(table, *self.pick(
            [f"{alter} DROP {column}", f"{alter} ADD {column} {added}"],
            [f"{alter} DROP {column}, ADD {column} {added}"],
            [f"{alter} ADD {spare} {added}", f"{alter} DROP {column}",
             f"{alter} RENAME {spare} TO {column}"],
            [f"{alter} RENAME {column} TO {spare}", f"{alter} ADD {column} {added}",
             f"{alter} DROP {spare}"]), keeps_shape=True)

    def rename_column(self) -> Steps:
        table = self.root()
        old, new = self.pick(*table.others()), self.unused("c", table.types)
        there, back = (f"ALTER TABLE {table.name} RENAME {one} TO {other}"
                       for one, other in [(old, new), (new, old)])
        is_undone = self.maybe(0.4)
        yield from self.change(table, there, *[back] * is_undone, keeps_shape=is_undone)

    def swap_columns(self) -> Steps:
        table = self.root()
        one = self.pick(*table.plain())
        other = self.pick(*(column for column in table.plain() if column != one))
        renames = swap(f"ALTER TABLE {table.name} RENAME {{}} TO {{}}", one, other, "spare")
        again = [self.insert(table), *renames] * self.maybe(0.4)
        yield from self.change(table, *renames, *again,
                               keeps_shape=bool(again) or table.types[one] == table.types[other])

    def retype_column(self) -> Steps:
        table = self.root()
        column = self.pick(*table.plain())
        kind, alter = table.types[column], f"ALTER TABLE {table.name} ALTER {column}"
        other = self.pick("text", "integer", "bigint", "numeric(8,0)", "character varying(30)")
        there, back = (f"{alter} DROP DEFAULT, ALTER {column} TYPE {each} "
                       f"USING {column}::text::{each}" for each in (other, kind))
        using = self.pick(self.value(kind), f"CASE WHEN u % 2 = 0 THEN {column} END")
        statements = self.random.choice([[there], [there, back], [f"{alter} TYPE {other}"],
                                         [f"{alter} TYPE {kind} USING {using}"]])
        yield from self.change(table, *statements,
                               keeps_shape=f"TYPE {kind} USING" in statements[-1])

    def change_formula(self) -> Steps:
        table = self.table(lambda table: table.formulas and not table.parent)
        column = self.pick(*sorted(table.formulas))
        alter = f"ALTER TABLE {table.name}"
        yield from self.change(table, keeps_shape=True, *self.pick(
            [f"{alter} ALTER {column} DROP EXPRESSION"],
            [f"{alter} DROP {column}", f"{alter} ADD {column} integer GENERATED ALWAYS AS "
                                       f"(u + {next(self.numbers)}) STORED"]))

    # Types.

    def user_of(self, *kinds: str) -> Table:
        return self.table(lambda table: set(kinds) & set(table.types.values()))

    def change_labels(self) -> Steps:
        table = self.user_of("a.mood", "a.mood[]", "a.feeling", "a.state")
        one, other = self.random.sample(self.labels, 2)
        new = self.pick(*(label for label in LABELS if label not in self.labels))
        rename, add = "ALTER TYPE a.mood RENAME VALUE '{}' TO '{}'", "ALTER TYPE a.mood ADD VALUE"
        statements, keeps_shape = self.pick(
            ([f"{add} '{new}' BEFORE '{one}'"], False), ([rename.format(one, new)], False),
            ([rename.format(one, new), f"{add} '{one}'"], False),
            ([rename.format(one, new), rename.format(other, one)], False),
            ([rename.format(one, new), rename.format(new, one)], True),
            (swap(rename, one, other, new), True))
        if keeps_shape and self.maybe(0.3):
            statements = statements * 2
        yield from self.change(table, *statements, keeps_shape=keeps_shape)

    def replace_enum(self) -> Steps:
        table = self.table(lambda table: "a.mood" in table.types.values() and not table.parent)
        column = self.pick(*(name for name in table.others() if table.types[name] == "a.mood"))
        alter, other = f"ALTER TABLE {table.name} ALTER {column}", f"a.mood{next(self.numbers)}"
        one, two = self.random.sample(self.labels, 2)
        yield from self.change(
            table, f"CREATE TYPE {other} AS ENUM {tuple(self.labels)}; {alter} DROP DEFAULT; "
            f"{alter} TYPE {other} USING {column}::text::{other}; "
            + "; ".join(swap(f"ALTER TYPE {other} RENAME VALUE '{{}}' TO '{{}}'", one, two, "x"))
            + f"; {alter} TYPE a.mood USING {column}::text::a.mood; DROP TYPE {other}",
            keeps_shape=True)

    def change_domain(self) -> Steps:
        yield from self.change(self.user_of("a.amount"), *self.pick(
            [f"ALTER DOMAIN a.amount SET DEFAULT {next(self.numbers)}"],
            ["ALTER DOMAIN a.amount SET DEFAULT (random() * 80)::int"],
            ["ALTER DOMAIN a.amount ADD CONSTRAINT small CHECK (VALUE < 45) NOT VALID",
             "ALTER DOMAIN a.amount DROP CONSTRAINT small"]))

    def change_composite(self) -> Steps:
        one, other = self.random.sample(self.fields, 2)
        yield from self.change(self.user_of("a.pair"), *self.pick(
            [f"ALTER TYPE a.pair ADD ATTRIBUTE {self.unused('f', self.fields)} int"],
            [f"ALTER TYPE a.pair DROP ATTRIBUTE {one}; ALTER TYPE a.pair ADD ATTRIBUTE {one} int"],
            swap("ALTER TYPE a.pair RENAME ATTRIBUTE {} TO {}", one, other, "spare")))

    # Partitions.

    def add_partition(self) -> Steps:
        parent = self.table(lambda table: table.is_partitioned)
        yield from self.change(parent, self.partition(parent))
        yield from self.often_refresh()

    def attach(self) -> Steps:
        parent = self.table(lambda table: table.is_partitioned)
        bound, ids = self.free_range(parent)
        name = self.new_table_name()
        yield Step("both", f"CREATE TABLE {name} (LIKE {parent.name} INCLUDING ALL)")
        self.look()
        if name in self.tables and self.maybe(0.8):
            yield Step("there", self.insert(self.tables[name], ids))
        yield from self.often_refresh()
        yield from self.change(parent, f"ALTER TABLE {parent.name} ATTACH PARTITION {name} {bound}")

    def part(self) -> tuple[Table, Table]:
        parent = self.table(lambda table: table.parts)
        return parent, self.random.choice(parent.parts)

    def detach(self) -> Steps:
        parent, part = self.part()
        yield from self.change(part, f"ALTER TABLE {parent.name} DETACH PARTITION {part.name}")

    def detach_and_attach(self) -> Steps:
        parent, part = self.part()
        alter = f"ALTER TABLE {parent.name}"
        yield from self.change(part, f"{alter} DETACH PARTITION {part.name}", self.write(part),
                               f"{alter} ATTACH PARTITION {part.name} {part.bound}",
                               keeps_shape=True)

    def drop_partition(self) -> Steps:
        parent, part = self.part()
        again = [f"CREATE TABLE {part.name} PARTITION OF {parent.name} {part.bound}"] * (
            not part.is_partitioned and self.maybe(0.5))
        yield from self.change(part, f"DROP TABLE {part.name}", *again, keeps_shape=bool(again))

    def passing_partition(self) -> Steps:
        parent = self.table(lambda table: table.is_partitioned)
        name, (bound, ids) = self.new_table_name(), self.free_range(parent)
        detach = [f"ALTER TABLE {parent.name} DETACH PARTITION {name}"] * self.maybe(0.5)
        yield from self.change(parent, f"CREATE TABLE {name} PARTITION OF {parent.name} {bound}",
                               self.insert(parent, ids), *detach, f"DROP TABLE {name}",
                               keeps_shape=True)

    def load_new_partition(self) -> Steps:
        """PostgreSQL's catalog does not show a TRUNCATE by the transaction that made the table."""
        parent = self.table(lambda table: table.is_partitioned)
        name, (bound, ids) = self.new_table_name(), self.free_range(parent)
        yield Step(self.pick("ahead", "both"), "; ".join([
            f"CREATE TABLE {name} PARTITION OF {parent.name} {bound}", self.insert(parent, ids),
            f"TRUNCATE {name}", *[self.insert(parent, ids)] * self.maybe(0.5)]))
        yield from self.often_refresh()

    def change_identity(self) -> Steps:
        table, index = self.table(), f"i{next(self.numbers)}"
        alter = f"ALTER TABLE {table.name} REPLICA IDENTITY"
        key = "u, id" if table.is_partitioned else self.pick("u", "u", "id")
        yield from self.publish(table, *self.pick(
            [f"{alter} FULL"], [f"{alter} DEFAULT"], [f"{alter} NOTHING", f"{alter} FULL"],
            [f"CREATE UNIQUE INDEX {index} ON {table.name} ({key}); {alter} USING INDEX {index}"]))

    # Tables.

    def add_table(self) -> Steps:
        name = self.new_table_name()
        yield from self.change(None, self.making(name, self.maybe(0.2)))
        yield from self.publish(self.tables.get(name),
                                f"ALTER PUBLICATION {self.publication()} ADD TABLE {name}")
        yield from self.often_refresh()

    def rename_table(self) -> Steps:
        table, new = self.table(), self.new_table_name().partition(".")[2]
        back = [f"ALTER TABLE {table.name[0]}.{new} RENAME TO {table.bare_name}"] * self.maybe(0.4)
        yield from self.change(table, f"ALTER TABLE {table.name} RENAME TO {new}", *back,
                               keeps_shape=bool(back))

    def swap_tables(self) -> Steps:
        one = self.table()
        other = self.table(lambda table: table != one and table.name[0] == one.name[0])
        renames = swap(f"ALTER TABLE {one.name[0]}.{{}} RENAME TO {{}}", one.bare_name,
                       other.bare_name, "t0")
        is_undone = self.maybe(0.4)
        yield from self.change(one, *renames * (1 + is_undone), keeps_shape=is_undone)

    def remake_table(self) -> Steps:
        table = self.table(lambda table: not table.parent and not table.is_partitioned)
        spare, columns = f"{table.name[0]}.t0", ", ".join(KEYS + table.plain())
        filled = f"; INSERT INTO {spare} ({columns}) SELECT {columns} FROM {table.name} WHERE u > 3"
        yield from self.change(
            table, f"CREATE TABLE {spare} (LIKE {table.name} INCLUDING ALL); "
            f"ALTER TABLE {spare} REPLICA IDENTITY FULL" + filled * self.maybe(0.6),
            "; ".join([f"DROP TABLE {table.name}",
                       f"ALTER TABLE {spare} RENAME TO {table.bare_name}",
                       *(f"ALTER PUBLICATION {name} ADD TABLE {table.name}"
                         for name, tables in self.publications.items() if table.name in tables)]),
            keeps_shape=True)

    def move_to_schema(self) -> Steps:
        table = self.table()
        schema, other = ("a", "b") if table.name[0] == "a" else ("b", "a")
        back = [self.write(table).replace(f" {schema}.", f" {other}."),
                f"ALTER TABLE {other}.{table.bare_name} SET SCHEMA {schema}"] * self.maybe(0.5)
        yield from self.change(table, f"ALTER TABLE {table.name} SET SCHEMA {other}", *back,
                               keeps_shape=bool(back))

    def swap_schemas(self) -> Steps:
        table = self.table(lambda table: table.name[0] == "b")
        yield Step(self.pick("both", "there"), "; ".join([
            "ALTER SCHEMA b RENAME TO c", self.write(table).replace(" b.", " c."),
            "ALTER SCHEMA c RENAME TO b"]))

    def rewrite_table(self) -> Steps:
        """The stream tells of a root's TRUNCATE, which must not excuse what follows it."""
        table = self.table(lambda table: not table.is_partitioned)
        root, alter = [table, *table.ancestors()][-1], f"ALTER TABLE {table.name}"
        choices = [[f"TRUNCATE {table.name}"], [f"VACUUM FULL {table.name}"]]
        if self.is_from_postgres:
            choices.append([f"{alter} SET UNLOGGED", self.insert(table), f"{alter} SET LOGGED"])
        first = [f"TRUNCATE {root.name}", self.insert(table)] * self.maybe(0.4)
        yield from self.publish(table, *first, *self.pick(*choices))

    def change_here_and_back(self) -> Steps:
        table = self.table()
        alter, column = f"ALTER TABLE {table.name}", self.pick(*table.others())
        there, back = self.pick(
            (f"{alter} RENAME TO t0",
             f"ALTER TABLE {table.name[0]}.t0 RENAME TO {table.bare_name}"),
            (f"{alter} RENAME {column} TO own", f"{alter} RENAME own TO {column}"),
            (f"{alter} ADD own int DEFAULT 1", f"{alter} DROP own"))
        yield Step("here", there)
        yield from self.writes(table)
        yield Step(self.pick("resume", "wait", "cut"))
        yield Step("here", back)

    def leave_open(self) -> Steps:
        name, table = self.membership()
        rename = "ALTER TYPE a.mood RENAME VALUE '{}' TO '{}'"
        # The lock of a TRUNCATE would keep the next step from reading the system tables.
        write = self.write(table).replace("TRUNCATE", "DELETE FROM")
        yield Step("open", self.pick(
            write, write,
            "; ".join(swap(rename, self.labels[0], self.labels[1], "x")),
            f"ALTER PUBLICATION {name} DROP TABLE {table.name}; {write}; "
            f"ALTER PUBLICATION {name} ADD TABLE {table.name}"))

    # Publications.

    def publication(self) -> str:
        named = [name for name in self.publications if name in self.subscription.names]
        return self.pick(*self.publications, *named, *named)

    def member(self, name: str) -> str:
        if self.is_from_postgres and self.maybe(0.15):
            return f"{name} WHERE (u % {self.random.randint(2, 4)} <> 0)"
        if self.is_from_postgres and self.maybe(0.1):
            return f"{name} ({', '.join(KEYS + self.some(self.tables[name].plain()))})"
        return name

    def membership(self) -> tuple[str, Table]:
        name = self.publication()
        return name, self.tables[self.pick(*self.publications[name])]

    def join(self) -> Steps:
        table = self.table()
        what = (f"TABLES IN SCHEMA {table.name[0]}" if self.is_from_postgres and self.maybe(0.3)
                else f"TABLE {self.member(table.name)}")
        yield from self.publish(table, f"ALTER PUBLICATION {self.publication()} ADD {what}")
        yield from self.often_refresh()

    def leave(self) -> Steps:
        name, table = self.membership()
        yield from self.publish(table, f"ALTER PUBLICATION {name} DROP TABLE {table.name}")
        yield from self.often_refresh()

    def leave_and_return(self) -> Steps:
        name, table = self.membership()
        yield from self.publish(
            table, f"ALTER PUBLICATION {name} DROP TABLE {table.name}", self.write(table),
            f"ALTER PUBLICATION {name} ADD TABLE {self.member(table.name)}")

    def move_between_publications(self) -> Steps:
        name, table = self.membership()
        other = self.pick(*(each for each in self.publications if each != name))
        yield from self.publish(table, *self.random.sample([
            f"ALTER PUBLICATION {other} ADD TABLE {table.name}",
            f"ALTER PUBLICATION {name} DROP TABLE {table.name}"], self.random.randint(1, 2)))
        yield Step("alter", self.pick(f"SET PUBLICATION {other}", f"ADD PUBLICATION {other}",
                                      f"DROP PUBLICATION {name}") + self.list_options())

    def hand_over(self) -> Steps:
        """The subscription takes a table from another publication, and then either may end."""
        name, table = self.membership()
        other = self.pick(*(each for each in self.publications if each != name))
        yield Step("there", self.write(table))
        yield from self.publish(table, f"ALTER PUBLICATION {other} ADD TABLE {table.name}")
        yield Step("alter", f"SET PUBLICATION {other}{self.list_options()}")
        yield from self.publish(table, *self.pick(
            [f"ALTER PUBLICATION {other} DROP TABLE {table.name}"], [f"DROP PUBLICATION {name}"],
            [f"ALTER PUBLICATION {name} RENAME TO p0", "DROP PUBLICATION p0"]))

    def set_tables(self) -> Steps:
        name = self.publication()
        tables = self.publications[name] if self.maybe(0.6) else self.some(self.tables)
        yield from self.publish(None, f"ALTER PUBLICATION {name} SET TABLE "
                                + ", ".join([GATE, *map(self.member, tables)]))

    def add_publication(self) -> Steps:
        name = self.unused("p", self.publications)
        yield from self.publish(None, self.publishing(name, self.some(self.roots())))
        yield Step("alter", f"{self.pick('ADD', 'SET')} PUBLICATION {name}{self.list_options()}")

    def rename_publication(self) -> Steps:
        old, new = self.publication(), self.unused("p", self.publications)
        rename = f"ALTER PUBLICATION {old} RENAME TO {new}"
        yield from self.publish(None, *self.pick(
            [rename], [rename, f"ALTER PUBLICATION {new} RENAME TO {old}"],
            [rename, self.publishing(old, self.some(self.roots()))]))
        if new in self.publications and self.maybe(0.7):
            yield Step("alter", f"SET PUBLICATION {new}{self.list_options()}")

    def swap_publications(self) -> Steps:
        one = self.publication()
        other = self.pick(*(each for each in self.publications if each != one))
        yield from self.publish(None, *swap("ALTER PUBLICATION {} RENAME TO {}", one, other, "p0"))

    def remake_publication(self) -> Steps:
        name = self.publication()
        tables = self.publications[name] or self.roots()
        drop = f"DROP PUBLICATION {name}"
        yield from self.publish(None, *self.pick(
            [drop, self.publishing(name, tables)], [drop] if len(self.publications) > 1 else [],
            [self.publishing("p0", tables), f"{drop}; ALTER PUBLICATION p0 RENAME TO {name}"]))

    def change_options(self) -> Steps:
        alter, table = f"ALTER PUBLICATION {self.publication()} SET", self.table()
        on, off = (f"{alter} (publish_via_partition_root = {each})" for each in ("true", "false"))
        fewer = ", ".join(self.some(["insert", "update", "delete", "truncate"]))
        narrow, widen = (f"{alter} (publish = '{each}')"
                         for each in (fewer, "insert, update, delete, truncate"))
        yield from self.publish(table, *self.pick(
            [on], [off], [on, off], [off, on], [narrow], [widen],
            [narrow, self.write(table), widen]))

    # The subscription.

    def list_options(self) -> str:
        return self.pick("", "", " WITH (refresh = false)")

    def change_list(self) -> Steps:
        yield Step("alter", self.pick(
            f"SET PUBLICATION {', '.join(self.some(self.publications) or [self.publication()])}",
            f"ADD PUBLICATION {self.pick(*self.publications)}",
            f"DROP PUBLICATION {self.publication()}") + self.list_options())

    def change_list_and_back(self) -> Steps:
        names = ", ".join(self.subscription.names)
        yield from self.change_list()
        yield from self.writes()
        yield Step(self.pick("resume", "wait", "cut"))
        yield Step("alter", f"SET PUBLICATION {names}{self.list_options()}")

    def refresh(self) -> Steps:
        yield Step("alter", "REFRESH PUBLICATION")

    def copy_again(self) -> Steps:
        yield Step("alter", f"REFRESH PUBLICATION WITH (copy_again = '{self.table().name}')")

    def often_refresh(self) -> Steps:
        if self.maybe(0.6):
            yield from self.refresh()
