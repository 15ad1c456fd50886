"""Random schema changes beside a load, with a consumer that moves from node to node."""

import contextlib
import itertools
import json
import random
import threading
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

import psycopg
from driver import data
from driver.clients import connected_client
from driver.cluster import Cluster, Session, value_of
from driver.processes import RunError

SHAPES = "CREATE TABLE shapes (id bigserial PRIMARY KEY, relation oid, shape text)"
COLUMNS = """SELECT attnum, attname::text, atttypid::int8 FROM pg_attribute
             WHERE attrelid = {} AND attnum > 0 AND NOT attisdropped ORDER BY attnum"""
TABLES = "SELECT oid::int8, relname::text FROM pg_class WHERE relkind = 'r' AND oid >= 16384"
LOADED = ("accounts", "transfers", "holds")
NEW_COLUMNS = (("int", None), ("int", "7"), ("text", "none"), ("numeric(8,2)", "1.50"))
MOST_SPARES = 3  # Columns in a table, or tables, that the load knows nothing of.
MOST_COMMITS_PER_CONNECTION = 200_000
PATIENCE_SECONDS = 600


def note_shape(session: Session, oid: int, filler: str | None = None) -> None:
    """For clients/mirror.h. `filler` is what a column that was just added holds in older rows."""
    shape = {"columns": session.execute(COLUMNS.format(oid)).fetchall(), "filler": filler}
    session.execute("INSERT INTO shapes (relation, shape) VALUES (%s, %s)",
                    [oid, json.dumps(shape)])


class SchemaChanger:
    """It keeps no state, so it does not matter whether a change that was cut off took effect."""

    def __init__(self, seed: int):
        self.chance = random.Random(seed)
        self.names = (f"spare_{number}" for number in itertools.count())
        self.done: Counter[str] = Counter()

    def change(self, session: Session) -> None:
        tables = [(oid, name) for oid, name in session.execute(TABLES).fetchall()
                  if name in LOADED or name.startswith("spare_")]
        oid, table = self.chance.choice(tables)
        if self.chance.random() < 0.1:
            session.execute("DROP INDEX IF EXISTS spare_index")
            session.execute(f"CREATE INDEX CONCURRENTLY spare_index ON {table} ((id % 97))")
            self.done["CREATE INDEX CONCURRENTLY"] += 1
            return
        spares = [name for _, name, _ in session.execute(COLUMNS.format(oid)).fetchall()
                  if name.startswith("spare_")]
        kind, sql, filler = self.chance.choice(self.choices(table, spares, len(tables)))
        with session.transaction(force_rollback=self.chance.random() < 0.15):
            session.execute(f"LOCK TABLE {table}")
            self.write(session, table)
            session.execute(sql)
            if kind == "CREATE TABLE":
                table = sql.split()[2]
                oid = value_of(session, f"SELECT '{table}'::regclass::oid::int8")
            note_shape(session, oid, filler)
            if kind not in ("DROP TABLE", "RENAME TABLE"):
                self.write(session, table)
        self.done[kind] += 1

    def write(self, session: Session, table: str) -> None:
        if table not in LOADED:
            session.execute(f"INSERT INTO {table} SELECT coalesce(max(id), 0) + 1 FROM {table}")
        session.execute(f"UPDATE {table} SET id = id WHERE id = (SELECT max(id) FROM {table})")

    def choices(self, table: str, spares: list[str],
                tables: int) -> list[tuple[str, str, str | None]]:
        name, alter = next(self.names), f"ALTER TABLE {table}"
        identity = self.chance.choice(["FULL", "DEFAULT"])
        plain = {"REPLICA IDENTITY": f"{alter} REPLICA IDENTITY {identity}",
                 "CONSTRAINT": f"{alter} DROP CONSTRAINT IF EXISTS spare, "
                               "ADD CONSTRAINT spare CHECK (id > 0) NOT VALID"}
        if tables < len(LOADED) + MOST_SPARES:
            plain["CREATE TABLE"] = f"CREATE TABLE {name} (id int PRIMARY KEY)"
        if table not in LOADED:
            plain |= {"TRUNCATE": f"TRUNCATE {table}", "DROP TABLE": f"DROP TABLE {table}",
                      "RENAME TABLE": f"{alter} RENAME TO {name}"}
        if spares:
            column = self.chance.choice(spares)
            plain |= {"DROP COLUMN": f"{alter} DROP COLUMN {column}",
                      "RENAME COLUMN": f"{alter} RENAME COLUMN {column} TO {name}",
                      "SET DEFAULT": f"{alter} ALTER COLUMN {column} SET DEFAULT '3'"}
            if table != "transfers":  # It grows, and a rewrite stops its writers.
                plain["TYPE"] = f"{alter} ALTER {column} DROP DEFAULT, ALTER {column} TYPE varchar"
        choices: list[tuple[str, str, str | None]] = [(*each, None) for each in plain.items()]
        if len(spares) < MOST_SPARES:
            for type_, filler in self.chance.sample(NEW_COLUMNS, 2):
                default = f"DEFAULT '{filler}'" if filler else ""
                choices.append(("ADD COLUMN", f"{alter} ADD {name} {type_} {default}", filler))
        return choices


