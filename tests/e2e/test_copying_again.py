"""One command copies a subscribed table again."""

import psycopg
import publishers
import pytest
import test_subscriptions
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
