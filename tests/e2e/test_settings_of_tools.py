"""What is stored for a role or the database misleads no dump, restore, check or rebuild."""

import psycopg
import pytest

APP = "CREATE USER app PASSWORD 'secret'; CREATE SCHEMA books AUTHORIZATION app;"
KEY = """
    CREATE FUNCTION public.tag() RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'public'$$;
    CREATE FUNCTION books.tag() RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT 'books'$$;
    CREATE FUNCTION public.key(timestamptz) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
      RETURN concat_ws(' ', tag(), $1::date, current_setting('app.shop', true)); END$$;"""
TABLE = """CREATE TABLE books.t AS SELECT timestamptz '2026-01-01 00:30+0' + n * interval '47 hours'
             AS at FROM generate_series(1, 50) n;
           CREATE UNIQUE INDEX by_key ON books.t (public.key(at));
           CREATE MATERIALIZED VIEW books.keys AS SELECT public.key(at) FROM books.t"""
OF_OWNERS = ["ALTER ROLE app IN DATABASE baton SET search_path = books, public",
             "ALTER DATABASE baton SET search_path = books, public",
             "ALTER ROLE app SET TimeZone = 'Asia/Tokyo'", "ALTER ROLE app SET app.shop = 'one'"]
DBA = """CREATE USER dba SUPERUSER PASSWORD 'secret'; ALTER ROLE dba SET search_path = public;
         ALTER ROLE dba SET TimeZone = 'America/New_York'; ALTER ROLE dba SET app.shop = 'other'"""
AS_DBA = ["-d", "user=dba password=secret"]


def session_of(node, user):
    return psycopg.connect(host="127.0.0.1", port=node.port, dbname="baton", user=user,
                           password="secret", autocommit=True)


def make_table(node, setting):
    node.psql(APP + KEY + setting)
    with session_of(node, "app") as app:
        app.execute(TABLE)


def assert_fits_its_owner(node):
    with session_of(node, "app") as app:
        keys = sorted(app.execute("SELECT public.key(at) FROM books.t"))
        assert sorted(app.execute("TABLE books.keys")) == keys
        assert app.execute("INSERT INTO books.t TABLE books.t ON CONFLICT DO NOTHING").rowcount == 0


@pytest.mark.parametrize("setting", ["", *OF_OWNERS])
def test_a_restore_goes_by_the_owner(standalone, start_cluster, tmp_path, setting):
    make_table(standalone, setting)
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    target = start_cluster(replicas=0)
    target.psql(DBA)
    target.run(target.program, "restore", "-f", tmp_path / "dump", *AS_DBA)
    assert_fits_its_owner(target)


@pytest.mark.parametrize("setting", ["", *OF_OWNERS])
def test_so_do_a_superusers_check_and_rebuilds(standalone, setting):
    make_table(standalone, setting)
    standalone.psql(DBA)
    standalone.run(standalone.program, "check", *AS_DBA)
    with session_of(standalone, "dba") as dba:
        for rebuild in ("REINDEX TABLE books.t",
                        "ALTER TABLE books.t ADD r float8 DEFAULT random()",
                        "DROP INDEX books.by_key; CREATE UNIQUE INDEX ON books.t (key(at))"):
            dba.execute(rebuild)
            assert_fits_its_owner(standalone)


@pytest.mark.parametrize("statements", [
    "SET TimeZone = 'Europe/Oslo'; RESET TimeZone; REINDEX TABLE books.t",
    """CREATE FUNCTION upkeep() RETURNS void SECURITY DEFINER LANGUAGE plpgsql
         AS 'BEGIN REINDEX TABLE books.t; END'; SELECT upkeep()"""], ids=["reset", "definer"])
def test_so_do_other_routes_to_a_rebuild(standalone, statements):
    make_table(standalone, OF_OWNERS[2])
    standalone.psql(statements)
    assert_fits_its_owner(standalone)


@pytest.mark.parametrize("owner, writer", [
    ("LOGIN; ALTER ROLE owner SET TimeZone = 'Asia/Tokyo'", "DEFAULT"),
    ("NOLOGIN", "'Asia/Tokyo'")],
    ids=["an owner that only migrates", "an owner that cannot log in"])
