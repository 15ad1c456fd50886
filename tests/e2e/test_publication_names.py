"""What a stream gives while publications and tables change their names."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import psycopg2
import pytest
from harness import wait_until
from publishers import await_error
from test_slots import CREATE, PEEK, inserts, publish, stream, take
from test_subscriptions import IDS, follow

REMAKE = "DROP PUBLICATION p; {} CREATE PUBLICATION p FOR TABLE t;"


def test_a_change_that_is_older_than_its_publication_is_not_skipped(standalone):
    publish(standalone).psql("""INSERT INTO t VALUES (1); CREATE PUBLICATION q FOR TABLE t;
                                CREATE PUBLICATION empty; INSERT INTO t VALUES (2)""")
    with standalone.connect() as session:
        with pytest.raises(psycopg.errors.UndefinedObject):
            inserts(session, PEEK.replace("'p')", "'q')"))
        assert inserts(session, PEEK.replace("'p')", "'p,q')")) == 2
        assert inserts(session, PEEK.replace("'p')", "'empty')")) == 0


def test_a_stream_stops_where_its_publication_was_dropped(standalone):
    with stream(publish(standalone)) as consumer:
        standalone.psql("INSERT INTO t VALUES (1);" + REMAKE.format("INSERT INTO t VALUES (2);")
                        + "INSERT INTO t VALUES (3)")
        assert take(consumer) == ["I t id=1"]
        with pytest.raises(psycopg2.errors.UndefinedObject):
            take(consumer)
    wait_until(lambda: not standalone.rows("SELECT FROM pg_replication_slots WHERE active"), "free")
    with standalone.connect() as session:
        with pytest.raises(psycopg.errors.UndefinedObject):
            inserts(session)
        session.execute("SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())")
        session.execute("INSERT INTO t VALUES (4)")
        assert inserts(session) == 1


def test_a_subscriber_applies_all_that_came_before_the_drop(standalone, start_cluster):
    source = start_cluster(replicas=0)
    follow(standalone, source)
    standalone.psql("ALTER SUBSCRIPTION s DISABLE")
    source.psql("INSERT INTO t VALUES (1);" + REMAKE.format("INSERT INTO t VALUES (2);"))
    standalone.psql("ALTER SUBSCRIPTION s ENABLE")
    await_error(standalone, "42704")
    assert standalone.rows(IDS) == [([1],)]


def test_a_publication_that_is_made_again_with_no_gap_stops_nothing(standalone):
    publish(standalone).psql("INSERT INTO t VALUES (1);" + REMAKE.format(""))
    with stream(standalone) as consumer:
        standalone.psql(f"BEGIN; {REMAKE.format('')} COMMIT; INSERT INTO t VALUES (2)")
        assert take(consumer) + take(consumer) == ["I t id=1", "I t id=2"]


TAKE_OVER = "ALTER PUBLICATION n ADD TABLE t; ALTER PUBLICATION n RENAME TO p;"
STEPS = {"drop": "DROP PUBLICATION p;", "make": "CREATE PUBLICATION p FOR TABLE t;",
         "write": "INSERT INTO t VALUES (1);", "other": "CREATE PUBLICATION n;",
         "take_over": TAKE_OVER}
# What a stream of `p` then gives: a number of inserts, or None if it stops.
GAPS = {
    "BEGIN; {drop} {write} {make} COMMIT": None,
    "BEGIN; {drop} {write} COMMIT; {make}": None,
    "{drop} BEGIN; {write} {make} COMMIT": None,
    "{drop} BEGIN; {other} {write} COMMIT; {make}": None,
    "{drop} BEGIN; {write} SAVEPOINT a; {make} ROLLBACK TO a; {make} COMMIT": None,
    "BEGIN; {drop} TRUNCATE t; {make} COMMIT": None,
    "BEGIN; {drop} COPY t FROM STDIN;\n1\n\\.\n {make} COMMIT": None,
    "{write} BEGIN; {drop} ALTER TABLE t ALTER id TYPE bigint USING -id; {make} COMMIT": None,
    "DO $$BEGIN {drop} {write} {make} END$$": None,
    "{other} {drop} {write} {take_over}": None,
    "{drop} {other} {write} {take_over}": None,
    "{other} BEGIN; {drop} {write} {take_over} COMMIT": None,
    "{drop} BEGIN; {other} {write} {take_over} COMMIT": None,
    "{other} ALTER PUBLICATION p RENAME TO old; {write} {take_over}": None,
    """CREATE PUBLICATION n FOR TABLE t WITH (publish = 'delete'); {drop} {write}
       ALTER PUBLICATION n SET (publish = 'insert'); ALTER PUBLICATION n RENAME TO p""": None,
    "BEGIN; {write} {drop} {make} {write} COMMIT": 2,
    "{write} {drop} BEGIN; {make} {write} COMMIT": 2,
    "BEGIN; {drop} SAVEPOINT a; {write} ROLLBACK TO a; {make} COMMIT; {write}": 1,
    "{write} BEGIN; {drop} ALTER TABLE t ALTER id TYPE bigint; {make} COMMIT; {write}": 2,
    "BEGIN; {drop} CREATE TEMP TABLE own AS SELECT 1; {make} COMMIT; {write}": 1,
    "{other} {write} {drop} {take_over} {write}": 2,
    "CREATE PUBLICATION n FOR TABLE t; {drop} {write} ALTER PUBLICATION n RENAME TO p": 1,
}


def inserts_or_stop(node, source=PEEK):
    with node.connect() as session:
        try:
            return inserts(session, source)
        except psycopg.errors.UndefinedObject:
            return None


def test_no_write_is_skipped_while_a_name_passes_to_another_publication(standalone):
    given = {}
    for steps in GAPS:
        publish(standalone, "id int").psql(steps.format(**STEPS))
        given[steps] = inserts_or_stop(standalone)
        standalone.psql("""DROP TABLE t; DROP PUBLICATION IF EXISTS p, n, old;
                           SELECT pg_drop_replication_slot('s')""")
    assert given == GAPS


def test_a_running_stream_stops_at_a_write_while_its_publication_is_remade(standalone):
    with stream(publish(standalone)) as consumer:
        standalone.psql(f"""BEGIN; {REMAKE.format("INSERT INTO t VALUES (1);")} COMMIT;
                            INSERT INTO t VALUES (2)""")
        with pytest.raises(psycopg2.errors.UndefinedObject):
            take(consumer)


def test_a_publication_that_has_given_its_name_away_is_not_followed(standalone):
    publish(standalone).psql("""
        CREATE PUBLICATION inserts FOR TABLE t WITH (publish = 'insert'); INSERT INTO t VALUES (1);
        ALTER PUBLICATION p RENAME TO former; ALTER PUBLICATION inserts RENAME TO p;
        DELETE FROM t; INSERT INTO t VALUES (2)""")
    with stream(standalone) as consumer:
        assert take(consumer) + take(consumer) == ["I t id=1", "I t id=2"]


@pytest.mark.parametrize("giving_way", ["DROP PUBLICATION p", "ALTER PUBLICATION p RENAME TO old"])
def test_a_name_does_not_bring_its_former_owners_deletes(standalone, giving_way):
    publish(standalone).psql(f"""
        CREATE PUBLICATION n WITH (publish = 'insert'); INSERT INTO t VALUES (1); DELETE FROM t;
        {giving_way}; {TAKE_OVER} INSERT INTO t VALUES (2)""")
    with stream(standalone) as consumer:
        assert take(consumer) == ["I t id=1"]
        with pytest.raises(psycopg2.errors.UndefinedObject, match="public.t"):
            take(consumer)


def test_a_running_stream_keeps_to_its_publication_through_a_swap_of_names(standalone):
    publish(standalone).psql("CREATE TABLE u (id int); CREATE PUBLICATION q FOR TABLE u")
    with stream(standalone) as consumer:
        standalone.psql("""BEGIN; ALTER PUBLICATION p RENAME TO x; ALTER PUBLICATION q RENAME TO p;
            ALTER PUBLICATION x RENAME TO q; COMMIT;
            INSERT INTO u VALUES (1); INSERT INTO t VALUES (2)""")
        assert take(consumer) == ["I t id=2"]


@pytest.mark.parametrize("renaming", ["TABLE books.t RENAME TO u", "SCHEMA books RENAME TO ledger",
                                      "TABLE books.t SET SCHEMA public"])
def test_renaming_a_root_waits_for_the_writers_of_its_partitions(standalone, renaming):
    standalone.psql(f"""CREATE SCHEMA books; CREATE TABLE books.t (id int) PARTITION BY LIST (id);
        CREATE TABLE part PARTITION OF books.t DEFAULT;
        CREATE PUBLICATION p FOR TABLE books.t WITH (publish_via_partition_root); {CREATE}""")
    with ThreadPoolExecutor() as pool, standalone.connect() as writer:
        writer.execute("BEGIN; INSERT INTO part VALUES (1)")
        renamed = pool.submit(standalone.psql, "ALTER " + renaming)
        wait_until(lambda: renamed.done() or standalone.rows(
            "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock'"), "it waits")
        assert not renamed.done()
    renamed.result()


def test_a_newer_postgresql_would_pass_its_origin_option(standalone):
    """It does so from version 16 on, and then asks for the tables in this way."""
    publish(standalone).psql("""CREATE TABLE root (id int) PARTITION BY LIST (id);
        CREATE TABLE part PARTITION OF root DEFAULT; ALTER PUBLICATION p ADD TABLE part;
        CREATE PUBLICATION q FOR TABLE root WITH (publish_via_partition_root)""")
    with stream(standalone) as consumer:
        assert consumer.connection.server_version == 160000
    assert standalone.rows("""SELECT relid::regclass::text FROM (
        SELECT (pg_get_publication_tables(VARIADIC array_agg(pubname::text))).*
        FROM pg_publication) listed""") == [("t",), ("root",)]
