"""A streamed TRUNCATE empties only what it covers, and a first copy lands on no stale row."""

import publishers
import pytest
import test_subscriptions
from harness import wait_until
from publishers import await_error, catch_up, subscribe
from test_changing_subscriptions import REFRESH
from test_rolling_upgrade import await_versions, install, raise_version

start_postgres, publisher = publishers.start_postgres, test_subscriptions.publisher

TABLE = "CREATE TABLE t (id int);"
ROOT = "CREATE TABLE t (id int) PARTITION BY RANGE (id); CREATE TABLE t1 PARTITION OF t DEFAULT;"
ROW = "INSERT INTO t VALUES (1);"
IDS = "TABLE t ORDER BY id"


def follow(here, there, tables="TABLE t"):
    there.psql(f"CREATE PUBLICATION p FOR {tables}")
    subscribe(here, there)
    catch_up(here, there)


def await_doubt(here):
    wait_until(lambda: "may differ" in await_error(here, "55000")[1], "it is doubted")


def offered_copy(here):
    await_error(here, "55000")
    (hint,), = here.rows("SELECT error_hint FROM baton_subscriptions")
    return hint[hint.rindex("ALTER SUBSCRIPTION"):-1]


@pytest.fixture
def parent(standalone, start_postgres):
    there = start_postgres()
    there.psql(TABLE + "CREATE TABLE t1 () INHERITS (t); INSERT INTO t1 VALUES (1)")
    standalone.psql(ROOT)
    follow(standalone, there)
    return there


@pytest.mark.parametrize("cure", ["copy_again", "keep_rows"])
def test_truncating_only_a_parent_keeps_its_children(standalone, parent, cure):
    parent.psql("TRUNCATE ONLY t; INSERT INTO t1 VALUES (2)")
    command = offered_copy(standalone)
    assert standalone.rows(IDS) == [(1,)]
    standalone.psql(command.replace("copy_again", cure))
    catch_up(standalone, parent)
    assert standalone.rows(IDS) == [(1,), (2,)]


def test_truncating_a_parent_with_its_children_flows(standalone, parent):
    parent.psql("TRUNCATE t")
    catch_up(standalone, parent)
    assert standalone.rows(IDS) == []


def test_truncating_a_child_flows_if_its_parent_has_no_rows(standalone, parent):
    parent.psql("TRUNCATE t1; INSERT INTO t1 VALUES (2)")
    catch_up(standalone, parent)
    assert standalone.rows(IDS) == [(2,)]


@pytest.mark.parametrize("cure", ["copy_again", "keep_rows"])
def test_truncating_a_child_keeps_its_parents_rows(standalone, parent, cure):
    parent.psql("INSERT INTO t VALUES (2); TRUNCATE t1")
    command = offered_copy(standalone)
    assert standalone.rows(IDS) == [(1,), (2,)]
    if cure == "keep_rows":
        standalone.psql("DELETE FROM t WHERE id = 1")
    standalone.psql(command.replace("copy_again", cure))
    catch_up(standalone, parent)
    assert standalone.rows(IDS) == [(2,)]


def test_a_truncate_keeps_the_rows_of_a_table_that_is_its_parent_only_here(standalone, publisher):
    standalone.psql(ROOT)
    publisher.psql(TABLE + ROW + "CREATE TABLE t1 (id int); INSERT INTO t1 VALUES (2)")
    follow(standalone, publisher, "TABLE t, t1")
    publisher.psql("TRUNCATE t1")
    standalone.psql(offered_copy(standalone))
    catch_up(standalone, publisher)
    assert standalone.rows(IDS) == [(1,)]


