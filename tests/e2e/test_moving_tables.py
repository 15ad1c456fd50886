"""A table passes from one publication to another while its subscriber is behind."""

import pytest
from harness import RANDOM_BYTES
from publishers import catch_up, conninfo_of, subscribe
from small_disks import filled, move_to_small_disk, needs_own_mounts
from test_subscriptions import IDS, TABLE

PUBLICATIONS = "CREATE PUBLICATION p FOR TABLE t, u; CREATE PUBLICATION q;"
TABLES = TABLE + "CREATE TABLE u (id int);"
MOVE = """INSERT INTO t VALUES (1); INSERT INTO u VALUES (1);
          ALTER PUBLICATION q ADD TABLE t; INSERT INTO t VALUES (2);"""


def move_while_behind(subscriber, publisher, first="p", change="SET PUBLICATION q", move=MOVE):
    publisher.psql(TABLES + PUBLICATIONS)
    subscriber.psql(TABLES)
    subscribe(subscriber, publisher, publications=first)
    catch_up(subscriber, publisher)
    subscriber.psql("ALTER SUBSCRIPTION s DISABLE")
    publisher.psql(move)
    subscriber.psql(f"ALTER SUBSCRIPTION s {change}; DROP TABLE u")


def ids_once_caught_up(subscriber, publisher):
    subscriber.psql("ALTER SUBSCRIPTION s ENABLE")
    catch_up(subscriber, publisher)
    return subscriber.rows(IDS)[0][0]


@pytest.mark.parametrize("first, change, move", [
    ("p", "SET PUBLICATION q", MOVE + "DROP PUBLICATION p"),
    ("p, q", "DROP PUBLICATION p WITH (refresh = false)", MOVE + "DROP PUBLICATION p"),
    ("p", "SET PUBLICATION q", "ALTER PUBLICATION p RENAME TO old;" + MOVE)],
    ids=["set", "drop", "renamed"])
def test_a_table_that_changes_publication_loses_nothing(standalone, start_cluster, first, change,
                                                        move):
    source = start_cluster(replicas=0)
    move_while_behind(standalone, source, first, change, move)
    standalone.stop()
    standalone.start()
    assert ids_once_caught_up(standalone, source) == [1, 2]


@needs_own_mounts
def test_nor_does_it_if_the_first_host_is_behind(cluster, standalone):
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
