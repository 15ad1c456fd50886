"""Cursors that are being read take turns for memory, where idle ones are refused."""

from concurrent.futures import ThreadPoolExecutor

CLIENTS, REPORTS, ROWS = 40, 120, 50_000


def test_reports_through_cursors_take_turns(start_cluster):
    node = start_cluster(replicas=0, memory="256MB")
    node.psql(f"""CREATE TABLE t AS SELECT n, repeat(md5(n::text), 3) AS v
                  FROM generate_series(1, {ROWS}) n; ANALYZE t""")

    def report(_):
        with node.connect() as session:
            session.execute("""BEGIN; DECLARE c CURSOR
                               FOR SELECT a.n + length(b.v) FROM t a JOIN t b USING (v)""")
            return sum(iter(lambda: session.execute("FETCH 1000 c").rowcount, 0))

    with ThreadPoolExecutor(CLIENTS) as pool:
        assert list(pool.map(report, range(REPORTS))) == [ROWS] * REPORTS
