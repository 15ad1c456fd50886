"""A change that is not known to be safe has its table compared, and only a difference stops it."""

import threading

import publishers
import pytest
import test_subscriptions
from harness import wait_until
from psycopg.conninfo import make_conninfo
from publishers import catch_up, conninfo_of, subscribe
from test_changed_sources import COMPARE, DISABLE, ENABLE, stop_of
from test_changing_subscriptions import REFRESH
from test_rolling_upgrade import await_versions, install, raise_version

start_postgres = publishers.start_postgres
postgres, publisher = test_subscriptions.postgres, test_subscriptions.publisher

PLAIN = "CREATE TABLE t (id int PRIMARY KEY, n int);"
ROOT = "CREATE TABLE t (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);"
PARTITION = "CREATE TABLE {} PARTITION OF t FOR VALUES FROM ({}) TO ({});".format
PARTITIONED = ROOT + PARTITION("low", 0, 10) + PARTITION("high", 10, 20)
FILL = "INSERT INTO t VALUES (1, 1), (11, 1);"
AS_ROOT = "TABLE t WITH (publish_via_partition_root)"
LOAD = "CREATE TABLE next (LIKE t); INSERT INTO next VALUES (21, NULL);"
ATTACH = "ALTER TABLE t ATTACH PARTITION next FOR VALUES FROM (20) TO (30);"
ROWS = "SELECT t::text FROM t ORDER BY id"
STATE = "SELECT state FROM baton_subscriptions"
ERRORS = "SELECT apply_error_count FROM pg_stat_subscription_stats"


def follow(here, there, schema, tables="TABLE t", own=None, rows=FILL, options="enabled"):
    there.psql(f"{schema} {rows} CREATE PUBLICATION p FOR {tables}")
    here.psql(own or schema)
    subscribe(here, there, options)
    catch_up(here, there)


def assert_stops(here, there, words):
    assert words in (stop_of(here, there) or "it is following")


def assert_equal(here, there):
    catch_up(here, there)
    assert here.rows(ROWS) == there.rows(ROWS)


def assert_cured_by_a_copy(here, there):
    assert_stops(here, there, '"public.t" may differ')
    here.psql(f"{REFRESH} WITH (copy_again = 't')")
    assert_equal(here, there)


def test_a_partition_that_joins_with_rows_stops_it(standalone, publisher):
    follow(standalone, publisher, PARTITIONED)
    for side in standalone, publisher:
        side.psql(PARTITION("empty", 30, 40))
    assert stop_of(standalone, publisher) is None
    standalone.psql(PARTITION("next", 20, 30))
    publisher.psql(LOAD + ATTACH)
    assert_stops(standalone, publisher, '"public.next" is published, but is not yet part')
    standalone.psql(REFRESH)
    assert_equal(standalone, publisher)


@pytest.mark.parametrize("tables", ["TABLE t", "ALL TABLES"])
@pytest.mark.parametrize("change", ["DROP TABLE low", "ALTER TABLE t DETACH PARTITION low"],
                         ids=["drop", "detach"])
def test_a_partition_that_goes_there_must_go_here(standalone, publisher, change, tables):
    follow(standalone, publisher, PARTITIONED, tables)
    standalone.psql(DISABLE)
    publisher.psql(f"INSERT INTO t VALUES (2, 2); {change}")
    standalone.psql(ENABLE)
    assert_stops(standalone, publisher, "rop it here too")
    assert standalone.rows("SELECT count(*) FROM low") == [(2,)]
    standalone.psql(change)
    assert_equal(standalone, publisher)


@pytest.mark.parametrize("change", [
    "ALTER TABLE t DETACH PARTITION low",
    "ALTER TABLE t DETACH PARTITION low; ALTER TABLE archive ATTACH PARTITION low DEFAULT"],
    ids=["detached", "archived"])
