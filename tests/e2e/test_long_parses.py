"""A long text is parsed on another thread, and that obeys timeouts like the rest of a statement."""

import psycopg
import pytest


@pytest.mark.sanitize
def test_a_timeout_ends_a_parse_before_it_reaches_a_mistake(start_cluster):
    with start_cluster(replicas=0, memory="1GB").connect() as session:
        session.execute("SET statement_timeout = '1ms'")
        for _ in range(10):
            with pytest.raises(psycopg.errors.QueryCanceled):
                session.execute(f"SELECT 1{', 1' * 50_000} FROM FROM")
