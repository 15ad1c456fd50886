"""Domains where they meet drivers, subscriptions, large tables and an upgrade."""

import struct

import psycopg
import publishers
import pytest
from publishers import await_error, catch_up, subscribe

start_postgres = publishers.start_postgres

CENTS = "CREATE DOMAIN cents AS bigint CHECK (VALUE > 0);"


def oid_of(cluster, type):
    return cluster.rows(f"SELECT '{type}'::regtype::oid")[0][0]


def test_a_parameter_can_have_a_domain(standalone):
    standalone.psql(CENTS)
    with standalone.connect() as session:
        def select(type, value):
            result = session.pgconn.exec_params(b"SELECT $1", [value], [oid_of(standalone, type)])
            return result.error_field(ord("C")) or result.get_value(0, 0)

        assert [select("cents", b"5"), select("cents[]", b"{3,4}")] == [b"5", b"{3,4}"]
        assert [select("cents", b"-5"), select("cents[]", b"{3,-4}")] == [b"23514"] * 2


def test_a_binary_record_names_the_domains_of_its_fields(standalone):
    standalone.psql(CENTS + "CREATE TYPE leg AS (amount cents)")
    record = struct.pack("!iIiq", 1, oid_of(standalone, "cents"), 8, 500)
    with standalone.connect() as session:
        result = session.pgconn.exec_params(b"SELECT $1, ARRAY[$1]", [record],
                                            [oid_of(standalone, "leg")], [1], 1)
        assert result.get_value(0, 0) == record
        assert result.get_value(0, 1).endswith(record)


def test_copy_names_the_line_that_a_domain_refuses(standalone):
    standalone.psql(CENTS + "CREATE TABLE fee (amount cents)")
    with standalone.connect() as session, pytest.raises(psycopg.errors.CheckViolation) as refusal:
        with session.cursor().copy("COPY fee FROM STDIN") as copy:
            copy.write("1\n" * 1500 + "-1\n1\n")
    assert "line 1501" in refusal.value.diag.context


def test_a_large_table_takes_a_domain(standalone):
    standalone.psql(CENTS + """CREATE TABLE fee AS SELECT generate_series(1, 700000)::bigint AS n;
                               ALTER TABLE fee ALTER n TYPE cents""")
    assert standalone.rows("SELECT pg_typeof(n)::text FROM fee LIMIT 1") == [("cents",)]


def test_a_subscription_applies_a_domains_default_and_check(standalone, start_postgres):
    publisher, subscriber = start_postgres(), standalone
    publisher.psql("""CREATE DOMAIN cents AS bigint; CREATE TABLE fee (n cents PRIMARY KEY);
                      CREATE PUBLICATION p FOR TABLE fee""")
    subscriber.psql(CENTS + """CREATE DOMAIN currency AS text DEFAULT 'EUR';
                               CREATE TABLE fee (n cents PRIMARY KEY, currency currency)""")
    subscribe(subscriber, publisher, "binary = true")
    catch_up(subscriber, publisher)
    publisher.psql("INSERT INTO fee VALUES (1)")
    catch_up(subscriber, publisher)
    assert subscriber.rows("TABLE fee") == [(1, "EUR")]
    publisher.psql("UPDATE fee SET n = -1")
    await_error(subscriber, "23514")
    assert subscriber.rows("TABLE fee") == [(1, "EUR")]
