"""A table changes on the publisher in a way that the stream does not carry."""

import os
import re
from pathlib import Path

import publishers
import pytest
from harness import wait_until
from publishers import await_error, catch_up, subscribe
from test_changing_subscriptions import REFRESH
from test_rolling_upgrade import await_versions, install, raise_version

start_postgres = publishers.start_postgres

SCHEMA = """CREATE TYPE state AS ENUM ('new', 'paid');
    CREATE TABLE t (id int PRIMARY KEY, n int, v state, all_v state[],
                    fee int GENERATED ALWAYS AS (id * 2) STORED) PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10);
    CREATE TABLE rest PARTITION OF t DEFAULT;
    CREATE TABLE loose (LIKE t INCLUDING ALL);"""
ROWS = "SELECT to_jsonb(t)::text FROM t ORDER BY id"
COMPARE = "SELECT is_equal FROM baton_compare_subscription('s')"
DISABLE, ENABLE = "ALTER SUBSCRIPTION s DISABLE", "ALTER SUBSCRIPTION s ENABLE"

PUT_BACK = "ALTER PUBLICATION p DROP TABLE t; {} ALTER PUBLICATION p ADD TABLE t;"
DETACH = "ALTER TABLE t DETACH PARTITION low;"
REUSE = "ALTER TYPE state RENAME VALUE 'paid' TO 'held'; ALTER TYPE state ADD VALUE 'paid';"
SWAP = """ALTER TYPE state RENAME VALUE 'new' TO 'x'; ALTER TYPE state RENAME VALUE 'paid' TO 'new';
          ALTER TYPE state RENAME VALUE 'x' TO 'paid';"""
REPLACE = "ALTER TABLE t DROP n; ALTER TABLE t ADD n int;"
PLAIN_FEE = "ALTER TABLE t ALTER fee DROP EXPRESSION;"
ADD_GENERATED = "ALTER TABLE t ADD c int GENERATED ALWAYS AS (n * 100) STORED;"
PLAIN_C = "ALTER TABLE t ALTER c DROP EXPRESSION;"
INSERT = "INSERT INTO t (id, n, v) VALUES (2, 2, 'paid');"