def test_a_partition_that_stays_one_must_go_here_too(standalone, publisher, change):
    nested = PARTITION("low", 0, 10).replace(";", " PARTITION BY RANGE (id);")
    follow(standalone, publisher, ROOT + ROOT.replace(" t ", " archive ") + nested
           + PARTITION("high", 10, 20) + "CREATE TABLE leaf PARTITION OF low DEFAULT;")
    publisher.psql(f"BEGIN; {change}; COMMIT")
    assert_stops(standalone, publisher, '"public.leaf" has been detached')
    standalone.psql(change)
    assert_equal(standalone, publisher)


def test_a_drop_is_told_before_the_refresh_that_would_hide_it(standalone, publisher):
    follow(standalone, publisher, PARTITIONED)
    publisher.psql(f"BEGIN; {LOAD} {ATTACH} DROP TABLE low; COMMIT")
    assert_stops(standalone, publisher, '"public.low" has been dropped')


def test_a_new_partitions_first_row_hides_no_drop(standalone, publisher):
    follow(standalone, publisher, PARTITIONED)
    standalone.psql(PARTITION("next", 20, 30))
    publisher.psql(f"""BEGIN; {PARTITION("next", 20, 30)} INSERT INTO t VALUES (21, 1);
                       DROP TABLE low; COMMIT""")
    named = f"""{STATE} WHERE error_message LIKE '%"public.low" has been dropped%'"""
    wait_until(lambda: standalone.rows(named), "the stop names the dropped one")


def test_equal_rows_do_not_prove_other_fields(standalone, postgres):
    follow(standalone, postgres, "CREATE TYPE c AS (a int, b int); CREATE TABLE t (n c);", rows="")
    postgres.psql("ALTER TYPE c DROP ATTRIBUTE a, ADD ATTRIBUTE a bigint")
    assert_stops(standalone, postgres, "the fields of a composite type")


def test_a_truncate_that_is_held_back_stops_nothing(standalone, postgres):
    follow(standalone, postgres, PLAIN, "TABLE t WITH (publish = 'insert')")
    postgres.psql("TRUNCATE t")
    assert stop_of(standalone, postgres) is None


def test_a_partition_only_here_may_leave_the_publication(standalone, publisher):
    follow(standalone, publisher, PLAIN,
           own=ROOT.replace(" t ", " whole ") + "CREATE TABLE t PARTITION OF whole DEFAULT")
    publisher.psql("ALTER PUBLICATION p DROP TABLE t")
    assert stop_of(standalone, publisher) is None


def test_the_subscriber_may_replace_its_own_partition_between_rows(standalone, publisher):
    follow(standalone, publisher, PARTITIONED, AS_ROOT, own=ROOT + PARTITION("wide", 0, 100),
           rows="")
    standalone.psql("DROP TABLE wide;" + PARTITION("slim", 0, 9))
    catch_up(standalone, publisher)
    publisher.psql("INSERT INTO t VALUES (1, 1)")
    assert stop_of(standalone, publisher) is None


def test_no_copy_is_made_onto_rows_that_copy_again_kept(standalone, publisher):
    follow(standalone, publisher, "CREATE TABLE t (id int, n int);")
    standalone.psql(f"{DISABLE}; {REFRESH} WITH (copy_again = 't')")
    publisher.psql("ALTER PUBLICATION p DROP TABLE t")
    standalone.psql(ENABLE)
    catch_up(standalone, publisher)
    publisher.psql("ALTER PUBLICATION p ADD TABLE t")
    standalone.psql(REFRESH)
    assert_cured_by_a_copy(standalone, publisher)


def test_equal_rows_do_not_prove_a_new_formula(standalone, postgres):
    follow(standalone, postgres, PLAIN, rows="")
    standalone.psql("ALTER TABLE t ADD c int")
    postgres.psql("ALTER TABLE t ADD c int GENERATED ALWAYS AS (n * 3) STORED")
    assert_stops(standalone, postgres, 'generated column "c" has been added')


def test_other_types_that_lose_nothing_stop_nothing(standalone, publisher):
    table = "CREATE TABLE t (id int PRIMARY KEY, at {}, doc {});".format
    follow(standalone, publisher, table("text", "json"), own=table("timestamptz", "jsonb"),
           rows="""INSERT INTO t VALUES (1, '2027-01-01T12:00Z', '{"a":1}');""")
    assert standalone.rows(COMPARE) == [(False,)]


