"""A subscription through changes to its publications, tables and hosts."""

import psycopg
import publishers
import pytest
from harness import wait_until
from psycopg.conninfo import make_conninfo
from publishers import await_error, catch_up, conninfo_of, subscribe
from test_slots import inserts, publish
from test_subscriptions import IDS, PUBLISH, TABLE, follow

start_postgres = publishers.start_postgres

REFRESH = "ALTER SUBSCRIPTION s REFRESH PUBLICATION"


def test_the_rest_go_on_without_a_table_that_cannot_be_copied(standalone, start_postgres):
    source = start_postgres()
    source.psql(TABLE + """CREATE TABLE u (id int PRIMARY KEY, n int); INSERT INTO u VALUES (1, -1);
                           CREATE PUBLICATION p FOR TABLE t, u""")
    standalone.psql(TABLE + "CREATE TABLE u (id int PRIMARY KEY, n int CHECK (n > 0))")
    subscribe(standalone, source)
    await_error(standalone, "23514")
    source.psql("UPDATE u SET n = -2; ALTER PUBLICATION p DROP TABLE u")
    standalone.psql("ALTER SUBSCRIPTION s REFRESH PUBLICATION")
    wait_until(lambda: standalone.rows("SELECT FROM pg_subscription_rel WHERE srsublsn > '0/1'"),
               "the other is copied")
    source.psql("INSERT INTO t VALUES (1)")
    outcome = wait_until(lambda: standalone.rows("""SELECT error_message FROM baton_subscriptions
        WHERE error_code = 'P0002' OR EXISTS (TABLE t)"""), "it has tried")
    assert standalone.rows(IDS) == [([1],)], outcome


def test_a_table_that_never_joined_keeps_its_own_rows(standalone, start_postgres):
    source = start_postgres()
    tables = TABLE + "CREATE TABLE jobs (id int PRIMARY KEY, whose text);"
    source.psql(tables + "INSERT INTO jobs VALUES (1, 'theirs'); CREATE PUBLICATION p FOR TABLE t")
    standalone.psql(tables + "INSERT INTO jobs VALUES (1, 'ours')")
    subscribe(standalone, source)
    catch_up(standalone, source)
    source.psql("ALTER PUBLICATION p ADD TABLE jobs; DELETE FROM jobs")
    await_error(standalone, "55000")
    source.psql("ALTER PUBLICATION p DROP TABLE jobs")
    standalone.psql("ALTER SUBSCRIPTION s REFRESH PUBLICATION")
    catch_up(standalone, source)
    assert standalone.rows("TABLE jobs") == [(1, "ours")]


def test_a_table_that_joins_again_is_copied_again(standalone, start_postgres):
    source = start_postgres()
    tables = TABLE + "CREATE TABLE u (id int PRIMARY KEY);"
    source.psql(tables + "INSERT INTO u VALUES (1); CREATE PUBLICATION p FOR TABLE t")
    standalone.psql(tables)
    subscribe(standalone, source)
    catch_up(standalone, source)
    standalone.psql("INSERT INTO t VALUES (1)")  # TRIGGER: anything that keeps it behind.
    source.psql("INSERT INTO t VALUES (1); ALTER PUBLICATION p ADD TABLE u")
    await_error(standalone, "23505")  # TRIGGER
    standalone.psql(REFRESH)
    wait_until(lambda: standalone.rows("TABLE u"), "it is copied")
    source.psql("ALTER PUBLICATION p DROP TABLE u")
    standalone.psql(f"{REFRESH}; TRUNCATE u; DELETE FROM t")
    catch_up(standalone, source)

    source.psql("INSERT INTO u VALUES (2); ALTER PUBLICATION p ADD TABLE u")
    standalone.psql(REFRESH)
    source.psql("INSERT INTO u VALUES (3)")
    catch_up(standalone, source)
    assert standalone.rows("TABLE u ORDER BY id") == [(1,), (2,), (3,)]


def test_naming_the_older_publication_until_it_has_caught_up(standalone, start_cluster):
    source = start_cluster(replicas=0)
    tables = TABLE + "CREATE TABLE u (id int PRIMARY KEY);"
    source.psql(tables + "CREATE PUBLICATION p FOR TABLE t; CREATE PUBLICATION other FOR TABLE u")
    standalone.psql(tables)
    subscribe(standalone, source, "enabled = false, copy_data = false")
    standalone.psql("INSERT INTO t VALUES (1); ALTER SUBSCRIPTION s ENABLE")  # So it falls behind.
    source.psql("""INSERT INTO t VALUES (1); INSERT INTO u VALUES (1);
                   CREATE PUBLICATION q FOR TABLE u""")
    standalone.psql("ALTER SUBSCRIPTION s ADD PUBLICATION q; DELETE FROM t")
    await_error(standalone, "42704")
    source.psql("INSERT INTO u VALUES (2)")
    standalone.psql("ALTER SUBSCRIPTION s SET PUBLICATION p")
    catch_up(standalone, source)
    standalone.psql("TRUNCATE u; ALTER SUBSCRIPTION s ADD PUBLICATION q")
    catch_up(standalone, source)
    assert standalone.rows("TABLE u ORDER BY id") == [(1,), (2,)]


def test_a_restart_after_changing_the_publication_stops_nothing(standalone, start_postgres):
    source = start_postgres()
    source.psql(TABLE + "CREATE PUBLICATION p FOR TABLE t")
    standalone.psql(TABLE)
    subscribe(standalone, source)
    catch_up(standalone, source)
    source.psql("INSERT INTO t VALUES (1); CREATE PUBLICATION q FOR TABLE t")
    catch_up(standalone, source)
    standalone.psql("ALTER SUBSCRIPTION s SET PUBLICATION q")
    source.psql("INSERT INTO t VALUES (2)")
    catch_up(standalone, source)
    source.run("pg_ctl", "stop")  # TRIGGER
    source.start()  # TRIGGER
    source.psql("INSERT INTO t VALUES (3)")
    outcome = wait_until(lambda: standalone.rows("""SELECT error_message FROM baton_subscriptions
        WHERE error_code = '42704' OR EXISTS (SELECT FROM t WHERE id = 3)"""), "it has tried")
    assert standalone.rows(IDS) == [([1, 2, 3],)], outcome


