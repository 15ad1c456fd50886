"""A statement that is large in some way ends, or can be stopped, and stays within memory."""

import pytest
from psycopg import errors
from test_memory import peak_resident_mb

ENDLESS = {
    "a repeated group": "SELECT regexp_match(repeat('12,', 200000), '^([^,]*,)*$') IS NULL",
    "a costly pattern": "SELECT repeat('a', 4000000) ~ '(a{1,250}){1,4}b'",
    "a large array for each row": "SELECT count(*) FROM generate_series(1, 60) g "
                                  "WHERE ARRAY[g] <@ ARRAY(SELECT generate_series(1, 600000))",
}


@pytest.fixture
def session(start_cluster):
    with start_cluster(replicas=0, memory="128MB").connect() as opened:
        opened.execute("SET statement_timeout = '5min'; SET max_parallel_workers_per_gather = 0")
        yield opened


@pytest.mark.parametrize("work", ENDLESS)
def test_one_call_or_batch_obeys_the_timeout(session, work):
    session.execute("SET statement_timeout = '200ms'")
    with pytest.raises(errors.QueryCanceled):
        session.execute(ENDLESS[work])


def test_a_text_that_would_be_slow_to_scan_is_refused(session):
    for run in ("/*" * 5000, "+-" * 5000 + "1", "/**/" * 5000):
        for before in ("1", r"E'\'' ||", "$a$'$a$ ||", "1 AS \"'\", -- '\n1"):
            with pytest.raises(errors.ProgramLimitExceeded):
                session.execute(f"SELECT {before} {run}")
        for quoted in (f"'{run}'", rf"E'\'{run}'", f"$a$$${run}$a$", f"E''\n'\\'{run}'",
                       f"1 --{run}", f"1 /* {'*' * 9000} */"):
            assert len(session.execute(f"SELECT {quoted}").fetchall()) == 1


def test_a_long_chain_of_sorted_joins_is_planned(session):
    session.execute("CREATE TABLE shop (id int PRIMARY KEY, fee int); "
                    "INSERT INTO shop SELECT g, g FROM generate_series(1, 100) g")
    steps = "".join(f", s{step + 1} AS (SELECT id, max(s.fee) OVER (PARTITION BY id) AS fee "
                    f"FROM s{step} s JOIN shop USING (id))" for step in range(32))
    assert session.execute(f"WITH s0 AS (TABLE shop){steps} SELECT sum(fee) FROM s32"
                           ).fetchall() == [(5050,)]


@pytest.mark.parametrize("test, counts", [
    ("EXISTS (SELECT FROM paid WHERE n = g)", (100000, 200000, 0)),
    ("nullif(g, 7) IN (SELECT n FROM paid WHERE n > 0)", (100000, 199999, 1)),
    ("g IN (SELECT n FROM paid)", (100000, 0, 200000)),
    ("(g % 2, nullif(g, 7)) IN (SELECT odd, n FROM paid)", (100000, 99999, 100001))])
def test_a_subquery_whose_values_outgrow_memory_is_still_looked_up(session, test, counts):
    session.execute("CREATE TABLE paid AS SELECT 3 * g AS n, g % 2 AS odd "
                    "FROM generate_series(1, 400000) g UNION ALL SELECT NULL, 0")
    assert session.execute(
        "SELECT count(*) FILTER (WHERE found), count(*) FILTER (WHERE NOT found), "
        f"count(*) FILTER (WHERE found IS NULL) FROM (SELECT {test} AS found "
        "FROM generate_series(1, 300000) g OFFSET 0) s").fetchone() == counts


def test_a_call_that_seldom_gives_a_row_streams(session):
    assert session.execute("SELECT g, regexp_matches(repeat('x', 500) || g, 'x(300000)') "
                           "FROM generate_series(1, 300000) g").fetchall() == [(300000, ["300000"])]


@pytest.mark.parametrize("is_split", [False, True])
def test_groups_whose_texts_arrive_late_spill(session, is_split):
    session.execute("CREATE TABLE event AS SELECT p, CASE WHEN step = 1 THEN p END AS note "
                    "FROM generate_series(0, 1) step, generate_series(1, 100000) p ORDER BY step")
    if is_split:
        session.execute("RESET max_parallel_workers_per_gather; SET debug_parallel_query = on")
    assert session.execute(
        "SELECT count(*) FROM (SELECT p, max(lpad(note::text, 600)) AS note "
        "FROM event GROUP BY p) s WHERE note::int = p").fetchone() == (100000,)


@pytest.mark.parametrize("sql", [
    "DO $$ BEGIN " + ";" * 8_000_000 + " END $$",
    "SELECT count(*) FROM generate_series(1, 2) a GROUP BY ROLLUP ("
    + ", ".join(f"a + {key}" for key in range(2000)) + ")"], ids=["block", "rollup"])
def test_what_a_statement_builds_before_it_runs_is_within_the_limit(start_cluster, sql):
    node = start_cluster(replicas=0, memory="128MB")
    refusals = (errors.OutOfMemory, errors.ProgramLimitExceeded)
    with node.connect() as session, pytest.raises(refusals):
        session.execute(sql)
    assert peak_resident_mb(node.status()[0]["pid"]) < 128 * 1.1 + 64
