"""Baton as a subscriber, to PostgreSQL and to itself."""

import contextlib
import random
import threading
import time

import psycopg
import publishers
import pytest
import test_backup
from harness import wait_until
from publishers import PASSWORD, await_error, catch_up, conninfo_of, subscribe
from test_change_stream import AWKWARD, FILL, printed_rows
from test_memory import peak_resident_mb

start_postgres, restore, vault = publishers.start_postgres, test_backup.restore, test_backup.vault

TABLE = "CREATE TABLE t (id int PRIMARY KEY, note text);"
PUBLISH = "CREATE PUBLICATION p FOR ALL TABLES;"
IDS = "SELECT array_agg(id ORDER BY id) FROM t"
# Enough to be copied in several ranges.
MANY = "INSERT INTO t SELECT n, repeat(md5(n::text), 5) FROM generate_series(1, 130000) n;"


@pytest.fixture
def postgres(start_postgres):
    return start_postgres()


@pytest.fixture(params=["postgresql", "baton"])
def publisher(request, start_postgres, start_cluster):
    return start_postgres() if request.param == "postgresql" else start_cluster(replicas=0)


def follow(subscriber, publisher, schema=TABLE, first="", options="enabled"):
    publisher.psql(schema + first + PUBLISH)
    subscriber.psql(schema)
    subscribe(subscriber, publisher, options)
    catch_up(subscriber, publisher)


def assert_same(subscriber, publisher, *tables):
    catch_up(subscriber, publisher)
    with subscriber.connect() as ours, publisher.connect() as theirs:
        theirs.execute("SET TimeZone = UTC")
        for table in tables:
            is_same = (sorted(printed_rows(ours, table), key=repr)
                       == sorted(printed_rows(theirs, table), key=repr))
            assert is_same, table


@contextlib.contextmanager
def writing(server, statements):
    """Sessions run what `statements(chance)` gives, through any outage."""
    def write(chance):
        while not done.is_set():
            with (contextlib.suppress(psycopg.OperationalError,
                                      psycopg.errors.ReadOnlySqlTransaction),
                  psycopg.connect(conninfo, autocommit=True, prepare_threshold=None) as session):
                while not done.is_set():
                    session.execute(statements(chance))
            time.sleep(0.02)

    conninfo, done = conninfo_of(server), threading.Event()
    threads = [threading.Thread(target=write, args=[random.Random(seed)]) for seed in range(3)]
    for thread in threads:
        thread.start()
    try:
        yield
        assert all(thread.is_alive() for thread in threads)
    finally:
        done.set()
        for thread in threads:
            thread.join()


@pytest.mark.sanitize
@pytest.mark.parametrize("binary", ["false", "true"])
def test_every_kind_of_value_and_change_arrives(standalone, publisher, binary):
    tables = '"Odd one".kinds', "lines", "marked"
    schema = AWKWARD + "CREATE TABLE marked (word text);"
    follow(standalone, publisher, schema, FILL.format(1) + "INSERT INTO marked VALUES ('\ufeffa');",
           f"binary = {binary}")
    publisher.psql(FILL.format(101) + """
        UPDATE "Odd one".kinds SET amount = NULL, tags = '{}' WHERE id % 25 = 0;
        UPDATE lines SET kind = 1 WHERE kind % 100 = 0 OR kind = 2;
        UPDATE "Odd one".kinds SET id = -id WHERE id = 200;
        UPDATE "Odd one".kinds SET tiny = tiny WHERE id < 10;
        DELETE FROM "Odd one".kinds WHERE id % 3 = 0""")
    assert_same(standalone, publisher, *tables)
    publisher.psql(f"""BEGIN; TRUNCATE "Odd one".kinds CASCADE; {FILL.format(1000)} COMMIT""")
    assert_same(standalone, publisher, *tables)
    assert standalone.rows("SELECT DISTINCT srsubstate FROM pg_subscription_rel") == [("r",)]
    assert "{p}" in standalone.psql(r"\dRs+")
    standalone.psql("DROP SUBSCRIPTION s")
    assert publisher.rows("SELECT slot_name FROM pg_replication_slots") == []
    standalone.run(standalone.program, "check")


