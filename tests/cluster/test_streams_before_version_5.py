"""Streams and subscriptions in a cluster that can still go back to the previous release."""

import publishers
import pytest
from harness import wait_until
from publishers import await_error, catch_up, subscribe
from test_publication_names import inserts_or_stop
from test_rolling_upgrade import await_versions, raise_version
from test_slots import PEEK, publish
from test_subscriptions import IDS, TABLE, follow

start_postgres = publishers.start_postgres


def restart(cluster, program):
    cluster.stop()
    cluster.program = program
    cluster.start()


@pytest.fixture
def unraised(start_cluster, build):
    cluster = start_cluster(memory="64MB", program="baton-0.4.0")
    restart(cluster, build / "baton")
    await_versions(cluster, "cluster_version", 4)
    return cluster


def test_a_change_that_is_older_than_its_publication_is_not_skipped(start_cluster, build):
    cluster = start_cluster(memory="64MB", program="baton-0.4.0")
    publish(cluster).psql("INSERT INTO t VALUES (1); CREATE PUBLICATION old FOR TABLE t")
    restart(cluster, build / "baton")
    cluster.psql("CREATE PUBLICATION new FOR TABLE t; INSERT INTO t VALUES (2)")
    assert [inserts_or_stop(cluster, PEEK.replace("'p')", f"'{names}')"))
            for names in ("old", "new", "p,old,new")] == [None, None, 2]


def test_a_lost_transaction_stops_both_releases(unraised, start_postgres, build):
    source = start_postgres()
    follow(unraised, source)
    with source.going_back():
        source.psql("INSERT INTO t VALUES (1)")
        catch_up(unraised, source)
        unraised.stop()
    source.psql("INSERT INTO t SELECT generate_series(2, 1000)")
    for program in "baton", "baton-0.4.0":
        restart(unraised, build / program)
        wait_until(lambda: unraised.rows("""SELECT FROM baton_subscriptions
            WHERE error_code = '55000' OR EXISTS (SELECT FROM t WHERE id > 1)"""), "it has tried")
        assert unraised.rows(IDS) == [([1],)]
    unraised.psql("ALTER SUBSCRIPTION s SET (slot_name = s)")
    catch_up(unraised, source)
    assert unraised.rows("SELECT count(*) FROM t") == [(1000,)]


def test_the_waiting_changes_of_a_table_that_has_left_are_not_lost(unraised, start_postgres, baton):
    def leave_with(row):
        unraised.psql("INSERT INTO t VALUES (0)")  # So it falls behind.
        source.psql(f"""INSERT INTO t VALUES (0); DELETE FROM t; INSERT INTO u VALUES ({row});
                        ALTER PUBLICATION p DROP TABLE u""")
        unraised.psql("ALTER SUBSCRIPTION s REFRESH PUBLICATION")

    def join():
        source.psql("ALTER PUBLICATION p ADD TABLE u")
        unraised.psql("ALTER SUBSCRIPTION s REFRESH PUBLICATION WITH (copy_data = false)")
        catch_up(unraised, source)

    source = start_postgres()
    source.psql(TABLE + "CREATE TABLE u (n int); CREATE PUBLICATION p FOR TABLE t, u")
    unraised.psql(TABLE + "CREATE TABLE u (n int)")
    subscribe(unraised, source)
    catch_up(unraised, source)
    leave_with(1)
    unraised.psql("DELETE FROM t")
    catch_up(unraised, source)
    assert unraised.rows("TABLE u") == [(1,)]

    join()
    leave_with(2)
    raise_version(unraised, baton, 5)  # Nothing has been stored that would tell the new primary.
    unraised.psql("DELETE FROM t")
    wait_until(lambda: unraised.rows("""SELECT FROM baton_subscriptions
        WHERE error_code = '55000' OR EXISTS (SELECT FROM u WHERE n = 2)"""), "it has tried")
    assert unraised.rows("TABLE u") == [(1,)]
    assert "may have left" in await_error(unraised, "55000")[1]
    join()
    assert unraised.rows("TABLE u ORDER BY n") == [(1,), (2,)]
