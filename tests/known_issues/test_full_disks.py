"""What the manual promises on a full disk, and does not yet get.

A statement that these bugs stop never ends, so waiting longer for it would change no outcome.
"""

import contextlib
import select
import time

import psycopg
import pytest
from harness import wait_until
from small_disks import filled, move_to_small_disk, needs_own_mounts

pytestmark = needs_own_mounts

WAIT_SECONDS = 8
NOISE = " || ".join(["md5(random()::text)"] * 30)  # A kilobyte that does not compress.


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def outcome(session, sql, seconds=WAIT_SECONDS):
    """Gives "done", an error's code, or "stuck" if it has not ended."""
    connection, deadline, result = session.pgconn, time.monotonic() + seconds, "done"
    connection.send_query(sql.encode())
    while time.monotonic() < deadline:
        connection.flush()
        select.select([session], [], [], 0.05)
        connection.consume_input()
        while not connection.is_busy():
            if (reply := connection.get_result()) is None:
                return result
            result = (reply.error_field(psycopg.pq.DiagnosticField.SQLSTATE) or b"done").decode()
    return "stuck"


def load(table, rows):
    return f"INSERT INTO {table} (words) SELECT {NOISE} FROM generate_series(1, {rows})"


@pytest.fixture
def on_small_disks(start_cluster):
    """Gives the cluster, a session, and the moved nodes' folders. Those nodes may never stop."""
    with contextlib.ExitStack() as stack:
        def start(nodes, megabytes, **options):
            cluster = start_cluster(**options)
            folders = [move_to_small_disk(cluster, node, megabytes=megabytes) for node in nodes]
            for process in cluster.restarted:
                stack.callback(process.kill)
            session = stack.enter_context(contextlib.closing(cluster.connect(0)))
            session.execute("CREATE TABLE book (id serial PRIMARY KEY, reads int, words text);"
                            "CREATE TABLE draft (words text)")
            return cluster, session, folders
        yield start


@known("dirty pages take the room that is kept for dropping a table")
def test_dropping_the_table_that_filled_the_disk_gives_room(on_small_disks):
    _, session, _ = on_small_disks([0], 320, replicas=0, memory="384MB")
    for _ in range(4):  # How much is dirty at the end varies, so one round could be lucky.
        session.execute("CREATE TABLE glut (words text)")
        while (loaded := outcome(session, load("glut", 5000), 30)) == "done":
            pass
        assert loaded == "53100"
        assert outcome(session, "DROP TABLE glut") == "done"
        deadline = time.monotonic() + WAIT_SECONDS
        while outcome(session, load("draft", 1)) != "done":
            assert time.monotonic() < deadline, "no room has come back"
            time.sleep(0.1)


@known("undoing a small change to wide rows logs more than the room that is kept")
def test_a_rollback_ends_on_a_disk_that_refuses_writes(on_small_disks):
    _, session, (folder,) = on_small_disks([0], 640, replicas=0, memory="32MB")
    session.execute(load("book", 150_000))
    session.execute("CHECKPOINT")
    session.execute("BEGIN; UPDATE book SET reads = 1")
    with filled(folder, leave=32 << 20):
        assert outcome(session, "ROLLBACK") == "done"


@known("a scan waits for a frame that only a write to the disk could free")
def test_a_full_replica_answers_a_scan_or_obeys_its_timeout(on_small_disks):
    cluster, session, (folder,) = on_small_disks([2], 320, replicas=2, memory="32MB")
    session.execute(load("book", 30_000))
    cluster.wait_for_replicas()
    with contextlib.closing(cluster.connect(2)) as reader:
        reader.execute("CHECKPOINT")
        reader.execute("SET statement_timeout = '1s'")
        with filled(folder, leave=0):
            session.execute(load("draft", 30_000))
            for _ in range(100):  # Replay may take a while to fill the cache with changed pages.
                assert outcome(reader, "SELECT sum(length(words)) FROM book") in ("done", "57014")
                time.sleep(0.1)


@known("the primary does not ask whether page servers have room")
def test_writes_are_refused_while_every_page_server_is_full(on_small_disks):
    servers = [3, 4]
    cluster, session, folders = on_small_disks(
        servers, 256, memory="32MB", options=["--page-servers=2", "--page-copies=2"])
    with filled(folders[0], leave=32 << 20), filled(folders[1], leave=32 << 20):
        wait_until(lambda: all("full" in cluster.status()[node]["detail"] for node in servers),
                   "they say that they are full")
        for _ in range(20):
            time.sleep(0.1)
            if outcome(session, load("draft", 1)) == "53100":
                return
        raise AssertionError("every write was taken")


@known("the retention limit follows only the primary's disk")
def test_a_forgotten_snapshot_is_ended_before_it_fills_a_smaller_voter(on_small_disks):
    cluster, session, _ = on_small_disks([1], 768, replicas=1, memory="32MB")
    session.execute(load("book", 10_000))
    with (contextlib.closing(cluster.connect(0)) as forgotten,
          contextlib.closing(cluster.connect(1)) as voter):
        forgotten.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM book")
        for _ in range(100):
            for where, sql in [(session, f"UPDATE book SET words = {NOISE}"),
                               (session, "CHECKPOINT"), (voter, "CHECKPOINT")]:
                assert outcome(where, sql, 30) == "done"
