"""Writers take the rows of large rollbacks, with their index entries and long values."""

import contextlib
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg

ROWS = 6000
NOTE = "(SELECT string_agg(md5({} || n), '') FROM generate_series(1, {}) n)"
SCRIBBLE = f"""UPDATE t SET tag = -tag - 1, code = -code, note = 'x' || note WHERE id % 7 <> 0;
               DELETE FROM t WHERE id % 7 = 0;
               INSERT INTO t SELECT n, n, 0, 'new' FROM generate_series({ROWS + 1}, {2 * ROWS}) n"""


def write_rows(cluster, first, stop):
    """Has every fourth row to itself. Returns the tag that it last gave to each that it wrote."""
    chance, tags = random.Random(first), {}
    with cluster.connect() as session:
        while not stop.is_set():
            row, tag = chance.randrange(first, 2 * ROWS, 4), chance.randrange(1, 1000)
            with contextlib.suppress(psycopg.errors.DeadlockDetected):
                session.execute(f"""INSERT INTO t VALUES ({row}, {row}, {tag}, 'added')
                    ON CONFLICT (id) DO UPDATE SET tag = excluded.tag, note = reverse(t.note),
                        code = t.code + {2 * ROWS}""")
                tags[row] = tag
    return tags


def test_nothing_of_a_rollback_stays_and_nothing_else_goes(start_cluster):
    cluster = start_cluster(memory="64MB")
    cluster.psql(f"""CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, tag int, note text);
        CREATE INDEX ON t (tag);
        INSERT INTO t SELECT id, id, 0, {NOTE.format("id::text", "1 + id % 10 / 9 * 200")}
        FROM generate_series(1, {ROWS}) id""")
    stop = threading.Event()
    with ThreadPoolExecutor() as threads, cluster.connect() as job:
        writers = [threads.submit(write_rows, cluster, first, stop) for first in range(1, 5)]
        try:
            for ending in ["ROLLBACK", "ROLLBACK TO s; COMMIT"] * 5:
                job.execute("BEGIN; SAVEPOINT s")
                with contextlib.suppress(psycopg.errors.DeadlockDetected):
                    job.execute(SCRIBBLE + " ON CONFLICT DO NOTHING")
                job.execute(ending)
        finally:
            stop.set()
    tags = dict.fromkeys(range(1, ROWS + 1), 0)
    for writer in writers:
        tags |= writer.result()
    cluster.wait_for_replicas()
    for node in range(3):
        assert dict(cluster.rows("SELECT id, tag FROM t", node)) == tags
        assert not cluster.rows("SELECT FROM t WHERE code < 0 OR note ~ 'x|new'", node)
        assert cluster.rows("SELECT baton_check('t')", node) == [([],)]
