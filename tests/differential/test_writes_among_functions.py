"""Seeded writes through partitions, cascades, triggers and functions have PostgreSQL's effects.

Every function notes how many rows it sees, so a batch that shows gives other notes. For a longer
run, set BATON_WRITE_SEEDS to a range such as 100-400.
"""

import os
from collections.abc import Iterator
from random import Random
from typing import Any

import pytest
from driver.cluster import Session
from oracle import postgres_session
from outcomes import Statement, run

SEEDS = range(*map(int, os.environ.get("BATON_WRITE_SEEDS", "0-4").split("-")))
TABLES = ["top", "middle", "bottom"]
# Each table is read in the order of its IDs on both servers, so the notes have one order.
START = """
    DROP SCHEMA public CASCADE; CREATE SCHEMA public;
    CREATE TABLE notes (n serial, what text, seen bigint[]);
    CREATE FUNCTION note(what text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO notes (what, seen) SELECT what, ARRAY[(SELECT sum(id + v) FROM top),
            (SELECT sum(up + v) FROM middle), (SELECT sum(up + v) FROM bottom)];
        RETURN 1; END $$;
    CREATE FUNCTION hidden(text) RETURNS int STABLE LANGUAGE plpgsql AS
        'BEGIN RETURN note($1); END';
    CREATE DOMAIN noted AS int CHECK (note(VALUE::text) = 1);
    CREATE FUNCTION watch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        PERFORM note(concat_ws(' ', TG_NAME, TG_OP, OLD.id, NEW.id, pg_trigger_depth()));
        -- A deferred trigger could fire itself for ever, at one depth.
        IF TG_NARGS > 0 AND pg_trigger_depth() < 3 AND currval('notes_n_seq') < 3000 THEN
            EXECUTE TG_ARGV[0] USING coalesce(OLD.id, NEW.id);
        END IF;
        IF TG_OP = 'DELETE' THEN RETURN OLD; END IF;
        RETURN NEW; END $$"""
ORPHANS = """SELECT id FROM middle WHERE up NOT IN (SELECT id FROM top) AND up IS NOT NULL UNION ALL
             SELECT id FROM bottom WHERE up NOT IN (SELECT id FROM middle) AND up IS NOT NULL"""


