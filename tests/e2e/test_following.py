"""A subscription that says `following` has all that its publisher has, and no more."""

import shutil

import psycopg
import publishers
import pytest
import test_subscriptions
from driver.processes import run
from harness import wait_until
from publishers import await_error, catch_up, subscribe
from test_subscriptions import IDS, PUBLISH, TABLE, assert_same, follow

start_postgres = publishers.start_postgres
postgres, publisher = test_subscriptions.postgres, test_subscriptions.publisher

UNEQUAL = "SELECT relation::text FROM baton_compare_subscription('s') WHERE NOT is_equal ORDER BY 1"
DISABLE, ENABLE = "ALTER SUBSCRIPTION s DISABLE;", "ALTER SUBSCRIPTION s ENABLE;"


def add_trigger(subscriber, body):
    subscriber.psql(f"""
        CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql
          AS $$ BEGIN {body}; RETURN NULL; END $$;
        CREATE TRIGGER fire AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION fire();
        ALTER TABLE t ENABLE REPLICA TRIGGER fire""")


def await_lock_wait(subscriber):
    return wait_until(lambda: subscriber.rows(
        "SELECT pid FROM pg_stat_activity WHERE wait_event_type = 'Lock'"), "it waits")[0][0]


def test_a_refresh_keeps_the_waiting_changes_of_a_table_that_has_left(standalone, publisher):
    follow(standalone, publisher)
    standalone.psql("CREATE TABLE joins (n int)")
    publisher.psql("CREATE TABLE joins (n int); INSERT INTO joins VALUES (1)")
    await_error(standalone, "55000")
    publisher.psql("INSERT INTO t VALUES (1); DROP TABLE t")
    standalone.psql("ALTER SUBSCRIPTION s REFRESH PUBLICATION")
    catch_up(standalone, publisher)
    assert standalone.rows(IDS) == [([1],)]


@pytest.mark.parametrize("is_seen_while_short", [True, False])
def test_a_publisher_whose_disk_was_put_back_stays_refused(standalone, postgres,
                                                           is_seen_while_short):
    follow(standalone, postgres)
    postgres.run("pg_ctl", "stop")
    run(["cp", "--archive", postgres.folder / "data", postgres.folder / "earlier"])
    postgres.start()
    postgres.psql("INSERT INTO t SELECT generate_series(1, 1000)")
    catch_up(standalone, postgres)
    standalone.psql(DISABLE)
    postgres.stop()
    shutil.rmtree(postgres.folder / "data")
    (postgres.folder / "earlier").rename(postgres.folder / "data")
    postgres.start()
    if is_seen_while_short:
        standalone.psql(ENABLE)
        await_error(standalone, "55000")
    postgres.psql("INSERT INTO t VALUES (0); INSERT INTO t SELECT generate_series(2001, 9000)")
    (failures,), = standalone.rows("SELECT apply_error_count FROM pg_stat_subscription_stats")
    standalone.psql(ENABLE)
    tried = f"""
        SELECT max(id) FROM t HAVING max(id) > 1000 OR EXISTS (
          SELECT FROM pg_stat_subscription_stats, baton_subscriptions
          WHERE apply_error_count > {failures} + 1 AND error_code = '55000')"""
    assert wait_until(lambda: standalone.rows(tried), "it has tried again") == [(1000,)]
    standalone.psql("ALTER SUBSCRIPTION s SET (slot_name = s)")
    catch_up(standalone, postgres)
    assert standalone.rows("SELECT min(id), count(*) FROM t") == [(0, 8001)]


def test_a_commit_that_failed_is_not_tried_again(standalone, postgres):
    """It may have been rolled back in part, or have logged its notifications."""
    follow(standalone, postgres)
    standalone.psql("CREATE SEQUENCE tries")
    add_trigger(standalone, "PERFORM nextval('public.tries')")
    with (postgres.connect() as writer, standalone.connect() as comparer,
          standalone.connect() as holder):
        holder.execute("BEGIN; LOCK t")
        postgres.psql("INSERT INTO t VALUES (1)")
        await_lock_wait(standalone)
        # A comparison holds the subscription's lock while its snapshot waits for this writer.
        writer.execute("BEGIN; SELECT pg_current_xact_id()")
        comparer.pgconn.send_query(UNEQUAL.encode())
        wait_until(lambda: postgres.rows("SELECT FROM pg_replication_slots WHERE temporary"),
                   "the comparison has the lock")
        holder.execute("COMMIT")
        wait_until(lambda: standalone.rows("SELECT FROM tries WHERE is_called"), "it is applied")
        its_session = f"FROM pg_stat_subscription WHERE pid = {await_lock_wait(standalone)}"
        standalone.psql(f"SELECT pg_cancel_backend(pid) {its_session}")
        wait_until(lambda: not standalone.rows(f"SELECT {its_session}"), "it has given up")
        writer.execute("COMMIT")
        assert comparer.pgconn.get_result().ntuples == 0
        comparer.close()
    assert_same(standalone, postgres, "t")
    assert standalone.rows("SELECT last_value FROM tries") == [(2,)]