# What is done there, and here, while the subscriber is away.
LOSSES = {
    "put back": (PUT_BACK.format(INSERT), ""),
    "narrowed and widened": ("""ALTER PUBLICATION p SET (publish = 'insert'); DELETE FROM t;
        ALTER PUBLICATION p SET (publish = 'insert, update, delete, truncate')""", ""),
    "made anew twice": ("".join(f"""BEGIN; DROP PUBLICATION p; CREATE PUBLICATION p {tables}
        WITH (publish_via_partition_root); COMMIT; {write}"""
                                for tables, write in (("", INSERT), ("FOR TABLE t", ""))), ""),
    "attached with rows": ("""INSERT INTO loose (id) VALUES (25);
        ALTER TABLE t ATTACH PARTITION loose FOR VALUES FROM (20) TO (30)""", ""),
    "written while detached": (f"""{DETACH} INSERT INTO low (id) VALUES (2);
        ALTER TABLE t ATTACH PARTITION low FOR VALUES FROM (0) TO (10)""", ""),
    "partition came and went": ("""CREATE TABLE brief PARTITION OF t FOR VALUES FROM (20) TO (30);
        INSERT INTO t (id) VALUES (25); DROP TABLE brief""", ""),
    "partition dropped": ("DROP TABLE low", ""),
    "partition truncated": ("TRUNCATE low", ""),
    "the same after its root": (f"BEGIN; TRUNCATE t; {INSERT} TRUNCATE low; COMMIT", ""),
    "detached with a waiting row": (INSERT + DETACH, DETACH),
    "label reused with a waiting row": (INSERT + REUSE, REUSE),
    "the same in an array": ("INSERT INTO t (id, all_v) VALUES (2, '{paid}');" + REUSE, REUSE),
    "labels swapped": (SWAP, ""),
    "column replaced with a waiting row": (INSERT + REPLACE, REPLACE),
    "expression dropped with a waiting row": (INSERT + PLAIN_FEE, PLAIN_FEE),
    "values converted": ("ALTER TABLE t ALTER n TYPE int USING n * 100", ""),
    "converted after a truncate": (f"TRUNCATE t; {INSERT} ALTER TABLE t ALTER n TYPE int USING 7",
                                   ""),
    "converted with a truncate": (f"""BEGIN; TRUNCATE t; {INSERT}
        ALTER TABLE t ALTER n TYPE int USING 7; COMMIT; ALTER TABLE t ALTER n SET NOT NULL""", ""),
    "no default there": ("ALTER TABLE t ADD c int", "ALTER TABLE t ADD c int DEFAULT 5"),
    "another default": ("ALTER TABLE t ADD c int DEFAULT 6", "ALTER TABLE t ADD c int DEFAULT 5"),
    "NULL there": ("ALTER TABLE t ADD c int DEFAULT nullif(1, 1)",
                   "ALTER TABLE t ADD c int DEFAULT 5"),
    "NULL here": ("ALTER TABLE t ADD c int DEFAULT 5",
                  "ALTER TABLE t ADD c int DEFAULT nullif(1, 1)"),
    "long default": ("ALTER TABLE t ADD c text DEFAULT repeat('x', 70000)",
                     "ALTER TABLE t ADD c text DEFAULT repeat('x', 70001)"),
    "default beside a rewrite": ("ALTER TABLE t ADD c int DEFAULT 6, ALTER n TYPE int USING n",
                                 "ALTER TABLE t ADD c int DEFAULT 5"),
    "the same here": ("ALTER TABLE t ADD c int DEFAULT 6",
                      "ALTER TABLE t ADD c int DEFAULT 5, ALTER n TYPE int USING n"),
    "filled by a formula": (ADD_GENERATED + PLAIN_C, "ALTER TABLE t ADD c int"),
    "filled by one here": ("ALTER TABLE t ADD c int", ADD_GENERATED + PLAIN_C),
    "written while generated": (f"{ADD_GENERATED} UPDATE t SET n = 7; {PLAIN_C}",
                                ADD_GENERATED + PLAIN_C),
    "random default": ("ALTER TABLE t ADD c float8 DEFAULT random()",) * 2,
    "default of the clock": ("ALTER TABLE t ADD c timestamptz DEFAULT now()",) * 2,
}


def follow_root(subscriber, publisher):
    publisher.psql(f"""{SCHEMA} INSERT INTO t (id, n, v) VALUES (1, 1, 'new'), (11, 1, 'paid');
                       CREATE PUBLICATION p FOR TABLE t WITH (publish_via_partition_root)""")
    subscriber.psql(SCHEMA)
    subscribe(subscriber, publisher)
    catch_up(subscriber, publisher)


@pytest.fixture(params=["postgresql", "baton"])
def source(request, standalone, start_postgres, start_cluster):
    server = start_postgres() if request.param == "postgresql" else start_cluster(replicas=0)
    follow_root(standalone, server)
    return server


def stop_of(subscriber, publisher):
    """The message and hint with which it stops, or None once it has caught up."""
    (position,), = publisher.rows("SELECT pg_logical_emit_message(true, 'test', '')::text")
    outcome = f"""SELECT error_message || ' ' || error_hint FROM baton_subscriptions
        WHERE error_code = '55000' OR state = 'following' AND applied_lsn >= '{position}'"""
    return wait_until(lambda: subscriber.rows(outcome), "it stops or catches up")[0][0]


def copy_as_told(subscriber, publisher, stop):
    subscriber.psql(re.search(r"ALTER SUBSCRIPTION .*\)", stop)[0])
    catch_up(subscriber, publisher)
    assert subscriber.rows(ROWS) == publisher.rows(ROWS)


@pytest.mark.parametrize("loss", LOSSES)
def test_it_stops_until_the_table_is_copied_again(standalone, source, loss):
    there, here = LOSSES[loss]
    before = standalone.rows("SELECT id FROM t")
    standalone.psql(f"{DISABLE}; {here}")
    source.psql(there)
    standalone.psql(ENABLE)
    stop = stop_of(standalone, source)
    assert '"public.t"' in (stop or "")
    if here:
        assert set(standalone.rows("SELECT id FROM t")) <= set(before)
    copy_as_told(standalone, source, stop)


