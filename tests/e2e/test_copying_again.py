"""One command copies a subscribed table again."""

import psycopg
import publishers
import pytest
import test_subscriptions
from harness import wait_until
from publishers import await_error, catch_up, subscribe
from test_changing_subscriptions import REFRESH
from test_subscriptions import IDS, PUBLISH, TABLE, assert_same, follow

start_postgres, publisher = publishers.start_postgres, test_subscriptions.publisher


def test_only_the_named_tables_are_copied_again(standalone, publisher):
    follow(standalone, publisher, TABLE + 'CREATE TABLE "a, b" (n int); CREATE TABLE u (n int);',
           "INSERT INTO t VALUES (1), (2);")
    standalone.psql("""UPDATE t SET id = 9 WHERE id = 1;
                       INSERT INTO "a, b" VALUES (9); INSERT INTO u VALUES (9)""")
    publisher.psql("UPDATE t SET note = 'new'; INSERT INTO u VALUES (1)")
    await_error(standalone, "P0002")
    standalone.psql(f"""{REFRESH} WITH (copy_again = 'T, public."a, b"')""")
    assert_same(standalone, publisher, "t", '"a, b"')
    assert standalone.rows("TABLE u ORDER BY n") == [(1,), (9,)]


def test_no_table_is_emptied_that_it_could_not_fill(standalone, start_cluster):
    source = start_cluster(replicas=0)
    follow(standalone, source, first="INSERT INTO t VALUES (1);")
    standalone.psql("CREATE TABLE own AS SELECT 1 n")
    subscribe(standalone, source, "copy_data = false, enabled = false", name="other")
    for tables, code in ("own", "42704"), ("t", "55006"), ("t; DROP TABLE own", "42602"):
        with pytest.raises(psycopg.Error) as refusal:
            standalone.rows(f"{REFRESH} WITH (copy_again = '{tables}')")
        assert refusal.value.sqlstate == code
    assert standalone.rows("SELECT id, n FROM t, own") == [(1, 1)]


def test_it_does_not_empty_a_publisher_that_follows_back(standalone, start_cluster):
    other = start_cluster(replicas=0)
    for server in standalone, other:
        server.psql(TABLE + "INSERT INTO t VALUES (1);" + PUBLISH)
    for ours, theirs in (standalone, other), (other, standalone):
        subscribe(ours, theirs, "origin = none, copy_data = false")
    standalone.psql(f"{REFRESH} WITH (copy_again = 't')")
    catch_up(standalone, other)
    catch_up(other, standalone)
    assert standalone.rows(IDS) == other.rows(IDS) == [([1],)]


@pytest.mark.parametrize("is_written", [True, False])
def test_a_row_from_here_does_not_come_back_twice(standalone, start_cluster, is_written):
    other = start_cluster(replicas=0)
    for server in standalone, other:
        server.psql("CREATE TABLE t (id int); INSERT INTO t VALUES (1);" + PUBLISH)
    for ours, theirs in (standalone, other), (other, standalone):
        subscribe(ours, theirs, "origin = none, copy_data = false")
    standalone.psql(f"ALTER SUBSCRIPTION s DISABLE; {REFRESH} WITH (copy_again = 't')")
    if is_written:
        standalone.psql("INSERT INTO t VALUES (2)")
    catch_up(other, standalone)
    standalone.psql("ALTER SUBSCRIPTION s ENABLE")
    catch_up(standalone, other)
    assert standalone.rows(IDS) == other.rows(IDS) == [([1, 2] if is_written else [1],)]


