"""What comes along with a dump's tables."""

import re

import publishers
import pytest
import test_restored_types
from psycopg import errors
from test_dump_fidelity import assert_same
from test_restore_order import function

restored, start_postgres = test_restored_types.restored, publishers.start_postgres
NUMBERED = """CREATE ROLE app; CREATE SCHEMA ids; CREATE TABLE other (n int);
    CREATE SEQUENCE ids.s START 7; GRANT USAGE ON ids.s TO app;
    CREATE DOMAIN d AS int DEFAULT nextval('ids.s'); CREATE TABLE t (n d);
    CREATE SEQUENCE unused; CREATE DOMAIN e AS int DEFAULT nextval('unused');
    INSERT INTO t DEFAULT VALUES"""
NEXT = "INSERT INTO t DEFAULT VALUES RETURNING n"


def test_an_extension_keeps_its_comment(restored):
    target = restored("CREATE EXTENSION pgcrypto; COMMENT ON EXTENSION pgcrypto IS 'For tokens'")
    assert target.rows("""SELECT obj_description(oid, 'pg_extension') FROM pg_extension
                          WHERE extname = 'pgcrypto'""") == [("For tokens",)]


@pytest.mark.parametrize("chooser", ["dump", "restore"])
def test_a_chosen_table_brings_its_domains_sequence(standalone, start_cluster, tmp_path, chooser):
    standalone.psql(NUMBERED)
    target = start_cluster(replicas=0)
    for node, verb in [(standalone, "dump"), (target, "restore")]:
        node.run(node.program, verb, "-f", tmp_path / "dump", *["-tt"] * (verb == chooser))
    assert target.rows(NEXT) == [(8,)]
    assert target.rows("SELECT has_sequence_privilege('app', 'ids.s', 'USAGE'), "
                       "to_regclass('unused')") == [(True, None)]


def test_the_targets_own_sequence_is_left_alone(restored):
    target = restored(NUMBERED, "-tt",
                      in_target="CREATE SCHEMA ids; CREATE SEQUENCE ids.s START 50")
    assert target.rows(NEXT) == [(50,)]


def test_a_value_names_its_overload(restored):
    target = restored(function("f(int) RETURNS int", "SELECT 1") + """
        CREATE TABLE t (one regproc DEFAULT 'f', many regproc[]);
        INSERT INTO t (many) VALUES ('{f}');""" + function("f(text) RETURNS int", "SELECT 2"))
    target.psql("INSERT INTO t (many) SELECT many FROM t")
    assert target.rows("SELECT one::oid::regprocedure::text, many[1] = one FROM t") == [
        ("f(integer)", True)] * 2


def test_a_partition_keeps_a_key_that_its_table_has_too(standalone, restored):
    assert_same(standalone, restored("""CREATE TABLE k (n int PRIMARY KEY);
        CREATE TABLE p (n int REFERENCES k) PARTITION BY LIST (n);
        CREATE TABLE p1 PARTITION OF p DEFAULT;
        ALTER TABLE p1 ADD CONSTRAINT own FOREIGN KEY (n) REFERENCES k;
        COMMENT ON CONSTRAINT own ON p1 IS 'Its own';
        CREATE TABLE q1 (n int); CREATE TABLE q (n int REFERENCES k) PARTITION BY LIST (n);
        ALTER TABLE q ATTACH PARTITION q1 DEFAULT;
        ALTER TABLE q1 ADD CONSTRAINT own FOREIGN KEY (n) REFERENCES k;
        COMMENT ON CONSTRAINT q_n_fkey ON q1 IS 'Inherited'"""))


def test_what_a_dump_leaves_out_is_named(standalone, baton, tmp_path):
    standalone.psql("""CREATE TABLE t (); CREATE PUBLICATION feed FOR ALL TABLES; CREATE ROLE app;
        GRANT CREATE ON DATABASE baton TO app; ALTER ROLE CURRENT_USER SET lock_timeout = 5000""")
    said = baton("dump", "-tt", "-f", tmp_path / "dump", env=standalone.environment()).stderr
    assert [word for word in ["feed", "GRANT CREATE", "lock_timeout"] if word not in said] == []


@pytest.mark.parametrize("column", ["xid8 DEFAULT pg_current_xact_id()",
                                    "bigint DEFAULT txid_current()"])
def test_no_restorer_leaves_an_outbox_ahead_of_the_ids(standalone, start_cluster, baton, tmp_path,
                                                       column):
    standalone.psql(f"""SELECT baton_skip_transaction_ids('9000'); CREATE TABLE outbox (x {column});
        INSERT INTO outbox DEFAULT VALUES""")
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    target = start_cluster(replicas=0)
    target.psql("""CREATE ROLE app LOGIN PASSWORD 'word'; GRANT CREATE ON DATABASE baton TO app;
        GRANT CREATE ON SCHEMA public TO app""")
    as_app = {**target.environment(), "PGUSER": "app", "PGPASSWORD": "word"}
    refused = baton("restore", "-f", tmp_path / "dump", env=as_app)
    assert refused.returncode == 1 and target.rows("SELECT to_regclass('outbox')") == [(None,)]
    target.psql(re.search("SELECT .*", refused.stderr)[0])
    assert baton("restore", "-f", tmp_path / "dump", env=as_app).returncode == 0
    assert target.rows("SELECT x::text::bigint < txid_current() FROM outbox") == [(True,)]


@pytest.mark.parametrize("sql", [
    "CREATE DOMAIN d AS int CHECK (VALUE > 0); CREATE TABLE t (many d[])",
    "CREATE TABLE t (); COMMENT ON TABLE t IS 'A table';"
    + function("refuse() RETURNS event_trigger", "BEGIN RAISE 'frozen'; END", "")
    + "CREATE EVENT TRIGGER frozen ON ddl_command_start EXECUTE FUNCTION refuse()"],
    ids=["a domain in an array", "an event trigger"])
def test_postgres_takes_the_restore(standalone, start_postgres, baton, tmp_path, sql):
    standalone.psql(sql)
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    done = baton("restore", "-f", tmp_path / "dump", "-d", publishers.conninfo_of(start_postgres()))
    assert done.returncode == 0, done.stderr


def test_a_materialized_view_is_filled_before_a_policy_reads_it(restored):
    target = restored("""CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app;
        CREATE MATERIALIZED VIEW m AS SELECT 1 AS n; CREATE TABLE k AS SELECT 1 AS n;
        ALTER TABLE k ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON k USING (n IN (TABLE m));
        GRANT SELECT ON k, m TO app; SET ROLE app; CREATE TABLE t AS SELECT 1 AS n;"""
                      + function("f(int) RETURNS int", "SELECT $1 + (TABLE k)")
                      + "CREATE INDEX ON t (f(n))")
    assert target.rows("SELECT indexrelid FROM pg_index WHERE NOT indisvalid") == []


def test_a_default_never_names_a_dropped_function(standalone):
    create = "CREATE FUNCTION handle() RETURNS int LANGUAGE sql AS 'SELECT 1'"
    standalone.psql(f"{create}; CREATE TABLE job (id int, handler regproc DEFAULT 'handle')")
    with standalone.connect() as session, pytest.raises(errors.DependentObjectsStillExist):
        session.execute(f"DROP FUNCTION handle; {create}")
    assert standalone.rows("INSERT INTO job VALUES (1) RETURNING handler") == [("handle",)]
