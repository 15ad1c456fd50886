"""A restore keeps rows that no longer fit their rules or limits, and names what they break."""

import json
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import errors
from test_dump_fidelity import OLD_DUMPS, assert_same

INVALID = "SELECT indexrelid::regclass::text FROM pg_index WHERE NOT indisvalid ORDER BY 1"


def restore(baton, node, folder):
    done = baton("restore", "-f", folder, env=node.environment())
    assert done.returncode == 0, done.stderr
    return done.stderr


def copy_of(source, start_cluster, baton, folder):
    source.run(source.program, "dump", "-f", folder)
    target = start_cluster(replicas=0)
    restore(baton, target, folder)
    return target


def refusal(node, sql):
    with node.connect() as session, pytest.raises(psycopg.Error) as raised:
        session.execute(sql)
    return raised.type


def test_ids_pass_all_that_an_old_dumps_log_can_have_given(standalone, baton):
    """That dump has no next ID, and a plain bigint could hold any up to its log's length."""
    restore(baton, standalone, OLD_DUMPS / "generated_keys")
    assert standalone.rows("SELECT txid_current()")[0][0] > 0x1EA1


def test_rows_that_a_corrected_function_judges_anew_are_restored(standalone, baton):
    warnings = restore(baton, standalone, OLD_DUMPS / "misfits")
    for name in ["lower_case", "one_ending", "one_word", "by_rest", "town_pkey", "street_town_fkey",
                 "word", "short"]:
        assert name in warnings
    assert standalone.rows(INVALID) == [("by_rest",), ("one_ending",), ("one_word",),
                                        ("town_pkey",)]
    assert standalone.rows("SELECT conname FROM pg_constraint WHERE NOT convalidated ORDER BY 1"
                           ) == [("lower_case",), ("street_town_fkey",)]
    assert standalone.rows("TABLE word") == [("Müller", None), ("ok", "ok")]
    assert [len(standalone.rows(f"TABLE {table}")) for table in ["login", "tag", "town", "street"]
            ] == [2, 2, 2, 1]
    assert refusal(standalone, "INSERT INTO login VALUES ('Zoe')") is errors.CheckViolation
    assert refusal(standalone, "INSERT INTO town VALUES ('Bonn')") is errors.UniqueViolation
    standalone.psql("DELETE FROM tag")


def test_values_and_rows_past_their_limits_are_restored(standalone, baton):
    restore(baton, standalone, OLD_DUMPS / "misfits")
    deep = '{"a": 1.50, "bb": [' + "[" * 256 + "]" * 256 + ', "\\n", null]}'
    assert standalone.rows("SELECT one::text, many[1]::text FROM deep") == [(deep, deep)]
    standalone.psql("CREATE PUBLICATION p FOR TABLE wide; UPDATE wide SET c2 = 5, d1 = id")
    assert standalone.rows("SELECT id, c1, c2, early, d1, d29, d30, note, nothing FROM wide") == [
        (id, c1, 5, early, id, 29, 30, "it's\ta \\", None)
        for id, c1, early in [(1, 10, "first"), (2, 20, "first"), (3, None, "own")]]
    assert standalone.rows(
        "SELECT column_name, column_default FROM information_schema.columns WHERE table_name = "
        "'wide' AND column_name IN ('c1', 'd28', 'd29', 'd30') ORDER BY 1") == [
            ("c1", None), ("d28", "28"), ("d29", None), ("d30", "0")]
    assert standalone.rows("UPDATE wide SET d30 = 1 RETURNING d29, d30") == [(29, 1)] * 3


def test_all_that_comes_back_from_another_dump(standalone, start_cluster, baton, tmp_path):
    restore(baton, standalone, OLD_DUMPS / "misfits")
    target = copy_of(standalone, start_cluster, baton, tmp_path / "dump")
    assert_same(standalone, target)
    assert target.rows(INVALID) == standalone.rows(INVALID)


