"""Each of a partition's equal indexes comes back as a part of the index that had it, or of none."""

from pathlib import Path
from random import Random
from typing import Any

import psycopg
import pytest
from driver.cluster import Session
from oracle import PROGRAMS, postgres_session
from test_dumping_postgresql import conninfo

PARTS = "SELECT inhrelid::regclass::text, inhparent::regclass::text FROM pg_inherits ORDER BY 1"
TREES = 25


def make_trees(session: Session, seed: int) -> None:
    """Equal indexes of every kind are made on three levels, before and after their attachments."""
    chance = Random(seed)
    session.execute("CREATE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1'")
    for tree in range(TREES):
        top, middle, leaf = (f"{level}{tree}" for level in ["top", "middle", "leaf"])
        for table in top, middle, leaf:
            session.execute(f"CREATE TABLE {table} (k int NOT NULL) "
                            + ("" if table == leaf else "PARTITION BY LIST (k)"))
        session.execute(f"INSERT INTO {leaf} VALUES (1)")
        steps = [f"ALTER TABLE {top} ATTACH PARTITION {middle} DEFAULT",
                 f"ALTER TABLE {middle} ATTACH PARTITION {leaf} DEFAULT"]
        for _ in range(6):
            steps.append(chance.choice([
                "CREATE UNIQUE INDEX {0} ON {1} (k)",
                "ALTER TABLE {1} ADD CONSTRAINT {0} UNIQUE (k)",
                "ALTER TABLE {1} ADD CONSTRAINT {0} PRIMARY KEY (k)",
                "CREATE INDEX {0} ON {1} " + ("(f(k))" if tree % 3 == 0 else "(k)"),
            ]).format(f"i{chance.getrandbits(40)}", chance.choice([top, middle, leaf])))
        chance.shuffle(steps)
        for step in steps:
            try:
                session.execute(step)
            except psycopg.errors.InvalidTableDefinition:
                pass  # It would give a table a second primary key.


@pytest.mark.parametrize("seed", [1, 2])
def test_twins_keep_their_parents(standalone: Any, start_cluster: Any, tmp_path: Path,
                                  seed: int) -> None:
    with standalone.connect() as session:
        make_trees(session, seed)
    restored, scripted = start_cluster(replicas=0), start_cluster(replicas=0)
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    restored.run(restored.program, "restore", "-f", tmp_path / "dump")
    assert restored.rows(PARTS) == standalone.rows(PARTS)
    standalone.run(PROGRAMS / "pg_dump", "-f", tmp_path / "script")
    scripted.run("psql", "-v", "ON_ERROR_STOP=1", "-f", tmp_path / "script")
    assert scripted.rows(PARTS) == standalone.rows(PARTS)


def test_twins_keep_their_parents_from_postgresql_and_back(standalone: Any, tmp_path: Path) -> None:
    with postgres_session() as source, postgres_session() as back:
        make_trees(source, 3)
        parts = source.execute(PARTS).fetchall()
        standalone.run(standalone.program, "dump", "-d", conninfo(source), "-f", tmp_path / "in")
        standalone.run(standalone.program, "restore", "-f", tmp_path / "in")
        assert standalone.rows(PARTS) == parts
        standalone.run(standalone.program, "dump", "-f", tmp_path / "out")
        standalone.run(standalone.program, "restore", "-d", conninfo(back), "-f", tmp_path / "out")
        assert back.execute(PARTS).fetchall() == parts


@pytest.mark.parametrize("whole, part", [
    ("UNIQUE (k)", "UNIQUE (k) DEFERRABLE"),
    ("PRIMARY KEY (k)", "PRIMARY KEY (k) DEFERRABLE"),
    ("UNIQUE (k) DEFERRABLE", "UNIQUE (k) DEFERRABLE INITIALLY DEFERRED")])
def test_a_part_that_postgresql_checks_later_than_its_whole_must_be_named(
        standalone: Any, baton: Any, tmp_path: Path, whole: str, part: str) -> None:
    with postgres_session() as source:
        source.execute(f"""
            CREATE TABLE top (k int NOT NULL, {whole}) PARTITION BY LIST (k);
            CREATE TABLE alike PARTITION OF top FOR VALUES IN (1);
            CREATE TABLE leaf (k int NOT NULL, CONSTRAINT late {part});
            ALTER TABLE top ATTACH PARTITION leaf DEFAULT""")
        dump = ["dump", "-d", conninfo(source), "-f"]
        refused = baton(*dump, tmp_path / "dump")
        assert refused.returncode == 1
        assert [line for line in refused.stderr.splitlines() if line.startswith("  ")] == [
            "  constraint late on public.leaf"]
        standalone.run(standalone.program, *dump, tmp_path / "alone", "-t", "leaf")
        assert part in (tmp_path / "alone/manifest.json").read_text()
        standalone.run(standalone.program, *dump, tmp_path / "dump",
                       "--leave-out", "constraint late on public.leaf")
    standalone.run(standalone.program, "restore", "-f", tmp_path / "dump")
    assert standalone.rows("SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE "
                           "conrelid = 'leaf'::regclass AND contype <> 'n'") == [(whole,)]
