"""While a restore runs or lies interrupted, no role has a right that it lacked in the source."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import PATIENCE_SECONDS, wait_until
from psycopg import errors
from relay import Relay
from test_dump_fidelity import assert_same
from test_dump_misfits import copy_of, refusal, restore

FILLER = "CREATE TABLE filler AS SELECT md5(n::text) FROM generate_series(1, 40000) n;"
OWNED = """
    CREATE ROLE app; CREATE SCHEMA app AUTHORIZATION app; SET ROLE app;
    CREATE FUNCTION app.as_app(a int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
        $$BEGIN ASSERT current_user = 'app', 'ran as ' || current_user; RETURN a; END$$;"""


def interrupt_restore(target, folder, program=None):
    """Ends a restore amid the rows of FILLER."""
    def strike():
        process.kill()
        return True

    with Relay(target.address(), 1_000_000, strike, counts_requests=True) as relay:
        process = subprocess.Popen([program or target.program, "restore", "-f", folder, "-j1",
                                    "-d", f"port={relay.port}"], env=target.environment())
        assert process.wait(PATIENCE_SECONDS) < 0
    assert target.rows("SELECT to_regnamespace('baton_restore')") != [(None,)]


@pytest.fixture
def half_restore(standalone, start_cluster, tmp_path):
    def run(statements):
        standalone.psql(FILLER + statements)
        standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
        interrupt_restore(target := start_cluster(replicas=0), tmp_path / "dump")
        return target
    return run


def test_nothing_is_open_before_its_guards_stand(standalone, half_restore, baton, tmp_path):
    target = half_restore("""
        CREATE ROLE ann; CREATE ROLE auditor IN ROLE pg_read_all_data;
        CREATE TABLE bill AS SELECT 'bob' AS tenant; GRANT ALL ON bill TO ann;
        ALTER TABLE bill ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON bill USING (tenant = current_user);
        CREATE FUNCTION purge() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'DELETE FROM bill';
        CREATE FUNCTION secret() RETURNS int LANGUAGE sql AS 'SELECT 1';
        REVOKE ALL ON FUNCTION secret FROM PUBLIC;""" + OWNED)
    assert target.rows("TABLE bill") == [("bob",)]
    for sql in ["TABLE bill", "INSERT INTO bill VALUES ('bob')", "SELECT purge()",
                "SELECT secret()"]:
        assert refusal(target, f"SET ROLE ann; {sql}") is errors.InsufficientPrivilege
    assert "bob" not in target.psql("SET ROLE auditor; TABLE bill")
    restore(baton, target, tmp_path / "dump")
    assert_same(standalone, target)


def test_a_function_has_its_owner_from_its_creation(standalone, start_cluster, tmp_path):
    standalone.psql(OWNED + "".join(f"CREATE TABLE app.t{n} ();" for n in range(300)))
    standalone.run(standalone.program, "dump", "--schema-only", "-f", tmp_path / "dump")
    target, owners = start_cluster(replicas=0), set()
    query = "SELECT proowner::regrole::text FROM pg_proc WHERE proname = 'as_app'"
    with target.connect() as session, subprocess.Popen(
            [target.program, "restore", "-f", tmp_path / "dump"],
            env=target.environment()) as process:
        while process.poll() is None:
            owners.update(session.execute(query))
        assert owners.union(session.execute(query)) == {("app",)}


@pytest.mark.parametrize("statements", [
    "CREATE TABLE t (a int CHECK (as_app(a) = a)) PARTITION BY LIST (a);"
    "CREATE TABLE t1 PARTITION OF t DEFAULT; CREATE INDEX ON t (as_app(a))",
    "CREATE TABLE t (a int) PARTITION BY LIST (as_app(a));"
    "CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1)",
    "ALTER FUNCTION as_app SECURITY DEFINER; CREATE TABLE t (a int CHECK (as_app(a) = a));"
    "CREATE FUNCTION every() RETURNS SETOF t LANGUAGE sql AS 'TABLE app.t'"],
    ids=["partition", "partition key", "definer"])
def test_no_function_runs_as_the_restorer(standalone, start_cluster, baton, tmp_path, statements):
    standalone.psql(f"{OWNED} {statements}; INSERT INTO t VALUES (1)")
    assert_same(standalone, copy_of(standalone, start_cluster, baton, tmp_path / "dump"))


@pytest.mark.parametrize("change", [
    "CREATE TABLE p (a int) PARTITION BY LIST (as_app(a));"
    "ALTER TABLE p ATTACH PARTITION t FOR VALUES IN (1)",
    *(f"CREATE TRIGGER added {when} EXECUTE FUNCTION fire()" for when in [
        "BEFORE INSERT ON t", "AFTER INSERT ON t", "AFTER INSERT ON t FOR EACH ROW"])])
def test_what_an_owner_adds_during_the_load_runs_as_the_owner(standalone, change):
    standalone.psql(f"""{OWNED} CREATE TABLE t (a int); CREATE FUNCTION fire() RETURNS trigger
        LANGUAGE plpgsql AS 'BEGIN PERFORM app.as_app(1); RETURN NULL; END'; {change}""")
    with standalone.connect() as session:
        session.execute("SET baton.restoring = on")
        with session.cursor().copy("COPY app.t FROM STDIN") as copy:
            copy.write("1\n")


def test_a_dump_beside_an_unfinished_restore_restores(half_restore, start_cluster, baton, tmp_path):
    busy = half_restore("CREATE TABLE t AS SELECT 1")
    assert copy_of(busy, start_cluster, baton, tmp_path / "second").rows("TABLE t") == [(1,)]


def test_a_restore_that_the_previous_release_began_carries_on(standalone, start_cluster, baton,
                                                              build, tmp_path):
    standalone.psql(FILLER + """
        CREATE TABLE t (id serial PRIMARY KEY, n int UNIQUE CHECK (n > 0));
        INSERT INTO t VALUES (1);
        CREATE VIEW v AS TABLE t; CREATE INDEX ON t (n) WHERE n::oid = 'v'::regclass;""" + OWNED)
    for name in ["other", "dump"]:
        standalone.psql("UPDATE t SET id = id + 1")
        standalone.run(standalone.program, "dump", "-f", tmp_path / name)
    target = start_cluster(replicas=0)
    interrupt_restore(target, tmp_path / "dump", build / "baton-0.4.0")
    refused = baton("restore", "-f", tmp_path / "other", env=target.environment())
    assert "unfinished restore of another dump" in refused.stderr
    assert "carrying on" in restore(baton, target, tmp_path / "dump")
    assert_same(standalone, target)


def test_a_table_gets_none_of_the_targets_default_privileges(standalone, tmp_path):
    standalone.psql("""CREATE ROLE readers;
        ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO readers;
        CREATE TABLE cards (); REVOKE ALL ON cards FROM readers; CREATE TABLE shops ()""")
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    standalone.psql("DROP TABLE cards, shops")
    standalone.run(standalone.program, "restore", "-f", tmp_path / "dump", "-t", "*")
    standalone.psql("SET ROLE readers; TABLE shops")
    assert refusal(standalone, "SET ROLE readers; TABLE cards") is errors.InsufficientPrivilege


def test_a_cancelled_refresh_stops_the_restore(standalone, start_cluster, baton, tmp_path):
    standalone.psql("""CREATE FUNCTION slow() RETURNS int LANGUAGE sql
          AS 'SELECT pg_advisory_xact_lock(7); SELECT 42';
        CREATE MATERIALIZED VIEW revenue AS SELECT slow()""")
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    target = start_cluster(replicas=0)
    with ThreadPoolExecutor() as pool, target.connect() as holder:
        holder.execute("SELECT pg_advisory_lock(7)")
        first = pool.submit(baton, "restore", "-f", tmp_path / "dump", env=target.environment())
        wait_until(lambda: target.rows("SELECT pg_cancel_backend(pid) FROM pg_locks "
                                       "WHERE locktype = 'advisory' AND NOT granted"),
                   "it refreshes the view")
        assert first.result().returncode != 0
    restore(baton, target, tmp_path / "dump")
    assert target.rows("TABLE revenue") == [(42,)]


def test_an_owner_cannot_truncate_a_half_restored_table(half_restore):
    target = half_restore(OWNED + "CREATE TABLE app.t ()")
    assert refusal(target, "SET ROLE app; TRUNCATE app.t") is errors.InsufficientPrivilege