def test_a_row_that_was_deleted_here_does_not_come_back(standalone, start_cluster):
    other = start_cluster(replicas=0)
    for server in standalone, other:
        server.psql(TABLE + "INSERT INTO t VALUES (1);" + PUBLISH)
    for ours, theirs in (standalone, other), (other, standalone):
        subscribe(ours, theirs, "origin = none, copy_data = false")
    standalone.psql(f"""ALTER SUBSCRIPTION s DISABLE; {REFRESH} WITH (copy_again = 't');
                        INSERT INTO t VALUES (2)""")
    catch_up(other, standalone)
    other.psql("ALTER SUBSCRIPTION s DISABLE")
    standalone.psql("DELETE FROM t WHERE id = 2; ALTER SUBSCRIPTION s ENABLE")
    started = """SELECT FROM pg_stat_activity WHERE query = 'copying tables'
                 UNION SELECT FROM baton_subscriptions WHERE state <> 'copying'"""
    wait_until(lambda: standalone.rows(started), "it wants to copy")
    assert standalone.rows(IDS) == [([1],)]
    other.psql("ALTER SUBSCRIPTION s ENABLE")
    catch_up(standalone, other)
    catch_up(other, standalone)
    assert standalone.rows(IDS) == other.rows(IDS) == [([1],)]


def follow_one_way(here, there):
    for server in here, there:
        server.psql(TABLE + PUBLISH)
    subscribe(there, here, "origin = none, copy_data = false")
    here.psql("INSERT INTO t VALUES (1)")
    catch_up(there, here)


@pytest.mark.parametrize("is_delivered", [True, False])
@pytest.mark.parametrize("removal", ["DELETE FROM t", "TRUNCATE t", "UPDATE t SET id = 2"])
def test_a_first_copy_brings_back_no_removed_key(standalone, start_cluster, removal, is_delivered):
    follow_one_way(standalone, other := start_cluster(replicas=0))
    if not is_delivered:
        other.psql("ALTER SUBSCRIPTION s DISABLE")
    standalone.psql(removal)
    if is_delivered:
        standalone.psql("DELETE FROM t")
        (end,), = standalone.rows("SELECT pg_logical_emit_message(true, 'end', '')::text")
        passed = f"SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn >= '{end}'"
        wait_until(lambda: standalone.rows(passed), "it is confirmed")
    subscribe(standalone, other, "origin = none")
    if not is_delivered:
        assert "rows from here" in await_error(standalone, "55000")[1]
        other.psql("ALTER SUBSCRIPTION s ENABLE")
        standalone.psql(f"{REFRESH} WITH (copy_again = 't')")
    catch_up(standalone, other)
    catch_up(other, standalone)
    assert standalone.rows(IDS) == other.rows(IDS)


def test_a_first_copy_brings_back_no_row_that_goes_meanwhile(standalone, start_cluster):
    follow_one_way(standalone, other := start_cluster(replicas=0))
    with standalone.connect() as session:
        session.execute("BEGIN; DELETE FROM t")
        subscribe(standalone, other, "origin = none")
        waiting = "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
        wait_until(lambda: standalone.rows(waiting), "the copy has reached the row")
        session.execute("COMMIT")
    assert "rows from here" in await_error(standalone, "55000")[1]


def assert_refused(subscriber, code, name="s"):
    before = subscriber.rows("TABLE t ORDER BY id")
    with pytest.raises(psycopg.Error) as refusal:
        subscriber.rows(f"ALTER SUBSCRIPTION {name} REFRESH PUBLICATION WITH (copy_again = 't')")
    assert refusal.value.sqlstate == code
    assert subscriber.rows("TABLE t ORDER BY id") == before != []


def test_rows_written_here_stay_until_the_other_side_has_them(standalone, start_cluster):
    other = start_cluster(replicas=0)
    for server in standalone, other:
        server.psql(TABLE + PUBLISH)
    subscribe(standalone, other, "origin = none, copy_data = false")
    subscribe(other, standalone, "origin = none, copy_data = false, enabled = false")
    standalone.psql("INSERT INTO t VALUES (1)")
    assert_refused(standalone, "55000")


