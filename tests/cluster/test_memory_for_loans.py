"""With page servers too, every node stays within a tenth and 64 MB of its `memory`."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

from overfilled import NOISE
from test_memory import peak_resident_mb

MEGABYTES = 64
ROWS = 100000
SESSIONS = 100


def test_many_scans_at_once(start_cluster):
    cluster = start_cluster(memory=f"{MEGABYTES}MB", options=["--page-servers=1"])
    cluster.psql(f"""
        CREATE TABLE noise AS SELECT n, {NOISE} AS words FROM generate_series(0, 999) n;
        CREATE TABLE t (id int PRIMARY KEY, words text);""" + "".join(
        f"INSERT INTO t SELECT n + {first}, words FROM noise;" for first in range(0, ROWS, 1000)))
    cluster.wait_for_replicas()

    def scan(session, first):
        session.execute(f"""BEGIN; DECLARE c CURSOR FOR
                            SELECT * FROM t WHERE id >= {first} ORDER BY id; MOVE 2000 IN c""")
        assert session.execute("FETCH c").fetchone()[0] == first + 2000

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(SESSIONS) as pool:
        sessions = [stack.enter_context(cluster.connect(1)) for _ in range(SESSIONS)]
        list(pool.map(scan, sessions, range(0, ROWS, 900)))
    for node in cluster.status():
        assert peak_resident_mb(node["pid"]) <= MEGABYTES * 1.1 + 64, node["name"]
