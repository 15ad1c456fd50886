"""On the publisher, the name of a subscribed table or column passes to another."""

import contextlib

import psycopg
import publishers
import pytest
import test_subscriptions
from harness import wait_until
from publishers import await_error, catch_up
from test_changing_subscriptions import REFRESH, error_or_arrival
from test_subscriptions import IDS, TABLE, assert_same, follow

start_postgres, publisher = publishers.start_postgres, test_subscriptions.publisher

FIRST = "INSERT INTO t VALUES (1, 'old');"
TWO_NOTES = "CREATE TABLE t (id int PRIMARY KEY, note text, spare text DEFAULT 'spare')"

replacements = pytest.mark.parametrize("change", [
    "ALTER TABLE t DROP note; ALTER TABLE t ADD note text",
    "ALTER TABLE t DROP note; ALTER TABLE t RENAME spare TO note",
    """BEGIN; ALTER TABLE t RENAME note TO x; ALTER TABLE t RENAME spare TO note;
       ALTER TABLE t RENAME x TO spare; COMMIT"""], ids=["added", "renamed", "swapped"])


@replacements
def test_a_replaced_column_stops_it_until_it_is_replaced_here(standalone, start_cluster, change):
    source = start_cluster(replicas=0)
    follow(standalone, source, TWO_NOTES + ";", FIRST)
    source.psql(change + "; INSERT INTO t VALUES (2)")
    assert 'has taken the name "note"' in (error_or_arrival(standalone) or "")
    standalone.psql(f"BEGIN; {change}; COMMIT")
    assert_same(standalone, source, "t")


@replacements
def test_one_that_postgresql_replaces_stops_it_until_a_refresh(standalone, start_postgres, change):
    source = start_postgres()
    follow(standalone, source, TWO_NOTES + ";", FIRST)
    source.psql(change + "; INSERT INTO t VALUES (2)")
    assert "has taken the name" in (error_or_arrival(standalone) or "")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        standalone.rows(REFRESH)
    if "ADD" in change:
        source.psql("UPDATE t SET note = note")
        standalone.psql(f"{REFRESH} WITH (copy_data = false)")
    else:
        standalone.psql(f"TRUNCATE t; {REFRESH}")
    catch_up(standalone, source)
    notes = "SELECT id, note FROM t ORDER BY id"
    assert standalone.rows(notes) == source.rows(notes)


def test_a_backfill_from_before_a_swap_of_names_is_applied(standalone, publisher):
    swap = "BEGIN; ALTER TABLE t RENAME note TO was; ALTER TABLE t RENAME next TO note; COMMIT;"
    follow(standalone, publisher, first=FIRST)
    standalone.psql("ALTER TABLE t ADD next text; ALTER SUBSCRIPTION s DISABLE")
    publisher.psql(f"""ALTER TABLE t ADD next text; UPDATE t SET next = 'new'; {swap}
                       INSERT INTO t VALUES (2)""")
    standalone.psql("ALTER SUBSCRIPTION s ENABLE")
    await_error(standalone, "55000")
    assert standalone.rows("TABLE t") == [(1, "old", "new")]
    standalone.psql(swap)
    assert_same(standalone, publisher, "t")


def test_a_stream_goes_on_while_postgresql_takes_no_more_clients(standalone, start_postgres):
    source = start_postgres()
    follow(standalone, source)
    with contextlib.ExitStack() as clients:
        session = clients.enter_context(source.connect())

        def is_full():
            with contextlib.suppress(psycopg.OperationalError):
                clients.enter_context(source.connect())
            return session.execute("""SELECT count(*) = current_setting('max_connections')::int
                FROM pg_stat_activity WHERE backend_type = 'client backend'""").fetchone()[0]

        wait_until(is_full, "every connection is taken")
        session.execute("INSERT INTO t VALUES (2)")
        assert error_or_arrival(standalone) is None


def test_a_root_s_column_is_noticed_with_no_later_write(standalone, start_cluster):
    source = start_cluster(replicas=0)
    source.psql(f"""{TWO_NOTES} PARTITION BY LIST (id);
        CREATE TABLE middle PARTITION OF t DEFAULT PARTITION BY LIST (id);
        CREATE TABLE leaf PARTITION OF middle DEFAULT; {FIRST}
        CREATE PUBLICATION p FOR TABLE t WITH (publish_via_partition_root)""")
    standalone.psql(TWO_NOTES)
    publishers.subscribe(standalone, source)
    catch_up(standalone, source)
    source.psql("ALTER TABLE t RENAME note TO x")
    catch_up(standalone, source)
    standalone.stop()
    standalone.start()
    source.psql("ALTER TABLE t ADD note text")
    assert "has taken the name" in await_error(standalone, "55000")[1]


def test_columns_that_are_changed_on_both_sides_stop_nothing(standalone, publisher):
    source = publisher
    follow(standalone, source, first=FIRST)
    for row, change in enumerate(["ADD extra text", "DROP note", "RENAME extra TO note",
                                  "ADD extra int", "DROP extra", "ADD extra int"], 2):
        standalone.psql(f"ALTER TABLE t {change}")
        source.psql(f"BEGIN; ALTER TABLE t {change}; INSERT INTO t VALUES ({row}, 'new'); COMMIT")
        assert_same(standalone, source, "t")
    assert standalone.rows("SELECT apply_error_count FROM pg_stat_subscription_stats") == [(0,)]