def test_triggers_and_defaults_see_each_transaction_as_its_own(standalone, postgres):
    follow(standalone, postgres, TABLE + "CREATE TABLE stamped (n int);")
    standalone.psql(DISABLE + "ALTER TABLE stamped ADD writer bigint DEFAULT txid_current()")
    add_trigger(standalone, "NOTIFY jobs")
    for table in ("t", "stamped"):
        postgres.psql("".join(f"INSERT INTO {table} VALUES ({row});" for row in range(50)))
    heard = []
    with standalone.connect() as listener:
        listener.add_notify_handler(heard.append)
        listener.execute("LISTEN jobs;" + ENABLE)
        catch_up(standalone, postgres)
        standalone.psql("NOTIFY jobs, 'last'")
        wait_until(lambda: listener.execute("SELECT") and heard and heard[-1].payload, "all come")
    assert len(heard) == 51
    assert standalone.rows("SELECT count(DISTINCT writer) FROM stamped") == [(50,)]


def test_the_publisher_hears_from_a_subscriber_that_is_busy(standalone, postgres):
    replied = "SELECT reply_time FROM pg_stat_replication"
    follow(standalone, postgres)
    with standalone.connect() as holder:
        holder.execute("BEGIN; LOCK t")
        postgres.psql("INSERT INTO t VALUES (1)")
        await_lock_wait(standalone)
        for _ in range(3):
            last = postgres.rows(replied)
            wait_until(lambda: postgres.rows(replied) != last, "it reports")
    assert_same(standalone, postgres, "t")


def test_a_row_is_not_looked_for_in_an_inverted_index(standalone, postgres):
    follow(standalone, postgres, """CREATE TABLE t (body jsonb, seen int);
        ALTER TABLE t REPLICA IDENTITY FULL; CREATE INDEX ON t USING gin (body);""")
    postgres.psql("""INSERT INTO t VALUES ('{"order": 1}', 0); UPDATE t SET seen = 1""")
    assert_same(standalone, postgres, "t")


def test_the_comparison_goes_by_the_publishers_values(standalone, publisher):
    columns = {"rounded": ("numeric(9,4)", "numeric(9,2)", "1.2549"),
               "dated": ("timestamp", "date", "2027-01-08 17:30"),
               "padded": ("text", "int", "007"),
               "wider": ("int", "numeric(9,2)", "5"),
               "listed": ("int[]", "numeric(5,2)[]", "{5}"),
               "fixed": ("text", "char(5)", "ab"),
               "timed": ("date", "timestamp", "2027-01-08"),
               "derived": ("int, g int GENERATED ALWAYS AS (v * 2) STORED",
                           "int, g int GENERATED ALWAYS AS (v * 3) STORED", "1"),
               "doubled": ("int, g int GENERATED ALWAYS AS (v * 2) STORED",) * 2 + ("1",),
               "underived": ("int, g int GENERATED ALWAYS AS (v * 2) STORED", "int", "1")}
    for table, (theirs, ours, value) in columns.items():
        publisher.psql(f"CREATE TABLE {table} (v {theirs}); INSERT INTO {table} VALUES ('{value}')")
        standalone.psql(f"CREATE TABLE {table} (v {ours})")
    publisher.psql(TABLE + PUBLISH)
    standalone.psql(TABLE)
    subscribe(standalone, publisher)
    assert '"public.derived" may differ' in await_error(standalone, "55000")[1]
    assert standalone.rows(UNEQUAL) == [("dated",), ("derived",), ("padded",), ("rounded",)]


@pytest.mark.parametrize("first, rest", [(b"\x7f", b"\xff"), (b"\x80", b"\0")])
def test_an_infinite_interval_is_refused_in_binary(standalone, first, rest):
    infinity = b"".join(first + rest * more for more in (7, 3, 3))
    with standalone.connect() as session:
        result = session.pgconn.exec_params(b"SELECT $1::interval", [infinity], None, [1])
    assert result.error_field(ord("C")) == b"22008"


def test_values_that_alter_table_has_changed_stop_it(standalone, start_cluster):
    source = start_cluster(replicas=0)
    to_cents = "ALTER TABLE t ALTER balance TYPE bigint USING balance * 100;"
    follow(standalone, source, "CREATE TABLE t (id int PRIMARY KEY, balance int);",
           "INSERT INTO t VALUES (1, 10), (2, 20);")
    source.psql("ALTER TABLE t ALTER balance TYPE numeric(9,2) USING balance::numeric")
    catch_up(standalone, source)
    source.psql(to_cents + "UPDATE t SET balance = balance + 5 WHERE id = 1")
    position, _ = await_error(standalone, "55000")
    standalone.psql(f"{to_cents} ALTER SUBSCRIPTION s SKIP (lsn = '{position}')")
    assert_same(standalone, source, "t")


def test_a_pipeline_cannot_bring_a_subscription_back_without_its_slot(standalone, postgres):
    follow(standalone, postgres)
    with (standalone.connect() as session, pytest.raises(psycopg.errors.UndefinedTable),
          session.pipeline()):
        session.execute("DROP SUBSCRIPTION s")
        session.execute("DROP TABLE missing")
    assert standalone.rows("SELECT subname FROM pg_subscription") == []


def test_a_trigger_can_tell_that_a_subscription_has_fired_it(standalone, start_cluster):
    source = start_cluster(replicas=0)
    follow(standalone, source, TABLE + """
        CREATE FUNCTION sign() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
          new.note = current_setting('session_replication_role'); RETURN new; END$$;
        CREATE TRIGGER sign BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION sign();
        ALTER TABLE t ENABLE ALWAYS TRIGGER sign;""", "INSERT INTO t VALUES (1);")
    source.psql("INSERT INTO t VALUES (2)")
    standalone.psql("INSERT INTO t VALUES (3)")
    catch_up(standalone, source)
    assert standalone.psql("SELECT note FROM t ORDER BY id") == "replica\nreplica\norigin\n"
