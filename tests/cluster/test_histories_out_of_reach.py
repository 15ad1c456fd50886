"""Two histories share an epoch, and the log where they parted is gone when they meet."""

import shutil
import struct
import subprocess
from pathlib import Path

import pytest
import test_backup
from etcd_faults import Etcd, says
from harness import paused, wait_until
from log_devices import set_log_dir
from test_backup import filler
from test_definitions_across_releases import change_program
from test_restored_memory import HEADER_BYTES, LOG_START, frame

restore, vault = test_backup.restore, test_backup.vault
FIRST_SEGMENT = f"log/{0:016x}"
SEGMENT_BYTES = 16 << 20


def forge(source, target):
    """Gives one data folder all the log of another, with 'first history' for 'other history'."""
    files = sorted((source / "log").glob("0" * 8 + "?" * 8))
    log = bytearray(b"".join(file.read_bytes()[HEADER_BYTES:].ljust(SEGMENT_BYTES, b"\0")
                             for file in files))
    end = LOG_START
    while True:
        header, = struct.unpack_from("<I", log, end)
        payload = bytes(log[end + 8:end + 8 + header % 2**24])
        if not log.startswith(frame(header, payload, end), end):
            break
        payload = payload.replace(b"other history", b"first history")
        log[end:end + 8 + len(payload)] = frame(header, payload, end) + payload
        end += 8 + len(payload)
    assert b"first history" in log
    for file, start in zip(files, range(0, end, SEGMENT_BYTES)):
        records = log[start:min(end, start + SEGMENT_BYTES)].ljust(SEGMENT_BYTES, b"\0")
        (target / "log" / file.name).write_bytes(file.read_bytes()[:HEADER_BYTES] + records)


def recycle_first_segment(cluster, *nodes):
    def is_gone():
        cluster.psql(f"{filler(20_000)}; DROP TABLE filler")
        for node in nodes:
            cluster.psql("CHECKPOINT", node)
        return not any((cluster.folder / f"node{node}" / FIRST_SEGMENT).exists() for node in nodes)

    wait_until(is_gone, "the first segment is recycled")


def copies_in(vault):
    """Of the backups that remain after a prune."""
    vault.run("prune", "--keep=1")
    return len(list(vault.folder.glob("parts/*")))


def test_a_backup_builds_on_the_last_though_that_log_is_gone(standalone, vault, restore):
    standalone.psql("CREATE TABLE marks AS SELECT 'first' AS note; CHECKPOINT")
    vault.run("take", "--dir", standalone.folder)
    recycle_first_segment(standalone, 0)
    standalone.stop()
    standalone.start()
    vault.run("take", "--dir", standalone.folder, "--incremental")
    assert copies_in(vault) == 2
    assert restore().rows("TABLE marks") == [("first",)]


def test_a_backup_never_builds_on_another_history(standalone, vault, restore, tmp_path):
    node, image = standalone.folder / "node0", tmp_path / "image"
    standalone.psql("CREATE TABLE marks (note text); CHECKPOINT")
    with paused(standalone.status()[0]["pid"]):
        shutil.copytree(node, image)
    standalone.psql("INSERT INTO marks VALUES ('other history'); COMMIT; CHECKPOINT")
    vault.run("take", "--dir", standalone.folder)
    standalone.stop()
    forge(node, image)
    shutil.rmtree(node)
    image.rename(node)
    standalone.start()
    assert standalone.rows("TABLE marks") == [("first history",)]
    recycle_first_segment(standalone, 0)
    vault.run("take", "--dir", standalone.folder, "--incremental")
    assert restore().rows("TABLE marks") == [("first history",)]
    assert copies_in(vault) == 1


def leave_behind(cluster, work=""):
    """Stops node3, runs the work, and gives that node another history of it."""
    cluster.psql("CREATE TABLE marks (note text)")
    cluster.wait_until_all_serve()
    cluster.wait_for_replicas()
    cluster.kill(3)
    if work:
        cluster.psql(work)
        forge(cluster.folder / f"node{cluster.primary()}", cluster.folder / "node3")
    return cluster.folder / "node3"


def return_too_late(cluster):
    Etcd(cluster).control(["del"], "members/node3")  # So that no log is kept for it.
    recycle_first_segment(cluster, cluster.primary())
    second = cluster.folder / f"node{cluster.primary()}/log/{SEGMENT_BYTES:016x}"
    while second.exists():
        recycle_first_segment(cluster, cluster.primary())
    cluster.start_node(3)


def has(folder, pattern, text):
    return any(text in file.read_bytes() for file in folder.glob(pattern))


OTHER_COMMIT = "INSERT INTO marks VALUES ('other history'); COMMIT"


