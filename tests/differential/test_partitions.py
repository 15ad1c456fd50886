"""Seeded histories of partitioned tables give PostgreSQL's results, and survive every dump."""

from collections.abc import Iterator
from pathlib import Path
from random import Random
from typing import Any

import pytest
from driver.cluster import Session
from oracle import postgres_session
from outcomes import Statement, run

KEYS = ["RANGE (a)", "RANGE (a, b)", "LIST (a)", "LIST (b)", "HASH (a)", "HASH (a, b)",
        "RANGE ((a + b))"]


@pytest.fixture
def postgres() -> Iterator[Session]:
    with postgres_session() as session:
        yield session


class History:
    def __init__(self, seed: int) -> None:
        self.random = Random(seed)
        self.keys = {"t": self.random.choice(KEYS)}
        self.names = ["t"]

    def value(self) -> str:
        return self.random.choice(["NULL", *map(str, range(-2, 12))])

    def bound(self, key: str) -> str:
        pick = self.random.choice
        if key.startswith("HASH"):
            modulus = pick([2, 4])
            return f"FOR VALUES WITH (MODULUS {modulus}, REMAINDER {pick(range(modulus))})"
        if self.random.random() < 0.2:
            return "DEFAULT"
        if key.startswith("LIST"):
            return f"FOR VALUES IN ({self.value()}, {self.value()}, {self.value()})"
        low = pick(range(-2, 10))
        ends = [pick([low] * 5 + ["MINVALUE"]), pick([low + 1, low + 2, low + 3, "MAXVALUE"])]
        if "," in key:
            ends = [f"{end}, {end if isinstance(end, str) else pick([3, 'MINVALUE', 'MAXVALUE'])}"
                    for end in ends]
        return f"FOR VALUES FROM ({ends[0]}) TO ({ends[1]})"

    def add_partition(self) -> list[str]:
        name, parent = f"p{len(self.names)}", self.random.choice(["t", *self.keys])
        self.names.append(name)
        split = ""
        if self.random.random() < 0.2:
            self.keys[name] = self.random.choice(KEYS)
            split = f"PARTITION BY {self.keys[name]}"
        bound = self.bound(self.keys[parent])
        if self.random.random() < 0.7:
            return [f"CREATE TABLE {name} PARTITION OF {parent} {bound} {split}"]
        return [f"CREATE TABLE {name} (n int NOT NULL, b int, a int) {split}",
                f"ALTER TABLE {parent} ATTACH PARTITION {name} {bound}"]

    def condition(self) -> str:
        pick = self.random.choice
        column = pick(["a", "a", "b", "a + b"])
        value = pick([self.value(), f"{self.value()} + 0", f"(SELECT {self.value()}::int)"])
        return pick([f"{column} {pick(['=', '=', '<', '<=', '>', '>=', '<>'])} {value}",
                     f"{column} IN ({value}, {self.value()})", f"{column} IS NULL",
                     f"{column} BETWEEN {value} AND {self.value()}"])

    def step(self, number: int) -> list[str]:
        pick = self.random.choice
        table = pick(["t"] * 8 + self.names[-3:])
        where = pick([self.condition(), f"{self.condition()} AND {self.condition()}",
                      f"{self.condition()} OR {self.condition()}", "true"])
        order = pick(["a, b", "a DESC, b DESC", "a NULLS FIRST", "b DESC", "a DESC"])
        inserts = [f"INSERT INTO {table} (a, b, n) VALUES ({self.value()}, {self.value()}, "
                   f"{number * 10 + i})" for i in range(6)]
        return pick([
            inserts, inserts, self.add_partition(),
            [f"SELECT tableoid::regclass::text, a, b, n FROM {table} WHERE {where}"],
            [f"SELECT ARRAY(SELECT n FROM {table} WHERE {where} ORDER BY {order}, n LIMIT 9)"],
            [f"SELECT count(*), sum(n), min(a), max(a) FROM {table} WHERE {where}"],
            [f"SELECT i, (SELECT count(*) FROM t WHERE a {pick(['=', '<'])} i AND b > 2) "
             "FROM generate_series(-3, 12) i"],
            [f"UPDATE {table} SET {pick('ab')} = {self.value()} WHERE {where} RETURNING a, b, n"],
            [pick([f"DELETE FROM {table} WHERE {self.condition()} AND n % 3 = 0 RETURNING n",
                   f"ALTER TABLE t DETACH PARTITION {pick(self.names)}",
                   f"CREATE INDEX ON {table} ({order})",
                   f"SET force_parallel_mode = {pick(['on', 'off'])}"])]])