def test_a_check_that_time_has_overtaken_does_not_stop_a_restore(standalone, start_cluster, baton,
                                                                 tmp_path):
    standalone.psql("""CREATE TABLE offer (ends timestamptz CHECK (ends >= now()));
                       INSERT INTO offer VALUES (now())""")
    target = copy_of(standalone, start_cluster, baton, tmp_path / "dump")
    assert target.rows("TABLE offer") == standalone.rows("TABLE offer")


@pytest.mark.parametrize("text", ['{"b":1, "a": 2}', '{"b": 1, "a": 2}', '{"a": 1, "a": 2}',
                                  '[1e1, "\\\\u0061"]', " [[ ], {}] "])
def test_jsonb_is_taken_as_stored_only_in_its_own_form(standalone, text):
    with standalone.connect() as session:
        session.execute("CREATE TABLE t (j jsonb); SET baton.as_stored = on")
        with session.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write(text + "\n")
        assert session.execute("SELECT j::text = %s::jsonb::text FROM t",
                               [text.replace("\\\\", "\\")]).fetchall() == [(True,)]


def test_an_array_that_a_node_took_comes_back(standalone, start_cluster, baton, tmp_path):
    standalone.psql(r"""CREATE TABLE t AS SELECT array_fill(1000000000, ARRAY[2000000]) AS numbers;
                        CREATE TABLE u AS
                          SELECT array_fill(E'a"\t\\'::text, '{300,300}', '{0,5}')""")
    target = copy_of(standalone, start_cluster, baton, tmp_path / "dump")
    for query in ["SELECT numbers[1], numbers[2000000], numbers[2000001] FROM t",
                  "SELECT md5(array_fill::text) FROM u"]:
        assert target.rows(query) == standalone.rows(query)


def test_a_dump_leaves_out_the_stock_comment_of_public(standalone, tmp_path):
    """Only the schema's owner could restore it."""
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    assert "COMMENT ON SCHEMA" not in (tmp_path / "dump/manifest.json").read_text()


@pytest.mark.sanitize
def test_writers_race_on_an_index_that_old_rows_do_not_fit(standalone):
    """A key is refused exactly while some row has it, whichever of those go first."""
    standalone.psql("""CREATE TABLE t AS SELECT id, id % 20 AS k FROM generate_series(0, 399) id;
                       SET baton.as_stored = on; CREATE UNIQUE INDEX ON t (k)""")

    def work(share):
        with standalone.connect() as session:
            for id in range(share * 100, share * 100 + 100):
                session.execute(f"BEGIN; DELETE FROM t WHERE id = {id}; ROLLBACK")
                session.execute(f"DELETE FROM t WHERE id = {id} AND id NOT BETWEEN 200 AND 209")
                if id % 20 < 10:
                    with pytest.raises(errors.UniqueViolation):
                        session.execute(f"INSERT INTO t VALUES (-1, {id % 20})")

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(work, range(4)))
    assert standalone.rows("INSERT INTO t SELECT -1, k FROM generate_series(0, 19) k ON CONFLICT "
                           "DO NOTHING RETURNING k") == [(k,) for k in range(10, 20)]


def test_generated_keys_that_no_longer_tell_rows_apart(standalone, start_cluster, baton, tmp_path):
    warnings = restore(baton, standalone, OLD_DUMPS / "generated_keys")
    assert "primary key is left with NULLs" in warnings and "identity becomes FULL" in warnings
    for node in (standalone, copy_of(standalone, start_cluster, baton, tmp_path / "dump")):
        assert node.rows("TABLE marks ORDER BY word") == [(None, "Zoë"), ("-", "a-b")]
        assert node.rows("SELECT count(*) FROM town, feed") == [(2,)]
        assert node.rows("SELECT rest FROM towns") == [("",)]
        assert node.rows("SELECT relreplident FROM pg_class WHERE relname = 'feed'") == [("f",)]
        assert refusal(node, "INSERT INTO mark VALUES ('c-d')") is errors.UniqueViolation
        assert refusal(node, "ALTER TABLE town DROP CONSTRAINT town_pkey"
                       ) is errors.DependentObjectsStillExist