@pytest.mark.parametrize("column", [
    "float8 DEFAULT random()", "timestamptz DEFAULT now()", "timestamptz DEFAULT 'now'",
    "time DEFAULT 'now'", "date[] DEFAULT '{today}'", "int DEFAULT date 'today' - date 'epoch'",
    "moment DEFAULT '(now)'"])
def test_new_values_that_cannot_be_computed_again_stop_it(standalone, start_cluster, column):
    source = start_cluster(replicas=0)
    follow(standalone, source, TABLE + """CREATE TABLE empty (); CREATE TYPE e AS ENUM ('a');
                                          CREATE TYPE moment AS (at timestamptz);""", FIRST)
    for server in standalone, source:
        server.psql(f"""ALTER TABLE empty ADD c {column};
            ALTER TABLE t ADD d timestamptz DEFAULT '2020-01-01 00:00+00', ADD e e DEFAULT 'a',
              ADD j jsonb DEFAULT '[]', ADD n numeric(4, 2) DEFAULT 1, ADD s text DEFAULT 1""")
    assert_same(standalone, source, "t")
    for server in standalone, source:
        server.psql(f"ALTER TABLE t ADD c {column}")
    source.psql("INSERT INTO t VALUES (2); UPDATE t SET c = c")
    assert error_or_arrival(standalone)
    standalone.psql(f"ALTER SUBSCRIPTION s SKIP (lsn = '{await_error(standalone, '55000')[0]}')")
    assert_same(standalone, source, "t")


def test_that_stop_names_the_partition_if_its_root_is_not_published(standalone, start_cluster):
    source = start_cluster(replicas=0)
    follow(standalone, source, f"""{TWO_NOTES} PARTITION BY LIST (id);
                                   CREATE TABLE leaf PARTITION OF t DEFAULT;""", FIRST)
    source.psql("ALTER TABLE t ADD c float8 DEFAULT random()")
    assert 'changed values in "public.leaf"' in await_error(standalone, "55000")[1]


def test_a_column_that_gets_its_own_name_back_stops_nothing(standalone, start_cluster):
    source = start_cluster(replicas=0)
    follow(standalone, source, first=FIRST)
    source.psql("""ALTER TABLE t RENAME note TO memo; ALTER TABLE t RENAME memo TO note;
                   INSERT INTO t VALUES (2)""")
    assert error_or_arrival(standalone) is None


def test_a_subscription_of_the_previous_release_notices_a_replaced_table(start_cluster, build):
    source, old = start_cluster(replicas=0), start_cluster(replicas=0, program="baton-0.4.0")
    follow(old, source, first=FIRST)
    old.stop()
    source.psql("CREATE SCHEMA later")
    old.program = build / "baton"
    old.start()
    catch_up(old, source)
    source.psql(f"DROP TABLE t; {TABLE} INSERT INTO t VALUES (2)")
    assert "another table has taken the name" in (error_or_arrival(old) or "")


def test_a_column_that_has_had_no_write_is_noticed_too(standalone, start_cluster):
    source = start_cluster(replicas=0)
    follow(standalone, source, first=FIRST)
    for server in standalone, source:
        server.psql("ALTER TABLE t ADD c int DEFAULT 7")
    source.psql("ALTER TABLE t DROP c; ALTER TABLE t ADD c int; INSERT INTO t VALUES (2)")
    assert 'has taken the name "c"' in (error_or_arrival(standalone) or "")


def test_a_replaced_table_stops_it_until_it_is_copied_or_vouched_for(standalone, publisher):
    follow(standalone, publisher, first=FIRST)
    publisher.psql(f"DROP TABLE t; {TABLE} INSERT INTO t VALUES (2)")
    assert "another table has taken the name" in (error_or_arrival(standalone) or "")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        standalone.rows(REFRESH)
    standalone.psql(f"TRUNCATE t; {REFRESH}")
    assert_same(standalone, publisher, "t")

    publisher.psql(f"DROP TABLE t; {TABLE} INSERT INTO t VALUES (3)")
    standalone.psql(f"{REFRESH} WITH (copy_data = false)")
    catch_up(standalone, publisher)
    assert standalone.rows(IDS) == [([2, 3],)]


@pytest.mark.parametrize("renaming", [
    "ALTER TABLE t RENAME TO was; CREATE TABLE t (LIKE was INCLUDING ALL)",
    "ALTER TABLE t RENAME TO was; ALTER TABLE u RENAME TO t"], ids=["rotated", "shifted"])
def test_waiting_changes_follow_a_table_that_is_renamed_on_both_sides(standalone, publisher,
                                                                      renaming):
    follow(standalone, publisher, TABLE + "CREATE TABLE u (LIKE t INCLUDING ALL);")
    standalone.psql(f"ALTER SUBSCRIPTION s DISABLE; {renaming}")
    publisher.psql(f"{FIRST} {renaming}; INSERT INTO t VALUES (2)")
    standalone.psql(f"""BEGIN; ALTER SUBSCRIPTION s ENABLE;
                        ALTER TABLE t ADD CONSTRAINT hold CHECK (false); COMMIT;
                        {REFRESH}; ALTER TABLE t DROP CONSTRAINT hold""")
    assert_same(standalone, publisher, "t", "was")