LEDGER = """CREATE TABLE t (id int PRIMARY KEY, note text, balance bigint DEFAULT 0);
            CREATE TABLE entries (account int, amount int);"""
BOOKS = """SELECT (SELECT sum(balance) FROM t WHERE id <= 50), count(*),
                  coalesce(sum(amount), 0) FROM entries"""


def pay(chance):
    account, amount = chance.randint(1, 50), chance.randint(1, 99)
    return f"""UPDATE t SET balance = balance + {amount} WHERE id = {account};
               INSERT INTO entries VALUES ({account}, {amount})"""


@pytest.mark.parametrize("kind", ["postgresql", pytest.param("baton", marks=pytest.mark.sanitize)])
def test_each_transaction_arrives_whole_and_once_through_crashes(cluster, start_cluster,
                                                                 start_postgres, kind):
    def await_entries():
        def entries():
            (balances, count, amounts), = cluster.rows(BOOKS)
            assert balances == amounts
            return count
        wanted = source.rows("SELECT count(*) + 300 FROM entries")[0][0]
        wait_until(lambda: entries() >= wanted, "more payments have arrived")

    def crash(server):
        if server is source and kind == "postgresql":
            server.stop()
            server.start()
        else:
            server.kill(dead := server.primary())
            server.primary()
            server.start_node(dead)
            wait_until(lambda: all(node["trusted"] for node in server.status()), "it is back")

    source = start_postgres() if kind == "postgresql" else start_cluster()
    source.psql(LEDGER + "INSERT INTO t SELECT generate_series(1, 50);" + PUBLISH)
    cluster.psql(LEDGER)
    with writing(source, pay):
        subscribe(cluster, source)
        catch_up(cluster, source)
        for server in (cluster, source, cluster, source):
            await_entries()
            crash(server)
        await_entries()
    assert_same(cluster, source, "t", "entries")
    cluster.wait_for_replicas()
    replica = cluster.with_role("sync")[0]
    assert cluster.rows("SELECT state FROM baton_subscriptions", replica) == [("following",)]


@pytest.mark.sanitize
def test_both_sides_are_compared_while_payments_go_on(standalone, publisher):
    unequal = "SELECT relation::text FROM baton_compare_subscription('s') WHERE NOT is_equal"
    follow(standalone, publisher, LEDGER, "INSERT INTO t SELECT generate_series(1, 5000);")
    with writing(publisher, pay):
        for _ in range(3):
            assert standalone.rows(unequal) == []
        standalone.psql("UPDATE t SET note = '' WHERE id = 4000")
        assert standalone.rows(unequal) == [("t",)]
    assert_same(standalone, publisher, "entries")


@contextlib.contextmanager
def copy_held_half_way(subscriber, publisher):
    publisher.psql(LEDGER + MANY + PUBLISH)
    subscriber.psql(LEDGER + """
        ALTER TABLE t
          ADD CHECK (CASE id WHEN 129999 THEN pg_advisory_xact_lock(1)::text = '' END)""")
    with contextlib.closing(subscriber.connect()) as holder:
        holder.execute("SELECT pg_advisory_lock(1)")
        subscribe(subscriber, publisher)
        wait_until(lambda: subscriber.rows("SELECT FROM t LIMIT 1"), "a range has been copied")
        yield


def test_a_copy_that_is_cut_short_starts_again(standalone, publisher):
    with copy_held_half_way(standalone, publisher), writing(publisher, pay):
        with pytest.raises(psycopg.errors.ObjectInUse, match='subscription "s" is copying'):
            standalone.rows("INSERT INTO t VALUES (-1)")
        assert standalone.rows("SELECT state FROM baton_subscriptions") == [("copying",)]
        standalone.kill(0)
        standalone.start_node(0)
        standalone.wait_until_all_serve()
        catch_up(standalone, publisher)
    assert_same(standalone, publisher, "t", "entries")
    standalone.psql("INSERT INTO t VALUES (-1)")