def test_a_generated_column_that_takes_a_name_stops_it(standalone, source):
    for name in "fee", "n":
        change = f"""ALTER TABLE t DROP {name};
                     ALTER TABLE t ADD {name} int GENERATED ALWAYS AS (id * 3) STORED;"""
        source.psql(change)
        assert (stop := stop_of(standalone, source))
        standalone.psql(change)
        copy_as_told(standalone, source, stop)


@pytest.mark.parametrize("options", ["copy_data", "copy_data = false"])
@pytest.mark.parametrize("here", ["GENERATED ALWAYS AS (id * 3) STORED", ""],
                         ids=["another", "none"])
def test_a_formula_that_differs_from_the_start_stops_it(standalone, source, here, options):
    standalone.psql(f"DROP SUBSCRIPTION s; TRUNCATE t; ALTER TABLE t DROP fee, ADD fee int {here}")
    subscribe(standalone, source, options)
    assert 'column "fee" is generated as' in (stop := stop_of(standalone, source) or "")
    standalone.psql("ALTER TABLE t DROP fee, ADD fee int GENERATED ALWAYS AS (id * 2) STORED")
    copy_as_told(standalone, source, stop)


def test_a_generated_column_that_is_added_must_be_generated_alike(standalone, start_cluster):
    follow_root(standalone, source := start_cluster(replicas=0))
    for side in standalone, source:
        side.psql(ADD_GENERATED)
    assert stop_of(standalone, source) is None
    standalone.psql("ALTER TABLE t ADD d int GENERATED ALWAYS AS (n * 2) STORED")
    source.psql("ALTER TABLE t ADD d int GENERATED ALWAYS AS (n * 3) STORED")
    assert 'column "d" is generated as' in (stop_of(standalone, source) or "")


def test_a_new_body_for_a_formulas_function_stops_it(standalone, source):
    define = "CREATE OR REPLACE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE sql AS '{}';".format
    for side in standalone, source:
        side.psql(define("SELECT $1 * 2")
                  + "CREATE TABLE u (id int, n int GENERATED ALWAYS AS (f(id)) STORED)")
    source.psql("ALTER PUBLICATION p ADD TABLE u")
    standalone.psql(REFRESH)
    catch_up(standalone, source)
    source.psql(define("SELECT $1 * 2") + "INSERT INTO u VALUES (1)")
    assert stop_of(standalone, source) is None
    source.psql(define("SELECT $1 * 3") + "INSERT INTO u VALUES (2)")
    assert 'column "n" has another expression' in (stop_of(standalone, source) or "")
    assert standalone.rows("TABLE u") == [(1, 2)]


FUNCTION = ("CREATE OR REPLACE FUNCTION {}(int) RETURNS int IMMUTABLE LANGUAGE sql "
            "AS $$SELECT {}$$;").format
NESTED = FUNCTION("g", "$1 * 2") + FUNCTION("f", "public.g($1)")
CALLING = "n int GENERATED ALWAYS AS (f(id)) STORED"


@pytest.mark.parametrize("options", ["copy_data", "copy_data = false"])
@pytest.mark.parametrize("here, stops", [
    (FUNCTION("f", "$1 * 3"), True), (FUNCTION("g", "$1 * 3"), True),
    ("ALTER FUNCTION g STRICT", True),
    (FUNCTION("g", "/* twice */ $1*2;") + FUNCTION("f", "PUBLIC.G( $1 )") + FUNCTION("id", "1"),
     False)], ids=["body", "nested body", "strict", "spelling"])
def test_functions_that_differ_from_the_start_stop_it(standalone, source, here, stops, options):
    source.psql(f"{NESTED} CREATE TABLE u (id int, {CALLING}); ALTER PUBLICATION p ADD TABLE u")
    standalone.psql(f"{NESTED} {here}; CREATE TABLE u (id int, {CALLING})")
    standalone.psql(f"{REFRESH} WITH ({options})")
    assert ("functions that are defined otherwise" in (stop_of(standalone, source) or "")) == stops


@pytest.mark.parametrize("factor", [2, 3])
def test_a_new_column_must_call_the_same_functions(standalone, start_cluster, factor):
    follow_root(standalone, source := start_cluster(replicas=0))
    add = "ALTER TABLE t ADD c int GENERATED ALWAYS AS (f(id)) STORED"
    standalone.psql(NESTED + FUNCTION("g", f"$1 * {factor}") + add)
    source.psql(NESTED + add)
    assert (stop_of(standalone, source) is None) == (factor == 2)


