"""Writes are refused in time for reads, rollbacks and drops to go on, and to give room back."""

import contextlib
import select
import time

import psutil
import psycopg
import pytest
from harness import paused, wait_until
from log_devices import each_device
from small_disks import RUN_THRICE, filled, log_folder, move_to_small_disk, needs_own_mounts

pytestmark = [needs_own_mounts, each_device]

WAIT_SECONDS = 120  # What these tests look for would never end.
REWRITE = "UPDATE book SET words = reverse(words)"
# A kilobyte that does not compress, as hexadecimal digits would.
NOISE = "(SELECT string_agg(chr(33 + (random() * 93)::int), '') FROM generate_series(n, n + 959))"
TABLES = f"""CREATE TABLE book (id serial PRIMARY KEY, reads int, words text);
    CREATE TABLE draft (words text);
    CREATE TABLE noise (id int PRIMARY KEY, words text);
    INSERT INTO noise SELECT n, {NOISE} FROM generate_series(0, 99) AS n"""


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
    return (f"INSERT INTO {table} (words) SELECT (SELECT words FROM noise WHERE id = n % 100) "
            f"FROM generate_series(1, {rows}) AS n")


@contextlib.contextmanager
def filled_at_once(cluster, folder, leave):
    """The node does not see it coming, and so has stored nothing in time."""
    with contextlib.ExitStack() as stack:
        with paused(cluster.restarted[-1].pid):
            stack.enter_context(filled(folder, leave))
        yield


def has_few_spares(folder):
    return all(len(list(log.glob("0*"))) <= 4 for log in (log_folder(folder), folder / "mirror"))


def load_until_refused(session, table):
    """Gives the number of rows that were acknowledged."""
    rows = 0
    while (loaded := outcome(session, load(table, 5000))) == "done":
        rows += 5000
    assert loaded == "53100"
    return rows


def drop_for_room(session, table):
    assert outcome(session, f"SELECT sum(length(words)) FROM {table}") == "done"
    assert outcome(session, f"DROP TABLE {table}") == "done"
    wait_until(lambda: outcome(session, load("draft", 1)) == "done", "room has come back")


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
            session.execute(TABLES)
            return cluster, session, folders
        yield start


@each_device(but=["log"])
def test_dropping_the_table_that_filled_the_disk_gives_room(on_small_disks):
    _, session, _ = on_small_disks([0], 320, replicas=0, memory="384MB")
    for _ in range(3):  # How much is dirty at the end varies, so one round could be lucky.
        session.execute("CREATE TABLE glut (words text)")
        load_until_refused(session, "glut")
        drop_for_room(session, "glut")


@each_device(but=["log"])
def test_a_drop_gives_room_while_dirty_pages_have_none(on_small_disks):
    cluster, session, (folder,) = on_small_disks([0], 704, replicas=0, memory="384MB")
    session.execute("CREATE TABLE glut (words text)")
    session.execute(load("glut", 250_000))
    session.execute("CHECKPOINT")
    session.execute(load("book", 60_000))
    with filled_at_once(cluster, folder, leave=24 << 20):
        more = load_until_refused(session, "book")  # It may find some room, in its spare log.
        drop_for_room(session, "glut")
        assert session.execute("SELECT count(*) FROM book").fetchone() == (60_000 + more,)


@each_device(but=["log"])
def test_a_drop_gives_room_on_a_disk_with_none_at_all(on_small_disks):
    _, session, (folder,) = on_small_disks([0], 448, replicas=0)
    session.execute("CREATE TABLE glut (words text)")
    session.execute(load("glut", 160_000))
    session.execute("CHECKPOINT")
    wait_until(lambda: has_few_spares(folder), "it has no log to give up")
    whole_reserve = (folder / "reserve").stat().st_size
    with filled(folder, leave=0) as top_up:
        def has_drawn_on_reserve():
            session.execute("COMMENT ON TABLE glut IS 'The log notes its end in a new file'")
            top_up()
            return (folder / "reserve").stat().st_size < whole_reserve

        wait_until(has_drawn_on_reserve, "a write has needed room")
        top_up()
        drop_for_room(session, "glut")


def test_spare_segments_give_way(on_small_disks):
    _, session, (folder,) = on_small_disks([0], 2048, replicas=0)
    session.execute(load("book", 150_000))
    session.execute("CHECKPOINT")
    assert not has_few_spares(folder)
    with filled(folder, leave=200 << 20):
        wait_until(lambda: has_few_spares(folder), "they are gone")
        session.execute(load("book", 60_000))
    assert session.execute("SELECT count(*) FROM book").fetchone() == (210_000,)


def test_recovery_gets_back_the_room_that_its_pages_had(start_cluster):
    cluster = start_cluster(replicas=2, memory="32MB")  # A voter has no log to give up instead.
    folder = move_to_small_disk(cluster, 2, RUN_THRICE, megabytes=1024)
    process = psutil.Process(int((cluster.folder / "node2.pid").read_text()))

    def count():
        with contextlib.suppress(psycopg.OperationalError):
            return cluster.rows("SELECT count(*), count(reads) FROM book", 2)

    with contextlib.closing(cluster.connect(0)) as session, contextlib.ExitStack() as stack:
        stack.callback(cluster.restarted[-1].kill)
        session.execute(TABLES)
        session.execute(load("book", 60_000))
        cluster.wait_for_replicas()
        process.suspend()
        with filled(folder, leave=4 << 20):
            process.kill()
            assert wait_until(count, "it has recovered") == [(60_000, 0)]