def test_jsonb_taken_as_stored_is_bounded_and_harmless(standalone):
    def load(depth):
        with session.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write("[" * depth + "]" * depth + "\n")

    with standalone.connect() as session:
        session.execute("CREATE TABLE t (j jsonb); SET baton.as_stored = on")
        load(512)
        with pytest.raises(errors.StatementTooComplex):
            load(513)
    assert standalone.rows("SELECT j @> '[[]]' FROM t") == [(True,)]
    for operator in ["@>", "<@"]:
        assert refusal(standalone, f"SELECT j {operator} j FROM t") is errors.StatementTooComplex


@pytest.mark.parametrize("kind, value", [
    ("text", "'twelve bytes'"), ("text", "repeat('long', 3000)"), ("bytea", "'twelve bytes'"),
    ("numeric", "1e30 + 1"), ("int[]", "'{1,2,3,4}'"), ("uuid", "md5('')::uuid")])
def test_the_widest_row_need_not_have_the_longest_text(standalone, start_cluster, baton, tmp_path,
                                                       kind, value):
    numbers = ", ".join(f"n{i} bigint DEFAULT 0" for i in range(1010))
    standalone.psql(f"""
        CREATE TABLE t (id int PRIMARY KEY, a {kind} DEFAULT {value}, b {kind} DEFAULT {value},
                        {numbers});
        INSERT INTO t (id, a, b, n0, n1, n2, n3) VALUES (1, NULL, NULL, 1e15, 1e15, 1e15, 1e15);
        INSERT INTO t (id) VALUES (2)""")
    target = copy_of(standalone, start_cluster, baton, tmp_path / "dump")
    assert target.rows("TABLE t ORDER BY id") == standalone.rows("TABLE t ORDER BY id")


def test_a_superuser_restores_more_definitions_than_could_be_created(standalone, start_cluster,
                                                                     baton, tmp_path):
    columns = ", ".join(f"c{i} int" for i in range(250))
    standalone.psql("".join(f"CREATE TABLE t{i} ({columns});" for i in range(290)))
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    target = start_cluster(replicas=0, memory="32MB")
    assert "no more objects can be created" in restore(baton, target, tmp_path / "dump")
    assert target.rows("SELECT count(*) FROM pg_tables WHERE schemaname = 'public'") == [(290,)]
    assert refusal(target, "CREATE TABLE more (id int)") is errors.OutOfMemory


@pytest.mark.parametrize("program", ["baton", "baton-0.4.0"])
def test_an_unfinished_key_is_not_trusted(start_cluster, baton, tmp_path, program):
    source = start_cluster(replicas=0, program=program)
    source.psql("""CREATE TABLE event (id int NOT NULL, n int) PARTITION BY RANGE (id);
        CREATE TABLE event_1 PARTITION OF event DEFAULT; INSERT INTO event VALUES (1, 1), (1, 2);
        ALTER TABLE ONLY event ADD PRIMARY KEY (id), ADD UNIQUE (id, n);
        CREATE VIEW grouped AS SELECT n FROM event GROUP BY id""")
    target = copy_of(source, start_cluster, baton, tmp_path / "dump")
    assert target.rows("SELECT DISTINCT id FROM event") == [(1,)]
    assert refusal(target, "SELECT n FROM event GROUP BY id") is psycopg.errors.CardinalityViolation
    if program == "baton":
        assert target.rows("SELECT indisvalid FROM pg_index") == [(False,), (False,)]