class Stress:
    """`locate` gives the nodes that are up, in their present roles, or raises RunError."""

    def __init__(self, locate: Callable[[], Cluster], build: Path, seed: int):
        self.locate = locate
        self.changer = SchemaChanger(seed)
        self.chance = random.Random(seed)
        self.consumed: dict[str, Any] = {"position": 0, "commits": 0}  # The mirror's last answer.
        self.failure: BaseException | None = None
        self.stopping = threading.Event()
        cluster = locate()
        with cluster.connect(cluster.primary) as session:
            session.execute(SHAPES)
            session.execute("CREATE PUBLICATION everything FOR ALL TABLES")
        self.stack = contextlib.ExitStack()
        self.mirror = self.stack.enter_context(connected_client(build / "night_mirror", cluster, {
            "slot": "mirror", "publication": "everything", "node": cluster.primary.conninfo,
            "slot_node": cluster.nodes[-1].conninfo}))
        self.consumer = threading.Thread(target=self.keep_consuming, daemon=True)
        self.consumer.start()

    def __enter__(self) -> "Stress":
        return self

    def __exit__(self, *_: object) -> None:
        self.stop_consuming()
        self.stack.close()

    def ask(self, **order: str) -> dict[str, Any]:
        self.mirror.tell(json.dumps(order))
        return self.mirror.answer()

    def keep_consuming(self) -> None:
        while not self.stopping.is_set() and not self.failure:
            with contextlib.suppress(RunError):  # There is no primary just now.
                self.consume(self.chance.choice(self.locate().nodes).conninfo)
            time.sleep(0.02)

    def consume(self, node: str) -> None:
        """Leaves after a while, so that every node serves the slot."""
        commits = self.consumed["commits"]
        leave_after = commits + min(commits // 2 + 200, MOST_COMMITS_PER_CONNECTION)
        try:
            while not self.stopping.is_set() and self.consumed["commits"] < leave_after:
                self.consumed = self.ask(consume=node)
                if self.consumed["left"]:
                    return
        except RunError as error:
            self.failure = error

    def stop_consuming(self) -> None:
        self.stopping.set()
        self.consumer.join()

    def change_schema(self, times: int, pause: Callable[[], object]) -> None:
        """Goes on across a failover."""
        wanted = self.changer.done.total() + times
        while self.changer.done.total() < wanted:
            with contextlib.suppress(RunError, psycopg.OperationalError,
                                     psycopg.errors.ReadOnlySqlTransaction):
                cluster = self.locate()
                with cluster.connect(cluster.primary) as session:
                    while self.changer.done.total() < wanted and not self.failure:
                        self.changer.change(session)
                        pause()
            if self.failure:
                raise self.failure

    def finish(self) -> list[str]:
        """Call once the load has stopped. Returns how the nodes differ from the mirror."""
        cluster = self.locate()
        with cluster.connect(cluster.primary) as session:
            before = data.log_position(cluster, cluster.primary)
            note_shape(session, value_of(session, "SELECT 'shapes'::regclass::oid::int8"))
        deadline = time.monotonic() + PATIENCE_SECONDS
        while self.consumed["position"] <= before:
            if self.failure or time.monotonic() > deadline:
                raise self.failure or RunError("the consumer never caught up")
            time.sleep(0.02)
        self.stop_consuming()
        data.wait_for_replicas(cluster)
        return [f"{node}: {each}" for node in cluster.nodes
                for each in self.ask(compare=node.conninfo)["differences"]]
