"""Roles as real clients meet them: logging in, on replicas, in logs, and through dumps."""

import re

import psycopg
import pytest
from psycopg import errors

PASSWORD = "correct horse"
BOOKS = f"""
    CREATE ROLE readers;
    CREATE ROLE keeper;
    CREATE USER "Report Bot" PASSWORD '{PASSWORD}' IN ROLE readers CONNECTION LIMIT 5;
    ALTER ROLE "Report Bot" SET search_path = books, public;
    ALTER ROLE "Report Bot" SET statement_timeout = '30s';
    CREATE SCHEMA books AUTHORIZATION keeper;
    REVOKE USAGE ON SCHEMA public FROM PUBLIC;
    SET ROLE keeper;
    GRANT USAGE ON SCHEMA books TO readers;
    CREATE TABLE books.cards (id serial PRIMARY KEY, holder text NOT NULL, number text);
    INSERT INTO books.cards VALUES (1, 'ann', '4111');
    GRANT SELECT (id, holder), UPDATE (holder) ON books.cards TO readers;
    ALTER DEFAULT PRIVILEGES IN SCHEMA books GRANT SELECT ON TABLES TO readers WITH GRANT OPTION;
    CREATE VIEW books.masked AS SELECT left(number, 2) AS prefix FROM books.cards;
    SET ROLE readers;
    GRANT SELECT ON books.masked TO "Report Bot";"""


def log_in(cluster, node=None, user="Report Bot", password=PASSWORD, **options):
    address = cluster.address(node)
    return psycopg.connect(host=address.host, port=address.port, user=user, password=password,
                           dbname=cluster.env()["PGDATABASE"], autocommit=True, **options)


@pytest.fixture
def books(standalone):
    standalone.psql(BOOKS)
    return standalone


@pytest.mark.sanitize
def test_a_role_logs_in_with_its_password_and_settings(books):
    with log_in(books) as report:
        assert report.info.parameter_status("is_superuser") == "off"
        assert report.execute("SELECT current_user, * FROM masked").fetchall() == [
            ("Report Bot", "41")]
        for forbidden in ("SET SESSION AUTHORIZATION keeper", "SET ROLE keeper"):
            with pytest.raises(errors.InsufficientPrivilege):
                report.execute(forbidden)
        # As psql's \password does it.
        verifier = report.pgconn.encrypt_password(b"new", b"Report Bot").decode()
        report.execute(f"ALTER ROLE CURRENT_USER PASSWORD '{verifier}'")
        log_in(books, password="new").close()
        books.psql('DROP OWNED BY "Report Bot"; DROP ROLE "Report Bot"')
        with pytest.raises(psycopg.OperationalError, match="was dropped"):
            report.execute("SELECT 1")


def test_a_password_is_normalized_as_clients_do_it(standalone):
    passwords = ["cafe\u0301\u00a0\u2168", "\u00ad", "\u0627 1", "\U0001f600"]
    for number, password in enumerate(passwords):
        standalone.psql(f"CREATE USER u{number} PASSWORD '{password}'")
        log_in(standalone, user=f"u{number}", password=password).close()


def test_what_keeps_a_role_out(books):
    def refused(complaint, **options):
        with pytest.raises(psycopg.OperationalError, match=complaint):
            log_in(books, **options)

    refused("authentication failed", password="wrong")
    refused("authentication failed", user="keeper")
    refused("permission denied to set role", options="-c role=keeper")
    refused("cannot be changed", options="-c session_authorization=baton")
    refused("permission denied to set parameter", options="-c log_min_duration_statement=-1")
    books.psql(f"REVOKE CONNECT ON DATABASE {books.env()['PGDATABASE']} FROM PUBLIC")
    refused("permission denied for database")
    books.psql(f"GRANT CONNECT ON DATABASE {books.env()['PGDATABASE']} TO readers")
    for change, complaint in (("CONNECTION LIMIT 0", "too many connections for role"),
                              ("NOLOGIN", "not permitted to log in"),
                              ("VALID UNTIL '2001-01-01'", "authentication failed")):
        books.psql(f'ALTER ROLE "Report Bot" {change}')
        refused(complaint)