def test_a_wider_column_has_no_copy_compared(standalone, publisher):
    table = "CREATE TABLE t (id numeric({}) PRIMARY KEY, n varchar({}));".format
    follow(standalone, publisher, table("8, 1", 10),
           own=table("9, 2", 20) + "INSERT INTO t VALUES (2, 'own')")
    assert standalone.rows("SELECT count(*) FROM t") == [(3,)]


def test_a_comparison_holds_up_no_commit_that_waits_for_the_subscriber(standalone, postgres):
    follow(standalone, postgres, PLAIN)
    postgres.psql("ALTER SYSTEM SET synchronous_standby_names = 's'; SELECT pg_reload_conf()")
    wait_until(lambda: postgres.rows("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'"),
               "it is the synchronous standby")
    done = threading.Event()

    def write(key):
        with postgres.connect() as session:
            while not done.is_set():
                session.execute(f"UPDATE t SET n = n + 1 WHERE id = {key}; SELECT pg_sleep(0.01)")

    writers = [threading.Thread(target=write, args=(key,), daemon=True) for key in (1, 11)]
    for writer in writers:
        writer.start()
    try:
        standalone.psql("ALTER TABLE t SET (row_order = insertion)")
        (start,), = standalone.rows("SELECT sum(n) FROM t")
        wait_until(lambda: standalone.rows(f"SELECT FROM t HAVING sum(n) > {start + 200}"),
                   "commits go on")
    finally:
        done.set()
    for writer in writers:
        writer.join()
    assert_equal(standalone, postgres)


def test_a_comparison_lists_a_table_that_is_no_longer_published(standalone, publisher):
    follow(standalone, publisher, PLAIN)
    publisher.psql("ALTER PUBLICATION p DROP TABLE t")
    assert standalone.rows(COMPARE) == [(False,)]


@pytest.mark.parametrize("low_here", [5, 20])
def test_partitions_of_one_name_may_have_other_bounds(standalone, publisher, low_here):
    follow(standalone, publisher, PARTITIONED, AS_ROOT, rows=FILL + "INSERT INTO t VALUES (7, 1);",
           own=ROOT + PARTITION("low", 0, low_here) + PARTITION("high", low_here, 30))
    for side in standalone, publisher:
        side.psql("DROP TABLE low")
    assert_stops(standalone, publisher, '"public.t" may differ')


def test_a_drop_for_one_subscription_stops_the_other(standalone, start_cluster):
    first, second = start_cluster(replicas=0), start_cluster(replicas=0)
    follow(standalone, first, PARTITIONED, AS_ROOT)
    second.psql(f"{PLAIN} INSERT INTO t VALUES (2, 2); CREATE PUBLICATION p FOR TABLE t")
    subscribe(standalone, second, name="second")
    state = f"{STATE} WHERE name = 'second'"
    wait_until(lambda: standalone.rows(state) == [("following",)], "it has been copied")
    for side in first, standalone:
        side.psql("DROP TABLE low")
    assert standalone.rows(state) != [("following",)]
    wait_until(lambda: standalone.rows(state) == [("stopped",)], "it has been compared")


@pytest.mark.parametrize("change", ["TRUNCATE t", "ALTER TABLE t ALTER n TYPE int USING 7"])
def test_a_rewrite_here_is_compared(standalone, publisher, change):
    follow(standalone, publisher, PLAIN)
    standalone.psql(change)
    assert standalone.rows(STATE) != [("following",)]
    assert_cured_by_a_copy(standalone, publisher)


def test_columns_that_swap_names_here_are_compared(standalone, publisher):
    follow(standalone, publisher, "CREATE TABLE t (id int PRIMARY KEY, n int, m int DEFAULT 2);")
    standalone.psql("""ALTER TABLE t RENAME n TO x; ALTER TABLE t RENAME m TO n;
                       ALTER TABLE t RENAME x TO m""")
    assert_stops(standalone, publisher, "another column has taken the name")


