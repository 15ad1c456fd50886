"""What journal/bugs/scan-chased-rows-in-mid-range.md leaves open."""

from expected import bug, known_issue

MISSES = "SELECT value FROM baton_counters WHERE name = 'page_misses'"


@known_issue("A scan reads the rows that were added to its range since its snapshot, so hundreds "
             "of scans of a busy queue can each take over 40 s on a replica that is short of CPU")
def test_a_scan_costs_what_its_own_rows_do(start_cluster):
    node = start_cluster(replicas=0, memory="32MB")
    node.psql("""CREATE TABLE q (tenant int, id int, pad text, PRIMARY KEY (tenant, id));
                 INSERT INTO q VALUES (1, 0, ''), (2, 0, '')""")
    with node.connect() as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        node.psql("""INSERT INTO q SELECT 1, g, (SELECT string_agg(md5(g || '.' || part), '')
                     FROM generate_series(1, 12) part) FROM generate_series(1, 200000) g""")
        node.psql("CHECKPOINT")
        [(before,)] = node.rows(MISSES)
        assert reader.execute("TABLE q").fetchall() == [(1, 0, ""), (2, 0, "")]
        [(after,)] = node.rows(MISSES)
    with bug():
        assert after - before < 500