def test_a_new_body_for_a_nested_function_stops_it(standalone, source):
    for side in standalone, source:
        side.psql(f"{NESTED} CREATE TABLE u (id int, {CALLING})")
    source.psql("ALTER PUBLICATION p ADD TABLE u")
    standalone.psql(REFRESH)
    assert stop_of(standalone, source) is None
    source.psql(FUNCTION("g", "$1 * 3") + "INSERT INTO u VALUES (1)")
    assert 'column "n" has another expression' in (stop_of(standalone, source) or "")
    assert standalone.rows("TABLE u") == []


@pytest.mark.parametrize("zone, is_equal", [("UTC", True), ("America/New_York", False)])
def test_a_conversion_by_the_time_zone_here_is_compared(standalone, source, zone, is_equal):
    for side in standalone, source:
        side.psql("ALTER TABLE t ADD at timestamp DEFAULT '2027-01-01 12:00'")
    catch_up(standalone, source)
    for side, own in (standalone, zone), (source, "UTC"):
        side.psql(f"SET TimeZone = '{own}'; ALTER TABLE t ALTER at TYPE timestamptz")
    stop = stop_of(standalone, source)
    assert stop is None if is_equal else " here" in stop and "has found other rows" in stop
    assert standalone.rows(COMPARE) == [(is_equal,)]


def test_the_same_formulas_stop_nothing(standalone, source):
    formulas = [
        "text: lower(name) || '-' || note", "numeric(8,2): amount * 1.19 + id", "bigint: id + 1",
        "bool: id BETWEEN 1 AND 5 AND name NOT IN ('a', 'b')", "text: doc #>> '{a,b}'",
        "int: (doc ->> 'n')::int", "text: CASE v WHEN 'paid' THEN 'yes' ELSE name END", "int: -1",
        "int: extract(year FROM day)", "date: (at AT TIME ZONE 'UTC')::date", "date: day + 30",
        "text: coalesce(nullif(trim(name), ''), substring(note FROM 1 FOR 3))", "int: twice(id)",
        "float8: round(amount / 3, 1) + greatest(id, 2.5)", "bool: name LIKE 'a%' OR note IS NULL",
        "timestamp: day + interval '1 month'", "int[]: ARRAY[id, 2]", "text: md5(id::text)",
        "bool: at > '2020-01-01 00:00+02'", "varchar(9): 'fixed'"]
    columns = [f"g{n} {{}} GENERATED ALWAYS AS ({{}}) STORED".format(*each.split(": "))
               for n, each in enumerate(formulas)]
    for side in standalone, source:
        side.psql(f"""CREATE FUNCTION twice(int, a text = NULL, b varchar = NULL, c state = NULL)
                        RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 2';
                      CREATE TABLE u (id int, name varchar(20), note text, amount numeric, v state,
                                      doc jsonb, day date, at timestamptz, {', '.join(columns)})""")
    source.psql("ALTER PUBLICATION p ADD TABLE u")
    standalone.psql(REFRESH)
    assert stop_of(standalone, source) is None


@pytest.mark.parametrize("here, is_equal", [("n * 100", True), ("n", False)])
def test_it_can_be_compared_after_a_change_of_type(standalone, source, here, is_equal):
    standalone.psql(f"ALTER TABLE t ALTER n TYPE bigint USING {here}")
    source.psql("ALTER TABLE t ALTER n TYPE bigint USING n * 100;" + INSERT)
    proves_itself = is_equal and isinstance(source, publishers.Postgres)
    assert (stop_of(standalone, source) is None) == proves_itself
    assert standalone.rows(COMPARE) == [(is_equal,)]
    assert (stop_of(standalone, source) is None) == is_equal


