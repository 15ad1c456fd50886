"""Nodes on small file systems of their own, which the tests fill up."""

import contextlib
import os
import signal

import psycopg
import pytest
from harness import wait_until
from log_devices import each_device
from payers import Payers
from small_disks import RUN_THRICE, filled, move_to_small_disk, needs_own_mounts

ACCOUNTS = 5_000

pytestmark = [needs_own_mounts, each_device]


def is_refused(session):
    try:
        session.execute("INSERT INTO marks VALUES (1)")
    except psycopg.errors.DiskFull:
        return True
    return False


@pytest.mark.parametrize("leave", [0, 32 << 20], ids=["wholly", "nearly"])
@each_device(always=["log"])
def test_a_full_primary_hands_over_and_comes_back_when_there_is_room(cluster, leave):
    cluster.load_night(ACCOUNTS)
    folder = move_to_small_disk(cluster, 1)
    wait_until(lambda: cluster.switch_over(1), "the emptied node has its vote back, and leads")
    cluster.wait_until_all_serve()
    with Payers(cluster, ACCOUNTS) as payers:
        payers.wait_for(100)
        with filled(folder, leave) as top_up:
            def says_it_is_full():
                top_up()  # Stepping down gives some room back.
                return "its disk is full" in cluster.status()[1]["detail"]

            wait_until(lambda: cluster.primary() != 1, "another node leads")
            wait_until(says_it_is_full, "it says that its disk is full")
            payers.wait_for(500)
    payers.check()
    assert cluster.restarted[-1].poll() is None


@pytest.mark.parametrize("replicas, node", [(0, 0), (2, 1)], ids=["standalone", "voter"])
def test_a_node_ends_cleanly_and_starts_again_on_a_wholly_full_disk(start_cluster, replicas, node):
    cluster = start_cluster(replicas=replicas)
    seen = move_to_small_disk(cluster, node, RUN_THRICE)
    folder = cluster.folder / f"node{node}"
    ended = folder.with_suffix(".ended")

    def count():
        with contextlib.suppress(psycopg.OperationalError):
            return cluster.rows("SELECT count(*) FROM marks", node) == [(1,)]

    def end(runs):
        os.kill(int(folder.with_suffix(".pid").read_text()), signal.SIGTERM)
        wait_until(lambda: ended.exists() and len(ended.read_text().split()) == runs, "it ends")

    cluster.psql("CREATE TABLE marks (n int); CREATE TABLE other (n int)")
    cluster.psql("INSERT INTO marks VALUES (1)")
    wait_until(count, "it has the row")
    with filled(seen, leave=0):
        with contextlib.suppress(psycopg.errors.DiskFull), cluster.connect(0) as session:
            session.execute("DROP TABLE other")
        if cluster.faulty_device == "data":  # Nothing else needs room there for minutes.
            with contextlib.suppress(psycopg.errors.QueryCanceled), cluster.connect(node) as own:
                own.execute("SET statement_timeout = '1s'")
                own.execute("CHECKPOINT")
        wait_until(lambda: "waiting for room" in folder.with_suffix(".log").read_text(),
                   "it misses the room")
        end(runs=1)
        wait_until(count, "it answers again")
    end(runs=2)
    wait_until(count, "it answers with room")
    end(runs=3)
    assert ended.read_text().split() == ["0", "0", "0"]


def test_with_nowhere_to_save_them_writes_are_refused_and_reads_go_on(start_cluster):
    cluster = start_cluster(replicas=1)
    cluster.psql("CREATE TABLE marks (n int); CREATE TABLE unwanted (n int)")
    folder = move_to_small_disk(cluster, 1)
    with cluster.connect(0) as session:
        with filled(folder, leave=32 << 20):
            wait_until(lambda: is_refused(session), "writes are refused")
            count = session.execute("SELECT count(*) FROM marks").fetchone()
            assert is_refused(session)
            assert session.execute("SELECT count(*) FROM marks").fetchone() == count
            session.execute("DROP TABLE unwanted")
        wait_until(lambda: not is_refused(session), "writes are taken")


@each_device(but=["data", "log"])
def test_a_schema_change_whose_log_the_voters_cannot_store_is_refused(start_cluster):
    cluster = start_cluster(replicas=1)
    cluster.psql("CREATE TABLE marks (n int); CREATE TABLE unwanted ()")
    folder = move_to_small_disk(cluster, 1)
    define = "CREATE OR REPLACE FUNCTION f() RETURNS text LANGUAGE sql AS $$ SELECT '{}' $$"
    cluster.psql("CREATE TABLE busy AS SELECT md5(n::text) FROM generate_series(1, 30000) n")
    with cluster.connect(0) as session, cluster.connect(0) as job:
        job.execute("BEGIN; DELETE FROM busy")  # Its rollback is no reason to refuse a drop.
        with filled(folder, leave=0):
            wait_until(lambda: is_refused(session), "writes are refused")
            with pytest.raises(psycopg.errors.DiskFull):
                for _ in range(2000):
                    session.execute(define.format(os.urandom(25_000).hex()))
            assert session.execute("SELECT length(f())").fetchone() == (50_000,)
            session.execute("DROP TABLE unwanted")
        wait_until(lambda: not is_refused(session), "writes are taken")
        session.execute(define.format("with room"))