@pytest.mark.parametrize("in_first_copy", [False, True])
def test_a_row_larger_than_memory_stops_it_within_that(start_cluster, postgres, in_first_copy):
    node = start_cluster(replicas=0, memory="128MB")
    large = "INSERT INTO t VALUES (1, repeat('x', 150 << 20));"
    postgres.psql(TABLE + PUBLISH + large * in_first_copy)
    node.psql(TABLE)
    subscribe(node, postgres)
    if not in_first_copy:
        catch_up(node, postgres)
        postgres.psql(large)
    await_error(node, "53200")
    assert peak_resident_mb(node.status()[0]["pid"]) < 128


def test_a_large_row_arrives_once_the_node_has_the_memory(start_cluster, postgres):
    node = start_cluster(replicas=0, memory="64MB")
    follow(node, postgres)
    postgres.psql("INSERT INTO t VALUES (1, repeat('x', 30 << 20)), (2, repeat('y', 30 << 20))")
    await_error(node, "53200")
    node.stop()
    node.options = ["--memory=2GB"]
    node.start()
    assert_same(node, postgres, "t")


@pytest.mark.sanitize
def test_it_follows_with_more_data_than_memory(start_cluster, postgres):
    node = start_cluster(replicas=0, memory="64MB")
    follow(node, postgres, TABLE + "CREATE INDEX ON t (note);", MANY)
    node.psql("CHECKPOINT")
    node.stop()
    postgres.psql("""UPDATE t SET note = md5(note) WHERE id % 20 = 0;
                     DELETE FROM t WHERE id % 30 = 0""")
    node.start()
    assert_same(node, postgres, "t")
    node.run(node.program, "check")


def test_a_drop_leaves_no_half_of_a_copy(standalone, postgres):
    with copy_held_half_way(standalone, postgres):
        standalone.psql("DROP SUBSCRIPTION s; INSERT INTO t VALUES (-1)")
    assert standalone.rows(IDS) == [([-1],)]


@pytest.mark.parametrize("poster", [
    """CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql
         AS 'BEGIN PERFORM public.post(NEW.id); RETURN NEW; END';
       CREATE TRIGGER fire BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION fire();
       ALTER TABLE t ENABLE ALWAYS TRIGGER fire""",
    "CREATE DOMAIN posting AS int CHECK (post(VALUE)); ALTER TABLE t ALTER id TYPE posting"],
    ids=["trigger", "domain"])
def test_a_copy_that_starts_again_writes_elsewhere_only_once(standalone, postgres, poster):
    postgres.psql(TABLE + MANY + PUBLISH)
    standalone.psql(f"""{TABLE} CREATE TABLE posted (id int);
        CREATE FUNCTION post(id int) RETURNS bool LANGUAGE plpgsql AS
          'BEGIN IF id % 10000 = 0 THEN INSERT INTO public.posted VALUES (id); END IF;
           RETURN true; END';
        {poster}; ALTER TABLE t ADD CONSTRAINT obstacle CHECK (id <> 129999)""")
    subscribe(standalone, postgres)
    await_error(standalone, "23514")
    standalone.psql("ALTER TABLE t DROP CONSTRAINT obstacle")
    catch_up(standalone, postgres)
    assert standalone.rows("SELECT count(*), count(DISTINCT id) FROM posted") == [(13, 13)]


def test_a_copy_keeps_the_rows_that_were_there(standalone, postgres):
    postgres.psql(TABLE + MANY + PUBLISH)
    standalone.psql(TABLE + "INSERT INTO t VALUES (-1), (129999)")
    subscribe(standalone, postgres)
    assert 'first copy of "public.t"' in await_error(standalone, "23505")[1]
    assert standalone.rows(IDS) == [([-1, 129999],)]
    standalone.psql("DELETE FROM t WHERE id = 129999")
    catch_up(standalone, postgres)
    assert standalone.rows("SELECT count(*) FROM t") == [(130001,)]


