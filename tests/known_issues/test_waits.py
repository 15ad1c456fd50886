"""A wait can be ended, and holds up nobody that it need not."""

import time

from expected import bug, known_issue
from psycopg.errors import LockNotAvailable, QueryCanceled
from waiting import HangingDisk, has_answer, outcome, send, slow_writers, until_waiting


def write_promptly(session, sql):
    session.execute("SET lock_timeout = '1s'")
    with bug(LockNotAvailable):
        session.execute(sql)


@known_issue("A write that waits for the map of free pages ignores cancels and timeouts")
def test_a_split_that_waits_for_the_disk_can_be_cancelled(start_cluster, tmp_path):
    insert = "INSERT INTO t SELECT g, repeat('x', 500) FROM generate_series(%d, %d) g"
    disk = HangingDisk(start_cluster, tmp_path,
                       "CREATE TABLE t (id int PRIMARY KEY, v text);" + insert % (1, 5000))
    with disk.node.connect() as writer, disk.node.connect() as watcher:
        watcher.execute("""UPDATE t SET v = repeat('y', 500) WHERE id = 4990;
                           SELECT * FROM t WHERE id > 4900; TABLE pg_stat_activity""")
        with disk.hung():
            send(writer, insert % (6000, 6100))
            until_waiting(watcher, "DataFileRead")
            writer.cancel()
            time.sleep(2)
            has_ended = has_answer(writer)
        outcome(writer)
    with bug():
        assert has_ended


@known_issue("A schema change that waits for a second table stops the writers of the first")
def test_a_new_foreign_key_that_waits_lets_writers_pass(standalone):
    standalone.psql("CREATE TABLE account (id int PRIMARY KEY); CREATE TABLE note (account int)")
    with (standalone.connect() as changer, standalone.connect() as slow,
          standalone.connect() as writer):
        slow.execute("BEGIN; INSERT INTO account VALUES (1)")
        send(changer, "ALTER TABLE note ADD FOREIGN KEY (account) REFERENCES account NOT VALID")
        until_waiting(writer)
        write_promptly(writer, "INSERT INTO note VALUES (NULL)")


@known_issue("A publication of several tables waits for as long as two of them have slow writers")
def test_a_publication_gets_its_turn_among_slow_writers(standalone):
    standalone.psql("CREATE TABLE a (n int); CREATE TABLE b (n int)")
    # They hold their tables between requests too, so a pause of the disk or client leaves no gap.
    writes = [f"ROLLBACK; BEGIN; INSERT INTO {table} VALUES (1)" for table in "ab"]
    with standalone.connect() as changer, slow_writers(standalone, *writes):
        changer.execute("SET statement_timeout = '8s'")
        with bug(QueryCanceled):
            changer.execute("CREATE PUBLICATION both_tables FOR TABLE a, b")


@known_issue("`ATTACH PARTITION` below the top level stops the table's writers while it checks")
def test_writers_go_on_while_a_lower_partition_is_checked(standalone):
    standalone.psql("""
        CREATE FUNCTION slowly(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
        BEGIN PERFORM pg_sleep(600); RETURN n; END $$;
        CREATE TABLE sale (region int, n int) PARTITION BY LIST (region);
        CREATE TABLE sale_1 PARTITION OF sale FOR VALUES IN (1) PARTITION BY RANGE (slowly(n));
        CREATE TABLE sale_2 PARTITION OF sale FOR VALUES IN (2);
        CREATE TABLE loaded AS SELECT 1 AS region, 1 AS n""")
    with standalone.connect() as changer, standalone.connect() as writer:
        send(changer, "ALTER TABLE sale_1 ATTACH PARTITION loaded FOR VALUES FROM (0) TO (9)")
        until_waiting(writer, "PgSleep")
        write_promptly(writer, "INSERT INTO sale VALUES (2, 1)")


@known_issue("Under an exclusion constraint, writers of ranges that do not overlap can deadlock")
def test_ranges_that_do_not_overlap_do_not_wait(standalone):
    standalone.psql("CREATE TABLE slot (during int4range, EXCLUDE USING gist (during WITH &&))")
    with standalone.connect() as first, standalone.connect() as second:
        first.execute("BEGIN; INSERT INTO slot VALUES ('[1,2)')")
        write_promptly(second, "INSERT INTO slot VALUES ('[1000,1001)')")