def test_a_partitions_invalid_index_gets_no_twin(standalone, start_cluster, baton, tmp_path):
    standalone.psql("""CREATE TABLE t (n int) PARTITION BY LIST (n);
        CREATE TABLE t1 PARTITION OF t DEFAULT; INSERT INTO t VALUES (1);
        CREATE TABLE secret AS SELECT 1 AS k; CREATE ROLE bob;
        CREATE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'TABLE public.secret';
        CREATE INDEX ON t (f(n)); ALTER TABLE t1 OWNER TO bob;
        CREATE ROLE ann; ALTER TABLE t OWNER TO ann; GRANT SELECT ON secret TO ann""")
    target = copy_of(standalone, start_cluster, baton, tmp_path / "dump")
    for node in standalone, target:
        node.psql("GRANT SELECT ON secret TO bob; REINDEX TABLE t")
    assert_same(standalone, target)


def test_a_functions_own_error_leaves_only_its_view_empty(standalone, start_cluster, baton,
                                                          tmp_path):
    standalone.psql("""CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 0';
        CREATE MATERIALIZED VIEW m AS SELECT f(); CREATE OR REPLACE FUNCTION f() RETURNS int
          LANGUAGE plpgsql AS 'BEGIN RAISE internal_error; END'""")
    target = copy_of(standalone, start_cluster, baton, tmp_path / "dump")
    assert refusal(target, "TABLE m") is psycopg.errors.ObjectNotInPrerequisiteState


def test_an_old_dump_of_a_view_in_a_circle_opens_with_its_columns(start_cluster, baton, tmp_path):
    """The dump has their types nowhere, so they must be given."""
    def dump(kind, folder):
        source = start_cluster(replicas=0, program="baton-0.4.0")
        source.psql(f"""CREATE VIEW report AS SELECT 1::{kind} n, '' AS "A b";
            CREATE FUNCTION f() RETURNS SETOF report LANGUAGE sql AS $$SELECT 3, 'x'$$;
            CREATE OR REPLACE VIEW report AS SELECT n, "A b" FROM f()""")
        source.run(source.program, "dump", "-f", folder)
        return json.loads((folder / "manifest.json").read_text())["contents"]["definitions"]

    assert dump("int", tmp_path / "other") == dump("numeric(5, 1)", tmp_path / "dump")
    target = start_cluster(replicas=0)
    for options, advice in [([], '--view "public.report (column type, ...)"'),
                            (["--view", "report"], "--view needs one of the dump's views")]:
        refused = baton("restore", "-f", tmp_path / "dump", *options, env=target.environment())
        assert refused.returncode == 1 and advice in refused.stderr
    target.run(target.program, "restore", "-f", tmp_path / "dump",
               "--view", 'public.report (n numeric(5, 1), "A b" text)')
    assert target.rows('SELECT (n / 2)::float8, "A b" FROM report') == [(1.5, "x")]
    other = start_cluster(replicas=0)
    other.run(other.program, "restore", "-f", tmp_path / "dump", "-T", "report")


def test_an_index_that_a_generated_column_names_may_have_misfits(standalone, start_cluster, baton,
                                                                 tmp_path):
    standalone.psql("""
        CREATE TABLE t AS SELECT id, id % 3000 AS n FROM generate_series(1, 9000) id;
        BEGIN; SET LOCAL baton.as_stored = on; CREATE UNIQUE INDEX i ON t (n); COMMIT;
        CREATE UNIQUE INDEX sound ON t (id);
        CREATE TABLE u (r regclass,
            g bool GENERATED ALWAYS AS (r IN ('i'::regclass, 'sound'::regclass)) STORED)""")
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump", "--part-rows", "1000")
    target = start_cluster(replicas=0)
    assert "an index is left not valid" in restore(baton, target, tmp_path / "dump")
    assert_same(standalone, target)
    assert target.rows(INVALID) == [("i",)]
    assert target.rows("INSERT INTO u VALUES ('i') RETURNING g") == [(True,)]
    assert refusal(target, "INSERT INTO t VALUES (0, 1)") is errors.UniqueViolation
    assert target.rows("SELECT unnest(baton_check('t'))") == standalone.rows(
        "SELECT unnest(baton_check('t'))")
