"""What a change says of values that are not plain."""

import publishers
from harness import wait_until
from test_slots import PEEK, publish

start_postgres = publishers.start_postgres


def test_a_key_that_changes_to_an_equal_one_comes_with_its_old_form(standalone):
    """PostgreSQL compares the stored bytes too."""
    publish(standalone, "i int, n numeric, f float8, d interval, PRIMARY KEY (i, n, f, d)")
    standalone.psql("""INSERT INTO t VALUES (1, 2.5, 0, '1 day'); UPDATE t SET n = 2.50;
        UPDATE t SET f = '-0'; UPDATE t SET d = '24 hours'; UPDATE t SET n = n, f = f, d = d""")
    assert [data[5:6] for data, in standalone.rows(f"SELECT data FROM {PEEK}")
            if data[:1] == b"U"] == [b"K", b"K", b"K", b"N"]


def test_postgresql_gets_the_names_inside_a_composite_as_they_were(standalone, start_postgres):
    schema = """CREATE TYPE side AS ENUM ('buy', 'sell'); CREATE TABLE shop ();
        CREATE TYPE origin AS (side side, place regclass, others regclass[], number oid);
        CREATE TABLE t (origins origin[]);"""
    subscriber = start_postgres()
    subscriber.psql(schema)
    standalone.psql(schema + "CREATE PUBLICATION p FOR TABLE t")
    publishers.subscribe(subscriber, standalone, "enabled = false, copy_data = false")
    written = standalone.rows("""INSERT INTO t
        SELECT array_agg('(sell,shop,"{t,NULL}",7)'::origin) || '(,,,)'::origin
        FROM generate_series(1, 500) RETURNING origins::text""")
    standalone.psql("ALTER TABLE shop RENAME TO stall")
    subscriber.psql("ALTER SUBSCRIPTION s ENABLE")
    assert wait_until(lambda: subscriber.rows("SELECT origins::text FROM t"), "it comes") == written