@pytest.mark.parametrize("form", ["{}", "EXPLAIN ANALYZE {}"])
def test_an_error_shows_no_value_that_the_role_cannot_read(books, form):
    update = form.format("UPDATE books.cards SET holder = NULL")
    with books.connect() as owner, pytest.raises(errors.NotNullViolation, match="4111"):
        owner.execute(update)
    with log_in(books) as report, pytest.raises(errors.NotNullViolation) as refusal:
        report.execute(update)
    assert "4111" not in str(refusal.value)


def test_a_revocation_binds_a_replicas_old_snapshot(cluster):
    cluster.psql(BOOKS)
    cluster.wait_for_replicas()
    with log_in(cluster, cluster.with_role("sync")[0]) as report:
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert report.execute("SELECT holder FROM cards", prepare=True).fetchall() == [("ann",)]
        cluster.psql("REVOKE ALL ON books.cards FROM readers")
        cluster.wait_for_replicas()
        with pytest.raises(errors.InsufficientPrivilege):
            report.execute("SELECT holder FROM cards", prepare=True)


def test_psql_shows_roles_and_privileges(books):
    shown = {r"\du": "Report Bot|5 connections|{readers}", r"\dp books.*": "readers=r*/keeper",
             r"\ddp": "keeper|books|table|readers=r*/keeper", r"\dn+": "readers=U/keeper",
             r"\drds": "search_path=books, public", r"\dt books.*": "books|cards|table|keeper"}
    for command, expected in shown.items():
        assert expected in books.run("psql", "-XA", "-c", command), command


def test_slow_statements_are_logged_without_passwords(books):
    books.psql("""SET log_min_duration_statement = '1h'; SELECT 'quick';
                  SET log_min_duration_statement = 0; SELECT 'on\ntwo lines';
                  ALTER ROLE keeper PASSWORD 'hunter2';""")
    with pytest.raises(errors.SyntaxError), books.connect() as session:
        session.execute("SET log_min_duration_statement = 0")
        session.execute("ALTER ROLE keeper PASSWORD hunter2")
    log = (books.folder / "node0.log").read_text()
    assert re.search(r"duration: [\d.]+ ms .* statement: SELECT 'on two lines'", log)
    assert log.count("ALTER ROLE keeper PASSWORD <redacted>") == 2
    assert "quick" not in log and "hunter2" not in log


def everything_but_rows(cluster):
    dump = cluster.run("pg_dumpall", "--roles-only", "-l", cluster.env()["PGDATABASE"])
    return re.sub(r"(?m)^\\(un)?restrict .*", "", dump + cluster.run("pg_dump", "--schema-only"))


@pytest.mark.parametrize("tool", ["baton", "pg_dump"])
def test_a_dump_carries_roles_owners_and_grants(books, start_cluster, build, tmp_path, tool):
    target, folder = start_cluster(replicas=0), tmp_path / "dump"
    if tool == "baton":
        books.run(build / "baton", "dump", "-f", folder)
        target.run(build / "baton", "restore", "-f", folder)
    else:
        roles = books.run("pg_dumpall", "--roles-only", "-l", books.env()["PGDATABASE"])
        target.psql(roles.replace(f"CREATE ROLE {books.env()['PGUSER']};", ""))
        books.run("pg_dump", "-Fd", "-j2", "-f", folder)
        target.run("pg_restore", "--exit-on-error", "-j2", "-d", target.env()["PGDATABASE"], folder)
    assert everything_but_rows(target) == everything_but_rows(books)
    with log_in(target) as report:
        assert report.execute("SELECT holder, prefix FROM cards, masked").fetchall() == [
            ("ann", "41")]
        with pytest.raises(errors.InsufficientPrivilege):
            report.execute("SELECT number FROM cards")


def test_a_dump_carries_the_grants_on_its_database(books, start_cluster, build, tmp_path):
    books.psql("""REVOKE CONNECT ON DATABASE baton FROM PUBLIC;
                  GRANT CONNECT, CREATE ON DATABASE baton TO readers""")
    books.run(build / "baton", "dump", "-f", tmp_path / "dump")
    target = start_cluster(replicas=0)
    target.run(build / "baton", "restore", "-f", tmp_path / "dump")
    grants = "SELECT unnest(datacl)::text FROM pg_database ORDER BY 1"
    assert target.rows(grants) == books.rows(grants)
