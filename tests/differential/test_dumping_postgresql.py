"""A dump of PostgreSQL drops nothing silently, and keeps schema changes out."""

import json
import os
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psycopg
import pytest
from driver.cluster import Session
from driver.processes import free_ports
from oracle import postgres_session

UNCARRIED = """
    CREATE TABLE ledger (tenant text, cents int, note text COLLATE "C.utf8", tags int[]);
    CREATE INDEX tagged ON ledger USING brin (cents);
    ALTER TABLE ledger ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON ledger USING (cents > 0);
    CREATE VIEW invoked WITH (security_invoker, security_barrier = off) AS TABLE ledger;
    CREATE VIEW fenced WITH (security_barrier) AS TABLE ledger WITH CHECK OPTION;
    CREATE TABLE base (n int PRIMARY KEY); CREATE TABLE heir () INHERITS (base);
    INSERT INTO base SELECT generate_series(1, 2000); INSERT INTO heir VALUES (1000);
    ANALYZE base; CREATE RULE keep AS ON DELETE TO base DO INSTEAD NOTHING;
    ALTER TABLE base DISABLE RULE keep;
    CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
    CREATE TRIGGER stamped INSTEAD OF INSERT ON invoked FOR EACH ROW EXECUTE FUNCTION stamp();
    CREATE TABLE booking (n int, CONSTRAINT apart EXCLUDE (n WITH =));
    CREATE TABLE by_day (n int PRIMARY KEY) PARTITION BY RANGE (n);
    CREATE TABLE day_one PARTITION OF by_day DEFAULT; CREATE TABLE entry (n int REFERENCES by_day);
    CREATE MATERIALIZED VIEW totals AS SELECT 1; CREATE TYPE shell;
    CREATE PUBLICATION feed; SELECT lo_create(0);
    ALTER DATABASE postgres SET bytea_output = escape; REVOKE SELECT ON pg_class FROM PUBLIC;
    CREATE SCHEMA aside; CREATE TABLE aside.t (n int); CREATE POLICY other ON aside.t"""
NAMES = """
    collation of public.ledger.note
    index public.tagged
    inheritance of public.heir from public.base
    large objects
    option check_option of public.fenced
    option security_barrier of public.fenced
    option security_invoker of public.invoked
    privileges on pg_catalog.pg_class
    publication feed
    rule keep on public.base
    setting bytea_output of the database
    trigger stamped on public.invoked
    type public.shell""".strip().split("\n    ")


@pytest.fixture
def postgres() -> Iterator[Session]:
    with postgres_session() as session:
        yield session


def conninfo(postgres: Session, user: str = "oracle") -> str:
    return f"host={postgres.info.host} port={postgres.info.port} user={user} dbname=postgres"


def test_everything_that_cannot_be_carried_must_be_named(
        postgres: Session, standalone: Any, baton: Any, tmp_path: Path) -> None:
    postgres.execute(UNCARRIED)
    folder, names = tmp_path / "dump", tmp_path / "names"
    dump = ["dump", "-d", conninfo(postgres), "-f", folder, "-N", "aside", "--part-rows", 500]

    def listed(*options: Any) -> list[str]:
        refused = baton(*dump, *options)
        assert refused.returncode == 1 and not folder.exists()
        return [line[2:] for line in refused.stderr.splitlines() if line.startswith("  ")]

    assert listed() == NAMES
    names.write_text("\n".join(NAMES[1:]))
    assert listed("--leave-out-file", names) == NAMES[:1]
    done = baton(*dump, "--leave-out-file", names, "--leave-out", NAMES[0])
    assert done.returncode == 0, done.stderr
    manifest = json.loads((folder / "manifest.json").read_text())["contents"]
    assert manifest["left_out"] == NAMES
    assert sum(part["object"]["name"] == "base" for part in manifest["parts"]) > 1
    standalone.run(standalone.program, "restore", "-f", folder)
    assert standalone.rows("SELECT count(*), (SELECT n FROM heir) FROM base") == [(2000, 1000)]
    assert standalone.rows("SELECT polname, relrowsecurity, contype FROM pg_policy JOIN pg_class c "
                           "ON c.oid = polrelid, pg_constraint WHERE conname = 'apart'") == [
                               ("own", True, "x")]


def test_a_policy_never_hides_rows_from_a_dump(
        postgres: Session, baton: Any, tmp_path: Path) -> None:
    postgres.execute("CREATE TABLE t AS SELECT 1; ALTER TABLE t ENABLE ROW LEVEL SECURITY; "
                     "CREATE ROLE reader LOGIN; GRANT SELECT ON t TO reader")
    refused = baton("dump", "-d", conninfo(postgres, "reader"), "-f", tmp_path / "dump")
    assert refused.returncode == 1 and "would be affected by row-level security" in refused.stderr