@pytest.mark.parametrize("here, there, code, words, cure", [
    ("INSERT INTO t VALUES (9)", "INSERT INTO t VALUES (9, 'x')", "23505", "(id)=(9)",
     "DELETE FROM t WHERE id = 9"),
    ("DELETE FROM t", "UPDATE t SET note = 'x' WHERE id = 0", "P0002", "(id)=(0)",
     "INSERT INTO t VALUES (0)"),
    ("DELETE FROM t", "DELETE FROM t WHERE id = 0", "P0002", "to be deleted",
     "INSERT INTO t VALUES (0)"),
    ("", "ALTER TABLE t ADD more int; UPDATE t SET more = 1", "55000", 'column: "more"',
     "ALTER TABLE t ADD more int"),
    ("ALTER TABLE t ALTER note TYPE varchar(1)", "UPDATE t SET note = 'xx'", "22001",
     'column "note"', "ALTER TABLE t ALTER note TYPE text"),
    ("CREATE TABLE u (n int)", "CREATE TABLE u AS SELECT 1 n", "55000", "REFRESH PUBLICATION",
     "ALTER SUBSCRIPTION s REFRESH PUBLICATION")],
    ids=["exists", "update", "delete", "column", "value", "table"])
def test_a_conflict_stops_it_and_loses_nothing(standalone, postgres, here, there, code, words,
                                               cure):
    follow(standalone, postgres, first="INSERT INTO t VALUES (0);")
    standalone.psql(f"ALTER SUBSCRIPTION s DISABLE; {here}")
    postgres.psql(f"""INSERT INTO t VALUES (1); BEGIN; INSERT INTO t VALUES (2); {there}; COMMIT;
                      INSERT INTO t VALUES (3)""")
    standalone.psql("ALTER SUBSCRIPTION s ENABLE")
    position, text = await_error(standalone, code)
    assert words in text
    assert standalone.rows("SELECT id FROM t WHERE id BETWEEN 1 AND 3") == [(1,)]
    log = standalone.folder / "node0.log"
    wait_until(lambda: f"finished at {position}" in log.read_text(), "it is logged")
    standalone.psql(cure)
    assert_same(standalone, postgres, "t", *["u"] * ("TABLE u" in here))


def test_a_transaction_can_be_skipped(standalone, publisher):
    follow(standalone, publisher, options="disable_on_error")
    standalone.psql("INSERT INTO t VALUES (2)")
    publisher.psql("INSERT INTO t VALUES (1), (2); INSERT INTO t VALUES (3)")
    position, _ = await_error(standalone, "23505")
    wait_until(lambda: standalone.rows("SELECT FROM pg_subscription WHERE NOT subenabled"),
               "it is disabled")
    standalone.psql(f"ALTER SUBSCRIPTION s SKIP (lsn = '{position}'); ALTER SUBSCRIPTION s ENABLE")
    catch_up(standalone, publisher)
    assert standalone.rows(IDS) == [([2, 3],)]
    assert standalone.rows("""SELECT confl_insert_exists, subskiplsn::text
                              FROM pg_stat_subscription_stats, pg_subscription""") == [(1, "0/0")]


@pytest.mark.parametrize("code", ["57014", "40001"])
def test_a_triggers_error_is_not_taken_for_a_passing_one(standalone, postgres, code):
    follow(standalone, postgres, options="disable_on_error")
    standalone.psql(f"""
        CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$
          BEGIN RAISE SQLSTATE '{code}'; END $$;
        CREATE TRIGGER refuse BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION refuse();
        ALTER TABLE t ENABLE ALWAYS TRIGGER refuse""")
    postgres.psql("INSERT INTO t VALUES (1)")
    assert await_error(standalone, code)[0] is not None
    wait_until(lambda: standalone.rows("SELECT FROM pg_subscription WHERE NOT subenabled"),
               "it is disabled")


