"""PostgreSQL's stream names only the root, so a new partition's rows are counted where need be."""

import publishers
import pytest
from publishers import catch_up, subscribe
from test_changed_sources import DISABLE, ENABLE, ROWS, copy_as_told, stop_of

start_postgres = publishers.start_postgres

PLAIN = "CREATE TABLE t (id int PRIMARY KEY, n int)"
ROOT = f"""{PLAIN} PARTITION BY RANGE (id);
           CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (10);"""
BOUNDS = "FOR VALUES FROM (20) TO (30)"
MADE = f"CREATE TABLE next PARTITION OF t {BOUNDS};"
LOOSE = "CREATE TABLE next (LIKE t INCLUDING ALL);"
ATTACH = f"ALTER TABLE t ATTACH PARTITION next {BOUNDS};"
WAYS = {"made": MADE, "attached": LOOSE + ATTACH, "in a savepoint": "SAVEPOINT s;" + MADE,
        "below another": f"""CREATE TABLE mid PARTITION OF t {BOUNDS} PARTITION BY RANGE (id);
                             CREATE TABLE next PARTITION OF mid DEFAULT;"""}
LATER_WRITES = """INSERT INTO t VALUES (27), (7); DELETE FROM t WHERE id = 22;
                  UPDATE t SET id = 8 WHERE id = 27; UPDATE t SET n = 2;"""


def follow(here, there, options="enabled", selection=""):
    """The table here has no partitions, so only the publisher knows the bounds."""
    here.psql(PLAIN)
    there.psql(f"""{ROOT} CREATE PUBLICATION p FOR TABLE t {selection}
                   WITH (publish_via_partition_root)""")
    subscribe(here, there, options)
    catch_up(here, there)
    here.psql(DISABLE)
    return there


def should_flow(here, there):
    here.psql(ENABLE)
    assert stop_of(here, there) is None
    assert here.rows(ROWS) == there.rows(ROWS)


def should_stop(here, there, reason):
    here.psql(ENABLE)
    assert reason in (stop := stop_of(here, there) or "")
    copy_as_told(here, there, stop)


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("refill", ["", "INSERT INTO t VALUES (22);"], ids=["emptied", "refilled"])
def test_a_truncate_by_its_maker_stops_it(standalone, start_postgres, way, refill):
    there = follow(standalone, start_postgres())
    there.psql(f"BEGIN; {WAYS[way]} INSERT INTO t VALUES (21), (1); TRUNCATE next; {refill} COMMIT")
    should_stop(standalone, there, '"public.t" may differ')


@pytest.mark.parametrize("options", ["enabled", "binary"])
@pytest.mark.parametrize("way", ["made", "in a savepoint", "below another"])
def test_a_load_by_its_maker_flows(standalone, start_postgres, way, options):
    there = follow(standalone, start_postgres(), options)
    there.psql(f"BEGIN; {WAYS[way]} INSERT INTO t VALUES (1), (21), (22), (2); COMMIT;"
               + LATER_WRITES)
    should_flow(standalone, there)


def test_rows_may_move_to_it_from_the_default_partition(standalone, start_postgres):
    there = follow(standalone, start_postgres())
    there.psql(f"""CREATE TABLE rest PARTITION OF t DEFAULT; INSERT INTO t VALUES (21), (22), (50);
        BEGIN; DELETE FROM t WHERE id < 30; {MADE} INSERT INTO t VALUES (21), (22); COMMIT""")
    should_flow(standalone, there)


def test_a_load_flows_through_a_row_filter(standalone, start_postgres):
    there = follow(standalone, start_postgres(), selection="WHERE (id % 2 = 1)")
    there.psql(f"BEGIN; {MADE} INSERT INTO t VALUES (21), (22), (23); COMMIT")
    standalone.psql(ENABLE)
    assert stop_of(standalone, there) is None
    assert standalone.rows("SELECT id FROM t ORDER BY id") == [(21,), (23,)]


def test_the_count_outlasts_a_restart(standalone, start_postgres):
    there = follow(standalone, start_postgres())
    standalone.psql("INSERT INTO t VALUES (5)")
    there.psql(f"""BEGIN; {MADE} INSERT INTO t VALUES (21); TRUNCATE next; COMMIT;
                   INSERT INTO t VALUES (22), (5)""")
    standalone.psql(ENABLE)
    publishers.await_error(standalone, "23505")
    standalone.stop()
    standalone.start()
    standalone.psql("DELETE FROM t WHERE id = 5")
    should_stop(standalone, there, '"next" may have been truncated')


@pytest.mark.parametrize("is_loaded", [True, False], ids=["loaded", "empty"])
def test_an_older_writer_hides_no_attached_row(standalone, start_postgres, is_loaded):
    there = follow(standalone, start_postgres())
    there.psql(LOOSE)
    with there.connect() as attacher, there.connect() as writer:
        attacher.execute("BEGIN; LOCK TABLE t")
        writer.execute("BEGIN; SELECT pg_current_xact_id()")
        if is_loaded:
            there.psql("INSERT INTO next VALUES (21)")
        attacher.execute(f"{ATTACH} COMMIT")
        writer.execute("INSERT INTO t VALUES (22), (23), (2); COMMIT")
    there.psql(LATER_WRITES.replace("UPDATE t SET n = 2;", ""))
    if is_loaded:
        should_stop(standalone, there, '"next" may have been attached there with rows')
    else:
        should_flow(standalone, there)


def test_a_partition_that_only_the_subscriber_has_may_be_replaced(standalone, start_postgres):
    there = start_postgres()
    there.psql(f"{ROOT} CREATE PUBLICATION p FOR TABLE t WITH (publish_via_partition_root)")
    standalone.psql(ROOT.replace("low", "own"))
    subscribe(standalone, there)
    catch_up(standalone, there)
    standalone.psql(f"{DISABLE}; DROP TABLE own; CREATE TABLE other PARTITION OF t DEFAULT")
    there.psql("INSERT INTO t VALUES (1)")
    should_flow(standalone, there)
