"""Clusters that come from one archive keep out of each other's numbers."""

import contextlib
import fcntl
import shutil
from concurrent.futures import ThreadPoolExecutor

import psutil
import psycopg
import psycopg2
import pytest
import test_backup
from consumer import Consumer, parse_position
from harness import wait_until
from test_backup import recover_from_the_third, restart_with_clock

restore, vault = test_backup.restore, test_backup.vault

HOUR = 3600
DRAW = "SELECT nextval('wide'), nextval('narrow'), -nextval('down')"
SEQUENCES = "CREATE SEQUENCE wide; CREATE SEQUENCE narrow AS int; CREATE SEQUENCE down INCREMENT -1"


def position(node):
    return node.rows("SELECT pg_current_wal_lsn()::text")[0][0]


def assert_past(later, earlier):
    assert all(one > other + 10_000 for one, other in zip(later.rows(DRAW)[0], earlier))


def back_up(node, vault, hours):
    """Leaves the node's clock that far ahead, and returns the backup's position."""
    restart_with_clock(node, hours * HOUR)
    node.psql("CREATE TABLE later (); DROP TABLE later")
    return vault.run("take", "--dir", node.folder).split()[4].rstrip(",")


def try_a_restore(node, vault, *target):
    """By the node's clock."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(node.folder / "clock.so"))
        vault.run("restore", "--data-dir", node.folder / "trial", "--memory=64MB", *target)
    shutil.rmtree(node.folder / "trial")


def hours_skipped(restored):
    return restored.rows(DRAW)[0][0] / 1_000_000 / HOUR


def test_each_restore_starts_past_the_earlier_ones_whatever_its_point(standalone, vault, restore):
    points = []
    for hours, change in [(-2, SEQUENCES), (-1, "CREATE TABLE later ()"),
                          (0, "SELECT setval('wide', 1e9::bigint); DROP TABLE later")]:
        restart_with_clock(standalone, hours * HOUR)
        standalone.psql(change)
        points.append(vault.run("take", "--dir", standalone.folder).split()[4].rstrip(","))
    first, = restore("--position", points[0]).rows(DRAW)
    second = restore("--position", points[2])
    assert_past(second, first)
    assert_past(restore("--position", points[1]), second.rows(DRAW)[0])


@pytest.mark.parametrize("notes", ["kept", "lost"])
def test_a_restore_passes_the_old_cluster_and_whichever_restores_it_has_notes_of(standalone, vault,
                                                                                 restore, notes):
    restart_with_clock(standalone, -24 * HOUR)
    standalone.psql(SEQUENCES)
    vault.run("take", "--dir", standalone.folder)
    first, = restore().rows(DRAW)
    if notes == "lost":
        shutil.rmtree(vault.folder / "forks")
    back_up(standalone, vault, 0)
    lost = standalone.rows(f"{DRAW} FROM generate_series(1, 20000)")[-1]
    second = restore()
    assert_past(second, lost)
    if notes == "kept":
        assert_past(second, first)


def test_a_restore_starts_past_a_recovery_that_kept_less(cluster, vault, restore, baton):
    vault.receive_from(cluster)
    cluster.psql(SEQUENCES)
    cluster.wait_for_replicas()
    vault.run("take", "--dir", cluster.folder, "--node=node2")
    cluster.kill(2)
    cluster.psql("CREATE TABLE later ()")
    given_up = position(cluster)
    vault.wait_for(cluster)
    recover_from_the_third(cluster, baton)
    (recovered, _, _), = cluster.rows(DRAW)
    vault.wait_for(cluster)
    restored = restore("--position", given_up)
    assert restored.rows(DRAW)[0][0] > recovered + 59_000_000, "a minute's worth at least"
    assert parse_position(position(restored)) >> 40 > parse_position(position(cluster)) >> 40


def test_a_restore_passes_the_ids_of_one_that_was_made_by_a_fast_clock(standalone, vault, restore):
    back_up(standalone, vault, 24)
    try_a_restore(standalone, vault)
    (passing,), = restore().rows("SELECT txid_current()")
    shutil.rmtree(vault.folder / "forks")
    (by_calendar,), = restore().rows("SELECT txid_current()")
    assert 23 < (passing - by_calendar) / (1000 << 21) / HOUR < 25


def test_a_restore_passes_the_ids_of_a_recovery_that_were_ahead_of_the_calendar(cluster, vault,
                                                                                restore, baton):
    vault.receive_from(cluster)
    point = vault.run("take", "--dir", cluster.folder).split()[4].rstrip(",")
    cluster.wait_for_replicas()
    (by_calendar,), = restore().rows("SELECT txid_current()")
    cluster.psql(f"SELECT baton_skip_transaction_ids('{by_calendar + (1 << 50)}')")
    cluster.kill(2)
    recover_from_the_third(cluster, baton)
    recovered = cluster.rows("SELECT txid_current()")
    wait_until(lambda: len(list(vault.folder.glob("forks/*"))) == 2, "the recovery has its note")
    assert restore("--position", point).rows("SELECT txid_current()") > recovered


def test_a_trial_that_the_cluster_has_long_outlived_costs_no_values(standalone, vault, restore):
    standalone.psql(SEQUENCES)
    back_up(standalone, vault, -48)
    try_a_restore(standalone, vault)
    back_up(standalone, vault, 0)
    assert hours_skipped(restore()) < 24


@pytest.mark.parametrize("shown_by", ["a backup", "the log"])
def test_a_restore_to_a_point_before_an_outlived_trial_pays_nothing_for_it(standalone, vault,
                                                                           restore, shown_by):
    standalone.psql(SEQUENCES)
    vault.receive_from(standalone)
    long_ago = back_up(standalone, vault, -240)
    yesterday = back_up(standalone, vault, -24)
    try_a_restore(standalone, vault, "--position", long_ago)
    if shown_by == "a backup":
        back_up(standalone, vault, 0)
    else:
        restart_with_clock(standalone, 0)
        standalone.psql("CREATE TABLE later ()")
        vault.wait_for(standalone)
    assert hours_skipped(restore("--position", yesterday)) < 48


def test_frequent_trials_do_not_add_up(standalone, vault, restore):
    standalone.psql(SEQUENCES)
    for hours in range(-50, 0, 10):
        back_up(standalone, vault, hours)
        try_a_restore(standalone, vault)
    back_up(standalone, vault, 0)
    assert hours_skipped(restore()) < 25


def test_a_restore_passes_one_that_the_cluster_has_only_just_outlived(standalone, vault, restore):
    standalone.psql(SEQUENCES)
    long_ago = back_up(standalone, vault, -240)
    back_up(standalone, vault, -6)
    try_a_restore(standalone, vault, "--position", long_ago)
    back_up(standalone, vault, 0)
    assert hours_skipped(restore()) > 239


def test_a_restore_takes_no_epoch_that_another_has(standalone, vault, restore):
    vault.run("take", "--dir", standalone.folder)
    epoch = parse_position(position(restore())) >> 40
    assert [int(note.name, 16) for note in vault.folder.glob("forks/*")] == [epoch]
    for taken in range(5000):
        (vault.folder / "forks" / f"{taken:016x}").touch()
    assert parse_position(position(restore())) >> 40 == 5000


def test_no_stream_starts_at_a_position_of_another_restore(standalone, vault, restore):
    """It would skip every commit, if that is the higher one."""
    standalone.psql("CREATE PUBLICATION p FOR ALL TABLES")
    vault.run("take", "--dir", standalone.folder)
    pair = [restore(), restore()]
    for node, other in (pair, pair[::-1]):
        node.psql("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
        with Consumer(node.cluster(), node.address()) as consumer:
            with pytest.raises(psycopg2.Error, match="not in this cluster's log"):
                consumer.start("s", "p", parse_position(position(other)))


def test_no_slot_moves_to_a_position_of_another_restore(standalone, vault, restore):
    vault.run("take", "--dir", standalone.folder)
    pair = [restore(), restore()]
    for node, other in (pair, pair[::-1]):
        node.psql("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
        with pytest.raises(psycopg.Error, match="not in this cluster's log"):
            node.rows(f"SELECT pg_replication_slot_advance('s', '{position(other)}')")
        node.rows("SELECT pg_replication_slot_advance('s', 'FFFFFFFF/FFFFFFFF')")


def test_a_folder_that_takes_no_note_is_restored_with_a_warning(standalone, vault, tmp_path):
    vault.run("take", "--dir", standalone.folder)
    (vault.folder / "forks").touch()
    done = vault.attempt("restore", "--data-dir", tmp_path / "new", "--memory=64MB")
    assert done.returncode == 0 and "a later restore will not know" in done.stderr


def is_open_in_a_child(path):
    for child in psutil.Process().children():
        with contextlib.suppress(psutil.Error):
            if str(path) in (file.path for file in child.open_files()):
                return True
    return False


def test_a_restore_waits_for_the_note_of_one_that_is_finishing(standalone, vault, restore):
    standalone.psql(SEQUENCES)
    vault.run("take", "--dir", standalone.folder)
    first, = restore().rows(DRAW)
    notes = (vault.folder / "forks").rename(vault.folder.with_name("unwritten"))
    path = vault.folder / "forks.lock"
    with ThreadPoolExecutor() as pool, path.open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        second = pool.submit(restore)
        wait_until(lambda: second.done() or is_open_in_a_child(path), "it has come that far")
        assert not second.done()
        notes.rename(vault.folder / "forks")
    assert_past(second.result(), first)