def test_tables_may_be_laid_out_otherwise_here(standalone, postgres):
    postgres.psql("""
        CREATE TABLE t (id int PRIMARY KEY, part int, place int, hidden text);
        CREATE TABLE tree (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2) STORED)
          PARTITION BY RANGE (id);
        CREATE TABLE leaf PARTITION OF tree DEFAULT;
        CREATE TABLE bag (n numeric, doc json); ALTER TABLE bag REPLICA IDENTITY FULL;
        INSERT INTO t VALUES (1, 1, 1), (2, 2, 2), (3, 1, 3), (-1, 1, -5), (-2, 1, -9);
        INSERT INTO tree VALUES (1);
        INSERT INTO bag VALUES (1.0, '{}'), (1.00, '{}'), (1.00, '{}'), (NULL, NULL);
        CREATE PUBLICATION p FOR TABLE t (id, part, place) WHERE (id > 0), tree, bag
          WITH (publish_via_partition_root);
        CREATE PUBLICATION "Q'" FOR TABLE t (id, part, place) WHERE (id = -1), leaf""")
    standalone.psql("""
        CREATE TABLE t (own int GENERATED ALWAYS AS IDENTITY, place int, part int, id bigint,
                        word text DEFAULT 'here', UNIQUE (part, place) DEFERRABLE)
          PARTITION BY LIST (part);
        CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1); CREATE TABLE t2 PARTITION OF t DEFAULT;
        CREATE INDEX ON t (id);
        CREATE TABLE tree (own serial PRIMARY KEY, id int UNIQUE,
                           twice int GENERATED ALWAYS AS (id * 2) STORED);
        CREATE TABLE bag (n numeric, doc json)""")
    subscribe(standalone, postgres, publications='''p, "Q'"''')
    catch_up(standalone, postgres)
    postgres.psql("""
        INSERT INTO t VALUES (4, 1, 4), (-3, 1, -7); UPDATE t SET part = 1 WHERE id = 2;
        UPDATE t SET place = place + 1; DELETE FROM t WHERE id = 3;
        INSERT INTO tree VALUES (2); UPDATE tree SET id = 5 WHERE id = 1;
        DELETE FROM bag WHERE ctid IN ('(0,2)', '(0,4)')""")
    catch_up(standalone, postgres)
    assert standalone.rows("SELECT id, place, word FROM t1 WHERE own > 0 ORDER BY id") == [
        (-1, -4, "here"), (1, 2, "here"), (2, 3, "here"), (4, 5, "here")]
    assert standalone.rows("SELECT * FROM tree ORDER BY own") == [(1, 5, 10), (2, 2, 4)]
    assert standalone.rows("SELECT n::text FROM bag ORDER BY 1") == [("1.0",), ("1.00",)]


def test_only_replica_triggers_fire_and_as_the_tables_owner(standalone, postgres):
    postgres.psql(TABLE + "INSERT INTO t VALUES (1);" + PUBLISH)
    standalone.psql("""
        CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO clerk; SET ROLE clerk;
        CREATE TABLE parents (id int PRIMARY KEY);
        CREATE TABLE t (id int PRIMARY KEY REFERENCES parents, note text,
                        by_default text DEFAULT current_user);
        CREATE TABLE seen (what text);
        CREATE FUNCTION see() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO public.seen
            VALUES (concat_ws(' ', NEW.id, TG_NAME, current_user, current_setting('TimeZone')));
          IF TG_NAME = 'c' THEN PERFORM set_config('TimeZone', 'Asia/Tokyo', false); END IF;
          RETURN NEW; END $$;
        CREATE TRIGGER a AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION see();
        CREATE TRIGGER b BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION see();
        CREATE TRIGGER c AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION see();
        ALTER TABLE t ENABLE REPLICA TRIGGER b, ENABLE ALWAYS TRIGGER c""")
    subscribe(standalone, postgres)
    catch_up(standalone, postgres)
    postgres.psql("INSERT INTO t VALUES (2), (3)")
    catch_up(standalone, postgres)
    assert standalone.rows("SELECT * FROM seen ORDER BY 1") == [
        (f"{row} {trigger} clerk UTC",) for row in (1, 2, 3) for trigger in "bc"]
    assert standalone.rows("SELECT DISTINCT by_default FROM t") == [("clerk",)]
    standalone.psql("ALTER TABLE seen OWNER TO CURRENT_USER")
    postgres.psql("INSERT INTO t VALUES (4)")
    assert "seen" in await_error(standalone, "42501")[1]
    standalone.psql("ALTER SUBSCRIPTION s SET (run_as_owner = true)")
    catch_up(standalone, postgres)