def test_a_listed_column_that_had_another_name_for_a_while_is_compared(standalone, postgres):
    follow(standalone, postgres, "CREATE TABLE t (id int PRIMARY KEY, n int, m int);",
           "TABLE t (id, n)")
    swap = "ALTER TABLE t RENAME n TO x; ALTER TABLE t RENAME m TO n; ALTER TABLE t RENAME x TO m;"
    postgres.psql(f"BEGIN; {swap} INSERT INTO t (id, m) VALUES (2, 2); {swap} COMMIT")
    assert_stops(standalone, postgres, '"public.t"')


def test_a_half_done_migration_is_compared_again(standalone, postgres):
    follow(standalone, postgres, PLAIN)
    convert = "ALTER TABLE t ALTER n TYPE bigint USING n * 100"
    standalone.psql(convert)
    assert_stops(standalone, postgres, "a comparison has found other rows")
    postgres.psql(convert)
    assert_equal(standalone, postgres)


@pytest.mark.parametrize("change", [
    "VACUUM FULL t", "CLUSTER t USING t_pkey", "ALTER PUBLICATION p OWNER TO pg_database_owner",
    "TRUNCATE t; REINDEX TABLE t; GRANT SELECT ON t TO PUBLIC"],
    ids=["vacuum", "cluster", "owner", "reindex"])
def test_a_harmless_change_stops_nothing(standalone, postgres, change):
    follow(standalone, postgres, PLAIN, options="disable_on_error")
    standalone.psql(DISABLE)
    postgres.psql(f"GRANT CREATE ON DATABASE postgres TO PUBLIC; {change}; UPDATE t SET n = 2")
    standalone.psql(ENABLE)
    assert stop_of(standalone, postgres) is None
    assert_equal(standalone, postgres)


def test_changes_flow_while_a_comparison_waits(standalone, postgres):
    follow(standalone, postgres, PLAIN)
    with postgres.connect() as writer:
        writer.execute("BEGIN; SELECT pg_current_xact_id()")
        postgres.psql("VACUUM FULL t")
        wait_until(lambda: postgres.rows("SELECT FROM pg_replication_slots WHERE temporary"),
                   "the comparison waits for the open transaction")
        postgres.psql("INSERT INTO t VALUES (2, 2)")
        wait_until(lambda: standalone.rows("SELECT FROM t WHERE id = 2"), "the row has come")
        assert standalone.rows(STATE) == [("checking",)]
        standalone.stop()
        standalone.start()
        assert standalone.rows(STATE) != [("following",)]
    assert_equal(standalone, postgres)


def test_a_change_during_a_comparison_voids_it(standalone, postgres):
    """The comparison is held as it reads `t`, in a snapshot in which `a` is equal."""
    schema = """CREATE FUNCTION wait(int) RETURNS bool LANGUAGE sql AS
                  'SELECT pg_advisory_xact_lock_shared(7); SELECT true';
                CREATE DOMAIN slow AS int CHECK (public.wait(VALUE)); CREATE TYPE box1 AS (n slow);
                CREATE TABLE a (id int PRIMARY KEY, n int); CREATE TABLE t (n box1);"""
    follow(standalone, postgres, schema, "ALL TABLES",
           rows="INSERT INTO a VALUES (1, 1); INSERT INTO t VALUES ('(1)');")
    standalone.psql(DISABLE)
    postgres.psql("VACUUM FULL a, t")
    with standalone.connect() as holder:
        holder.execute("SELECT pg_advisory_lock(7)")
        standalone.psql(ENABLE)
        wait_until(lambda: standalone.rows(
            "SELECT FROM pg_stat_activity WHERE wait_event = 'advisory'"), "it reads t")
        postgres.psql("ALTER TABLE a ALTER n TYPE int USING 7")
        (position,), = postgres.rows("SELECT pg_logical_emit_message(true, 'test', '')::text")
        wait_until(lambda: standalone.rows(f"{STATE} WHERE applied_lsn > '{position}'"),
                   "the stream has passed the change")
    assert_stops(standalone, postgres, '"public.a" may differ')