def test_a_table_is_kept_while_no_copy_could_follow(standalone, start_cluster):
    source = start_cluster(replicas=0)
    follow(standalone, source, first="INSERT INTO t VALUES (1);")
    source.psql("ALTER TABLE t ADD extra int")
    assert_refused(standalone, "55000")
    standalone.psql("ALTER TABLE t ADD extra int; ALTER SUBSCRIPTION s DISABLE")
    active = "SELECT FROM pg_replication_slots WHERE active"
    wait_until(lambda: not source.rows(active), "the slot is free")
    source.psql("SELECT pg_drop_replication_slot('s')")
    standalone.psql("ALTER SUBSCRIPTION s ENABLE")
    assert_refused(standalone, "42704")


def test_partitions_that_are_subscribed_by_name_are_copied_too(standalone, start_cluster):
    source = start_cluster(replicas=0)
    source.psql("CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE part (id int PRIMARY KEY);"
                "INSERT INTO t VALUES (1); INSERT INTO part VALUES (2);" + PUBLISH)
    standalone.psql("CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id);"
                    "CREATE TABLE part PARTITION OF t DEFAULT")
    subscribe(standalone, source)
    for named in "t", "part":
        catch_up(standalone, source)
        standalone.psql(f"{REFRESH} WITH (copy_again = '{named}')")
        catch_up(standalone, source)
        assert standalone.rows("TABLE t ORDER BY id") == [(1,), (2,)]


def test_another_subscriptions_backlog_cannot_overwrite_the_copy(standalone, start_cluster):
    source = start_cluster(replicas=0)
    for server in standalone, source:
        server.psql(TABLE + "CREATE TABLE u (n int)")
    source.psql("INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t;"
                "CREATE PUBLICATION q FOR TABLE u")
    subscribe(standalone, source)
    subscribe(standalone, source, name="second", publications="q")
    catch_up(standalone, source)
    standalone.psql("ALTER SUBSCRIPTION s DISABLE")
    source.psql("UPDATE t SET note = 'old'; ALTER PUBLICATION p DROP TABLE t;"
                "ALTER PUBLICATION q ADD TABLE t; UPDATE t SET note = 'new'")
    standalone.psql(REFRESH)
    assert_refused(standalone, "55006", name="second")


def test_a_copy_that_fails_keeps_the_old_rows(standalone, publisher):
    follow(standalone, publisher, first="INSERT INTO t VALUES (1);")
    standalone.psql("ALTER TABLE t ADD CONSTRAINT positive CHECK (id > 0)")
    publisher.psql("INSERT INTO t VALUES (-2)")
    await_error(standalone, "23514")
    standalone.psql(f"{REFRESH} WITH (copy_again = 't')")
    failed = "SELECT FROM baton_subscriptions WHERE error_context LIKE '%first copy%'"
    wait_until(lambda: standalone.rows(failed), "the copy has failed")
    assert standalone.rows(IDS) == [([1],)]
    standalone.stop()
    standalone.start()
    standalone.psql("ALTER TABLE t DROP CONSTRAINT positive")
    assert_same(standalone, publisher, "t")


def test_readers_have_the_old_rows_until_the_copy_is_whole(standalone, publisher):
    follow(standalone, publisher, first="INSERT INTO t VALUES (1), (2);")
    standalone.psql("""DELETE FROM t WHERE id = 2;
        CREATE FUNCTION wait() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN PERFORM pg_advisory_xact_lock(7); RETURN NEW; END';
        CREATE TRIGGER wait BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION wait();
        ALTER TABLE t ENABLE ALWAYS TRIGGER wait""")
    with standalone.connect() as holder:
        holder.execute("SELECT pg_advisory_lock(7)")
        standalone.psql(f"{REFRESH} WITH (copy_again = 't')")
        waiting = "SELECT FROM pg_stat_activity WHERE wait_event = 'advisory'"
        wait_until(lambda: standalone.rows(waiting), "the copy has begun")
        assert standalone.rows(IDS) == [([1],)]
    assert_same(standalone, publisher, "t")
