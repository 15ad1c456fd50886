"""Two waits that no timeout or cancel ends."""

import contextlib

import psycopg
import pytest
from harness import paused


def message_of(session, sql):
    try:
        session.execute(sql)
    except psycopg.Error as error:
        return str(error)
    return "no error"


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="an error cannot take the place of a held reply to SET")
def test_a_timeout_ends_the_wait_of_held_replies_of_any_kind(cluster):
    cluster.psql("CREATE TABLE jar (coins int); INSERT INTO jar VALUES (0)")
    first, second = (node["pid"] for node in cluster.status() if node["role"] != "primary")
    with (contextlib.closing(cluster.connect()) as payer,
          contextlib.closing(cluster.connect()) as reader):
        reader.execute("SET lock_timeout = '100ms'")
        payer.execute("BEGIN; UPDATE jar SET coins = 1")
        with paused(first), paused(second):  # The primary then steps down, which ends the wait.
            payer.pgconn.send_query(b"COMMIT")
            look = "BEGIN; SELECT * FROM jar FOR UPDATE NOWAIT; SET application_name = 'late'"
            while "could not obtain lock" in (message := message_of(reader, look)):
                message_of(reader, "ROLLBACK")
    assert "lock timeout" in message


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing interrupts the parser")
def test_a_timeout_ends_a_parse_before_it_reaches_a_mistake(start_cluster):
    with start_cluster(replicas=0, memory="1GB").connect() as session:
        session.execute("SET statement_timeout = '1ms'")
        text = f"SELECT 1{', 1' * 50_000} FROM FROM"
        for _ in range(10):
            assert "statement timeout" in message_of(session, text)
