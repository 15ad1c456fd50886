"""Streams that began in a cluster of release 0.4.0."""

import publishers
import pytest
from harness import wait_until
from publishers import await_error, catch_up, subscribe
from test_definitions_across_releases import change_program
from test_publication_names import inserts_or_stop
from test_slots import PEEK, publish
from test_subscriptions import IDS, TABLE, follow
from test_version_4 import start_at_version_4

start_postgres = publishers.start_postgres


@pytest.fixture
def unraised(start_cluster, build):
    return start_at_version_4(start_cluster, build, "baton-0.5.0", "SELECT")


def test_a_change_that_is_older_than_its_publication_is_not_skipped(start_cluster, build):
    cluster = start_cluster(memory="64MB", program="baton-0.4.0")
    publish(cluster).psql("INSERT INTO t VALUES (1); CREATE PUBLICATION old FOR TABLE t")
    change_program(cluster, build / "baton")
    cluster.psql("CREATE PUBLICATION new FOR TABLE t; INSERT INTO t VALUES (2)")
    assert [inserts_or_stop(cluster, PEEK.replace("'p')", f"'{names}')"))
            for names in ("old", "new", "p,old,new")] == [None, None, 2]


def test_a_transaction_that_was_lost_during_the_upgrade_stops_it(unraised, start_postgres, build):
    source = start_postgres()
    follow(unraised, source)
    with source.going_back():
        source.psql("INSERT INTO t VALUES (1)")
        catch_up(unraised, source)
        unraised.stop()
    source.psql("INSERT INTO t SELECT generate_series(2, 1000)")
    change_program(unraised, build / "baton")
    wait_until(lambda: unraised.rows("""SELECT FROM baton_subscriptions
        WHERE error_code = '55000' OR EXISTS (SELECT FROM t WHERE id > 1)"""), "it has tried")
    assert unraised.rows(IDS) == [([1],)]
    unraised.psql("ALTER SUBSCRIPTION s SET (slot_name = s)")
    catch_up(unraised, source)
    assert unraised.rows("SELECT count(*) FROM t") == [(1000,)]


def test_the_waiting_changes_of_a_table_that_has_left_are_not_lost(unraised, start_postgres, build):
    source = start_postgres()
    source.psql(TABLE + "CREATE TABLE u (n int); CREATE PUBLICATION p FOR TABLE t, u")
    unraised.psql(TABLE + "CREATE TABLE u (n int)")
    subscribe(unraised, source)
    catch_up(unraised, source)
    unraised.psql("INSERT INTO t VALUES (0)")  # So it falls behind.
    source.psql("""INSERT INTO t VALUES (0); DELETE FROM t; INSERT INTO u VALUES (1);
                   ALTER PUBLICATION p DROP TABLE u""")
    unraised.psql("ALTER SUBSCRIPTION s REFRESH PUBLICATION")
    change_program(unraised, build / "baton")  # Nothing has been stored that would tell it.
    unraised.psql("DELETE FROM t")
    assert "may have left" in await_error(unraised, "55000")[1]
    assert unraised.rows("TABLE u") == []
    source.psql("ALTER PUBLICATION p ADD TABLE u")
    unraised.psql("ALTER SUBSCRIPTION s REFRESH PUBLICATION WITH (copy_data = false)")
    catch_up(unraised, source)
    assert unraised.rows("TABLE u") == [(1,)]