def test_ordinary_migrations_stop_nothing(standalone, source):
    for row, change in enumerate([
            "ALTER TABLE t ADD c int DEFAULT 7", "ALTER TABLE t RENAME c TO d",
            "ALTER TABLE t ADD long text DEFAULT repeat('x', 70000)",
            "ALTER TABLE t ADD blank int DEFAULT nullif(1, 1)",
            "ALTER TABLE t DROP long, DROP blank",
            "ALTER TABLE t DROP d", "ALTER TYPE state ADD VALUE 'late'", REUSE, DETACH,
            "CREATE TABLE next PARTITION OF t FOR VALUES FROM (100) TO (200)",
            "ALTER TABLE t ATTACH PARTITION loose FOR VALUES FROM (200) TO (300)",
            "TRUNCATE t", "BEGIN; TRUNCATE t; INSERT INTO t (id) VALUES (99); COMMIT",
            "CREATE INDEX ON t (n)",
            "BEGIN; TRUNCATE t; ALTER TABLE t ALTER v SET NOT NULL; COMMIT",
            "DROP TABLE next"], 30):
        standalone.psql(change)
        write = f"INSERT INTO t (id, v) VALUES ({row}, 'paid')"
        write += "".join(f", ({key}, 'new')" for key in re.findall(r"FROM \((\d+)", change))
        source.psql(f"{change}; {write}")
        assert stop_of(standalone, source) is None, change
        assert standalone.rows(ROWS) == source.rows(ROWS)
    assert standalone.rows("SELECT apply_error_count FROM pg_stat_subscription_stats") == [(0,)]


@pytest.mark.parametrize("change", ["ADD c int; ALTER TABLE t ALTER c SET DEFAULT 5",
                                    "ADD c int DEFAULT 5; ALTER TABLE t ALTER c DROP DEFAULT"])
def test_a_row_that_got_a_later_default_here_stops_it(standalone, source, change):
    standalone.psql(f"ALTER TABLE t {change}")
    source.psql(f"{INSERT} ALTER TABLE t {change}")
    copy_as_told(standalone, source, stop_of(standalone, source) or "")


def test_an_unlogged_partition_stops_it(standalone, start_postgres):
    postgres = start_postgres()
    follow_root(standalone, postgres)
    postgres.psql("""CREATE UNLOGGED TABLE next PARTITION OF t FOR VALUES FROM (100) TO (200);
                     INSERT INTO t (id) VALUES (100)""")
    stop = stop_of(standalone, postgres) or ""
    postgres.psql("ALTER TABLE next SET LOGGED")
    copy_as_told(standalone, postgres, stop)


def test_writes_after_a_reload_stop_nothing(standalone, source):
    standalone.psql(DISABLE)
    source.psql("""BEGIN; TRUNCATE t; INSERT INTO t (id) SELECT generate_series(1, 20); COMMIT;
        DELETE FROM t WHERE id < 4; UPDATE t SET id = 30 WHERE id = 5; INSERT INTO t VALUES (1)""")
    standalone.psql(ENABLE)
    assert stop_of(standalone, source) is None
    assert standalone.rows(ROWS) == source.rows(ROWS)


def test_a_row_from_after_a_detach_goes_to_the_default_partition(standalone, source):
    standalone.psql(f"{DISABLE}; {DETACH}")
    source.psql(DETACH + INSERT)
    standalone.psql(ENABLE)
    assert stop_of(standalone, source) is None
    assert standalone.rows("SELECT FROM rest WHERE id = 2")


@pytest.mark.parametrize("change", [DETACH, SWAP], ids=["partition", "labels"])
def test_it_waits_for_the_same_change_here(standalone, source, change):
    source.psql(change)
    assert "here too" in (stop_of(standalone, source) or "")
    standalone.psql(f"BEGIN; {change} COMMIT")
    catch_up(standalone, source)
    assert standalone.rows(ROWS) == source.rows(ROWS)


def test_only_a_clean_comparison_or_the_operator_s_word_lifts_the_stop(standalone, source):
    source.psql(PUT_BACK.format("UPDATE t SET n = 5 WHERE id = 1;") + INSERT)
    assert "may differ" in (stop_of(standalone, source) or "")
    standalone.psql(f"{REFRESH} WITH (copy_data = false)")
    standalone.stop()
    standalone.start()
    assert "may differ" in (stop_of(standalone, source) or "")
    standalone.psql("UPDATE t SET n = 5 WHERE id = 1")
    assert standalone.rows(COMPARE) == [(True,)]
    assert stop_of(standalone, source) is None

    source.psql(PUT_BACK.format("DELETE FROM t WHERE id = 2;"))
    assert "may differ" in (stop_of(standalone, source) or "")
    assert standalone.rows(COMPARE) == [(False,)]
    assert "may differ" in (stop_of(standalone, source) or "")
    standalone.psql(f"{REFRESH} WITH (keep_rows = 't')")
    assert stop_of(standalone, source) is None
    assert standalone.rows("SELECT FROM t WHERE id = 2")