REFUSED = """
    CREATE FUNCTION channel() RETURNS text LANGUAGE internal STABLE AS 'pgsql_version';
    CREATE TABLE fine AS SELECT 'a' AS t; CREATE TABLE odd AS SELECT NULL::box AS at;
    CREATE TABLE logins (id serial PRIMARY KEY, at box CHECK (area(at) > 0), "My note" text,
                         origin text DEFAULT channel() NOT NULL, next regclass DEFAULT 'odd');
    INSERT INTO logins VALUES (1, '(0,0),(1,1)', 'kept', 'web');
    CREATE INDEX words ON fine (to_tsvector('simple', t));
    CREATE VIEW v AS SELECT xmlcomment(t)::text FROM fine; COMMENT ON VIEW v IS 'goes with it';
    CREATE VIEW over_v AS TABLE v; CREATE VIEW good AS SELECT id FROM logins;
    CREATE ROLE etl; ALTER ROLE etl SET bytea_output = escape"""
REFUSED_NAMES = """
    column public.logins.at
    column public.odd.at
    constraint logins_at_check on public.logins
    default of public.logins.origin
    function public.channel()
    index public.words
    statement ALTER ROLE "etl" SET "bytea_output" = 'escape'
    view public.over_v
    view public.v""".strip().split("\n    ")


def test_what_a_restore_would_refuse_is_named_by_the_dump(
        postgres: Session, standalone: Any, baton: Any, tmp_path: Path) -> None:
    postgres.execute(REFUSED)
    dump = ["dump", "-d", conninfo(postgres), "-f", tmp_path / "dump"]
    refused = baton(*dump)
    assert [line[2:] for line in refused.stderr.splitlines() if line[:2] == "  "] == REFUSED_NAMES
    assert "Baton refuses column public.odd.at: " in refused.stderr
    assert refused.returncode == 1 and not (tmp_path / "dump").exists()
    done = baton(*dump, *(f"--leave-out={name}" for name in REFUSED_NAMES))
    assert done.returncode == 0, done.stderr
    standalone.run(standalone.program, "restore", "-f", tmp_path / "dump")
    assert standalone.rows('SELECT id, "My note", origin, next::text, (SELECT count(*) FROM odd) '
                           "FROM logins JOIN good USING (id)") == [(1, "kept", "web", "odd", 1)]


def test_every_refused_definition_is_listed_before_a_row_is_loaded(
        postgres: Session, standalone: Any, baton: Any, tmp_path: Path) -> None:
    postgres.execute("CREATE TABLE fine AS SELECT 'a' AS t; CREATE TABLE unchosen (n serial); "
                     "ALTER TABLE fine ADD n int DEFAULT nextval('unchosen_n_seq'); "
                     "CREATE VIEW v AS TABLE unchosen; CREATE VIEW over_v AS TABLE v")
    done = baton("dump", "-d", conninfo(postgres), "-f", tmp_path / "dump", "-T", "unchosen")
    assert done.returncode == 0, done.stderr
    refused = baton("restore", "-f", tmp_path / "dump", env=standalone.environment())
    assert "refuses 3 of the definitions" in refused.stderr and "loading" not in refused.stderr
    assert standalone.rows("SELECT to_regclass('fine')") == [(None,)]


def test_a_table_emptied_since_the_snapshot_fails_the_dump(
        postgres: Session, baton: Any, tmp_path: Path) -> None:
    postgres.execute("CREATE TABLE t AS SELECT 1")
    with psycopg.connect(conninfo(postgres)) as exporter:
        token = exporter.execute("SELECT pg_export_snapshot()").fetchall()[0][0]
        postgres.execute("TRUNCATE t")
        refused = baton("dump", "-d", conninfo(postgres), "-f", tmp_path / "dump",
                        "--snapshot", token)
    assert refused.returncode == 1 and "was truncated" in refused.stderr


def test_tables_are_locked_before_any_is_read(postgres: Session, build: Path,
                                              tmp_path: Path) -> None:
    postgres.execute("CREATE TABLE first AS SELECT 1; CREATE TABLE second AS SELECT 1")
    with psycopg.connect(conninfo(postgres)) as obstacle:
        obstacle.execute("LOCK second")
        dump = subprocess.Popen([build / "baton", "dump", "-d", conninfo(postgres),
                                 "-f", tmp_path / "dump"])
        while not postgres.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchall():
            assert dump.poll() is None
        with pytest.raises(psycopg.errors.LockNotAvailable):
            postgres.execute("BEGIN; LOCK first NOWAIT")
    assert dump.wait() == 0


SWAP = "ALTER SCHEMA a RENAME TO c; ALTER SCHEMA b RENAME TO a; ALTER SCHEMA c RENAME TO b"
TO_RENAME = """
    CREATE SCHEMA a; CREATE SCHEMA b; CREATE TYPE state AS ENUM ('new');
    CREATE TABLE a.t AS SELECT 1 AS n, 'new'::state; CREATE TABLE b.t (LIKE a.t)"""


@pytest.mark.parametrize("change", [
    "ALTER TABLE a.t ADD m int; UPDATE a.t SET m = n; ALTER TABLE a.t DROP n; "
    "ALTER TABLE a.t RENAME m TO n", "ALTER TYPE state RENAME VALUE 'new' TO 'old'"])
