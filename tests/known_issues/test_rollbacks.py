"""A waiter gets its lock before a large rollback has done most of its work."""

from expected import bug, known_issue
from small_disks import needs_own_mounts
from waiting import outcome, send, until_waiting

POSITION = "SELECT pg_current_wal_lsn() - '0/0'"


def share_undone_before_the_waiter(node, work, rollback):
    """By the log that the rollback writes. The work must lock the row of table wanted."""
    node.psql("""CREATE TABLE wanted (n int); INSERT INTO wanted VALUES (0);
        CREATE TABLE big AS SELECT n FROM generate_series(1, 300000) n; CREATE TABLE marks ()""")
    with node.connect() as job, node.connect() as waiter, node.connect() as watcher:
        def position():
            watcher.execute("INSERT INTO marks DEFAULT VALUES")  # All before it is then saved.
            return watcher.execute(POSITION).fetchone()[0]

        job.execute(f"BEGIN; {work}")
        send(waiter, "UPDATE wanted SET n = 1")
        until_waiting(watcher)
        before = position()
        send(job, rollback)
        assert outcome(waiter) is None
        passed = position()
        assert outcome(job) is None
        watcher.execute("SELECT FROM big FOR UPDATE")  # Nothing is left to undo after this.
        return (passed - before) / (position() - before)


@needs_own_mounts
@known_issue("A schema change that is cancelled or rolled back keeps its table locks until all of "
             "its transaction is undone")
def test_a_schema_change_frees_its_table_first(roomy_node):
    share = share_undone_before_the_waiter(
        roomy_node, "UPDATE big SET n = -n; ALTER TABLE wanted ADD note text", "ROLLBACK")
    with bug():
        assert share < 0.5


@needs_own_mounts
@known_issue("A rollback to a savepoint keeps its locks from `FOR UPDATE` until all of it is "
             "undone")
def test_a_rollback_to_a_savepoint_frees_its_rows_first(roomy_node):
    share = share_undone_before_the_waiter(
        roomy_node, "SAVEPOINT s; SELECT FROM wanted FOR UPDATE; UPDATE big SET n = -n",
        "ROLLBACK TO s")
    with bug():
        assert share < 0.5
