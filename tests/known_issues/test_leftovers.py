"""What sessions leave on a node outside its memory limit, and a reader that is ended in vain."""

import contextlib
import time

import psycopg
import pytest
from test_memory import peak_resident_mb

PROMISED_MB = 128 * 1.1 + 64


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def error_of(session, *query):
    try:
        session.execute(*query)
    except psycopg.Error as error:
        return error
    return None


def assert_takes_a_large_value(node):
    with node.connect() as session:
        assert error_of(session, "SELECT length(repeat('z', 12000000))") is None
    assert peak_resident_mb(node.status()[0]["pid"]) <= PROMISED_MB


@known("cached plans are kept whatever they take")
def test_plans_of_sessions_that_have_gone_leave_room(standalone):
    standalone.psql(f"CREATE TABLE month ({', '.join(f'c{n} int' for n in range(70))})")
    years = " UNION ALL ".join(["TABLE month"] * 60)
    with standalone.connect() as session:
        for report in range(128):
            error_of(session, f"SELECT *, {report} FROM ({years}) y WHERE c0 = %s LIMIT 1", [1])
    assert_takes_a_large_value(standalone)


@known("each fixed offset is kept for good")
def test_offsets_that_were_used_leave_room(standalone):
    with standalone.connect() as session:
        for first in range(-86_000, 86_000, 2000):
            error_of(session, f"""SELECT count(now() AT TIME ZONE make_interval(secs => s))
                                  FROM generate_series({first}, {first + 1999}) s""")
    assert_takes_a_large_value(standalone)


@known("a node knows only a thousand zones that are given by rules")
def test_one_query_does_not_use_up_the_zones(standalone):
    with standalone.connect() as session:
        error_of(session, """SELECT count(now() AT TIME ZONE format('<Q%s>4DST', n))
                             FROM generate_series(100, 1200) n""")
        assert error_of(session, "SET TIME ZONE 'AAA-2BBB,M3.5.0,M10.5.0'") is None


@known("each login copies its role's settings unchecked")
def test_a_role_s_settings_stay_within_the_limit(standalone):
    standalone.psql("CREATE ROLE heavy LOGIN PASSWORD 'heavy';" + "".join(
        f"ALTER ROLE heavy SET app.n{n} = '{'w' * 60_000}';" for n in range(60)))
    with standalone.connect() as first, contextlib.ExitStack() as stack:
        for _ in range(90):
            with contextlib.suppress(psycopg.OperationalError):
                stack.enter_context(psycopg.connect(first.info.dsn, user="heavy", password="heavy"))
    assert peak_resident_mb(standalone.status()[0]["pid"]) <= PROMISED_MB


@known("a request that can never fit ends whoever holds memory and waits for its client")
def test_a_reader_that_pauses_is_kept(standalone):
    standalone.psql("CREATE TABLE scans AS SELECT repeat(md5(n::text), 125000) "
                    "FROM generate_series(1, 10) n")
    with contextlib.closing(standalone.connect()) as reader, standalone.connect() as greedy:
        rows = reader.cursor().stream("TABLE scans")
        next(rows)
        for _ in range(16):
            error_of(greedy, "SELECT length(repeat('z', 200000000))")
            time.sleep(0.5)
        try:
            assert len(list(rows)) == 9
        except psycopg.OperationalError as error:
            raise AssertionError(error) from error
