"""What a dump of PostgreSQL passes, a restore brings back. The rest it lists, or fails on."""

import os
from pathlib import Path
from typing import Any

import psycopg
import pytest
from oracle import postgres_session
from test_dumping_postgresql import conninfo

LISTED = {
    "policies": ("""
        CREATE TABLE doc (body text);
        CREATE POLICY hide ON doc AS RESTRICTIVE USING (NOT to_tsvector('simple', body) @@ 'x');
        CREATE POLICY edit ON doc FOR UPDATE USING (body::xml IS DOCUMENT)""",
                 ["policy edit on public.doc", "policy hide on public.doc"]),
    "overloads": ("""
        CREATE FUNCTION f(box) RETURNS int LANGUAGE sql AS 'SELECT 1';
        CREATE FUNCTION f(xml) RETURNS int LANGUAGE sql AS 'SELECT 1'""",
                  ["function public.f(box)", "function public.f(xml)"]),
    "collations": ("""
        CREATE TYPE person AS (surname text COLLATE "C.utf8");
        CREATE DOMAIN surname AS text COLLATE "C.utf8" """,
                   ["collation of public.person.surname", "collation of public.surname"]),
    "a language": ("REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC",
                   ["privileges on language plpgsql"]),
    "a body": ("""
        CREATE FUNCTION words(text) RETURNS int IMMUTABLE LANGUAGE sql
            AS $$SELECT length(to_tsvector('simple', $1))$$;
        CREATE TABLE t AS SELECT 'a b' AS note; CREATE INDEX wordy ON t (words(note))""",
               ["function public.words(text)", "index public.wordy"]),
}


@pytest.mark.parametrize("name", LISTED)
def test_each_is_listed_by_its_own_name(standalone: Any, baton: Any, tmp_path: Path,
                                        name: str) -> None:
    statements, names = LISTED[name]
    with postgres_session() as postgres:
        postgres.execute(statements)
        dump = ["dump", "-d", conninfo(postgres), "-f", tmp_path / "dump"]
        assert [line[2:] for line in baton(*dump).stderr.splitlines() if line[:2] == "  "] == names
        standalone.run(standalone.program, *dump, *(f"--leave-out={each}" for each in names))
    standalone.run(standalone.program, "restore", "-f", tmp_path / "dump")


def test_a_check_may_read_another_table_and_an_extension_keeps_its_grants(
        standalone: Any, tmp_path: Path) -> None:
    with postgres_session() as postgres:
        postgres.execute("""
            CREATE TABLE currency AS SELECT 'EUR' AS code;
            CREATE FUNCTION known(text) RETURNS bool LANGUAGE sql
                AS 'SELECT $1 IN (TABLE currency)';
            CREATE TABLE t (code text CHECK (known(code))); INSERT INTO t VALUES ('EUR');
            CREATE EXTENSION pgcrypto; REVOKE ALL ON FUNCTION digest(text, text) FROM PUBLIC""")
        standalone.run(standalone.program, "dump", "-d", conninfo(postgres), "-f", tmp_path / "d")
    standalone.run(standalone.program, "restore", "-j1", "-f", tmp_path / "d")
    assert standalone.rows(
        "SELECT code, has_function_privilege('public', 'digest(text, text)'::regprocedure, "
        "'EXECUTE') FROM t") == [("EUR", False)]


@pytest.mark.skipif("PG18_BIN" not in os.environ, reason="PG18_BIN names no PostgreSQL 18")
def test_the_columns_of_postgresql_18_are_carried(
        standalone: Any, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("oracle.PROGRAMS", Path(os.environ["PG18_BIN"]))
    with postgres_session() as postgres:
        postgres.execute("""
            CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY, k int) PARTITION BY LIST (k);
            CREATE TABLE t1 PARTITION OF t DEFAULT; INSERT INTO t DEFAULT VALUES;
            ALTER TABLE t ADD CONSTRAINT filled NOT NULL k NOT VALID""")
        standalone.run(standalone.program, "dump", "-d", conninfo(postgres), "-f", tmp_path / "d")
    standalone.run(standalone.program, "restore", "-f", tmp_path / "d")
    assert standalone.rows("INSERT INTO t (k) VALUES (1) RETURNING id") == [(2,)]
    with pytest.raises(psycopg.IntegrityError):
        standalone.rows("INSERT INTO t DEFAULT VALUES")


@pytest.mark.parametrize("change", [
    "ALTER TYPE state RENAME VALUE 'paid' TO 'settled'",
    "ALTER TYPE step DROP ATTRIBUTE n, ADD ATTRIBUTE m int",
    "CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 2'"])
def test_a_change_that_no_lock_holds_up_fails_the_dump(baton: Any, tmp_path: Path,
                                                       change: str) -> None:
    with postgres_session() as postgres, psycopg.connect(conninfo(postgres)) as exporter:
        postgres.execute("""
            CREATE TYPE state AS ENUM ('paid'); CREATE DOMAIN known AS state;
            CREATE TYPE step AS (s known[], n int); CREATE TABLE t AS SELECT '({paid},1)'::step;
            CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1'""")
        token = exporter.execute("SELECT pg_export_snapshot()").fetchall()[0][0]
        postgres.execute(change)
        refused = baton("dump", "-d", conninfo(postgres), "-f", tmp_path / "d", "--snapshot", token)
    assert refused.returncode == 1 and "start again" in refused.stderr