def test_reading_a_value_lends_its_checks_no_rights(standalone, postgres):
    postgres.psql("CREATE TABLE t (id text PRIMARY KEY); INSERT INTO t VALUES ('(0)');" + PUBLISH)
    standalone.psql("""
        CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO clerk; SET ROLE clerk;
        CREATE SEQUENCE borrowed;
        CREATE FUNCTION tell() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
          IF current_user <> 'clerk' THEN PERFORM nextval('public.borrowed'); END IF;
          RETURN true; END $$;
        CREATE DOMAIN watched AS int CHECK (public.tell());
        CREATE TYPE wrapped AS (n watched);
        CREATE TABLE t (id wrapped PRIMARY KEY, own wrapped DEFAULT '(1)')""")
    subscribe(standalone, postgres)
    catch_up(standalone, postgres)
    standalone.psql("CHECKPOINT")
    standalone.stop()  # So that it misses pages, and looks ahead.
    postgres.psql("INSERT INTO t SELECT '(' || generate_series(1, 5000) || ')'")
    standalone.start()
    assert standalone.rows("SELECT is_equal FROM baton_compare_subscription('s')") == [(True,)]
    assert standalone.rows("SELECT is_called FROM borrowed") == [(False,)]


def test_the_password_is_neither_shown_nor_logged(standalone, postgres):
    standalone.psql("CREATE ROLE clerk; ALTER ROLE CURRENT_USER SET log_min_duration_statement = 0")
    follow(standalone, postgres)
    with standalone.connect() as admin, standalone.connect() as clerk:
        with pytest.raises(psycopg.errors.SyntaxError) as refusal:
            admin.execute(f"ALTER SUBSCRIPTION s CONNECTION 'postgresql://a:{PASSWORD}%zz@/c'")
        admin.execute(f"ALTER SUBSCRIPTION s CONNECTION '{postgres.conninfo}x'")
        shown = [refusal.value.diag.message_primary, await_error(standalone, "08006")]
        for view in ("pg_stat_activity", "pg_stat_statements"):
            shown += printed_rows(clerk, view)
        assert PASSWORD in str(printed_rows(clerk, "pg_subscription"))
        clerk.execute("SET ROLE clerk")
        shown += printed_rows(clerk, "pg_subscription, pg_stat_subscription, baton_subscriptions")
        for statement in ("ALTER SUBSCRIPTION s DISABLE", "DROP SUBSCRIPTION s",
                          f"CREATE SUBSCRIPTION r CONNECTION '{postgres.conninfo}' PUBLICATION p"):
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                clerk.execute(statement)
    log = (standalone.folder / "node0.log").read_text()
    assert "SUBSCRIPTION s CONNECTION" in log
    assert PASSWORD not in log + str(shown)


def test_a_slot_that_has_moved_on_is_refused(standalone, publisher):
    follow(standalone, publisher)
    standalone.psql("ALTER SUBSCRIPTION s DISABLE")
    wait_until(lambda: not publisher.rows("SELECT FROM pg_replication_slots WHERE active"),
               "the slot is free")
    publisher.psql("""INSERT INTO t VALUES (1);
                      SELECT pg_replication_slot_advance('s', pg_current_wal_lsn());
                      INSERT INTO t VALUES (2)""")
    standalone.psql("ALTER SUBSCRIPTION s ENABLE")
    assert "lacks the changes since" in await_error(standalone, "55000")[1]
    standalone.psql("ALTER SUBSCRIPTION s SET (slot_name = s)")
    catch_up(standalone, publisher)
    assert standalone.rows(IDS) == [([2],)]


