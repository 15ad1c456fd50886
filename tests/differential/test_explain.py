"""EXPLAIN in JSON has PostgreSQL's names and values, wherever the two have the same plan."""

from typing import Any

from oracle import postgres_session

SCHEMA = """CREATE TABLE t (id int PRIMARY KEY, n int, "a""b" text);
            INSERT INTO t SELECT g, g % 10, 'x' FROM generate_series(1, 5000) g; ANALYZE t"""
QUERIES = (
    "SELECT * FROM t AS u WHERE id = 7",
    "SELECT * FROM t ORDER BY id DESC LIMIT 3",
    'SELECT n, "a""b" FROM t WHERE n > 7 ORDER BY n DESC, "a""b"',
    "SELECT n, count(*) FROM t GROUP BY n",
    "SELECT sum(n) FROM t",
    "UPDATE t SET n = n WHERE id = 7",
)
ESTIMATES_AND_TIMES = {"Startup Cost", "Total Cost", "Plan Rows", "Actual Startup Time",
                       "Actual Total Time"}


def assert_agrees(ours: dict[str, Any], theirs: dict[str, Any]) -> None:
    assert ours.keys() >= {"Node Type", "Actual Rows", "Actual Loops", *ESTIMATES_AND_TIMES}
    for name, value in ours.items():
        assert isinstance(value, type(theirs[name])), name
        if name not in {"Plans", *ESTIMATES_AND_TIMES}:
            assert value == theirs[name], name
    for own, other in zip(ours.get("Plans", []), theirs.get("Plans", []), strict=True):
        assert_agrees(own, other)


def test_explain_in_json(standalone: Any) -> None:
    with postgres_session() as postgres, standalone.connect() as baton:
        for session in (postgres, baton):
            session.execute(SCHEMA)
        for query in QUERIES:
            [([ours],)], [([theirs],)] = (
                session.execute(f"EXPLAIN (ANALYZE, FORMAT JSON) {query}").fetchall()
                for session in (baton, postgres))
            assert_agrees(ours["Plan"], theirs["Plan"])
            assert ours["Execution Time"] >= 0