def test_it_comes_back_to_the_first_host(standalone, start_postgres):
    primary = start_postgres()
    primary.psql(TABLE + PUBLISH)
    standby = start_postgres(standby_of=primary)
    standby.psql(f"""ALTER SYSTEM SET primary_conninfo = '{primary.conninfo}';
                     SELECT pg_reload_conf()""")
    wait_until(lambda: primary.rows("TABLE pg_stat_replication"), "the standby follows")
    both = make_conninfo(primary.conninfo, host="127.0.0.1,127.0.0.1",
                         port=f"{primary.port},{standby.port}")
    standalone.psql(TABLE + f"CREATE SUBSCRIPTION s CONNECTION '{both}' PUBLICATION p")
    catch_up(standalone, primary)
    ending = "SELECT pg_terminate_backend(active_pid, 60000) FROM pg_replication_slots"
    primary.psql(ending)  # TRIGGER
    primary.psql("INSERT INTO t VALUES (1)")
    wait_until(lambda: standalone.rows("""SELECT FROM pg_stat_subscription_stats
        WHERE apply_error_count > 5 OR EXISTS (TABLE t)"""), "it has tried several times")
    assert standalone.rows("TABLE t"), standalone.psql("TABLE baton_subscriptions")


def error_or_arrival(subscriber):
    """The error that stops it, or None once it has row 2."""
    return wait_until(lambda: subscriber.rows("""SELECT error_message FROM baton_subscriptions
        WHERE error_code IS NOT NULL OR EXISTS (SELECT FROM t WHERE id = 2)"""), "it tries")[0][0]


def test_a_write_after_a_rename_and_a_drop_is_not_skipped(standalone):
    publish(standalone).psql("""ALTER PUBLICATION p RENAME TO old; DROP PUBLICATION old;
                                INSERT INTO t VALUES (1); CREATE PUBLICATION p FOR TABLE t""")
    with standalone.connect() as session:
        try:
            sent = inserts(session)
        except psycopg.errors.UndefinedObject:
            return
    assert sent == 1


def test_a_change_that_postgresql_had_no_publication_for_stops_it(standalone, start_postgres):
    """Version 18 only warns of it."""
    source = start_postgres()
    follow(standalone, source)
    source.psql(f"""INSERT INTO t VALUES (0); DROP PUBLICATION p; INSERT INTO t VALUES (1);
                    {PUBLISH} INSERT INTO t VALUES (2)""")
    assert error_or_arrival(standalone)
    await_error(standalone, "42704")
    assert standalone.rows(IDS) == [([0],)]


def test_two_publications_can_be_made_again(standalone, start_cluster):
    source = start_cluster(replicas=0)
    both = "CREATE PUBLICATION p FOR TABLE t; CREATE PUBLICATION q;"
    source.psql(TABLE + both)
    standalone.psql(TABLE)
    subscribe(standalone, source, "enabled = false, copy_data = false", publications="p, q")
    source.psql(f"DROP PUBLICATION p, q; {both} INSERT INTO t VALUES (2)")
    standalone.psql("ALTER SUBSCRIPTION s ENABLE")
    error = error_or_arrival(standalone)
    assert error is None


def test_a_subscription_that_cannot_be_made_leaves_no_slot(standalone, start_cluster):
    source = start_cluster(replicas=0)
    source.psql(PUBLISH)
    standalone.psql("""CREATE FUNCTION refuse() RETURNS event_trigger LANGUAGE plpgsql
                         AS $$BEGIN RAISE 'no'; END$$;
                       CREATE EVENT TRIGGER refuse ON ddl_command_end EXECUTE FUNCTION refuse()""")
    with pytest.raises(psycopg.errors.RaiseException):
        standalone.rows(f"CREATE SUBSCRIPTION s CONNECTION '{conninfo_of(source)}' PUBLICATION p")
    assert not source.rows("TABLE pg_replication_slots")


def test_one_connection_is_enough_to_follow(standalone, start_cluster):
    source = start_cluster(replicas=0)
    source.psql(TABLE + """CREATE PUBLICATION p FOR TABLE t;
                           CREATE ROLE feed LOGIN REPLICATION PASSWORD 'x'""")
    standalone.psql(TABLE + f"""
        CREATE SUBSCRIPTION s CONNECTION '{conninfo_of(source)} user=feed password=x'
        PUBLICATION p WITH (enabled = false, copy_data = false)""")
    wait_until(lambda: not source.rows("SELECT FROM pg_stat_activity WHERE usename = 'feed'"),
               "the command's connection has gone")
    source.psql("ALTER ROLE feed CONNECTION LIMIT 1; INSERT INTO t VALUES (2)")
    standalone.psql("ALTER SUBSCRIPTION s ENABLE")
    error = error_or_arrival(standalone)
    assert error is None


def test_a_replaced_column_is_followed_or_stops_the_subscription(standalone, start_cluster):
    source = start_cluster(replicas=0)
    follow(standalone, source, first="INSERT INTO t VALUES (1, 'old');")
    source.psql("ALTER TABLE t DROP note, ADD note text DEFAULT 'new'; INSERT INTO t VALUES (2)")
    if error_or_arrival(standalone) is None:
        assert standalone.rows("SELECT DISTINCT note FROM t") == [("new",)]