@pytest.mark.parametrize("seed", range(4))
def test_histories_match(postgres: Session, standalone: Any, seed: int) -> None:
    with standalone.connect() as baton:
        for history in map(History, range(seed * 8, seed * 8 + 8)):
            script = ["DROP SCHEMA public CASCADE", "CREATE SCHEMA public",
                      f"CREATE TABLE t (a int, b int, n int NOT NULL) "
                      f"PARTITION BY {history.keys['t']}"]
            script += [sql for _ in range(8) for sql in history.add_partition()]
            script += [sql for number in range(90) for sql in history.step(number)]
            for at, sql in enumerate(script):
                if "force_parallel_mode" in sql:
                    baton.execute(sql.replace("force_parallel_mode", "debug_parallel_query"))
                    continue
                expected, actual = run(postgres, Statement(sql)), run(baton, Statement(sql))
                assert actual == expected, ";\n".join(script[:at + 1])


WATCHED = """
    CREATE TABLE known (n int PRIMARY KEY) PARTITION BY HASH (n);
    CREATE TABLE even PARTITION OF known FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE odd PARTITION OF known FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    INSERT INTO known SELECT generate_series(0, 999);
    ALTER TABLE t ADD FOREIGN KEY (n) REFERENCES known ON DELETE CASCADE ON UPDATE CASCADE;
    CREATE TABLE notes (name text, a int, b int, n int);
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO notes SELECT TG_NAME, * FROM changed; RETURN NULL; END $$;
    CREATE TRIGGER i AFTER INSERT ON t REFERENCING NEW TABLE AS changed EXECUTE FUNCTION note();
    CREATE TRIGGER u AFTER UPDATE ON t REFERENCING NEW TABLE AS changed EXECUTE FUNCTION note();
    CREATE TRIGGER o AFTER UPDATE ON t REFERENCING OLD TABLE AS changed EXECUTE FUNCTION note();
    CREATE TRIGGER d AFTER DELETE ON t REFERENCING OLD TABLE AS changed EXECUTE FUNCTION note();
    CREATE FUNCTION swap() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        SELECT NEW.b, NEW.a INTO NEW.a, NEW.b; RETURN NEW; END $$;
    CREATE TRIGGER swap BEFORE UPDATE OF a ON t FOR EACH ROW WHEN (NEW.n % 2 = 0)
        EXECUTE FUNCTION swap()"""


def watched_step(history: History, number: int) -> list[Statement]:
    pick = history.random.choice
    rows = "".join(f"{history.value()},{history.value()},{number * 10 + i}\n" for i in range(2))
    some = f"n % 11 = {number % 11}"
    steps = pick([history.step(number)] * 5 + [
        [f"DELETE FROM known WHERE {some} AND n < {number * 10}"],
        [f"UPDATE known SET n = n + 1000 WHERE {some} AND n < {number * 10}"],
        [f"UPDATE t SET a = {history.value()} WHERE {some} RETURNING *"],
        [f"CREATE PUBLICATION p FOR TABLE {', '.join(history.random.sample(history.names, 2))} "
         f"WITH (publish_via_partition_root = {pick(['on', 'off'])})",
         "SELECT DISTINCT tablename FROM pg_publication_tables", "DROP PUBLICATION IF EXISTS p"]])
    return [Statement("COPY t FROM STDIN (FORMAT csv, NULL 'NULL')", copied=rows),
            *map(Statement, steps), Statement("DELETE FROM notes RETURNING *")]


@pytest.mark.parametrize("seed", range(2))
def test_histories_with_keys_triggers_and_publications_match(
        postgres: Session, standalone: Any, seed: int) -> None:
    noted = 0
    with standalone.connect() as baton:
        for history in map(History, range(seed * 6, seed * 6 + 6)):
            start = ("DROP SCHEMA public CASCADE; CREATE SCHEMA public; CREATE TABLE t "
                     f"(a int, b int, n int NOT NULL) PARTITION BY {history.keys['t']}; {WATCHED}")
            for session in (postgres, baton):
                session.execute(start)
            script = [Statement(sql) for _ in range(8) for sql in history.add_partition()]
            script += [each for number in range(60) for each in watched_step(history, number)
                       if "force_parallel_mode" not in each.sql]
            for at, statement in enumerate(script):
                expected, actual = run(postgres, statement), run(baton, statement)
                assert actual == expected, ";\n".join([start, *(s.sql for s in script[:at + 1])])
                noted += len(actual.rows) * ("notes" in statement.sql)
    assert noted > 100