@pytest.mark.long
def test_a_far_behind_replica_with_another_history_keeps_its_data(start_cluster):
    cluster = start_cluster(replicas=3)
    folder = leave_behind(cluster, f"{OTHER_COMMIT}; {filler(20_000)}; DROP TABLE filler")
    return_too_late(cluster)
    log = cluster.folder / "node3.log"
    wait_until(lambda: "keeps them" in log.read_text() or cluster.status()[3]["serving"],
               "it has called the primary")
    assert has(folder, FIRST_SEGMENT, b"first history")
    says(cluster, 3, "detail", "saved commits that the primary lacks")


@pytest.mark.long
def test_log_after_the_last_known_checksum_is_kept(start_cluster):
    cluster = start_cluster(replicas=3)
    folder = leave_behind(cluster, OTHER_COMMIT)
    return_too_late(cluster)
    cluster.wait_until_all_serve()
    assert cluster.rows("TABLE marks", 3) == [("other history",)]
    assert has(folder, "uncompared-*/*", b"first history")
    assert not list(folder.glob("given-up-*"))


@pytest.mark.long
def test_a_bad_block_in_that_log_does_not_stop_the_copy(start_cluster, tmp_path, monkeypatch):
    library, home = tmp_path / "disk.so", tmp_path / "logs"
    subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("unreadable_block.c"),
                    "-o", library], check=True)
    cluster = start_cluster(replicas=3)
    cluster.kill(3)
    home.mkdir(mode=0o700)
    set_log_dir(cluster, 3, home)
    cluster.start_node(3)
    folder = leave_behind(cluster, OTHER_COMMIT)
    monkeypatch.setenv("BAD_FILE", str((folder / FIRST_SEGMENT).resolve()))
    monkeypatch.setenv("LD_PRELOAD", str(library))
    return_too_late(cluster)
    cluster.wait_until_all_serve()
    assert cluster.rows("TABLE marks", 3) == [("other history",)]
    assert has(folder, "uncompared-*/*", b"first history")
    assert "zeros for the block at 8388608" in (cluster.folder / "node3.log").read_text()


@pytest.mark.parametrize("work", ["", OTHER_COMMIT], ids=["same", "other"])
def test_a_folder_that_does_not_open_is_compared_too(start_cluster, work):
    cluster = start_cluster(replicas=3)
    cluster.psql("CHECKPOINT", 3)
    folder = leave_behind(cluster, work)
    (folder / "checkpoint").write_bytes(b"damage" * 2000)
    cluster.start_node(3)
    log = cluster.folder / "node3.log"
    wait_until(lambda: "keeps them" in log.read_text() or cluster.status()[3]["serving"],
               "it has called the primary")
    assert "does not open" in log.read_text()
    assert has(folder, FIRST_SEGMENT, b"first history") == bool(work)
    assert not list(folder.glob("uncompared-*"))


def outrun(cluster, node):
    """Has every voter recycle all the log that a stopped replica has."""
    last = max(file.name for file in (cluster.folder / f"node{node}/log").glob("0" * 8 + "?" * 8))
    Etcd(cluster).control(["del"], f"members/node{node}")
    while any(min((cluster.folder / f"node{voter}/log").glob("0" * 8 + "?" * 8)).name <= last
              for voter in range(3)):
        recycle_first_segment(cluster, 0, 1, 2)


@pytest.mark.long
def test_a_replica_that_left_just_after_its_copy_is_proved_by_a_later_primary(start_cluster):
    cluster = start_cluster(replicas=3)
    cluster.kill(3)
    shutil.rmtree(cluster.folder / "node3")
    Etcd(cluster).control(["del"], "members/node3")
    recycle_first_segment(cluster, 0, 1, 2)
    end = cluster.status()[0]["saved"]
    for voter in range(3):  # So that the copy needs only the newest segment.
        wait_until(lambda: cluster.status()[voter]["published"] >= end, "it has replayed")
        cluster.psql("CHECKPOINT", voter)
    cluster.start_node(3)
    folder = leave_behind(cluster)
    cluster.psql("CREATE TABLE later ()")
    cluster.kill(0, 1, 2)  # Now none of them knows where it left.
    for voter in range(3):
        cluster.start_node(voter)
    wait_until(lambda: all(node["serving"] for node in cluster.status()[:3]), "the voters serve")
    outrun(cluster, 3)
    cluster.start_node(3)
    cluster.wait_until_all_serve()
    assert cluster.rows("TABLE marks", 3) == []
    assert not list(folder.glob("given-up-*")), "that takes twice the room"


@pytest.mark.long
def test_a_replica_that_fell_behind_a_release_without_marks_keeps_its_data(start_cluster, build):
    cluster = start_cluster(replicas=3, program="baton-0.5.0")
    recycle_first_segment(cluster, 0, 1, 2, 3)
    folder = leave_behind(cluster)
    outrun(cluster, 3)
    change_program(cluster, build / "baton")
    cluster.wait_until_all_serve()
    assert cluster.rows("TABLE marks", 3) == []
    assert list(folder.glob("given-up-*"))