@each_device(but=["log"])
def test_a_checkpoint_without_room_obeys_its_timeout(on_small_disks):
    cluster, session, (folder,) = on_small_disks([0], 256, replicas=0)
    session.execute(load("book", 5000))
    with filled_at_once(cluster, folder, leave=0):
        wait_until(lambda: "its disk is full" in cluster.status()[0]["detail"], "it says so")
        session.execute("SET statement_timeout = '200ms'")
        assert outcome(session, "CHECKPOINT") == "57014"
    session.execute("RESET statement_timeout")
    assert outcome(session, "CHECKPOINT") == "done"


@pytest.mark.parametrize("leave", [0, 32 << 20], ids=["wholly", "nearly"])
def test_a_rollback_ends_on_a_disk_that_refuses_writes(on_small_disks, leave):
    _, session, (folder,) = on_small_disks([0], 448, replicas=0, memory="32MB")
    session.execute(load("book", 150_000))
    session.execute("CHECKPOINT")
    session.execute("BEGIN; UPDATE book SET reads = 1")
    with filled(folder, leave):
        assert outcome(session, "ROLLBACK") == "done"
        assert session.execute("SELECT count(*), count(reads) FROM book").fetchone() == (150_000, 0)
        if leave:  # Otherwise the rows stay locked until there is room.
            assert outcome(session, "BEGIN; LOCK book; COMMIT") == "done"
    wait_until(lambda: outcome(session, "UPDATE book SET reads = 2 WHERE id = 1") == "done",
               "the first row is free")


def test_room_is_kept_for_a_rollback_whose_log_must_stay(on_small_disks):
    cluster, session, _ = on_small_disks([0], 400, replicas=0, memory="32MB")
    session.execute(load("book", 5000))
    before = session.execute("SELECT sum(hashtext(words)) FROM book").fetchone()
    session.execute("SELECT pg_create_logical_replication_slot('idle', 'pgoutput')")
    session.execute("BEGIN")
    while (updated := outcome(session, REWRITE)) == "done":
        pass
    assert updated == "53100"
    assert outcome(session, "ROLLBACK") == "done"
    assert outcome(session, "BEGIN; LOCK book; COMMIT") == "done"
    assert session.execute("SELECT sum(hashtext(words)) FROM book").fetchone() == before
    assert "waiting for room" not in (cluster.folder / "node0.log").read_text()


def test_a_replica_with_no_room_answers_a_scan(on_small_disks):
    cluster, session, (folder,) = on_small_disks([2], 320, replicas=2, memory="32MB")
    session.execute(load("book", 30_000))
    cluster.wait_for_replicas()
    with contextlib.closing(cluster.connect(2)) as reader:
        reader.execute("CHECKPOINT")
        with filled(folder, leave=0):
            session.execute(load("draft", 30_000))
            for _ in range(20):  # Replay may take a while to fill the cache with changed pages.
                time.sleep(0.1)
                assert outcome(reader, "SELECT sum(length(words)) FROM book") == "done"
        cluster.wait_for_replicas()
        assert reader.execute("SELECT count(*) FROM draft").fetchone() == (30_000,)


def test_writes_are_refused_while_every_page_server_is_full(on_small_disks):
    servers = [3, 4]
    cluster, session, folders = on_small_disks(
        servers, 256, memory="32MB", options=["--page-servers=2", "--page-copies=2"])
    with filled(folders[0], leave=32 << 20), filled(folders[1], leave=32 << 20):
        wait_until(lambda: all("full" in cluster.status()[node]["detail"] for node in servers),
                   "they say that they are full")
        wait_until(lambda: outcome(session, load("draft", 1)) == "53100", "writes are refused")
    wait_until(lambda: outcome(session, load("draft", 1)) == "done", "writes are taken")


@pytest.mark.parametrize("nodes, options", [
    ([3, 4], {"options": ["--page-servers=2", "--page-copies=2"]}), ([1], {"replicas": 1}),
], ids=["page_servers", "voter"])
@each_device(but=["log"])
def test_a_load_is_refused_before_it_takes_the_last_room_of_others(on_small_disks, nodes, options):
    _, session, _ = on_small_disks(nodes, 448, memory="128MB", **options)
    session.execute("CREATE TABLE glut (words text)")
    load_until_refused(session, "glut")
    drop_for_room(session, "glut")


@each_device(but=["log"])
def test_a_forgotten_snapshot_is_ended_before_it_fills_a_smaller_voter(on_small_disks):
    cluster, session, _ = on_small_disks([1], 768, replicas=1, memory="32MB")
    session.execute(load("book", 10_000))
    with (contextlib.closing(cluster.connect(0)) as forgotten,
          contextlib.closing(cluster.connect(1)) as voter):
        forgotten.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM book")
        while (read := outcome(forgotten, "SELECT FROM noise WHERE id = 1")) == "done":
            for where, sql in [(session, REWRITE), (session, "CHECKPOINT"), (voter, "CHECKPOINT")]:
                assert outcome(where, sql) == "done"
        assert read == "40001"