SCHEMA = """
    CREATE TABLE account (id int PRIMARY KEY) PARTITION BY HASH (id);
    CREATE TABLE even PARTITION OF account FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE odd PARTITION OF account FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    CREATE TABLE entry (id serial, at date, account int REFERENCES account, cents int
                        CHECK (cents > 0), UNIQUE (id, at)) PARTITION BY RANGE (at);
    CREATE INDEX ON entry (account);
    CREATE TABLE january PARTITION OF entry FOR VALUES FROM ('2026-01-01') TO ('2026-02-01');
    CREATE TABLE other PARTITION OF entry DEFAULT PARTITION BY LIST (id);
    CREATE TABLE rest PARTITION OF other DEFAULT; CREATE INDEX own ON rest (cents);
    INSERT INTO account SELECT generate_series(1, 50);
    INSERT INTO entry (at, account, cents)
        SELECT date '2026-01-01' + i, i, i FROM generate_series(1, 50) i;
    ALTER TABLE entry ADD CONSTRAINT small CHECK (cents < 9) NOT VALID;
    CREATE MATERIALIZED VIEW z_total AS SELECT sum(cents) FROM entry;
    CREATE VIEW shown AS TABLE z_total; CREATE MATERIALIZED VIEW a_total AS TABLE shown;
    CREATE UNIQUE INDEX ON a_total (sum); COMMENT ON MATERIALIZED VIEW a_total IS 'all';
    CREATE MATERIALIZED VIEW later AS SELECT 1 AS one WITH NO DATA"""
FACTS = [
    "SELECT tableoid::regclass::text, * FROM entry ORDER BY id", "TABLE a_total",
    "SELECT tableoid::regclass::text, * FROM account ORDER BY id",
    "SELECT relname, relkind::text, relispopulated, pg_get_expr(relpartbound, c.oid), "
    "inhparent::regclass::text, obj_description(c.oid, 'pg_class'), indisvalid FROM pg_class c "
    "LEFT JOIN pg_inherits ON inhrelid = c.oid LEFT JOIN pg_index ON indexrelid = c.oid "
    "WHERE relnamespace = 'public'::regnamespace ORDER BY 1",
    "SELECT conrelid::regclass::text, conname, convalidated FROM pg_constraint WHERE "
    "connamespace = 'public'::regnamespace AND confrelid::regclass::text NOT IN ('even', 'odd') "
    "ORDER BY 1, 2"]


def test_every_dump_carries_partitions_and_materialized_views(
        postgres: Session, standalone: Any, tmp_path: Path) -> None:
    other = f"host={postgres.info.host} port={postgres.info.port} user=oracle dbname=postgres"
    postgres.execute(SCHEMA)
    expected = [postgres.execute(sql).fetchall() for sql in FACTS]
    for number, source in enumerate([["-d", other], []]):
        folder, script = tmp_path / f"dump{number}", tmp_path / f"dump{number}.sql"
        standalone.run(standalone.program, "dump", *source, "-f", folder)
        standalone.run("pg_dump", *source, "--no-owner", "--no-acl", "-f", script)
        for restore in ([standalone.program, "restore", "-f", folder],
                        ["psql", "-v", "ON_ERROR_STOP=1", "-f", script]):
            standalone.psql("DROP TABLE IF EXISTS account, entry CASCADE; "
                            "DROP MATERIALIZED VIEW IF EXISTS later")
            standalone.run(*restore)
            assert [standalone.rows(sql) for sql in FACTS] == expected, restore
    for command in (r"\d entry", r"\d other", r"\d rest", r"\d a_total", r"\dPn"):
        shown = [standalone.run("psql", "-XA", *source, "-c", command)
                 for source in (["-d", other], [])]
        assert shown[0].replace("oracle", "baton") == shown[1]