class Scenario:
    """A chain of three tables, and one statement over it."""

    def __init__(self, seed: int) -> None:
        self.random = Random(seed)
        self.rows = self.random.choice([3, 3, 63, 70, 530])

    def table(self, name: str, parent: str | None) -> Iterator[str]:
        pick = self.random.choice
        actions = ["CASCADE"] * 4 + ["SET NULL", "NO ACTION"]
        key = (f"REFERENCES {parent} ON DELETE {pick(actions)} ON UPDATE {pick(actions)} "
               f"{pick(['', '', 'INITIALLY DEFERRED'])}" if parent else "")
        is_split = self.random.random() < 0.5
        yield (f"CREATE TABLE {name} (id int PRIMARY KEY, up int {key}, v int, "
               f"UNIQUE (v, id) {pick(['', '', 'DEFERRABLE'])})"
               + " PARTITION BY RANGE (id)" * is_split)
        if is_split:
            yield f"CREATE TABLE {name}_1 PARTITION OF {name} FOR VALUES FROM (0) TO (3)"
            yield f"CREATE TABLE {name}_2 PARTITION OF {name} DEFAULT"
        if self.random.random() < 0.5:
            yield f"CREATE INDEX ON {name} (up)"
        up = pick(["g", "g", "(g + 1) / 2", "nullif(g, 2)", f"{self.rows} + 1 - g"])
        yield (f"INSERT INTO {name} SELECT g, {up}, g * 7919 % 1009 "
               f"FROM generate_series(1, {self.rows}) g")

    def trigger(self, number: int, work: str = "") -> str:
        pick = self.random.choice
        event = pick(["INSERT", "UPDATE", "DELETE", "INSERT OR UPDATE OR DELETE"])
        kind, time, scope = pick([
            ("", "BEFORE", "FOR EACH ROW"), ("", "AFTER", "FOR EACH ROW"),
            ("", "AFTER", "FOR EACH ROW WHEN (note('when') = 1)"),
            ("CONSTRAINT", "AFTER", "INITIALLY DEFERRED FOR EACH ROW")])
        return (f'CREATE {kind} TRIGGER "{pick("Aa")}{number}" {time} {event} ON {pick(TABLES)} '
                f"{scope} EXECUTE FUNCTION watch({work})")

    def meddling_trigger(self, number: int) -> str:
        pick = self.random.choice
        table, which = pick(TABLES), pick(["$1", "$1 + 1", "$1 - 1", "$1 + 1000"])
        return self.trigger(number, "'{}'".format(pick([
            f"DELETE FROM {table} WHERE id = {which}",
            f"UPDATE {table} SET {pick(['v = v + 1', 'up = $1', 'id = id + 3000'])} "
            f"WHERE id = {which}",
            f"INSERT INTO {table} VALUES ({which}, $1, 0) ON CONFLICT (id) DO NOTHING"])))

    def change(self) -> str:
        pick = self.random.choice
        table = pick(["top", "top", "middle"])
        one = pick(["1", "1", "<<1>>", "note(id::text)", "hidden(id::text)",
                    "least(id::noted, 1)"])
        returning = pick(["", "", "RETURNING id, note('returning')"])
        new = f"SELECT id + 1000, id, {one} FROM generate_series(1, {self.rows}) id"
        gone = f"WITH gone AS (DELETE FROM {table} RETURNING *)"
        return pick([
            f"INSERT INTO {table} {new} {returning}",
            f"DELETE FROM {table} WHERE {one} = 1 {returning}",
            f"UPDATE {table} SET v = v + {one} {returning}",
            f"UPDATE {table} SET id = id + 1000 * {one} WHERE id >= 3 {returning}",
            f"MERGE INTO {table} USING (VALUES (2), (3), (2000)) s (wanted) ON id = wanted "
            f"WHEN MATCHED AND id = 2 THEN DELETE WHEN MATCHED THEN UPDATE SET v = {one} "
            "WHEN NOT MATCHED THEN INSERT VALUES (wanted, 1, 1)",
            f"DO $$ DECLARE r record; BEGIN FOR r IN SELECT id, note('loop') FROM {table} LOOP "
            f"DELETE FROM {table} WHERE id = r.id; {pick(['NULL', 'COMMIT', 'ROLLBACK'])}; "
            "EXIT WHEN r.id = 3; END LOOP; END $$",
            f"{gone} INSERT INTO {table} SELECT id, up, v + {one} - 1 FROM gone {returning}",
            f"{gone} INSERT INTO {table} TABLE gone ON CONFLICT (id) DO NOTHING {returning}",
            f"{gone} INSERT INTO bottom SELECT id + 1000, NULL, {one} FROM gone {returning}",
            f"INSERT INTO {table} TABLE {table} "
            f"ON CONFLICT (id) DO UPDATE SET v = {one.replace('(id', '(excluded.id')} {returning}"])

    def tables(self) -> list[str]:
        return [sql for name, parent in zip(TABLES, [None, *TABLES])
                for sql in self.table(name, parent)]

    def script(self) -> list[Statement]:
        steps = [*self.tables(), *map(self.trigger, range(self.random.randrange(5)))]
        return [*map(Statement, steps), Statement.of(self.change()),
                *(Statement(f"TABLE {name}") for name in TABLES),
                Statement("SELECT what, seen FROM notes ORDER BY n", ordered=True)]


def compare(postgres: Session, baton: Session, script: list[Statement]) -> None:
    for session in (postgres, baton):
        session.execute(START)
    for at, statement in enumerate(script):
        expected, actual = run(postgres, statement), run(baton, statement)
        first = [pair for pair in zip(actual.rows, expected.rows) if pair[0] != pair[1]][:2]
        assert actual == expected, ";\n".join([*(each.sql for each in script[:at + 1]), str(first)])


@pytest.mark.parametrize("seed", SEEDS)
def test_writes_have_the_same_effects_in_the_same_order(standalone: Any, seed: int) -> None:
    with postgres_session() as postgres, standalone.connect() as baton:
        for number in range(seed * 15, seed * 15 + 15):
            compare(postgres, baton, Scenario(number).script())
            standalone.run(standalone.program, "check")


@pytest.mark.parametrize("seed", SEEDS)
def test_triggers_that_change_other_rows_leave_keys_and_indexes_sound(
        standalone: Any, seed: int) -> None:
    with standalone.connect() as baton:
        for scenario in map(Scenario, range(seed * 15, seed * 15 + 15)):
            steps = [*scenario.tables(), *map(scenario.meddling_trigger, range(3))]
            for sql in [START, *steps]:
                baton.execute(sql)
            for _ in range(3):
                steps.append(scenario.change())
                outcome = run(baton, Statement.of(steps[-1]))
                assert outcome.sqlstate in ("", "21000", "23503", "23505", "27000"), steps
                assert baton.execute(ORPHANS).fetchall() == [], ";\n".join(steps)
            standalone.run(standalone.program, "check")
