"""What the refusal of SERIALIZABLE advises keeps a rule across rows."""

import re
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest


def pay_within_limit(session):
    limit, = session.execute("SELECT most FROM account FOR UPDATE").fetchone()
    paid, = session.execute("SELECT coalesce(sum(cents), 0) FROM payment").fetchone()
    if paid + 60 <= limit:
        session.execute("INSERT INTO payment VALUES (60)")


def test_the_advised_level_keeps_a_limit(standalone):
    with standalone.connect() as first, standalone.connect() as second, \
            ThreadPoolExecutor() as pool:
        with pytest.raises(psycopg.errors.FeatureNotSupported) as refusal:
            first.execute("SET default_transaction_isolation = serializable")
        level = re.match(r"Use ([A-Z ]+)", refusal.value.diag.message_hint)[1]
        first.execute("CREATE TABLE account AS SELECT 100 AS most")
        first.execute("CREATE TABLE payment (cents int)")
        pid, = second.execute("SELECT pg_backend_pid()").fetchone()
        for session in (first, second):
            session.execute(f"BEGIN ISOLATION LEVEL {level}")
        pay_within_limit(first)
        waiting = pool.submit(pay_within_limit, second)
        while not first.execute(f"SELECT pg_blocking_pids({pid})").fetchone()[0]:
            assert not waiting.done()
        first.execute("COMMIT")
        waiting.result()
        second.execute("COMMIT")
        assert first.execute("SELECT sum(cents) FROM payment").fetchone() == (60,)
