"""What sessions start with is as in PostgreSQL, and a move carries it or stops."""

from collections.abc import Iterator
from pathlib import Path
from random import Random
from typing import Any

import psycopg
import pytest
from driver.cluster import Session
from harness import wait_until
from oracle import PROGRAMS, postgres_session
from test_definitions_across_releases import change_program
from test_dumping_postgresql import conninfo

STORED = ("SELECT setdatabase <> 0, CASE WHEN setrole <> 0 THEN setrole::regrole::text END, "
          "ARRAY(SELECT unnest(setconfig) ORDER BY 1) FROM pg_db_role_setting ORDER BY 1, 2")
IN_FORCE = ("SELECT current_setting('TimeZone'), current_setting('search_path'), "
            "current_setting('app.tenant', true)")
VALUES = {"TimeZone": ["'Asia/Tokyo'", "'Europe/Berlin'", "'nowhere'"],
          "search_path": ['a, "B c"', "public"], "app.tenant": ["1", "'DATABASE :\"database\"'"]}


@pytest.fixture
def postgres() -> Iterator[Session]:
    with postgres_session() as session:
        yield session


def outcome(session: Session, sql: str) -> str | None:
    try:
        return session.execute(sql.format(database=session.info.dbname)).statusmessage
    except psycopg.Error as error:
        return error.sqlstate


def at_login(beside: Session, user: str, query: str = IN_FORCE) -> Any:
    with psycopg.connect(beside.info.dsn, user=user, password="secret") as session:
        return session.execute(query).fetchone()


def set_for_server(postgres: Session, name: str, value: str) -> None:
    with open(Path(postgres.info.host) / "data" / "postgresql.conf", "a") as file:
        print(f"{name} = '{value}'", file=file)
    postgres.execute("SELECT pg_reload_conf()")
    wait_until(lambda: postgres.execute("SELECT current_setting(%s, true)", [name]).fetchone()
               == (value,), "the file is read")


def listed(refused: Any) -> list[str]:
    assert refused.returncode == 1, refused.stderr
    return [line[2:] for line in refused.stderr.splitlines() if line.startswith("  ")]


def test_every_level_is_as_in_postgresql(postgres: Session, standalone: Any, start_cluster: Any,
                                         tmp_path: Path) -> None:
    chance = Random(1)
    set_for_server(postgres, "timezone", "UTC")
    with standalone.connect() as ours:
        for session in postgres, ours:
            session.execute("CREATE USER ann PASSWORD 'secret'; SET TimeZone = 'Asia/Seoul'")
        for _ in range(120):
            name = chance.choice(list(VALUES))
            sql = "SET SESSION AUTHORIZATION {}; ALTER {} {}".format(
                chance.choice(["DEFAULT"] * 4 + ["ann"]),
                chance.choice(["DATABASE {database}", "ROLE ALL", "ROLE ALL IN DATABASE {database}",
                               "ROLE ann", "ROLE ann IN DATABASE {database}", "DATABASE other"]),
                chance.choice([f"SET {name} = {chance.choice(VALUES[name])}"] * 6 + [
                    f"RESET {name}", f"SET {name} TO DEFAULT", "RESET ALL",
                    "SET TimeZone FROM CURRENT"]))
            if "ann; ALTER ROLE ann" in sql and ("app." in sql or "RESET ALL" in sql):
                continue  # PostgreSQL keeps an application's own for superusers.
            for statement in sql.split("; "):
                assert outcome(ours, statement) == outcome(postgres, statement), sql
            assert ours.execute(STORED).fetchall() == postgres.execute(STORED).fetchall(), sql
            assert at_login(ours, "ann") == at_login(postgres, "ann"), sql


SOME_OF_EACH = """CREATE USER ann PASSWORD 'secret'; ALTER ROLE ALL SET app.tenant = 1;
    ALTER DATABASE baton SET TimeZone = 'Asia/Tokyo'; ALTER ROLE ann SET search_path = a;
    ALTER ROLE ann IN DATABASE baton SET search_path = b;
    ALTER ROLE ann SET app.note = 'DATABASE :"database"'"""


def test_replicas_restarts_and_dumps_have_them(start_cluster: Any, tmp_path: Path) -> None:
    cluster, target = start_cluster(), start_cluster(replicas=0)
    cluster.psql(SOME_OF_EACH + """; SET TimeZone = 'Asia/Tokyo';
        CREATE TABLE t AS SELECT timestamptz '2027-01-01 20:00+00' AS at;
        CREATE FUNCTION day_of(timestamptz) RETURNS int IMMUTABLE LANGUAGE sql AS
            'SELECT extract(day FROM $1)::int';
        CREATE INDEX ON t (day_of(at)); ALTER TABLE t ADD CHECK (day_of(at) = 2), OWNER TO ann""")
    cluster.stop()
    cluster.start()
    for node in range(3):
        with cluster.connect(node) as session:
            assert at_login(session, "ann") == ("Asia/Tokyo", "b", "1")
    script = cluster.run(PROGRAMS / "pg_dump", "--create", "--schema-only")
    assert """ALTER DATABASE baton SET "TimeZone" TO 'Asia/Tokyo';""" in script
    assert "ALTER ROLE ann IN DATABASE baton SET search_path TO 'b';" in script
    with cluster.connect() as session:
        session.execute("ALTER DATABASE baton SET default_transaction_read_only = on")
        stored = session.execute(STORED).fetchall()
    cluster.run(cluster.program, "dump", "-f", tmp_path / "dump")
    with target.connect() as session:
        target.run(target.program, "restore", "-f", tmp_path / "dump")
        assert session.execute(STORED).fetchall() == stored
        assert session.execute("SELECT convalidated FROM pg_constraint WHERE conname = 't_at_check'"
                               ).fetchall() == [(True,)]