def test_a_name_that_has_moved_since_the_snapshot_fails_the_dump(
        postgres: Session, baton: Any, tmp_path: Path, change: str) -> None:
    postgres.execute(TO_RENAME)
    with psycopg.connect(conninfo(postgres)) as exporter:
        token = exporter.execute("SELECT pg_export_snapshot()").fetchall()[0][0]
        postgres.execute(change)
        refused = baton("dump", "-d", conninfo(postgres), "-f", tmp_path / "dump",
                        "--snapshot", token)
    assert refused.returncode == 1 and "renamed" in refused.stderr


@pytest.mark.parametrize("swaps", [1, 2])
def test_schemas_that_swap_names_while_rows_are_read_fail_the_dump(
        postgres: Session, build: Path, tmp_path: Path, swaps: int) -> None:
    postgres.execute(TO_RENAME)
    address = f"127.0.0.1:{free_ports(1)}"

    def start(*options: Any) -> subprocess.Popen[str]:
        return subprocess.Popen([build / "baton", "dump", "-d", conninfo(postgres), *options],
                                env={**os.environ, "BATON_DUMP_SECRET": "s" * 16},
                                stderr=subprocess.PIPE, text=True)

    # It has made its plan once it has the folder, and then waits for the second machine.
    with start("-f", tmp_path / "first", "--listen", address, "--machines=2") as dump:
        while not (tmp_path / "first").exists():
            assert dump.poll() is None
            time.sleep(0.01)
        postgres.execute(";".join([SWAP] * swaps))
        start("-f", tmp_path / "second", "--join", address).communicate()
        assert "renamed" in dump.communicate()[1] and dump.returncode == 1


def test_comments_identities_and_generated_values_are_carried(
        postgres: Session, standalone: Any, tmp_path: Path) -> None:
    postgres.execute("""
        CREATE TABLE t (name text, folded text GENERATED ALWAYS AS (lower(name COLLATE "C")) STORED,
                        n int) WITH (fillfactor = 70);
        INSERT INTO t (name) VALUES (U&'\\FEFF\\00C9'); ALTER TABLE t REPLICA IDENTITY FULL;
        COMMENT ON TABLE t IS 'kept'""")
    facts = ("SELECT t.*, relreplident::text, reloptions, obj_description(oid, 'pg_class') "
             "FROM t, pg_class WHERE relname = 't'")
    expected = postgres.execute(facts).fetchall()
    standalone.run(standalone.program, "dump", "-d", conninfo(postgres), "-f", tmp_path / "dump")
    standalone.run(standalone.program, "restore", "-f", tmp_path / "dump")
    assert standalone.rows(facts) == expected
    postgres.execute("DROP TABLE t")
    standalone.run(standalone.program, "restore", "-d", conninfo(postgres), "-f", tmp_path / "dump")
    assert postgres.execute(facts).fetchall() == expected


def test_an_encoding_a_limit_and_hidden_views_are_listed(
        postgres: Session, baton: Any, tmp_path: Path) -> None:
    postgres.execute("CREATE DATABASE other TEMPLATE template0 ENCODING 'WIN1252' LOCALE 'C' "
                     "CONNECTION LIMIT 9")
    other = conninfo(postgres) + " dbname=other"
    with psycopg.connect(other) as session:
        session.execute("REVOKE SELECT ON information_schema.tables FROM PUBLIC")
    assert baton("dump", "-d", other, "-f", tmp_path / "dump").stderr.splitlines()[1:-1] == [
        "  connection limit of the database", "  encoding of the database",
        "  privileges on information_schema.tables"]


@pytest.mark.parametrize("table, fitting, too_long", [
    ("(" + ", ".join(f"c{n} text" for n in range(670)) + ")",
     ", ".join(["'short'"] * 670), ", ".join(["'eleven byte'"] * 670)),
    ("(k text PRIMARY KEY)", "repeat('a', 2600)", "repeat('a', 3000)"),
    ("(a text, b text); CREATE INDEX ON t (a); CREATE INDEX ON t (lower(b))",
     "repeat('a', 2600), repeat('b', 2600)", "'a', repeat('b', 3000)"),
    ("(k int[] UNIQUE) PARTITION BY LIST (k); CREATE TABLE part PARTITION OF t DEFAULT",
     "array_fill(1, '{100}')", "array_fill(1, '{1000}')")],
    ids=["row", "key", "expression", "array"])
def test_a_dump_passes_only_rows_that_fit(postgres: Session, standalone: Any, baton: Any,
                                          tmp_path: Path, table: str, fitting: str,
                                          too_long: str) -> None:
    postgres.execute(f"CREATE TABLE t {table}; INSERT INTO t VALUES ({fitting})")
    standalone.run(standalone.program, "dump", "-d", conninfo(postgres), "-f", tmp_path / "fits")
    standalone.run(standalone.program, "restore", "-f", tmp_path / "fits")
    postgres.execute(f"INSERT INTO t VALUES ({too_long})")
    refused = baton("dump", "-d", conninfo(postgres), "-f", tmp_path / "dump")
    assert refused.returncode == 1 and "too long for Baton:\n  public." in refused.stderr
    assert not (tmp_path / "dump").exists()