def test_a_truncate_spares_another_publishers_rows(standalone, publisher, start_postgres):
    other = start_postgres()
    standalone.psql(TABLE)
    publisher.psql(TABLE + ROW)
    other.psql(TABLE + "INSERT INTO t VALUES (5); CREATE PUBLICATION p FOR TABLE t")
    follow(standalone, publisher)
    subscribe(standalone, other, name="other")
    wait_until(lambda: standalone.rows(IDS) == [(1,), (5,)], "both are copied")
    publisher.psql("TRUNCATE t")
    position, _ = await_error(standalone, "55000")
    standalone.psql(f"DELETE FROM t WHERE id = 1; ALTER SUBSCRIPTION s SKIP (lsn = '{position}')")
    if publisher.rows("SELECT to_regclass('baton_subscriptions')") == [(None,)]:
        await_doubt(standalone)  # No TRUNCATE explains the new file in PostgreSQL's catalog.
        standalone.psql(f"{REFRESH} WITH (keep_rows = 't')")
    publisher.psql("INSERT INTO t VALUES (2)")
    wait_until(lambda: standalone.rows(IDS) == [(2,), (5,)], "it goes on")


@pytest.mark.parametrize("meanwhile", [[], [REFRESH], [f"{REFRESH} WITH (copy_again = 't')"]],
                         ids=["at once", "after a refresh", "after it was given up"])
def test_a_table_that_returns_keeps_no_stale_row(standalone, publisher, meanwhile):
    standalone.psql(TABLE)
    publisher.psql(TABLE + ROW)
    follow(standalone, publisher)
    publisher.psql("ALTER PUBLICATION p DROP TABLE t; UPDATE t SET id = 2")
    for command in REFRESH, *meanwhile:
        standalone.psql(command)
        catch_up(standalone, publisher)
    publisher.psql("ALTER PUBLICATION p ADD TABLE t")
    standalone.psql(REFRESH)
    standalone.psql(offered_copy(standalone))
    catch_up(standalone, publisher)
    assert standalone.rows(IDS) == [(2,)]


@pytest.mark.parametrize("version", [5, 7])
def test_a_table_that_left_under_the_previous_release_keeps_no_stale_row(
        start_cluster, start_postgres, build, baton, version):
    here, there = start_cluster(program="baton-0.5.0"), start_postgres()
    here.psql(TABLE + "CREATE TABLE empty (id int)")
    there.psql(TABLE + ROW + "CREATE TABLE empty AS SELECT 7 AS id")
    follow(here, there)
    there.psql("ALTER PUBLICATION p DROP TABLE t; UPDATE t SET id = 2")
    for _ in "leave", "forget":
        here.psql(REFRESH)
        there.psql("SELECT pg_logical_emit_message(true, 'test', '')")
        catch_up(here, there)
    for node in 2, 1, 0:
        install(here, node, build / "baton")
    await_versions(here, "newest_version", 7)
    if version == 7:
        raise_version(here, baton)
    here.wait_until_all_serve()
    there.psql("ALTER PUBLICATION p ADD TABLE t, empty")
    here.psql(REFRESH)
    command = offered_copy(here)
    assert "empty" not in command
    here.psql(command)
    catch_up(here, there)
    assert here.rows("TABLE t UNION ALL TABLE empty ORDER BY id") == [(2,), (7,)]


def test_a_table_that_is_new_to_it_keeps_the_rows_that_were_written_here(standalone, publisher):
    standalone.psql(TABLE + "CREATE TABLE u AS SELECT 1 AS id")
    publisher.psql(TABLE + "CREATE TABLE u AS SELECT 2 AS id")
    follow(standalone, publisher)
    publisher.psql("ALTER PUBLICATION p ADD TABLE u")
    standalone.psql(REFRESH)
    catch_up(standalone, publisher)
    assert standalone.rows("TABLE u ORDER BY id") == [(1,), (2,)]


@pytest.mark.parametrize("refreshes_first", [False, True])
def test_partitions_are_not_copied_onto_a_roots_rows(standalone, start_postgres, refreshes_first):
    there = start_postgres()
    standalone.psql(ROOT)
    there.psql(ROOT + ROW)
    follow(standalone, there, "TABLE t WITH (publish_via_partition_root)")
    there.psql("ALTER PUBLICATION p SET (publish_via_partition_root = false);" + ROW)
    await_error(standalone, "55000")
    if refreshes_first:
        standalone.psql(REFRESH)
        await_doubt(standalone)
    standalone.psql(offered_copy(standalone))
    catch_up(standalone, there)
    assert standalone.rows(IDS) == [(1,), (1,)]
