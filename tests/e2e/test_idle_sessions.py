"""An idle connection holds little memory, whatever it did before."""

import psutil
from psycopg import pq
from psycopg.conninfo import make_conninfo

SESSIONS = 500
WORK = b"""SELECT note, count(*) FROM t AS a JOIN t AS b USING (note) GROUP BY 1 ORDER BY 1;
           SELECT repeat(note, 20) FROM t WHERE id > 10"""


def test_an_idle_session_costs_under_100_kilobytes(standalone):
    standalone.psql("""CREATE TABLE t (id int PRIMARY KEY, note text);
                       INSERT INTO t SELECT n, 'note ' || n FROM generate_series(1, 2000) AS n""")
    env = standalone.env()
    conninfo = make_conninfo(standalone.address().conninfo, user=env["PGUSER"],
                             dbname=env["PGDATABASE"], password=env["PGPASSWORD"]).encode()
    node = psutil.Process(standalone.status()[0]["pid"])

    def used_session():
        session = pq.PGconn.connect(conninfo)
        assert session.exec_(WORK).ntuples == 1990
        session.prepare(b"get", b"SELECT * FROM t WHERE id = $1")
        assert session.exec_prepared(b"get", [b"7"]).ntuples == 1
        return session

    # The first few also warm up each worker's heap.
    sessions = [used_session() for _ in range(200)]
    before = node.memory_info().rss
    sessions += [used_session() for _ in range(SESSIONS)]
    each = (node.memory_info().rss - before) / SESSIONS
    print(f"{each:.0f} bytes for each idle session")
    assert each < 100_000
