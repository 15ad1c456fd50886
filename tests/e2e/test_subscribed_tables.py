"""A subscriber whose tables differ from its publisher's, or come to, is right or stops."""

import itertools

import publishers
import pytest
from harness import RANDOM_BYTES, wait_until
from publishers import await_error, catch_up, conninfo_of, subscribe
from relay import Relay
from small_disks import filled, move_to_small_disk, needs_own_mounts
from test_changing_subscriptions import REFRESH, error_or_arrival
from test_subscriptions import IDS, PUBLISH, TABLE, follow

start_postgres = publishers.start_postgres

FEES = "CREATE TABLE t (id int PRIMARY KEY, n int, fee int GENERATED ALWAYS AS (n * 2) STORED);"
ONE_PARTITION = "CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (100);"


@pytest.fixture
def source(start_cluster):
    return start_cluster(replicas=0)


def test_a_delete_by_a_part_of_the_key_takes_no_other_row(standalone, start_postgres):
    postgres = start_postgres()
    follow(standalone, postgres, """CREATE TABLE t (id int, at timestamp,
               day date GENERATED ALWAYS AS (at::date) STORED, PRIMARY KEY (id, day));""",
           "INSERT INTO t VALUES (1, '2027-01-01'), (1, '2027-01-02');")
    postgres.psql("DELETE FROM t WHERE day = '2027-01-02'; INSERT INTO t VALUES (2, '2027-01-01')")
    assert error_or_arrival(standalone) == 'found more than one row to be deleted in "public.t"'
    assert standalone.rows(IDS) == [([1, 1],)]


@pytest.mark.parametrize("rest", ["", """PARTITION BY LIST (note);
    CREATE TABLE east PARTITION OF t FOR VALUES IN ('east');
    CREATE TABLE west PARTITION OF t FOR VALUES IN ('west')"""], ids=["plain", "partitioned"])
def test_a_delete_takes_no_row_of_another_publisher(standalone, source, rest):
    standalone.psql(f"""CREATE TABLE t (id int, note text, PRIMARY KEY (note, id)) {rest};
                        INSERT INTO t VALUES (1, 'east')""")
    source.psql(TABLE + "INSERT INTO t VALUES (1, 'west'), (3, 'west');" + PUBLISH)
    subscribe(standalone, source)
    catch_up(standalone, source)
    source.psql("""UPDATE t SET id = 4 WHERE id = 3; DELETE FROM t WHERE id = 1;
                   INSERT INTO t VALUES (2, 'west')""")
    assert error_or_arrival(standalone)
    assert standalone.rows(IDS) == [([1, 1, 4],)]


@pytest.mark.parametrize("change", ["INSERT INTO t VALUES (9, 9, 99)", "UPDATE t SET fee = 99"])
def test_a_sent_value_is_stored_or_stops_it(standalone, source, change):
    follow(standalone, source, FEES.replace(";", " PARTITION BY RANGE (id);") + ONE_PARTITION)
    source.psql("""ALTER TABLE t ALTER fee DROP EXPRESSION; INSERT INTO t VALUES (1, 1, 2);
                   UPDATE t SET n = 2, fee = 4; UPDATE t SET id = 3""")
    catch_up(standalone, source)
    source.psql(f"{change}; INSERT INTO t VALUES (2)")
    assert "is generated here" in (error_or_arrival(standalone) or "")
    standalone.psql("ALTER TABLE t ALTER fee DROP EXPRESSION")
    catch_up(standalone, source)
    assert standalone.rows("TABLE t ORDER BY id") == source.rows("TABLE t ORDER BY id")


def test_a_table_with_a_generated_key_is_copied(standalone, source):
    follow(standalone, source, """CREATE TABLE t (mail text,
               key text GENERATED ALWAYS AS (lower(mail)) STORED PRIMARY KEY);""",
           "INSERT INTO t VALUES ('A');")
    source.psql("UPDATE t SET mail = 'B'")
    catch_up(standalone, source)
    assert standalone.rows("TABLE t") == [("B", "b")]


def test_a_plain_column_is_not_left_out_of_the_first_copy(standalone, source):
    source.psql(FEES + "ALTER TABLE t ALTER fee DROP EXPRESSION; INSERT INTO t VALUES (2, 2, 99);"
                + PUBLISH)
    standalone.psql(FEES)
    subscribe(standalone, source)
    assert "is generated here" in (error_or_arrival(standalone) or "")


@pytest.mark.parametrize("old, value, new, zone, stops", [
    ("timestamp", "2027-01-01 12:34", "date", "UTC", True),
    ("timestamp", "2027-01-01 12:34", "timestamptz", "America/New_York", True),
    ("text", "007", "int USING c::int", "UTC", True),
    ("timestamp", "2027-01-01 12:34", "timestamptz", "UTC", False),
    ("json", '{"a":1}', "jsonb", "UTC", False)])
def test_a_new_type_stops_it_if_values_change(standalone, source, old, value, new, zone, stops):
    follow(standalone, source, f"CREATE TABLE t (id int PRIMARY KEY, c {old});",
           f"INSERT INTO t VALUES (1, '{value}');")
    source.psql(f"""SET TimeZone = '{zone}'; ALTER TABLE t ALTER c TYPE {new};
                    INSERT INTO t VALUES (2)""")
    assert ("has changed values" in (error_or_arrival(standalone) or "")) == stops