def test_they_wait_for_the_clusters_version(start_cluster: Any, build: Path) -> None:
    cluster = start_cluster(program="baton-0.5.0")
    change_program(cluster, build / "baton")
    with cluster.connect() as session:
        assert outcome(session, "ALTER DATABASE baton SET TimeZone = 'Asia/Tokyo'") == "0A000"
        session.execute("CREATE USER ann; ALTER ROLE ann IN DATABASE baton SET search_path = b")
    change_program(cluster, build / "baton-0.5.0")
    assert cluster.rows(STORED) == [(False, "ann", ["search_path=b"])]


def test_nothing_is_stored_that_the_last_release_refuses(start_cluster: Any, build: Path) -> None:
    cluster = start_cluster(program="baton-0.5.0")
    change_program(cluster, build / "baton")
    with cluster.connect() as session:
        session.execute("CREATE USER ann PASSWORD 'secret'")
        settings = session.execute("SELECT name, setting FROM pg_settings").fetchall()
        for name, value in [*settings, ("default_transaction_isolation", "SERIALIZABLE")]:
            clause = f"SET {name} = " + "'{}'".format(value.replace("'", "''"))
            outcome(session, f"ALTER ROLE ann {clause}")
            outcome(session, f"""CREATE FUNCTION "f {name}"() RETURNS int {clause}
                                 LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'""")
    change_program(cluster, build / "baton-0.5.0")
    with cluster.connect() as session:
        assert at_login(session, "ann", "SELECT 1") == (1,)
        functions = session.execute("SELECT proname FROM pg_proc WHERE proname ~ '^f '").fetchall()
        assert len(functions) > 20
        for name, in functions:
            assert session.execute(f'SELECT "{name}"()').fetchone() == (1,)


def test_a_move_carries_them_from_wherever_they_are_set(postgres: Session, standalone: Any,
                                                        tmp_path: Path) -> None:
    postgres.execute("ALTER SYSTEM SET extra_float_digits = 0")
    for name, value in [("timezone", "Europe/Berlin"), ("datestyle", "German, DMY"),
                        ("app.tenant", "7"), ("default_transaction_isolation", "serializable")]:
        set_for_server(postgres, name, value)
    postgres.execute("""CREATE USER ann PASSWORD 'secret'; ALTER ROLE ALL SET search_path = a;
        ALTER ROLE ALL SET lock_timeout = '5s'; ALTER ROLE ann SET app.tenant = 8;
        ALTER DATABASE postgres SET default_transaction_isolation = 'repeatable read';
        ALTER DATABASE template1 SET bytea_output = escape;
        ALTER ROLE ann IN DATABASE postgres SET app.tenant = 9;
        CREATE USER bob PASSWORD 'secret'""")
    standalone.run(standalone.program, "dump", "-d", conninfo(postgres), "-f", tmp_path / "dump")
    standalone.run(standalone.program, "restore", "-f", tmp_path / "dump")
    query = IN_FORCE + """, current_setting('transaction_isolation'), (1 / 3::float8)::text,
        current_setting('lock_timeout'), timestamptz '2027-01-01 00:30+01'::date::text"""
    with standalone.connect() as ours:
        for user in "ann", "bob":
            assert at_login(ours, user, query) == at_login(postgres, user, query)


def test_a_move_stops_at_what_it_cannot_carry(postgres: Session, standalone: Any, baton: Any,
                                              tmp_path: Path) -> None:
    for name, value in [("transform_null_equals", "on"), ("app.limit", "3"),
                        ("plpgsql.variable_conflict", "use_column"), ("timezone", "Asia/Tokyo")]:
        set_for_server(postgres, name, value)
    postgres.execute("""ALTER ROLE ALL SET IntervalStyle = iso_8601; CREATE USER reader;
        ALTER ROLE reader SET TimeZone = 'UTC';
        CREATE VIEW v AS SELECT current_setting('app.limit')""")
    dump = ["dump", "-f", tmp_path / "dump", "-d", conninfo(postgres)]
    always = [f"setting {name} of the database" for name in
              ["IntervalStyle", "plpgsql.variable_conflict", "transform_null_equals"]]
    refused = baton(*dump)
    assert listed(refused) == always and "transform_null_equals" in refused.stderr
    assert set(listed(baton(*dump, "-n", "public"))) - set(always) == {
        "setting TimeZone of the database", "setting app.limit of the database"}
    assert set(listed(baton(*dump[:-1], conninfo(postgres, "reader")))) - set(always) == {
        f"setting {name} of the server, which this session cannot see"
        for name in ["TimeZone", "app.limit"]}
    done = baton(*dump, *(f"--leave-out={name}"
                          for name in [*always, "setting TimeZone of the database"]))
    assert done.returncode == 0, done.stderr
    standalone.run(standalone.program, "restore", "-f", tmp_path / "dump")
    assert standalone.rows(STORED) == [(False, "reader", ["TimeZone=UTC"]),
                                       (True, None, ["app.limit=3"])]
