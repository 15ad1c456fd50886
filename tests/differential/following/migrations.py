"""Histories of ordinary migrations, made as docs/subscriptions.md says. It must never stop."""

from collections.abc import Sequence

from .drawing import LABELS, TYPES, Drawing, Move, Steps
from .shapes import Table
from .steps import Step


class Migrations(Drawing):
    check = Step("flows")

    def moves(self, only: str) -> Sequence[Move]:
        return [self.add_column, self.add_column, self.drop_column, self.rename_column,
                self.widen_column, self.add_label, self.tune, self.add_partition,
                self.add_partition, self.add_table, self.rename_table, self.take_out,
                self.rename_label, self.retire_partition, self.add_publication, self.refresh,
                self.tune, self.think_again, self.add_loaded_partition]

    def beginning(self) -> Steps:
        yield from super().beginning()
        yield self.check

    def here_first(self, table: Table | None, sql: str) -> Steps:
        yield from self.writes(table)
        yield Step("ahead", sql)
        yield from self.writes(table)

    def once_caught_up(self, table: Table, sql: str, refreshes: bool = False) -> Steps:
        yield from self.writes(table)
        yield self.check
        yield Step("ahead", sql)
        if refreshes:
            yield from self.refresh()
        if self.is_from_postgres:
            yield self.check
        yield from self.fall_behind()
        yield from self.writes(table)

    def add_column(self) -> Steps:
        table, kind = self.root(), self.pick(*TYPES)
        filling = self.pick("", f" DEFAULT {self.value(kind)}")
        yield from self.here_first(
            table, f"ALTER TABLE {table.name} ADD c{10 + next(self.numbers)} {kind}{filling}")

    def drop_column(self) -> Steps:
        table = self.root()
        sql = f"ALTER TABLE {table.name} DROP {self.pick(*table.others())}"
        if self.maybe(0.5):
            yield from self.once_caught_up(table, sql)
        else:
            yield Step("there", sql)
            yield from self.writes(table)
            yield self.check
            yield Step("here", sql)

    def rename_column(self) -> Steps:
        table = self.root()
        old, new = self.pick(*table.others()), f"c{10 + next(self.numbers)}"
        yield from self.once_caught_up(table, f"ALTER TABLE {table.name} RENAME {old} TO {new}")

    def widen_column(self) -> Steps:
        table = self.root()
        wider = {"character varying(20)": "character varying(40)", "numeric(8,2)": "numeric(12,2)"}
        column = self.pick(*(each for each in table.plain() if table.types[each] in wider))
        yield from self.here_first(
            table, f"ALTER TABLE {table.name} ALTER {column} TYPE {wider[table.types[column]]}")

    def add_label(self) -> Steps:
        label = self.pick(*(each for each in LABELS if each not in self.labels))
        yield from self.here_first(None, f"ALTER TYPE a.mood ADD VALUE '{label}'")

    def rename_label(self) -> Steps:
        new = self.pick(*(each for each in LABELS if each not in self.labels))
        yield from self.once_caught_up(
            self.table(), f"ALTER TYPE a.mood RENAME VALUE '{self.pick(*self.labels)}' TO '{new}'")

    def retire_partition(self) -> Steps:
        parent = self.table(lambda table: table.parts)
        name = self.pick(*parent.parts).name
        yield from self.once_caught_up(parent, self.pick(
            f"DROP TABLE {name}", f"ALTER TABLE {parent.name} DETACH PARTITION {name}"),
            refreshes=True)  # A detached partition may be published itself, with its rows.

    def tune(self) -> Steps:
        table = self.root()
        column, alter = self.pick(*table.plain()), f"ALTER TABLE {table.name}"
        yield Step(self.pick("there", "here", "both"), self.pick(
            f"CREATE INDEX ON {table.name} (u)", f"{alter} ADD CHECK (u > 0)",
            f"{alter} ALTER {column} SET DEFAULT {self.value(table.types[column])}",
            f"COMMENT ON TABLE {table.name} IS 'tuned'", f"GRANT SELECT ON {table.name} TO PUBLIC",
            f"ANALYZE {table.name}", f"VACUUM FREEZE {table.name}",
            f"{alter} ALTER {column} SET STATISTICS 50", f"{alter} ALTER {column} DROP NOT NULL",
            f"GRANT SELECT ({column}) ON {table.name} TO PUBLIC"))

    def think_again(self) -> Steps:
        table = self.root()
        undone = self.pick(f"ALTER TABLE {table.name} DROP {self.pick(*table.others())}",
                           f"TRUNCATE {self.pick(*table.family()).name}", "DROP PUBLICATION p1")
        yield Step("there", f"SAVEPOINT s; {undone}; ROLLBACK TO s; RELEASE s; {self.write(table)}")

    def add_partition(self) -> Steps:
        parent = self.table(lambda table: table.is_partitioned)
        yield from self.writes(parent)
        if any(part.bound == "DEFAULT" for part in parent.parts):
            yield self.check  # Or the default partition here may still have rows of that range.
        yield Step("ahead", self.partition(parent))
        if not all(self.publisher.values("SELECT pubviaroot FROM pg_publication")):
            yield from self.refresh()
        yield from self.writes(parent)

    def add_loaded_partition(self) -> Steps:
        if not all(self.publisher.values("SELECT pubviaroot FROM pg_publication")):
            return
        parent = self.table(lambda table: table.is_partitioned)
        name, (bound, ids) = self.new_table_name(), self.free_range(parent)
        if any(part.bound == "DEFAULT" for part in parent.parts):
            yield self.check
        yield Step("ahead", f"CREATE TABLE {name} PARTITION OF {parent.name} {bound}; "
                            + self.insert(parent, ids))
        yield from self.writes(parent)

    def add_table(self) -> Steps:
        name = f"a.t{10 + next(self.numbers)}"
        yield Step("ahead", self.making(name, is_partitioned=False))
        self.look()
        yield Step("there", self.insert(self.tables[name]))
        yield Step("there", f"ALTER PUBLICATION p1 ADD TABLE {name}")
        yield from self.refresh()

    def rename_table(self) -> Steps:
        table = self.table()
        yield from self.once_caught_up(
            table, f"ALTER TABLE {table.name} RENAME TO t{10 + next(self.numbers)}")

    def take_out(self) -> Steps:
        table = self.tables[self.pick(*self.publications["p1"])]
        yield from self.writes(table)
        yield Step("there", f"ALTER PUBLICATION p1 DROP TABLE {table.name}")
        yield from self.refresh()

    def add_publication(self) -> Steps:
        table, name = f"a.t{10 + next(self.numbers)}", self.unused("p", self.publications)
        yield Step("ahead", self.making(table, is_partitioned=False))
        yield Step("there", f"CREATE PUBLICATION {name} FOR TABLE {table}")
        yield self.check
        yield Step("alter", f"ADD PUBLICATION {name}")

    def refresh(self) -> Steps:
        yield Step("alter", "REFRESH PUBLICATION")
