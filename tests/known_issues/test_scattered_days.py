"""A range of time costs what its rows do, whatever the table's key."""

from expected import bug, known_issue

MISSES = "SELECT value FROM baton_counters WHERE name = 'page_misses'"
ROWS_IN_A_DAY = 1440


@known_issue("A table that is filled under a random key, and only then indexed by time, reads a "
             "page for each row of a day")
def test_a_day_takes_few_pages(start_cluster):
    node = start_cluster(replicas=0, memory="32MB")
    node.psql("""
        CREATE TABLE entries (id uuid PRIMARY KEY, created timestamp, amount int, memo text);
        INSERT INTO entries
            SELECT md5(g::text)::uuid, timestamp '2026-01-01' + g * interval '1 minute', 1,
                   (SELECT string_agg(md5(g || '.' || part), '') FROM generate_series(1, 12) part)
            FROM generate_series(1, 200000) g;
        CREATE INDEX ON entries (created)""")
    node.psql("CHECKPOINT")
    day = "SELECT sum(amount) FROM entries WHERE created >= '{0} 00:00' AND created <= '{0} 23:59'"
    node.rows(day.format("2026-02-01"))  # Its plan reads a sample of the table.
    [(before,)] = node.rows(MISSES)
    assert node.rows(day.format("2026-03-01")) == [(ROWS_IN_A_DAY,)]
    [(after,)] = node.rows(MISSES)
    with bug():
        assert after - before < ROWS_IN_A_DAY / 5
