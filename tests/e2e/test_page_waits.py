"""A write that waits for a page can be cancelled, and holds up no reader."""

from waiting import HangingDisk, outcome, send, until_waiting

INSERT = "INSERT INTO t SELECT g, repeat('x', 500) FROM generate_series(%d, %d) g"


def test_a_split_that_waits_for_the_disk_can_be_cancelled(start_cluster, tmp_path):
    disk = HangingDisk(start_cluster, tmp_path,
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