@pytest.mark.parametrize("is_behind", [False, True])
def test_a_promoted_standby_must_have_all_that_was_applied(standalone, postgres, start_postgres,
                                                           is_behind):
    follow(standalone, postgres)
    postgres.psql("INSERT INTO t VALUES (1)")
    catch_up(standalone, postgres)
    standalone.psql("ALTER SUBSCRIPTION s DISABLE")
    standby = start_postgres(standby_of=postgres)
    if is_behind:
        postgres.psql("INSERT INTO t VALUES (2)")
        standalone.psql("ALTER SUBSCRIPTION s ENABLE")
        catch_up(standalone, postgres)
    standby.psql("SELECT pg_promote(); INSERT INTO t SELECT generate_series(3, 2000)")
    standalone.psql(f"""ALTER SUBSCRIPTION s CONNECTION '{standby.conninfo}';
                        ALTER SUBSCRIPTION s ENABLE""")
    if is_behind:
        assert "the publisher only up to" in await_error(standalone, "55000")[1]
    else:
        assert_same(standalone, standby, "t")


def test_a_replica_that_is_behind_is_not_taken_for_a_loss(standalone, postgres, start_postgres):
    follow(standalone, postgres, options="disable_on_error")
    standby = start_postgres(standby_of=postgres)
    postgres.psql("INSERT INTO t VALUES (1)")
    catch_up(standalone, postgres)
    standalone.psql(f"ALTER SUBSCRIPTION s CONNECTION '{standby.conninfo}'")
    assert wait_until(lambda: standalone.rows(
        "SELECT state FROM baton_subscriptions WHERE state = 'disabled' OR error_code = '57P03'"),
        "it has met the standby") == [("stopped",)]
    standalone.psql(f"ALTER SUBSCRIPTION s CONNECTION '{postgres.conninfo}'")
    postgres.psql("INSERT INTO t VALUES (2)")
    assert_same(standalone, postgres, "t")


def test_a_restored_cluster_leaves_the_slot_to_the_original(standalone, postgres, vault, restore):
    follow(standalone, postgres)
    vault.run("take", "--dir", standalone.folder)
    restored = restore()
    assert restored.rows("SELECT state FROM baton_subscriptions") == [("disabled",)]
    restored.psql("DROP SUBSCRIPTION s")
    postgres.psql("INSERT INTO t VALUES (1)")
    assert_same(standalone, postgres, "t")


def test_two_clusters_can_subscribe_to_each_other(standalone, start_cluster):
    other = start_cluster(replicas=0)
    for server in (standalone, other):
        server.psql("CREATE TABLE t (id int);" + PUBLISH)
    subscribe(standalone, other, "origin = none, copy_data = false")
    subscribe(other, standalone, "origin = none, copy_data = false")
    for number, (ours, theirs) in enumerate([(standalone, other), (other, standalone)] * 2):
        theirs.psql(f"INSERT INTO t VALUES ({number})")
        catch_up(ours, theirs)
    assert standalone.rows(IDS) == other.rows(IDS) == [([0, 1, 2, 3],)]


def test_it_goes_on_after_its_session_is_ended_or_a_change_is_rolled_back(standalone, postgres):
    follow(standalone, postgres)
    for number, nuisance in enumerate([
            "SELECT pg_terminate_backend(pid) FROM pg_stat_subscription",
            "SELECT pg_cancel_backend(pid) FROM pg_stat_subscription",
            "BEGIN; ALTER SUBSCRIPTION s DISABLE; ROLLBACK", "ALTER SUBSCRIPTION s RENAME TO r"]):
        standalone.psql(nuisance)
        postgres.psql(f"INSERT INTO t VALUES ({number})")
        assert_same(standalone, postgres, "t")