@pytest.mark.parametrize("old_side", ["publisher", "subscriber"])
def test_a_side_that_comes_from_the_previous_release_notices_too(start_cluster, build, old_side):
    old, new = start_cluster(replicas=0, program="baton-0.5.0"), start_cluster(replicas=0)
    source, subscriber = (old, new) if old_side == "publisher" else (new, old)
    follow_root(subscriber, source)
    if subscriber is old:
        old.stop()
        old.program = build / "baton"
        old.start()
        assert stop_of(subscriber, source) is None
    for loss in "put back", "attached with rows", "partition truncated", "labels swapped":
        source.psql(LOSSES[loss][0])
        copy_as_told(subscriber, source, stop_of(subscriber, source) or loss)


@pytest.mark.parametrize("change", [
    "ALTER TABLE s.u SET UNLOGGED; INSERT INTO s.u VALUES (2); ALTER TABLE s.u SET LOGGED",
    """TRUNCATE s.u; INSERT INTO s.u VALUES (3); ALTER TABLE s.u SET UNLOGGED;
       INSERT INTO s.u VALUES (2); ALTER TABLE s.u SET LOGGED""",
    "ALTER TABLE s.u SET SCHEMA public; INSERT INTO u VALUES (2); ALTER TABLE u SET SCHEMA s",
    "ALTER PUBLICATION p SET TABLE s.u WHERE (id > 1)",
    "ALTER TYPE pair DROP ATTRIBUTE b; ALTER TYPE pair ADD ATTRIBUTE b int"],
    ids=["unlogged", "reloaded unlogged", "schema", "filter", "composite"])
def test_what_only_postgresql_can_do_stops_it(standalone, start_postgres, change):
    postgres = start_postgres()
    schema = """CREATE SCHEMA s; CREATE TYPE pair AS (a int, b int);
                CREATE TABLE s.u (id int PRIMARY KEY, p pair);"""
    postgres.psql(f"""{schema} INSERT INTO s.u VALUES (1, '(1,2)');
                      CREATE PUBLICATION p FOR TABLES IN SCHEMA s""")
    standalone.psql(schema)
    subscribe(standalone, postgres)
    catch_up(standalone, postgres)
    postgres.psql(f"BEGIN; {change}; COMMIT")
    assert '"s.u" may differ' in (stop_of(standalone, postgres) or "")


def test_a_crash_of_postgresql_is_not_taken_for_a_change(standalone, start_postgres):
    postgres = start_postgres()
    follow_root(standalone, postgres)
    standalone.psql(DISABLE)
    postgres.psql("""CREATE TABLE next PARTITION OF t FOR VALUES FROM (100) TO (200);
                     INSERT INTO t (id) VALUES (100)""")
    postgres.stop()
    postgres.start()
    standalone.psql(ENABLE)
    assert stop_of(standalone, postgres) is None


def test_a_partition_with_another_identity_has_no_other_row_deleted(standalone, start_postgres):
    tables = """CREATE TABLE t (id int, k int, v text) PARTITION BY LIST (k);
        ALTER TABLE t REPLICA IDENTITY FULL;
        CREATE TABLE t1 PARTITION OF t (PRIMARY KEY (id)) FOR VALUES IN (1);
        CREATE TABLE t2 PARTITION OF t (PRIMARY KEY (id)) DEFAULT;"""
    postgres = start_postgres()
    postgres.psql(tables + """INSERT INTO t VALUES (1, 1, 'a'), (1, NULL, NULL);
        CREATE PUBLICATION p FOR TABLE t WITH (publish_via_partition_root)""")
    standalone.psql(tables)
    subscribe(standalone, postgres)
    catch_up(standalone, postgres)
    postgres.psql("DELETE FROM t WHERE k = 1")
    stop = await_error(standalone, "55000")[1]
    assert standalone.rows("SELECT count(*) FROM t") == [(2,)]
    postgres.psql("ALTER TABLE t1 REPLICA IDENTITY FULL")
    copy_as_told(standalone, postgres, stop)


