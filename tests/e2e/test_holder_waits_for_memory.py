"""A lock's holder does not queue for memory behind those who want its lock."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until

SESSIONS = 200
WAITING = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND wait_event IS NOT NULL"


@pytest.mark.parametrize("hold, want", [
    ("UPDATE h SET v = 0", "UPDATE h SET v = v + 1"),
    ("SELECT FROM h FOR SHARE", "UPDATE h SET v = v + 1"),
    ("SELECT pg_advisory_lock(1); COMMIT", "PERFORM pg_advisory_xact_lock(1)"),
], ids=["written", "shared", "advisory"])
def test_the_holder_of_a_hot_lock_goes_on(standalone, hold, want):
    standalone.psql(f"""CREATE TABLE h (id int PRIMARY KEY, v int); INSERT INTO h VALUES (1, 0);
        CREATE FUNCTION deep(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            IF n = 0 THEN {want}; RETURN 0; END IF;
            PERFORM deep(n - 1) FROM h; RETURN 1; END $$""")
    others = [standalone.connect() for _ in range(SESSIONS)]
    with (ThreadPoolExecutor(SESSIONS) as pool, standalone.connect() as watcher,
          standalone.connect() as holder):
        holder.execute(f"BEGIN; {hold}; SET statement_timeout = '3s'")
        for other in others:
            pool.submit(other.execute, "BEGIN; SELECT deep(5); ROLLBACK")
        wait_until(lambda: watcher.execute(WAITING).fetchone()[0] >= SESSIONS, "they all wait")
        assert holder.execute("SELECT deep(5)").fetchall() == [(1,)]