@pytest.mark.parametrize("options", ["binary = false", "binary"])
@pytest.mark.parametrize("narrow, wide, fits, rounded", [
    ("numeric(12, 2)", "numeric", "1.2", "1.234"),
    ("timestamp(0)", "timestamp", "2027-01-01 12:00", "2027-01-01 12:00:00.5")],
    ids=["numeric", "timestamp"])
def test_no_value_is_rounded(standalone, publisher, narrow, wide, fits, rounded, options):
    follow(standalone, publisher, f"CREATE TABLE t (id int PRIMARY KEY, n {narrow});", rows="",
           options=options)
    publisher.psql(f"ALTER TABLE t ALTER n TYPE {wide}; INSERT INTO t VALUES (1, '{fits}')")
    assert stop_of(standalone, publisher) is None
    publisher.psql(f"DELETE FROM t; INSERT INTO t VALUES (2, '{rounded}')")
    assert_stops(standalone, publisher, "would round")
    assert not standalone.rows("SELECT FROM t WHERE id = 2")
    standalone.psql(f"ALTER TABLE t ALTER n TYPE {wide}")
    assert_equal(standalone, publisher)


def test_a_copy_that_rounds_stops_it(standalone, publisher):
    publisher.psql("""CREATE TABLE t (n float8); INSERT INTO t VALUES (0.123456789012);
                      CREATE PUBLICATION p FOR TABLE t""")
    standalone.psql("CREATE TABLE t (n float4)")
    subscribe(standalone, publisher)
    assert_stops(standalone, publisher, 'column "n" has another type there')


@pytest.mark.parametrize("change", ["ALTER n TYPE int USING n * 100", "DROP n, ADD n int"])
def test_a_feed_of_inserts_tells_of_converted_values(standalone, publisher, change):
    follow(standalone, publisher, PLAIN, "TABLE t WITH (publish = 'insert')")
    publisher.psql(f"ALTER TABLE t {change}")
    assert_stops(standalone, publisher, '"public.t"')


