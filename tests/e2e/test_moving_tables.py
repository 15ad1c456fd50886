"""A table passes from one publication to another while its subscriber is behind."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import publishers
import pytest
import test_subscriptions
from harness import RANDOM_BYTES, wait_until
from publishers import await_error, catch_up, conninfo_of, subscribe
from small_disks import filled, move_to_small_disk, needs_own_mounts
from test_subscriptions import IDS, TABLE

start_postgres, publisher = publishers.start_postgres, test_subscriptions.publisher

PUBLICATIONS = "CREATE PUBLICATION p FOR TABLE t, u; CREATE PUBLICATION q;"
TABLES = TABLE + "CREATE TABLE u (id int);"
WRITE = "INSERT INTO t VALUES (1); INSERT INTO u VALUES (1);"
JOIN = "ALTER PUBLICATION q ADD TABLE t; INSERT INTO t VALUES (2);"
MOVE = WRITE + JOIN
SET = "ALTER SUBSCRIPTION s SET PUBLICATION q"


def start_following(subscriber, source, first="p", publications=PUBLICATIONS):
    source.psql(TABLES + publications)
    subscriber.psql(TABLES)
    subscribe(subscriber, source, publications=first)
    catch_up(subscriber, source)


def move_while_disabled(subscriber, source, move=MOVE, change=SET, **options):
    start_following(subscriber, source, **options)
    subscriber.psql("ALTER SUBSCRIPTION s DISABLE")
    source.psql(move)
    subscriber.psql(change + "; DROP TABLE u")


def ids_once_caught_up(subscriber, source):
    subscriber.psql("ALTER SUBSCRIPTION s ENABLE")
    catch_up(subscriber, source)
    return subscriber.rows(IDS)[0][0]


def stop_and_cure(subscriber):
    subscriber.psql("ALTER SUBSCRIPTION s ENABLE")
    _, words = await_error(subscriber, "55000")
    assert '"public.t" may differ' in words
    assert subscriber.rows(IDS) == [(None,)]
    subscriber.psql(words[words.index("ALTER SUBSCRIPTION"):].removesuffix("."))


def await_sleep(subscriber, change):
    wait_until(lambda: change.done() or subscriber.rows("""
        SELECT FROM pg_stat_activity WHERE query LIKE 'ALTER SUBSCRIPTION%' AND state = 'active'
          AND now() - query_start > '0.5 s'"""), "it waits")
    assert not change.done()


@pytest.mark.parametrize("first, change, move", [
    ("p", SET, MOVE),
    ("p, q", "ALTER SUBSCRIPTION s DROP PUBLICATION p WITH (refresh = false)",
     MOVE + "DROP PUBLICATION p"),
    ("p", SET, "ALTER PUBLICATION p RENAME TO old;" + MOVE + "DROP PUBLICATION old"),
    ("p", SET, "DROP PUBLICATION p;" + MOVE),
    ("p", SET, WRITE + """DROP PUBLICATION q; CREATE PUBLICATION q FOR TABLE t;
                          INSERT INTO t VALUES (2)""")],
    ids=["set", "drop", "renamed", "unpublished", "newer"])
def test_a_table_that_cannot_catch_up_stops_until_it_is_copied(standalone, publisher, first, change,
                                                               move):
    move_while_disabled(standalone, publisher, move, change, first=first)
    standalone.stop()
    standalone.start()
    stop_and_cure(standalone)
    publisher.psql("INSERT INTO t VALUES (3)")
    assert ids_once_caught_up(standalone, publisher) == [1, 2, 3]


def test_it_also_stops_if_it_then_leaves(standalone, publisher):
    move_while_disabled(standalone, publisher)
    publisher.psql("ALTER PUBLICATION q DROP TABLE t")
    standalone.psql("ALTER SUBSCRIPTION s ENABLE")
    assert '"public.t" may differ' in await_error(standalone, "55000")[1]


def test_a_table_that_was_in_both_all_along_loses_nothing(standalone, publisher):
    move_while_disabled(standalone, publisher, WRITE + "DROP PUBLICATION p",
                        publications=PUBLICATIONS + "ALTER PUBLICATION q ADD TABLE t;")
    assert ids_once_caught_up(standalone, publisher) == [1]


def test_a_kind_of_change_that_is_new_to_the_publication_stops_it(standalone, publisher):
    move_while_disabled(
        standalone, publisher, WRITE + "ALTER PUBLICATION q SET (publish = 'insert, delete')",
        publications="""CREATE PUBLICATION p FOR TABLE t, u WITH (publish = 'insert, delete');
                        CREATE PUBLICATION q FOR TABLE t WITH (publish = 'delete');""")
    stop_and_cure(standalone)
    assert ids_once_caught_up(standalone, publisher) == [1]


def test_the_change_waits_for_a_subscriber_that_is_behind(standalone, publisher):
    start_following(standalone, publisher)
    with ThreadPoolExecutor() as pool, standalone.connect() as obstacle:
        obstacle.execute("BEGIN; LOCK TABLE t")
        publisher.psql(MOVE)
        with pytest.raises(psycopg.errors.ActiveSqlTransaction):
            standalone.rows(f"BEGIN; {SET} WITH (refresh = false)")
        change = pool.submit(standalone.psql, SET)
        await_sleep(standalone, change)
    change.result()
    publisher.psql("DROP PUBLICATION p; INSERT INTO t VALUES (3)")
    assert ids_once_caught_up(standalone, publisher) == [1, 2, 3]
    assert standalone.rows("TABLE u") == [(1,)]


def test_it_waits_for_a_writer_from_before_the_move(standalone, start_postgres):
    source = start_postgres()
    start_following(standalone, source)
    with ThreadPoolExecutor() as pool, source.connect() as writer:
        writer.execute("BEGIN;" + WRITE)
        source.psql(JOIN)
        change = pool.submit(standalone.psql, SET)
        await_sleep(standalone, change)
    change.result()
    assert ids_once_caught_up(standalone, source) == [1, 2]


def test_it_does_not_wait_for_one_that_has_stopped(standalone, publisher):
    start_following(standalone, publisher)
    standalone.psql("ALTER TABLE u ADD CHECK (id > 1)")
    publisher.psql(f"BEGIN; {WRITE} COMMIT; {JOIN}")
    standalone.psql(SET)
    stop_and_cure(standalone)
    assert ids_once_caught_up(standalone, publisher) == [1, 2]


def test_a_table_that_joins_only_afterwards_is_a_new_one(standalone, publisher):
    start_following(standalone, publisher)
    standalone.psql(SET + " WITH (refresh = false)")
    publisher.psql(MOVE)
    assert '"public.t" is published, but is not yet' in await_error(standalone, "55000")[1]
    standalone.psql("ALTER SUBSCRIPTION s REFRESH PUBLICATION")
    assert ids_once_caught_up(standalone, publisher) == [1, 2]


def test_a_change_that_the_previous_release_did_not_wait_for(start_cluster, publisher, build):
    subscriber = start_cluster(replicas=0, program="baton-0.5.0")
    move_while_disabled(subscriber, publisher)
    subscriber.stop()
    subscriber.program = build / "baton"
    subscriber.start()
    stop_and_cure(subscriber)
    assert ids_once_caught_up(subscriber, publisher) == [1, 2]


def test_a_publisher_of_the_previous_release_is_waited_for(standalone, start_cluster):
    source = start_cluster(replicas=0, program="baton-0.5.0")
    start_following(standalone, source)
    source.psql(MOVE)
    standalone.psql(SET)
    assert ids_once_caught_up(standalone, source) == [1, 2]


@needs_own_mounts
def test_nothing_is_lost_if_the_first_host_is_behind(cluster, standalone):
    disk = move_to_small_disk(cluster, 2)
    cluster.psql(TABLES + PUBLICATIONS)
    cluster.wait_for_replicas()
    standalone.psql(f"""{TABLES} CREATE SUBSCRIPTION s CONNECTION '{conninfo_of(cluster)}
        port={cluster.port + 2},{cluster.port},{cluster.port + 1} target_session_attrs=any'
        PUBLICATION p""")
    catch_up(standalone, cluster)
    with filled(disk, 0):
        cluster.psql(f"CREATE TABLE other AS SELECT {RANDOM_BYTES} FROM generate_series(1, 80000);"
                     + MOVE)
        standalone.psql("ALTER SUBSCRIPTION s SET PUBLICATION q WITH (refresh = false)")
        assert ids_once_caught_up(standalone, cluster) == [1, 2]


def test_a_replica_sends_nothing_new_for_a_former_publication(cluster, standalone):
    cluster.psql(TABLES + PUBLICATIONS + MOVE)
    standalone.psql(TABLES)
    subscribe(standalone, cluster)
    catch_up(standalone, cluster)
    cluster.wait_for_replicas()
    standalone.psql(f"""
        ALTER SUBSCRIPTION s CONNECTION '{conninfo_of(cluster)} target_session_attrs=standby';
        ALTER SUBSCRIPTION s SET PUBLICATION q WITH (refresh = false)""")
    cluster.psql("INSERT INTO t VALUES (3)")
    catch_up(standalone, cluster)
    cluster.psql("ALTER PUBLICATION q DROP TABLE t; DELETE FROM t")
    catch_up(standalone, cluster)
    assert standalone.rows(IDS) == [([1, 2, 3],)]


def test_a_publication_is_as_new_as_the_commit_that_grew_it(standalone):
    def is_older_once_consumed():
        standalone.psql("SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())")
        return standalone.rows("SELECT baton_publication_is_older('q', 's')")[0][0]

    standalone.psql(TABLES + PUBLICATIONS
                    + "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    with standalone.connect() as mover:
        mover.execute("BEGIN;" + MOVE)
        standalone.psql("INSERT INTO u VALUES (2)")
        assert is_older_once_consumed()  # As it is committed, with no table.
        mover.execute("COMMIT")
    assert standalone.rows("SELECT baton_publication_is_older('q', 's')") == [(False,)]
    assert is_older_once_consumed()


def test_a_missing_publication_costs_a_table_that_has_left_nothing(standalone, start_cluster):
    source = start_cluster(replicas=0)
    start_following(standalone, source)
    standalone.psql("ALTER TABLE u ADD CONSTRAINT obstacle CHECK (id > 1)")
    source.psql("INSERT INTO u VALUES (1); ALTER PUBLICATION p DROP TABLE u")
    standalone.psql("ALTER SUBSCRIPTION s REFRESH PUBLICATION WITH (copy_again = 't')")
    wait_until(lambda: standalone.rows("SELECT FROM pg_subscription_rel WHERE srsubstate = 's'"),
               "it is copied")
    source.psql("ALTER PUBLICATION p RENAME TO away")
    await_error(standalone, "42704")
    standalone.psql("ALTER TABLE u DROP CONSTRAINT obstacle")
    source.psql("ALTER PUBLICATION away RENAME TO p")
    catch_up(standalone, source)
    assert standalone.rows("TABLE u") == [(1,)]