@pytest.mark.parametrize("change", ["ADD fee int", "RENAME note TO remark"])
def test_the_same_change_to_a_root_on_both_sides_stops_nothing(standalone, source, change):
    table = "CREATE TABLE t (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);"
    source.psql(table + ONE_PARTITION
                + "CREATE PUBLICATION p FOR TABLE t WITH (publish_via_partition_root)")
    standalone.psql(table + ONE_PARTITION)
    subscribe(standalone, source)
    catch_up(standalone, source)
    for server in standalone, source:
        server.psql(f"ALTER TABLE t {change}")
    source.psql("INSERT INTO t VALUES (2)")
    assert error_or_arrival(standalone) is None


@pytest.mark.parametrize("change, cure", [
    ("DROP TABLE t;" + TABLE, "TRUNCATE t;" + REFRESH),
    ("ALTER TABLE t DROP note; ALTER TABLE t ADD note text;",) * 2], ids=["table", "column"])
def test_a_replacement_before_subscribing_is_noticed(standalone, source, change, cure):
    rows = TABLE + "INSERT INTO t VALUES (1, 'old');"
    source.psql(rows + PUBLISH + "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    standalone.psql(rows)
    source.psql(f"UPDATE t SET note = 'older'; {change} INSERT INTO t VALUES (2)")
    subscribe(standalone, source, "create_slot = false, copy_data = false")
    assert error_or_arrival(standalone)
    standalone.psql(cure)
    catch_up(standalone, source)
    assert standalone.rows("TABLE t ORDER BY id") == source.rows("TABLE t ORDER BY id")


def test_a_table_that_is_renamed_before_its_copy_stops_it(standalone, source):
    source.psql(TABLE + "INSERT INTO t VALUES (1);" + PUBLISH)
    standalone.psql(TABLE)
    subscribe(standalone, source, "enabled = false")
    source.psql("ALTER TABLE t RENAME TO u")
    standalone.psql("ALTER SUBSCRIPTION s ENABLE")
    state = "SELECT state FROM baton_subscriptions WHERE state <> 'copying'"
    assert wait_until(lambda: standalone.rows(state), "the copy ends") == [("stopped",)]
    await_error(standalone, "55000")
    standalone.psql("ALTER TABLE t RENAME TO u")
    catch_up(standalone, source)
    assert standalone.rows("SELECT id FROM u") == [(1,)]


@pytest.mark.parametrize("column, value", [("amount", "100"), ("amount[]", "{100}")])
def test_a_domains_bytes_are_not_read_as_another_type(standalone, start_postgres, column, value):
    postgres = start_postgres()
    table = f"CREATE TABLE t (id int PRIMARY KEY, cents {column});"
    postgres.psql("CREATE DOMAIN amount AS bigint;" + table + PUBLISH)
    standalone.psql("CREATE DOMAIN amount AS float8;" + table)
    subscribe(standalone, postgres, "binary")
    catch_up(standalone, postgres)
    postgres.psql(f"INSERT INTO t VALUES (2, '{value}')")
    assert error_or_arrival(standalone) is None
    assert standalone.rows("SELECT cents::text FROM t") == [(value,)]


@pytest.mark.parametrize("array, value", [("", "5"), ("[]", "{5}")])
def test_a_built_in_domain_is_read_as_text(standalone, start_postgres, array, value):
    postgres = start_postgres()
    table = "CREATE TABLE t (id int PRIMARY KEY, n {});"
    postgres.psql(table.format("information_schema.cardinal_number" + array) + PUBLISH)
    standalone.psql(table.format("int" + array))
    subscribe(standalone, postgres, "binary")
    catch_up(standalone, postgres)
    postgres.psql(f"INSERT INTO t VALUES (2, '{value}')")
    assert error_or_arrival(standalone) is None
    assert standalone.rows("SELECT n::text FROM t") == [(value,)]


def test_the_copy_and_the_changes_are_of_one_table(standalone, source):
    def swap_at_the_copys_connection():
        if next(connections) == 3:  # After the statement's and the snapshot's.
            source.psql("DROP TABLE t; ALTER TABLE next RENAME TO t; INSERT INTO t VALUES (2)")

    connections = itertools.count(1)
    tables = TABLE + "CREATE TABLE next (LIKE t INCLUDING ALL);"
    source.psql(tables + "INSERT INTO t VALUES (1, 'old'); INSERT INTO next VALUES (1, 'new');"
                + PUBLISH)
    standalone.psql(tables)
    with Relay(source.address(), 1, swap_at_the_copys_connection) as relay:
        standalone.psql(f"""CREATE SUBSCRIPTION s
            CONNECTION '{conninfo_of(source)} port={relay.port}' PUBLICATION p""")
        wait_until(lambda: standalone.rows("SELECT FROM t WHERE id = 2"), "the new row arrives")
        assert standalone.rows("TABLE t ORDER BY id") == [(1, "new"), (2, None)]


@needs_own_mounts
def test_a_refresh_passes_over_a_replica_that_is_behind(cluster, standalone):
    tables = TABLE + "CREATE TABLE rates (n int);"
    disk = move_to_small_disk(cluster, 2)
    cluster.psql(tables + "CREATE PUBLICATION p FOR TABLE t")
    cluster.wait_for_replicas()
    standalone.psql(tables)
    with filled(disk, 0):
        cluster.psql(f"""CREATE TABLE other AS SELECT {RANDOM_BYTES} FROM generate_series(1, 80000);
                         ALTER PUBLICATION p ADD TABLE rates""")
        subscribe(standalone, cluster)
        catch_up(standalone, cluster)
        standalone.psql(f"""ALTER SUBSCRIPTION s CONNECTION '{conninfo_of(cluster)}
            port={cluster.port + 2},{cluster.port},{cluster.port + 1} target_session_attrs=any';
            {REFRESH}""")
        assert len(standalone.rows("TABLE pg_subscription_rel")) == 2