@pytest.mark.parametrize("is_attached", [True, False])
def test_the_backlog_of_a_seeded_subscriber_is_judged(standalone, publisher, is_attached):
    publisher.psql(f"{PARTITIONED} {FILL} CREATE PUBLICATION p FOR {AS_ROOT}")
    publisher.psql("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    standalone.psql(PARTITIONED + FILL + PARTITION("next", 20, 30))
    publisher.psql(LOAD + ATTACH * is_attached + "INSERT INTO t VALUES (2, 2)")
    subscribe(standalone, publisher, "create_slot = false, copy_data = false")
    (assert_cured_by_a_copy if is_attached else assert_equal)(standalone, publisher)


def test_keep_rows_does_not_waive_what_waits_behind_the_stop(standalone, publisher):
    follow(standalone, publisher, PARTITIONED, AS_ROOT)
    publisher.psql("TRUNCATE low")
    assert_stops(standalone, publisher, "a comparison has found other rows")
    standalone.psql(DISABLE)
    publisher.psql("ALTER TABLE t ALTER n TYPE int USING n * 100")
    standalone.psql(f"{REFRESH} WITH (keep_rows = 't'); {ENABLE}")
    assert_stops(standalone, publisher, '"public.t"')


def test_every_node_tells_of_a_stop(cluster, start_cluster):
    follow(cluster, source := start_cluster(replicas=0), PLAIN)

    def await_all(state):
        wait_until(lambda: all(cluster.rows(STATE, node) == [(state,)] for node in range(3)), state)

    await_all("following")
    cluster.psql("INSERT INTO t VALUES (2, 2)")
    source.psql("INSERT INTO t VALUES (2, 3)")
    await_all("stopped")
    cluster.psql("DELETE FROM t WHERE id = 2")
    await_all("following")


def test_a_changed_key_that_lies_apart_is_sent(standalone, start_cluster):
    table = "CREATE TABLE t (id text, n int) WITH (row_order = insertion);"
    follow(standalone, source := start_cluster(replicas=0), table, own=table, rows="""
        ALTER TABLE t ALTER id SET STORAGE EXTERNAL; INSERT INTO t VALUES (repeat(md5('x'), 3), 1);
        ALTER TABLE t ADD PRIMARY KEY (id);""")
    source.psql("UPDATE t SET id = ''")
    assert_equal(standalone, source)


def test_defaults_that_a_copy_gave_are_remembered(standalone, publisher):
    migration = "ALTER TABLE t ADD c text; ALTER TABLE t ALTER c SET DEFAULT 'EUR';"
    follow(standalone, publisher, PLAIN, own=PLAIN + migration)
    publisher.psql(migration)
    assert_cured_by_a_copy(standalone, publisher)


def test_a_new_column_is_not_judged_by_its_first_row(standalone, publisher):
    follow(standalone, publisher, PLAIN)
    standalone.psql("ALTER TABLE t ADD c bigserial")
    catch_up(standalone, publisher)
    publisher.psql("ALTER TABLE t ADD c bigint DEFAULT 1")
    assert_cured_by_a_copy(standalone, publisher)


def test_values_of_an_earlier_function_body_stop_it(standalone, postgres):
    fee = "CREATE OR REPLACE FUNCTION f(int) RETURNS int LANGUAGE sql IMMUTABLE AS '{}';".format
    table = "CREATE TABLE t (id int PRIMARY KEY, n int GENERATED ALWAYS AS (f(id)) STORED);"
    postgres.psql(fee("SELECT $1 * 2") + table + "INSERT INTO t VALUES (1);" + fee("SELECT $1 * 3")
                  + "CREATE PUBLICATION p FOR TABLE t")
    standalone.psql(fee("SELECT $1 * 3") + table)
    subscribe(standalone, postgres)
    assert_stops(standalone, postgres, "computed anew")


def test_rows_from_while_a_table_was_unlogged_stop_it(standalone, postgres):
    follow(standalone, postgres, PLAIN, "ALL TABLES WITH (publish = 'insert, update, delete')")
    postgres.psql("""BEGIN; ALTER TABLE t SET UNLOGGED; INSERT INTO t VALUES (2, 2);
                     ALTER TABLE t SET LOGGED; COMMIT""")
    assert_cured_by_a_copy(standalone, postgres)


def test_a_failed_alter_hides_no_attach(standalone, postgres):
    follow(standalone, postgres, PARTITIONED, AS_ROOT)
    standalone.psql(PARTITION("next", 20, 30) + DISABLE)
    postgres.psql(f"""BEGIN; {LOAD} {ATTACH} COMMIT;
                      BEGIN; ALTER TABLE next ALTER n SET STATISTICS 5; ROLLBACK""")
    standalone.psql(ENABLE)
    assert_cured_by_a_copy(standalone, postgres)


def test_a_foreign_partition_stops_it(standalone, postgres):
    follow(standalone, postgres, PARTITIONED.replace(" PRIMARY KEY", ""), AS_ROOT)
    postgres.psql("""CREATE FOREIGN DATA WRAPPER w; CREATE SERVER cold FOREIGN DATA WRAPPER w;
                     CREATE FOREIGN TABLE next (id int, n int) SERVER cold;""" + ATTACH)
    assert_stops(standalone, postgres, '"public.next" is unlogged or foreign')


def test_a_table_that_was_a_partition_for_a_while_stops_it(standalone, postgres):
    loose = "CREATE TABLE next (id int PRIMARY KEY, n int);"
    follow(standalone, postgres, PARTITIONED + loose,
           "ALL TABLES WITH (publish_via_partition_root)", own=PLAIN + loose)
    standalone.psql(DISABLE)
    postgres.psql(ATTACH + "INSERT INTO t VALUES (21, 1); ALTER TABLE t DETACH PARTITION next")
    standalone.psql(f"{REFRESH} WITH (copy_again = 't'); {ENABLE}")
    assert_stops(standalone, postgres, '"public.next" may differ')


def test_a_renamed_label_in_a_range_stops_it(standalone, postgres):
    follow(standalone, postgres, """CREATE TYPE e AS ENUM ('a', 'b');
               CREATE TYPE r AS RANGE (subtype = e); CREATE TABLE t (id int PRIMARY KEY, n r);""",
           own="CREATE TABLE t (id int PRIMARY KEY, n text)",
           rows="INSERT INTO t VALUES (1, '[a,b]');")
    postgres.psql("ALTER TYPE e RENAME VALUE 'b' TO 'c'")
    assert_cured_by_a_copy(standalone, postgres)


def test_a_migration_of_two_tables_stops_nothing(standalone, start_cluster):
    follow(standalone, source := start_cluster(replicas=0), PARTITIONED + "CREATE TABLE a (n int);",
           "TABLE a, t WITH (publish_via_partition_root)")
    migration = "ALTER TABLE t ADD c int; ALTER TABLE a ADD c int;"
    standalone.psql(migration)
    source.psql(f"BEGIN; {migration} UPDATE t SET c = 1; COMMIT")
    assert stop_of(standalone, source) is None


def test_an_empty_partition_needs_no_right(standalone, postgres):
    postgres.psql(f"""{PARTITIONED} CREATE PUBLICATION p FOR {AS_ROOT};
        CREATE ROLE least LOGIN REPLICATION PASSWORD '{publishers.PASSWORD}';
        GRANT SELECT ON t TO least""")
    standalone.psql(f"""{PLAIN} CREATE SUBSCRIPTION s
                        CONNECTION '{conninfo_of(postgres)}?user=least' PUBLICATION p""")
    catch_up(standalone, postgres)
    standalone.psql("INSERT INTO t VALUES (99, 0)")  # So a comparison would stop it.
    postgres.psql("CREATE TABLE next (LIKE t);" + ATTACH)
    assert stop_of(standalone, postgres) is None


def test_an_older_writer_stops_no_new_hash_partition(standalone, postgres):
    follow(standalone, postgres, PARTITIONED, AS_ROOT, own=PLAIN)
    standalone.psql(DISABLE)
    with postgres.connect() as writer:
        writer.execute("BEGIN; SELECT pg_current_xact_id()")
        postgres.psql(PARTITION("next", 20, 30).replace(";", " PARTITION BY HASH (id);") + """
            CREATE TABLE only_one PARTITION OF next FOR VALUES WITH (modulus 1, remainder 0)""")
        writer.execute("INSERT INTO t VALUES (21, 1); COMMIT")
    standalone.psql(ENABLE)
    assert stop_of(standalone, postgres) is None
    assert_equal(standalone, postgres)


def test_a_comparison_lifts_the_stop_that_disabled_it(standalone, postgres):
    follow(standalone, postgres, PLAIN, options="disable_on_error")
    postgres.psql("ALTER TABLE t ALTER n TYPE int USING 7")
    wait_until(lambda: standalone.rows(STATE) == [("disabled",)], "it has stopped")
    errors = standalone.rows(ERRORS)
    standalone.psql(f"UPDATE t SET n = 7; {ENABLE}")
    wait_until(lambda: standalone.rows(ERRORS) != errors, "it has met the doubt again")
    assert standalone.rows(COMPARE) == [(True,)]
    assert_equal(standalone, postgres)


def test_a_truncate_that_cannot_be_counted_is_compared(standalone, postgres):
    """The row filter keeps it from being counted, as origin = none does."""
    follow(standalone, postgres, PARTITIONED,
           "TABLE t WHERE (id > 0) WITH (publish_via_partition_root)")
    postgres.psql(f"BEGIN; TRUNCATE t; {FILL} COMMIT")
    assert stop_of(standalone, postgres) is None
    postgres.psql(f"BEGIN; TRUNCATE t; {FILL} TRUNCATE low; COMMIT")
    assert_cured_by_a_copy(standalone, postgres)


def test_a_key_counts_in_a_table_in_order_of_insertion(standalone, start_cluster):
    follow(standalone, start_cluster(replicas=0), PLAIN, options="origin = none", own="""
        CREATE TABLE t (id int PRIMARY KEY, n int) WITH (row_order = insertion);
        CREATE PUBLICATION back FOR TABLE t; INSERT INTO t VALUES (2, 2)""")
    assert standalone.rows("SELECT count(*) FROM t") == [(3,)]


@pytest.fixture
def at_version_5(start_cluster, build):
    cluster = start_cluster(program="baton-0.5.0")
    for node in 2, 1, 0:
        install(cluster, node, build / "baton")
    return cluster


@pytest.mark.parametrize("change", [
    "ALTER TABLE t ADD c int DEFAULT 7",
    """BEGIN; ALTER TABLE t DETACH PARTITION low; UPDATE low SET n = 7;
       ALTER TABLE t ATTACH PARTITION low FOR VALUES FROM (0) TO (10); COMMIT"""],
    ids=["default", "undone"])
def test_a_publisher_at_version_5_hides_no_change(standalone, at_version_5, change):
    follow(standalone, at_version_5, PARTITIONED, AS_ROOT,
           own=PARTITIONED + "ALTER TABLE t ADD c int")
    at_version_5.psql(change)
    assert_stops(standalone, at_version_5, '"public.t" may differ')


def test_markers_count_once_the_version_is_raised(standalone, at_version_5, baton):
    """Only a marker tells of a label that is renamed and renamed back."""
    labelled = "CREATE TYPE e AS ENUM ('a'); CREATE TABLE t (id int PRIMARY KEY, n {});".format
    at_version_5.psql(labelled("e") + "CREATE PUBLICATION p FOR TABLE t")
    standalone.psql(labelled("text"))
    for node in range(3):  # A stream from one of them outlives the switchover.
        host = make_conninfo(conninfo_of(at_version_5), host="127.0.0.1",
                             port=at_version_5.port + node, target_session_attrs="any")
        standalone.psql(f"CREATE SUBSCRIPTION s{node} CONNECTION '{host}' PUBLICATION p")
    catch_up(standalone, at_version_5)
    await_versions(at_version_5, "newest_version", 7)
    raise_version(at_version_5, baton)
    at_version_5.wait_until_all_serve()
    for _ in range(2):
        at_version_5.psql("SELECT pg_logical_emit_message(true, 'test', '')")
        catch_up(standalone, at_version_5)
    at_version_5.psql("""BEGIN; ALTER TYPE e RENAME VALUE 'a' TO 'b';
                         ALTER TYPE e RENAME VALUE 'b' TO 'a'; COMMIT""")
    doubted = f"{STATE} WHERE error_message LIKE '%have been renamed there%'"
    wait_until(lambda: len(standalone.rows(doubted)) == 3, "each has had the marker")


def test_lost_fingerprints_have_the_tables_compared(at_version_5, postgres):
    follow(at_version_5, postgres, PARTITIONED, AS_ROOT)
    at_version_5.psql(DISABLE)
    at_version_5.kill(at_version_5.primary())
    at_version_5.primary()
    postgres.psql("DROP TABLE low")
    at_version_5.psql(ENABLE)
    assert_stops(at_version_5, postgres, '"public.t" may differ')


# What the publication has, and what is then done here and there.
DAMAGE = {
    "attached": ("TABLE t", PARTITION("next", 20, 30), LOAD + ATTACH),
    "dropped there": ("TABLE t", "", "DROP TABLE low"),
    "dropped here": (AS_ROOT, "DROP TABLE low", ""),
    "rounded": (AS_ROOT, "ALTER TABLE t ALTER n TYPE numeric(9, 0)",
                "ALTER TABLE t ALTER n TYPE numeric; INSERT INTO t VALUES (12, 1.5)"),
    "converted": ("TABLE t WITH (publish = 'insert')", "",
                  "ALTER TABLE t ALTER n TYPE int USING 7"),
}


@pytest.mark.parametrize("damage", DAMAGE)
def test_an_upgrade_finds_what_release_0_6_left_different(start_cluster, build, damage):
    here, there = (start_cluster(replicas=0, program="baton-0.6.0") for _ in range(2))
    tables, own_change, change = DAMAGE[damage]
    follow(here, there, PARTITIONED, tables)
    here.psql(own_change)
    there.psql(change)
    assert stop_of(here, there) is None and here.rows(ROWS) != there.rows(ROWS)
    here.stop()
    here.program = build / "baton"
    here.start()
    assert stop_of(here, there) or (False,) in here.rows(COMPARE)
