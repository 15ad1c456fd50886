"""What is chosen from a database comes with all that it needs, and without what cannot come."""

import pytest
from psycopg import errors
from test_dump_misfits import refusal

REFUSE = "CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'kept'; END$$;"
PARTITIONED = REFUSE + """
    CREATE TABLE account (id int PRIMARY KEY); INSERT INTO account VALUES (1);
    CREATE TABLE entry (account int REFERENCES account) PARTITION BY LIST (account);
    CREATE TABLE entry_1 PARTITION OF entry DEFAULT; INSERT INTO entry VALUES (1);
    ALTER TABLE entry ADD CHECK (account > 0) NOT VALID;
    CREATE TRIGGER keep BEFORE DELETE ON entry FOR EACH ROW EXECUTE FUNCTION refuse()"""


@pytest.fixture
def target(start_cluster):
    return start_cluster(replicas=0)


@pytest.fixture(params=["dump", "restore"])
def choose(request, standalone, target, baton, tmp_path):
    """Moves a choice into the target, and gives what the commands said."""
    def run(*choice):
        said = ""
        for command, node in [("dump", standalone), ("restore", target)]:
            done = baton(command, "-f", tmp_path / "dump", *choice * (command == request.param),
                         env=node.environment())
            assert done.returncode == 0, done.stderr
            said += done.stderr
        return said
    return run


def test_a_table_brings_the_types_inside_its_types(standalone, target, choose):
    standalone.psql("""
        CREATE TYPE currency AS ENUM ('EUR', 'USD'); CREATE SCHEMA s;
        CREATE DOMAIN s.home AS currency CHECK (VALUE = 'EUR');
        CREATE TYPE amount AS (n int, c s.home); CREATE TABLE t AS SELECT ROW(1, 'EUR')::amount""")
    choose("-t", "t")
    assert target.psql("TABLE t") == "(1,EUR)\n"
    assert refusal(target, "INSERT INTO t VALUES (ROW(1, 'USD'))") is errors.CheckViolation


def test_a_function_goes_with_the_table_whose_rows_it_gives(standalone, target, choose):
    standalone.psql("""
        CREATE TABLE log (n int); CREATE ROLE r;
        CREATE FUNCTION recent(n int = 1) RETURNS SETOF log LANGUAGE sql AS 'TABLE public.log';
        GRANT EXECUTE ON FUNCTION recent TO r; COMMENT ON FUNCTION recent IS 'few';
        CREATE FUNCTION recent(text, text) RETURNS int LANGUAGE sql AS 'SELECT 1';
        CREATE FUNCTION old() RETURNS SETOF log LANGUAGE sql AS 'TABLE public.log';
        CREATE VIEW v AS SELECT n FROM old(); GRANT SELECT ON v TO r""")
    said = choose("-T", "log")
    assert "public.recent" in said and '"public"."v"' in said
    assert target.rows("SELECT recent('a', 'b')") == [(1,)]


def test_a_partition_that_is_left_out_is_named(standalone, target, choose):
    standalone.psql(PARTITIONED)
    target.psql(REFUSE)
    assert "with its rows: public.entry_1" in choose("-t", "entry", "-t", "account")


def test_a_partition_alone_keeps_its_tables_rules(standalone, target, choose):
    standalone.psql(PARTITIONED)
    target.psql(REFUSE)
    choose("-t", "entry_1", "-t", "account")
    assert refusal(target, "DELETE FROM entry_1") is errors.RaiseException
    assert refusal(target, "INSERT INTO entry_1 VALUES (7)") is errors.ForeignKeyViolation
    assert refusal(target, "INSERT INTO entry_1 VALUES (0)") is errors.CheckViolation


def test_a_table_keeps_the_row_order_that_it_chose(standalone, target, choose):
    standalone.psql("""
        CREATE TABLE history (id uuid PRIMARY KEY, at timestamptz); CREATE INDEX ON history (at);
        CREATE TABLE lookups (id uuid PRIMARY KEY, at timestamptz);
        INSERT INTO history SELECT md5(n::text)::uuid, to_timestamp(n) FROM generate_series(1, 9) n;
        INSERT INTO lookups TABLE history""")
    choose("-t", "history", "-t", "lookups")
    for table in ("history", "lookups"):
        assert target.rows(f"TABLE {table}") == standalone.rows(f"TABLE {table}")
    assert target.rows("TABLE history") != target.rows("TABLE lookups")


def test_so_do_an_empty_one_and_a_materialized_view(standalone, target, choose):
    standalone.psql("""
        CREATE TABLE history (id uuid PRIMARY KEY, at timestamptz); CREATE INDEX ON history (at);
        CREATE TABLE lookups (id uuid PRIMARY KEY);
        CREATE MATERIALIZED VIEW recent WITH (row_order = insertion) AS TABLE history""")
    choose("-t", "history", "-t", "lookups", "-t", "recent")
    assert target.rows("""SELECT relname FROM pg_class WHERE reloptions = '{row_order=insertion}'
                          ORDER BY 1""") == [("history",), ("recent",)]


def test_a_restore_keeps_the_order_that_a_table_took_by_itself(standalone, start_cluster, tmp_path):
    standalone.psql("CREATE DOMAIN reference AS uuid")
    for table, key in ("of_domain", "reference"), ("retyped", "uuid"):
        standalone.psql(f"CREATE TABLE {table} (id {key} PRIMARY KEY, at timestamptz);"
                        f"CREATE INDEX ON {table} (at)")
    standalone.psql("ALTER TABLE retyped ALTER id TYPE text")
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    target = start_cluster(replicas=0)
    target.run(target.program, "restore", "-f", tmp_path / "dump")
    assert target.rows("""SELECT relname FROM pg_class WHERE reloptions = '{row_order=insertion}'
                          ORDER BY 1""") == [("of_domain",), ("retyped",)]


def test_a_sequence_that_was_set_back_is_past_an_old_snapshots_rows(standalone, start_cluster,
                                                                    tmp_path):
    standalone.psql("""CREATE TABLE up (id serial PRIMARY KEY);
        CREATE TABLE fresh (id serial UNIQUE);
        CREATE TABLE down (id int GENERATED ALWAYS AS IDENTITY (INCREMENT -1) UNIQUE);
        INSERT INTO up SELECT FROM generate_series(1, 500);
        INSERT INTO down SELECT FROM generate_series(1, 500);
        SELECT baton_keep_snapshot('full', '1 hour'); DELETE FROM up; DELETE FROM down;
        SELECT setval('up_id_seq', 1, false), setval('down_id_seq', -1)""")
    standalone.run(standalone.program, "dump", "--snapshot=full", "-f", tmp_path / "dump")
    target = start_cluster(replicas=0)
    target.run(target.program, "restore", "-f", tmp_path / "dump")
    assert [target.rows(f"INSERT INTO {table} DEFAULT VALUES RETURNING id")
            for table in ("up", "down", "fresh")] == [[(501,)], [(-501,)], [(1,)]]
