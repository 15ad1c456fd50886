"""What is done to one partition does not get in the way of another's users."""

from expected import bug, known_issue
from psycopg.errors import LockNotAvailable
from waiting import outcome, send

TABLE = """CREATE TABLE p (k int, n int) PARTITION BY LIST (k);
    CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1);"""
SIBLING = "CREATE TABLE p2 PARTITION OF p FOR VALUES IN (2);"


@known_issue("`LOCK TABLE` of one partition conflicts with that of its sibling")
def test_siblings_are_locked_apart(standalone):
    standalone.psql(TABLE + SIBLING)
    with standalone.connect() as first, standalone.connect() as second:
        first.execute("BEGIN; LOCK TABLE p1")
        with bug(LockNotAvailable):
            second.execute("BEGIN; LOCK TABLE p2 NOWAIT")


@known_issue("Sessions that lock sibling partitions in SHARE mode, and then each truncate their "
             "own, deadlock")
def test_siblings_are_truncated_apart(standalone):
    standalone.psql(TABLE + SIBLING)
    with standalone.connect() as first, standalone.connect() as second:
        first.execute("BEGIN; LOCK TABLE p1 IN SHARE MODE")
        second.execute("BEGIN; LOCK TABLE p2 IN SHARE MODE")
        send(first, "TRUNCATE p1; COMMIT")
        send(second, "TRUNCATE p2; COMMIT")
        outcomes = {outcome(first), outcome(second)}
    assert outcomes <= {None, "40P01"}
    with bug():
        assert outcomes == {None}
