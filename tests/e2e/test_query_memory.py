"""What a statement holds outside the executor's operators still comes out of the node's memory."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until
from psycopg import errors


def long_list(tokens):
    return f"SELECT 1 IN ({','.join(['1'] * (tokens // 2))})"


def test_long_statements_are_paid_for_while_they_are_kept(standalone):
    with standalone.connect() as session:
        with pytest.raises(errors.OutOfMemory):
            session.execute(long_list(200_000))
        session.execute(f"PREPARE kept AS {long_list(25_000)}")
        with pytest.raises(errors.OutOfMemory):
            session.execute(long_list(25_000))
        session.execute("DEALLOCATE kept")
        assert session.execute(long_list(25_000)).fetchall() == [(True,)]


def test_long_statements_that_do_not_fit_together_take_turns(standalone):
    locked = f"{long_list(25_000)} FROM pg_advisory_xact_lock(1)"
    with ThreadPoolExecutor(4) as pool, standalone.connect() as holder:
        holder.execute("SELECT pg_advisory_lock(1)")
        answers = [pool.submit(standalone.rows, locked)]
        wait_until(lambda: standalone.rows("SELECT FROM pg_locks WHERE NOT granted"), "one runs")
        with standalone.connect() as hasty, pytest.raises(errors.QueryCanceled):
            hasty.execute("SET statement_timeout = 500")
            hasty.execute(long_list(25_000))
        answers += [pool.submit(standalone.rows, locked) for _ in range(3)]
    assert [answer.result() for answer in answers] == [[(True,)]] * 4


@pytest.mark.parametrize("prepare", [False, True])
def test_computed_values_are_paid_for_and_given_back(standalone, prepare):
    with standalone.connect() as session:
        for refused in ("SELECT length(repeat('x', 100000000))",
                        "SELECT lpad('a', 35000000) = rpad('b', 35000000)"):
            with pytest.raises(errors.OutOfMemory):
                session.execute(refused, prepare=prepare)
        for size in range(20_000_000, 20_000_004):
            query = f"SELECT length(repeat('x', {size}))"
            assert session.execute(query, prepare=prepare).fetchall() == [(size,)]