def test_they_go_by_a_writer_who_is_not_the_owner(standalone, owner, writer):
    make_table(standalone, f"ALTER ROLE app SET TimeZone TO {writer}")
    standalone.psql(f"""CREATE ROLE owner {owner}; GRANT USAGE ON SCHEMA books TO owner;
        ALTER TABLE books.t OWNER TO owner; GRANT ALL ON books.t TO app""")
    standalone.run(standalone.program, "check")
    standalone.psql("REINDEX TABLE books.t")
    assert_fits_its_owner(standalone)


def test_a_check_names_the_writer_whose_zone_an_index_has(standalone, baton):
    make_table(standalone, "")
    standalone.psql("SET TimeZone = 'Asia/Tokyo'; REINDEX TABLE books.t")
    assert 'index "by_key"' in baton("check", env=standalone.environment()).stdout
    standalone.psql("CREATE USER till IN ROLE app; ALTER ROLE till SET TimeZone = 'Asia/Tokyo'")
    checked = baton("check", env=standalone.environment())
    assert checked.returncode == 1 and 'fit the settings of role "till"' in checked.stdout


def test_a_check_finds_what_the_previous_release_restored_wrongly(start_cluster, baton, build,
                                                                  tmp_path):
    source, old = (start_cluster(replicas=0, program="baton-0.6.0") for _ in range(2))
    make_table(source, OF_OWNERS[0])
    source.run(source.program, "dump", "-f", tmp_path / "dump")
    refused = baton("restore", "-f", tmp_path / "dump", env=old.environment())
    assert refused.returncode == 1 and "restore with the server's release" in refused.stderr
    old.run(old.program, "restore", "-f", tmp_path / "dump")
    old.stop()
    old.program = build / "baton"
    old.start()
    assert 'index "by_key"' in baton("check", env=old.environment()).stdout
    old.psql("REINDEX INDEX books.by_key")
    with session_of(old, "app") as app:
        app.execute("REFRESH MATERIALIZED VIEW books.keys")
    assert_fits_its_owner(old)


def test_a_default_role_costs_a_superuser_nothing(standalone, start_cluster, tmp_path):
    standalone.psql(APP + """CREATE ROLE books; CREATE TABLE a (); CREATE TABLE b ();
        GRANT SELECT ON a, b TO app WITH GRANT OPTION;
        SET ROLE app; GRANT SELECT ON a, b TO books; RESET ROLE;
        CREATE FUNCTION secret() RETURNS int LANGUAGE sql AS 'SELECT 1';
        REVOKE ALL ON FUNCTION secret FROM PUBLIC; ALTER DATABASE baton SET role = books""")
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    standalone.run(standalone.program, "check")
    target = start_cluster(replicas=0)
    target.psql("CREATE ROLE books; ALTER DATABASE baton SET role = books")
    target.run(target.program, "restore", "-f", tmp_path / "dump")
    with session_of(target, "app") as app, pytest.raises(psycopg.errors.InsufficientPrivilege):
        app.execute("SELECT secret()")


def test_a_role_that_the_client_names_stays(standalone, baton, tmp_path):
    standalone.psql(APP + "CREATE ROLE reader IN ROLE pg_read_all_data")
    done = baton("dump", "-f", tmp_path / "dump", "-d", "options='-c role=reader'",
                 env=standalone.environment())
    assert done.returncode == 0
    assert "only a superuser's dump has the roles' passwords" in done.stderr


def test_a_check_outlasts_the_databases_timeouts(cluster):
    cluster.psql("""CREATE FUNCTION slow(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
                      'BEGIN PERFORM pg_sleep(1.5); RETURN $1; END';
                    CREATE TABLE t AS SELECT 1 AS n; CREATE INDEX ON t (slow(n));
                    ALTER DATABASE baton SET statement_timeout = '1s';
                    ALTER DATABASE baton SET transaction_timeout = '1s'""")
    cluster.run(cluster.program, "check")