@pytest.mark.skipif("PG18_BIN" not in os.environ, reason="PG18_BIN names no PostgreSQL 18")
def test_a_new_virtual_expression_stops_it(standalone, start_postgres, monkeypatch):
    monkeypatch.setattr(publishers, "PROGRAMS", Path(os.environ["PG18_BIN"]))
    postgres = start_postgres()
    table = "CREATE TABLE t (id int PRIMARY KEY, k int, n int GENERATED ALWAYS AS (k * 2) {});"
    try:
        standalone.psql(table.format("STORED"))
        postgres.psql(table.format("VIRTUAL") + """INSERT INTO t VALUES (1, 1);
                                                   CREATE PUBLICATION p FOR ALL TABLES""")
        subscribe(standalone, postgres)
        catch_up(standalone, postgres)
        for side in standalone, postgres:
            side.psql("ALTER TABLE t RENAME k TO j")
        assert stop_of(standalone, postgres) is None
        postgres.psql("ALTER TABLE t ALTER n SET EXPRESSION AS (j * 3)")
        assert '"public.t" may differ' in (stop := stop_of(standalone, postgres) or "")
        standalone.psql("""ALTER TABLE t DROP n;
                           ALTER TABLE t ADD n int GENERATED ALWAYS AS (j * 3) STORED""")
        copy_as_told(standalone, postgres, stop)
    finally:
        postgres.stop()  # While its own programs are in use.


def test_a_stop_outlasts_the_raising_of_the_version(start_cluster, start_postgres, build, baton):
    cluster, postgres = start_cluster(program="baton-0.5.0"), start_postgres()
    for node in 2, 1, 0:
        install(cluster, node, build / "baton")
    await_versions(cluster, "newest_version", 7)
    follow_root(cluster, postgres)
    postgres.psql("DROP TABLE low")
    assert stop_of(cluster, postgres)
    raise_version(cluster, baton)
    cluster.wait_until_all_serve()
    assert '"public.t"' in (stop := stop_of(cluster, postgres) or "")
    copy_as_told(cluster, postgres, stop)


@pytest.mark.parametrize("steps", [[REUSE], REUSE.split(";")[:2]], ids=["together", "apart"])
def test_an_open_transaction_gets_no_other_label(standalone, start_postgres, steps):
    postgres = start_postgres()
    follow_root(standalone, postgres)
    with postgres.connect() as writer:
        writer.execute(f"BEGIN; {INSERT}")
        for step in steps:
            standalone.psql(step)
            postgres.psql(step)
            assert stop_of(standalone, postgres) is None
        postgres.psql("INSERT INTO t (id, v) VALUES (3, 'paid')")
        assert stop_of(standalone, postgres) is None
        standalone.stop()
        standalone.start()
        writer.execute("COMMIT")
    assert '"public.t" may differ' in (stop := stop_of(standalone, postgres) or "")
    assert not standalone.rows("SELECT FROM t WHERE id = 2")
    copy_as_told(standalone, postgres, stop)


@pytest.mark.parametrize("is_loaded", [True, False], ids=["loaded", "empty"])
def test_an_older_transaction_attaches_no_row_unnoticed(standalone, start_postgres, is_loaded):
    attach = "ALTER TABLE t ATTACH PARTITION loose FOR VALUES FROM (20) TO (30);"
    postgres = start_postgres()
    follow_root(standalone, postgres)
    standalone.psql(f"{DISABLE}; {attach}")
    with postgres.connect() as attacher:
        attacher.execute("BEGIN; LOCK TABLE t")
        if is_loaded:
            postgres.psql("INSERT INTO loose (id) VALUES (25)")
        attacher.execute(f"{attach} COMMIT")
    postgres.psql("BEGIN; SAVEPOINT s; INSERT INTO t (id) VALUES (26); COMMIT")
    standalone.psql(ENABLE)
    stop = stop_of(standalone, postgres)
    assert ('"loose" may have been attached there with rows' in (stop or "")) == is_loaded
    if is_loaded:
        copy_as_told(standalone, postgres, stop)
    assert standalone.rows(ROWS) == postgres.rows(ROWS)
