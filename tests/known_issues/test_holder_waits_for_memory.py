"""A row lock's holder does not queue for memory behind those who want its row."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
from expected import bug, known_issue
from harness import wait_until

SESSIONS = 200
WAITING = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND wait_event IS NOT NULL"


@known_issue("A small statement waits seconds for memory behind the sessions that want a row which "
             "its transaction has locked")
def test_the_holder_of_a_hot_row_goes_on(standalone):
    standalone.psql("""CREATE TABLE h (id int PRIMARY KEY, v int); INSERT INTO h VALUES (1, 0);
        CREATE FUNCTION deep(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            IF n = 0 THEN UPDATE h SET v = v + 1; RETURN 0; END IF;
            PERFORM deep(n - 1) FROM h; RETURN 1; END $$""")
    others = [standalone.connect() for _ in range(SESSIONS)]
    with (ThreadPoolExecutor(SESSIONS) as pool, standalone.connect() as watcher,
          standalone.connect() as holder):
        holder.execute("BEGIN; UPDATE h SET v = 0; SET statement_timeout = '3s'")
        for other in others:
            pool.submit(other.execute, "BEGIN; SELECT deep(5); ROLLBACK")
        wait_until(lambda: watcher.execute(WAITING).fetchone()[0] >= SESSIONS, "they all wait")
        with bug(psycopg.errors.QueryCanceled):
            holder.execute("SELECT deep(5)")
