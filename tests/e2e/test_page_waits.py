"""A write that waits for a page can be cancelled, and holds up no reader."""

from harness import RANDOM_TEXT
from log_devices import each_device
from waiting import HangingDisk, outcome, send, until_waiting

INSERT = "INSERT INTO t SELECT g, repeat('x', 500) FROM generate_series(%d, %d) g"


@each_device(but=["log"])
def test_a_split_that_waits_for_the_disk_can_be_cancelled(device, start_cluster, tmp_path):
    disk = HangingDisk(start_cluster, tmp_path, device,
                       "CREATE TABLE t (id int PRIMARY KEY, v text);" + INSERT % (1, 5000))
    with disk.node.connect() as writer, disk.node.connect() as watcher:
        watcher.execute("""UPDATE t SET v = repeat('y', 500) WHERE id = 4990;
                           SELECT * FROM t WHERE id > 4900; TABLE pg_stat_activity""")
        with disk.hung():
            send(writer, INSERT % (6000, 6100))
            until_waiting(watcher, "DataFileRead")
            send(watcher, "SELECT * FROM t WHERE id = 5000")
            assert outcome(watcher) is None
            writer.cancel()
            assert outcome(writer) == "57014"
        writer.execute(INSERT % (6000, 6100))
    assert disk.node.rows("SELECT count(*), baton_check('t') FROM t") == [(5101, [])]


@each_device(but=["log"])
def test_a_write_of_cached_rows_needs_no_other_page(device, start_cluster, tmp_path):
    """Neither its lane's evicted page of old versions, nor those that tell a table's size."""
    disk = HangingDisk(start_cluster, tmp_path, device, "".join(
        f"""CREATE TABLE {table} (id int PRIMARY KEY, note text);
            INSERT INTO {table} SELECT g, {RANDOM_TEXT} FROM generate_series(1, {rows}) g;"""
        for table, rows in [("hot", 6), ("unread", 1000), ("filler", 50_000)]))
    with disk.node.connect() as writer, disk.node.connect() as report:
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")  # Keeps the versions.
        writer.execute("""UPDATE hot SET note = '' WHERE id > 1; PREPARE look AS
                          SELECT FROM unread WHERE id % 2 = 0 LIMIT 0""")
        writer.execute("EXECUTE look; CHECKPOINT")
        writer.execute("""DO $$ BEGIN FOR n IN 0..30000 LOOP
                            PERFORM note FROM filler WHERE id = n * 5 % 50000;
                          END LOOP; END $$;
                          SELECT pg_sleep(1); -- Now the plan is due to look at the size.
                          TABLE hot""")
        with disk.hung():
            for statement in ("BEGIN; TABLE hot FOR UPDATE", "EXECUTE look",
                              "UPDATE hot SET note = '' WHERE id = 1"):
                send(writer, statement)
                assert outcome(writer) is None
