"""Enums behave as PostgreSQL's do while labels are added and renamed, and they move between the
two in dumps and in the change stream."""

from pathlib import Path
from random import Random
from typing import Any

import pytest
from driver.processes import run as run_program
from oracle import postgres_session
from outcomes import Statement, run

LABELS = ("", "a", "B", "it's", "x y", "NULL", "é", "{", *(f"l{n}" for n in range(24)))
SCHEMA = """
    CREATE SCHEMA "Odd one"; CREATE TYPE "Odd one"."a Mood" AS ENUM ('a', 'it''s', 'l0');
    CREATE TABLE t (id int PRIMARY KEY, m "Odd one"."a Mood" DEFAULT 'l0',
                    ms "Odd one"."a Mood"[] DEFAULT '{a,NULL}', CHECK (m <> 'a' OR id % 7 > 0));
    CREATE INDEX ON t (m DESC); CREATE INDEX ON t (ms) WHERE m > 'a';
    CREATE VIEW v AS SELECT id, ms FROM t WHERE m >= 'it''s'"""
MOOD = '"Odd one"."a Mood"'
STATEMENTS = (
    "ALTER TYPE {type} ADD VALUE {a}", "ALTER TYPE {type} ADD VALUE {a} BEFORE {b}",
    "ALTER TYPE {type} ADD VALUE IF NOT EXISTS {a} AFTER {b}",
    "ALTER TYPE {type} RENAME VALUE {a} TO {b}",
    "INSERT INTO t VALUES ({n}, {a}, ARRAY[{a}, {b}]::{type}[]) ON CONFLICT DO NOTHING",
    "INSERT INTO t (id) VALUES ({n}) ON CONFLICT (id) DO UPDATE SET m = {a} RETURNING *",
    "UPDATE t SET ms = ms || m WHERE m BETWEEN {a} AND {b} AND id % 2 = 0 AND cardinality(ms) < 4",
    "SELECT * FROM t WHERE m > <<{plain}>> ORDER BY m DESC, id LIMIT 5",
    "SELECT m, count(*), min(ms), rank() OVER (ORDER BY m) FROM t GROUP BY m ORDER BY m",
    "SELECT x.id, to_jsonb(y) FROM t x JOIN t y ON x.m = y.ms[2] ORDER BY x.id, y.id LIMIT 9",
    "SELECT id FROM t WHERE m IN ({a}, {b}) OR {a} = ANY (ms) ORDER BY ms, id",
    "SELECT enum_range({a}::{type}, NULL), max(m)::text, json_agg(m ORDER BY id) FROM t",
    "SELECT * FROM v ORDER BY id",
)


def random_statement(random: Random) -> Statement:
    a, b = ("'" + label.replace("'", "''") + "'" for label in random.choices(LABELS, k=2))
    return Statement.of(random.choice(STATEMENTS).format(
        type=MOOD, a=a, b=b, n=random.randrange(60), plain=random.choice(LABELS)), ordered=True)


def contents(session: Any) -> list[Any]:
    return [run(session, Statement(sql, ordered=True)).rows for sql in (
        "SELECT * FROM t ORDER BY m, id", f"SELECT enum_range(NULL::{MOOD})",
        "SELECT * FROM v ORDER BY id")]


def churn(session: Any, count: int) -> None:
    random = Random(2)
    for _ in range(count):
        run(session, random_statement(random))


@pytest.mark.parametrize("parallel", ["off", "on"])
def test_statements_give_what_postgresql_gives(standalone: Any, parallel: str) -> None:
    random = Random(parallel)
    with postgres_session() as postgres, standalone.connect() as baton:
        postgres.execute(SCHEMA)
        baton.execute(f"{SCHEMA}; SET debug_parallel_query = {parallel}")
        for _ in range(1500):
            statement = random_statement(random)
            expected, actual = run(postgres, statement), run(baton, statement)
            assert (actual.sqlstate, actual.tag, actual.rows) == (
                expected.sqlstate, expected.tag, expected.rows), (statement, actual.message)
        assert len(contents(baton)[0]) > 30


def test_a_prepared_statement_reads_the_newest_labels(standalone: Any) -> None:
    standalone.psql("CREATE TYPE mood AS ENUM ('a', 'b')")
    with standalone.connect() as session:
        session.pgconn.prepare(b"last", b"SELECT $1::mood = enum_last(NULL::mood)")
        for change, label in (("ADD VALUE 'c'", b"c"), ("RENAME VALUE 'c' TO 'd'", b"d")):
            standalone.psql(f"ALTER TYPE mood {change}")
            assert session.pgconn.exec_prepared(b"last", [label]).get_value(0, 0) == b"t"


def test_dumps_carry_them_there_and_back(start_cluster: Any, build: Path, tmp_path: Path) -> None:
    source = start_cluster(replicas=0)
    source.psql(f"""{SCHEMA}; CREATE ROLE keeper; ALTER TYPE {MOOD} OWNER TO keeper;
                    COMMENT ON TYPE {MOOD} IS 'How it''s going'""")
    with source.connect() as baton:
        churn(baton, 400)
        expected = contents(baton)
    source.run("pg_dump", "-Fd", "-f", tmp_path / "there")
    with postgres_session() as postgres:
        postgres.execute("CREATE ROLE keeper; CREATE ROLE baton SUPERUSER LOGIN")
        there = f"host={postgres.info.host} port={postgres.info.port} user=baton dbname=postgres"
        run_program(["pg_restore", "--exit-on-error", "-d", there, tmp_path / "there"])
        assert contents(postgres) == expected
        run_program([build / "baton", "dump", "-d", there, "-f", tmp_path / "back"])
    source.run(build / "baton", "dump", "-f", tmp_path / "own")
    for dump in ("back", "own"):
        target = start_cluster(replicas=0)
        target.run(build / "baton", "restore", "-f", tmp_path / dump)
        with target.connect() as baton:
            assert contents(baton) == expected
        assert target.rows("SELECT typowner::regrole::text, obj_description(oid, 'pg_type') "
                           "FROM pg_type WHERE typtype = 'e'") == [("keeper", "How it's going")]


def test_the_stream_has_each_label_as_it_was_at_the_change(cluster: Any) -> None:
    cluster.psql("CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE t (m mood, ms mood[]); "
                 "CREATE PUBLICATION p FOR TABLE t")
    cluster.psql("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    for statement in ("INSERT INTO t VALUES ('sad', '{sad}')",
                      "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'",
                      "ALTER TYPE mood ADD VALUE 'glad'",
                      "INSERT INTO t VALUES ('glad', '{blue}')"):
        cluster.psql(statement)
    cluster.wait_for_replicas()
    assert cluster.rows("SELECT m::text FROM t ORDER BY t.m", node=1) == [("blue",), ("glad",)]
    cluster.psql("DROP TYPE mood CASCADE")
    cluster.kill(0)
    messages = [data for data, in cluster.rows(
        "SELECT data FROM pg_logical_slot_get_binary_changes("
        "'s', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')")]
    assert [data[5:] for data in messages if data.startswith(b"Y")][:2] == [
        b"public\0mood\0", b"public\0_mood\0"]
    assert [data[8:] for data in messages if data.startswith(b"I")] == [
        b"t\0\0\0\3sadt\0\0\0\5{sad}", b"t\0\0\0\4gladt\0\0\0\6{blue}"]
