"""A subscription's first copy ends, and nobody takes a part of it for the whole."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import publishers
import pytest
import test_subscriptions
from harness import paused, wait_until
from publishers import await_error, catch_up, conninfo_of, subscribe
from test_slots import CREATE, PEEK
from test_subscriptions import MANY, PUBLISH, TABLE, copy_held_half_way

start_postgres, postgres = publishers.start_postgres, test_subscriptions.postgres

COUNT = "SELECT count(*) FROM t"
HOLD = "ALTER TABLE {} ADD CHECK (pg_advisory_xact_lock_shared(1)::text = '');"


def await_waiters(server, count):
    wait_until(lambda: len(server.rows("SELECT FROM pg_locks WHERE NOT granted")) >= count,
               "the copy is held")


def test_consumers_get_nothing_of_a_copy_that_was_cut_short(standalone, postgres):
    postgres.psql(TABLE + MANY + PUBLISH)
    standalone.psql(f"""{TABLE} ALTER TABLE t ADD CONSTRAINT obstacle CHECK (id <> 129999);
                        {PUBLISH} {CREATE}""")
    subscribe(standalone, postgres)
    await_error(standalone, "23514")
    standalone.psql("DROP SUBSCRIPTION s")
    assert standalone.rows(f"SELECT count(*) FROM {PEEK}") == [(0,)]


def test_a_part_of_a_copy_is_neither_changed_nor_published(standalone, postgres):
    with copy_held_half_way(standalone, postgres), standalone.connect() as session:
        # The lock on the subscription keeps the next attempt from emptying the table.
        session.execute("BEGIN; ALTER SUBSCRIPTION s ENABLE; SAVEPOINT before")
        for statement in ("TRUNCATE t", "ALTER TABLE t ALTER balance TYPE int USING 1", PUBLISH):
            with pytest.raises(psycopg.errors.ObjectInUse, match="is copying"):
                session.execute(statement)
            session.execute("ROLLBACK TO before")
    catch_up(standalone, postgres)
    assert standalone.rows(COUNT) == [(130000,)]


def test_an_exclusion_constraint_does_not_deadlock_a_copy(standalone, postgres):
    stays = "CREATE TABLE t (id int PRIMARY KEY, room int, nights int4range, guest text);"
    postgres.psql(stays + PUBLISH + """
        INSERT INTO t SELECT n, n % 1000, int4range(n, n + 1), repeat(md5(n::text), 20)
        FROM generate_series(1, 40000) n ORDER BY md5(n::text)""")
    standalone.psql(stays + """CREATE EXTENSION btree_gist;
        ALTER TABLE t ADD EXCLUDE USING gist (room WITH =, nights WITH &&)""")
    subscribe(standalone, postgres)
    failures = "SELECT sync_error_count FROM pg_stat_subscription_stats"
    wait_until(lambda: standalone.rows(COUNT) == [(40000,)] or standalone.rows(failures) != [(0,)],
               "the copy ends")
    assert standalone.rows(failures) == [(0,)]


def test_a_table_that_is_truncated_before_its_turn_delays_no_other(standalone, postgres):
    """There are more held tables than a node has readers, so `staging` has to wait."""
    held = [f"held{number}" for number in range(16)]
    tables = "".join(f"CREATE TABLE {name} (n int);" for name in held + ["staging"])
    postgres.psql(tables + PUBLISH + "".join(f"INSERT INTO {name} VALUES (1);" for name in held))
    standalone.psql(tables + "".join(HOLD.format(name) for name in held[1:]) + """
        CREATE SEQUENCE tries;
        ALTER TABLE held0 ADD CHECK (pg_advisory_xact_lock_shared(sign(nextval('tries'))::int)::text
                                     || pg_sleep(1)::text = '')""")
    with standalone.connect() as holder:
        holder.execute("SELECT pg_advisory_lock(1)")
        subscribe(standalone, postgres)
        await_waiters(standalone, 2)
        postgres.psql("TRUNCATE staging; INSERT INTO staging VALUES (7)")
    catch_up(standalone, postgres)
    assert standalone.rows("SELECT n, last_value FROM staging, tries") == [(7, 1)]


def test_a_copy_leaves_a_publisher_that_has_frozen(standalone, start_cluster):
    source = start_cluster(replicas=0)
    source.psql(TABLE + PUBLISH + CREATE)
    standalone.psql(TABLE)
    with source.connect() as writer:
        writer.execute("BEGIN; INSERT INTO t VALUES (1)")  # The copy's snapshot waits for it.
        standalone.psql(f"""CREATE SUBSCRIPTION s CONNECTION '{conninfo_of(source)}
            keepalives_idle=1 keepalives_interval=1' PUBLICATION p WITH (create_slot = false)""")
        wait_until(lambda: source.rows("SELECT FROM pg_replication_slots WHERE temporary"), "asked")
        with paused(source.status()[0]["pid"]):
            await_error(standalone, "08006")
    catch_up(standalone, source)
    assert standalone.rows(COUNT) == [(1,)]


def test_a_comparison_comes_back_to_a_table_that_was_truncated(standalone, postgres):
    held = [f"held{number}" for number in range(16)]
    tables = "".join(f"CREATE TABLE {name} (n wrapped);" for name in held) + TABLE
    postgres.psql("CREATE TYPE wrapped AS (n int);" + tables + PUBLISH
                  + "".join(f"INSERT INTO {name} VALUES ('(1)');" for name in held))
    standalone.psql("""CREATE DOMAIN held AS int CHECK (pg_advisory_xact_lock_shared(1)::text = '');
                       CREATE TYPE wrapped AS (n held);""" + tables)
    subscribe(standalone, postgres)
    catch_up(standalone, postgres)
    with ThreadPoolExecutor() as pool, standalone.connect() as holder:
        holder.execute("SELECT pg_advisory_lock(1)")
        equal = pool.submit(standalone.rows, "SELECT is_equal FROM baton_compare_subscription('s')")
        await_waiters(standalone, 2)
        postgres.psql("TRUNCATE t; INSERT INTO t VALUES (7)")
    assert equal.result() == [(True,)] * 17


def test_losing_the_snapshots_connection_does_not_disable_it(standalone, postgres):
    names = [f"t{number}" for number in range(17)]
    tables = "".join(f"CREATE TABLE {name} (n int);" for name in names)
    postgres.psql(tables + PUBLISH)
    standalone.psql(tables)
    with standalone.connect() as holder:
        holder.execute(f"BEGIN; LOCK {', '.join(names)} IN SHARE MODE")
        subscribe(standalone, postgres, "disable_on_error")
        await_waiters(standalone, 2)
        postgres.psql("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_replication")
    assert wait_until(lambda: standalone.rows(
        "SELECT state FROM baton_subscriptions WHERE state IN ('following', 'disabled')"),
        "it settles") == [("following",)]
