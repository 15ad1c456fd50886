"""Physical backups, archived log, and recovery to a point in time."""

import contextlib
import fcntl
import os
import random
import re
import shutil
import subprocess
import time
from datetime import datetime, timezone

import psycopg
import pytest
from etcd_faults import Etcd
from harness import LocalCluster, wait_until
from payers import Payers

ACCOUNTS = 5_000
IN_OWN_MOUNTS = ["unshare", "--map-root-user", "--mount"]
MARKS = "SELECT n FROM marks ORDER BY n"


def filler(rows):
    """Each row takes 960 bytes of log and of pages, since they do not compress."""
    noise = " || ".join(f"sha512((n * 15 + {part})::text::bytea)" for part in range(15))
    return f"CREATE TABLE filler AS SELECT {noise} AS noise FROM generate_series(1, {rows}) n"


class Vault:
    """A folder of backups and log, and the commands on it."""

    def __init__(self, baton, folder):
        self.baton = baton
        self.folder = folder

    def attempt(self, verb, *arguments):
        return self.baton("backup", verb, "--folder", self.folder, *arguments)

    def run(self, verb, *arguments):
        done = self.attempt(verb, *arguments)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def refusal(self, verb, *arguments):
        done = self.attempt(verb, *arguments)
        assert done.returncode == 1, done.stdout
        return done.stderr

    def pieces(self):
        return sorted((self.folder / "log").glob("?" * 16 + "-" + "?" * 16))

    @contextlib.contextmanager
    def without_backups(self):
        """As if another were being taken, and took long."""
        with (self.folder / "lock").open("a") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            yield

    def receive_from(self, cluster, more=""):
        """Starts the cluster again, with every node set to archive here."""
        cluster.stop()
        for file in cluster.folder.glob("node*.toml"):
            kept = [line for line in file.read_text().splitlines(keepends=True)
                    if not (more and line.startswith(more.split()[0]))]
            file.write_text(f"archive_dir = '{self.folder}'\n{more}\n" + "".join(kept))
        cluster.start()
        wait_until((self.folder / "log" / "head").exists, "archiving has begun")

    def wait_for(self, cluster):
        (position,), = cluster.rows("SELECT pg_current_wal_lsn() - '0/0'")
        wait_until(lambda: any(int(piece.name[17:], 16) >= position for piece in self.pieces()),
                   "the log is archived")


@pytest.fixture
def vault(baton, tmp_path):
    return Vault(baton, tmp_path / "vault")


@pytest.fixture
def restore(vault, build, tmp_path):
    """Starts a new cluster from the vault."""
    clusters = []

    def start(*target, replicas=0):
        folder = tmp_path / f"restored{len(clusters)}"
        vault.run("restore", "--data-dir", folder / "node0", "--memory=64MB", *target)
        clusters.append(LocalCluster(build / "baton", folder, replicas, ["--memory=128MB"]))
        clusters[-1].start()
        return clusters[-1]

    yield start
    for cluster in clusters:
        cluster.stop()
        assert not cluster.bug_reports()
        shutil.rmtree(cluster.folder)


def mark(cluster, *numbers):
    """Returns the last one's position."""
    with cluster.connect() as session:
        for number in numbers:
            session.execute(f"INSERT INTO marks VALUES ({number})")
        return session.execute("SHOW baton.commit_lsn").fetchone()[0]


@pytest.fixture
def archived(standalone, vault):
    """A backup has mark 1, and the archive has marks 2 to 4, in a piece each."""
    vault.receive_from(standalone)
    standalone.psql("CREATE TABLE marks (n int)")
    mark(standalone, 1)
    standalone.positions = re.findall(r"\w+/\w+", vault.run("take", "--dir", standalone.folder))
    for number in (2, 3, 4):
        standalone.positions.append(mark(standalone, number))
        vault.wait_for(standalone)
    return standalone


@pytest.mark.sanitize
def test_the_drill(cluster, vault, restore):
    cluster.load_night(ACCOUNTS)
    vault.receive_from(cluster)
    with Payers(cluster, ACCOUNTS) as payers:
        payers.wait_for(100)
        assert "node0" not in vault.run("take", "--dir", cluster.folder), "it spares the primary"
        for _ in range(2):
            payers.wait_for(200)
            cluster.kill(dead := cluster.primary())
            payers.wait_for(200)
            cluster.start_node(dead)
            cluster.wait_until_all_serve()
        with cluster.connect() as session:
            session.execute("BEGIN; LOCK TABLE accounts, transfers")
            acknowledged = set(payers.acknowledged)
            then = session.execute("SELECT memo FROM transfers ORDER BY id").fetchall()
            moment, = session.execute("SELECT clock_timestamp()::text").fetchone()
            session.execute("DELETE FROM transfers; COMMIT")
        cluster.kill(cluster.primary())
        payers.wait_for(200)
    (token,), = cluster.rows("SELECT pg_export_snapshot()")
    (later,), = cluster.rows("SELECT pg_current_wal_lsn()::text")
    vault.wait_for(cluster)
    assert "the log is sound" in vault.run("verify")

    restored = restore("--time", moment, replicas=2)
    for node in range(3):
        assert restored.rows("SELECT memo FROM transfers ORDER BY id", node) == then
    assert {f"test {number}" for number in acknowledged} <= {memo for memo, in then}
    restored.check_night()
    assert restored.rows("SELECT slot_name FROM pg_replication_slots") == []
    with restored.connect((restored.primary() + 1) % 3) as session:
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="given up"):
            session.execute(f"WAIT FOR LSN '{later}'")
        with pytest.raises(psycopg.errors.InvalidParameterValue, match="another cluster"):
            session.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; "
                            f"SET TRANSACTION SNAPSHOT '{token}'")
    assert "another cluster" in vault.refusal("take", "--dir", restored.folder)


def test_a_backup_of_a_new_node_is_dated_when_it_was_taken(standalone, vault, tmp_path):
    before = datetime.now(timezone.utc)
    for said in (vault.run("take", "--dir", standalone.folder), vault.run("verify")):
        date = datetime.fromisoformat(re.search(r"as of ([^,\n]+)", said)[1])
        assert before <= date <= datetime.now(timezone.utc)
    assert "it has no commit" in vault.run("restore", "--data-dir", tmp_path / "new")


def test_a_restore_ends_exactly_where_it_is_told(archived, vault, restore, tmp_path):
    for count, position in enumerate(archived.positions[:3], 1):
        assert restore("--position", position).rows(MARKS) == [(n + 1,) for n in range(count)]
    assert restore().rows(MARKS) == [(1,), (2,), (3,), (4,)]
    for target, why in [(["--position=1/0"], "has no log after"),
                        (["--position=0/1000"], "no backup from before"),
                        (["--time=2001-01-01 00:00:00+00"], "no backup from before"),
                        (["--time=2999-01-01 00:00:00+00"], "no commit after that time"),
                        (["--time=2999-01-01 00:00:00"], "with its zone")]:
        assert why in vault.refusal("restore", "--data-dir", tmp_path / "refused", *target)
    archived.stop()
    assert "not empty" in vault.refusal("restore", "--data-dir", archived.folder / "node0")


def test_any_missing_or_damaged_file_is_a_refusal(archived, vault, tmp_path):
    archived.stop()
    vault.run("prune", "--keep=1")
    files = [file for file in sorted(vault.folder.glob("*/**/*"))
             if file.is_file() and file.stat().st_size > 0]
    kinds = [file.relative_to(vault.folder).parts[0] for file in files]
    assert kinds.count("backups") == 1 and kinds.count("parts") >= 1 and kinds.count("log") >= 4
    for file in [*files, vault.folder / "log"]:
        file.rename(aside := tmp_path / "aside")
        for _ in range(1 + aside.is_file()):
            vault.refusal("verify")
            vault.refusal("restore", "--data-dir", tmp_path / "new")
            if aside.is_file():
                data = aside.read_bytes()
                file.write_bytes(data[:-20] + bytes([data[-20] ^ 1]) + data[-19:])
        aside.replace(file)
    vault.run("verify")


def test_pruning_keeps_what_the_newest_backups_need(archived, vault, restore):
    vault.run("take", "--dir", archived.folder)
    mark(archived, 5)
    vault.wait_for(archived)
    newest = sorted(vault.folder.glob("backups/*/manifest"))[-1]
    newest.rename(newest.with_name("aside"))
    assert "missing" in vault.refusal("prune", "--keep=1")
    newest.with_name("aside").rename(newest)
    assert "removed 1 of 2" in vault.run("prune", "--keep=1")
    assert len(vault.pieces()) == 1
    assert restore().rows(MARKS) == [(n,) for n in range(1, 6)]


def test_only_its_own_leftovers_are_cleared_away(standalone, vault):
    theirs = [vault.folder / "parts" / "notes", vault.folder / "backups" / "notes.new"]
    ours = [vault.folder / "parts" / ("a" * 16), vault.folder / "backups" / ("a" * 16 + ".new")]
    for folder in theirs + ours:
        folder.mkdir(parents=True)
    vault.run("take", "--dir", standalone.folder)
    assert [folder for folder in theirs + ours if folder.exists()] == theirs


def test_a_stalled_archive_is_broken_until_the_next_backup(standalone, vault, restore, tmp_path):
    vault.receive_from(standalone, "slot_retention = '32MB'")
    standalone.psql("CREATE TABLE marks (n int)")
    vault.run("take", "--dir", standalone.folder)
    standalone.stop()
    (vault.folder / "log" / "head.new").mkdir()  # Its next head cannot be written.
    standalone.start()
    standalone.psql(filler(50000))
    assert standalone.status()[0]["archive_backlog_bytes"] > 32 << 20
    standalone.psql("CHECKPOINT")
    assert standalone.status()[0]["archive_broken"]
    with vault.without_backups():
        (vault.folder / "log" / "head.new").rmdir()
        wait_until(lambda: standalone.rows("SELECT wal_status FROM pg_replication_slots")
                   == [("reserved",)], "it has a new slot")
        mark(standalone, 1)
        vault.wait_for(standalone)
        assert "the archive is broken" in standalone.status()[0]["detail"]
        assert "lacks the log" in vault.refusal("verify")
        assert "lacks the log" in vault.refusal("restore", "--data-dir", tmp_path / "new")

    vault.run("take", "--dir", standalone.folder)
    wait_until(lambda: not standalone.status()[0]["archive_broken"], "it is whole again")
    mark(standalone, 2)
    vault.wait_for(standalone)
    vault.run("prune", "--keep=1")
    assert restore().rows(MARKS) == [(1,), (2,)]


def recover_from_the_third(cluster, baton):
    """It is down, and the other two lose their disks. Returns once archiving goes on."""
    cluster.kill(0, 1)
    for node in range(3):
        if node != 2:
            shutil.rmtree(cluster.folder / f"node{node}")
        cluster.start_node(node)
    wait_until(lambda: "recover" in cluster.status()[2]["detail"], "the cluster is shut")
    assert baton("recover", "--dir", cluster.folder, "--trust", "node2").returncode == 0
    cluster.wait_until_all_serve()
    wait_until(lambda: cluster.rows("SELECT wal_status FROM pg_replication_slots")
               == [("reserved",)], "it has a new slot")


def test_log_from_after_a_recovery_is_never_joined_to_log_that_it_gave_up(cluster, vault, restore,
                                                                          baton):
    vault.receive_from(cluster)
    cluster.psql("CREATE TABLE marks (n int)")
    cluster.wait_for_replicas()
    vault.run("take", "--dir", cluster.folder, "--node=node2")
    cluster.kill(2)
    lost = mark(cluster, 1, 2)
    vault.wait_for(cluster)
    with vault.without_backups():
        recover_from_the_third(cluster, baton)
        mark(cluster, 11, 12, 13)
        vault.wait_for(cluster)
        assert any(node["archive_broken"] for node in cluster.status())
        assert "lacks the log" in vault.refusal("verify")
    vault.run("take", "--dir", cluster.folder)
    mark(cluster, 14)
    vault.wait_for(cluster)
    assert restore().rows(MARKS) == [(11,), (12,), (13,), (14,)]
    assert restore("--position", lost).rows(MARKS) == [(1,), (2,)]


def test_archiving_goes_on_when_a_recovery_puts_archived_log_in_doubt(cluster, vault, restore,
                                                                      baton):
    """A node notes what is saved only once a second. Its older note stands in for that race."""
    vault.receive_from(cluster)
    cluster.psql("CREATE TABLE marks (n int); CREATE TABLE filler (pad text)")
    cluster.wait_for_replicas()
    control = cluster.folder / "node2" / "log" / "control"
    older_note = control.read_bytes()
    (position,), = cluster.rows("SELECT pg_current_wal_lsn()::text")
    cluster.psql("INSERT INTO filler SELECT md5(n::text) FROM generate_series(1, 60000) n")
    wait_until(lambda: cluster.rows(f"SELECT restart_lsn > '{position}' FROM pg_replication_slots",
                                    2) == [(True,)], "the slot has moved")
    cluster.kill(0, 1, 2)
    control.write_bytes(older_note)
    for node in (0, 1):
        shutil.rmtree(cluster.folder / f"node{node}")
    Etcd(cluster).lose_data()
    for node in range(3):
        cluster.start_node(node)
    recover = ("recover", "--config", cluster.folder / "node2.toml", "--trust")
    wait_until(lambda: any(baton(*recover, names).returncode == 0
                           for names in ("node0,node1,node2", "node2")), "it is recovered")
    cluster.wait_until_all_serve()
    wait_until(lambda: cluster.rows("SELECT wal_status FROM pg_replication_slots")
               == [("reserved",)], "it has a new slot")
    vault.run("take", "--dir", cluster.folder)
    mark(cluster, 1)
    vault.wait_for(cluster)
    assert restore().rows(MARKS) == [(1,)]


def test_a_second_restore_repeats_no_sequence_value_of_the_first(standalone, vault, restore):
    draw = "SELECT nextval('wide'), nextval('narrow'), nextval('down')"
    standalone.psql("CREATE SEQUENCE wide; CREATE SEQUENCE narrow AS int; "
                    "CREATE SEQUENCE down INCREMENT -1")
    vault.run("take", "--dir", standalone.folder)
    first, = restore().rows(draw)
    second, = restore().rows(draw)
    assert first[0] < second[0] and first[1] < second[1] and first[2] > second[2]


def test_types_can_be_made_after_many_restores(standalone, vault, restore):
    cluster = standalone
    for _ in range(5):
        vault.run("take", "--dir", cluster.folder)
        cluster.stop()
        cluster = restore()
        shutil.rmtree(vault.folder)
    cluster.psql("CREATE TYPE mood AS ENUM ('glad')")
    assert cluster.rows("SELECT 'glad'::mood::text") == [("glad",)]


def test_a_restored_folder_cannot_join_the_old_cluster(cluster, vault, baton):
    vault.run("take", "--dir", cluster.folder)
    cluster.kill(2)
    shutil.rmtree(cluster.folder / "node2")
    vault.run("restore", "--data-dir", cluster.folder / "node2")
    assert "new cluster" in baton("serve", "--config", cluster.folder / "node2.toml").stderr


def test_backups_archivers_and_restores_can_be_killed_anywhere(cluster, vault, restore, baton,
                                                               build, tmp_path):
    chance = random.Random(1)

    def cut_short(*arguments):
        """Kills it later each time, until it gets to its end."""
        for attempt in range(100):
            with subprocess.Popen([build / "baton", "backup", *arguments, "-f", vault.folder],
                                  stdout=subprocess.DEVNULL) as process:
                time.sleep(0.01 * 1.6 ** attempt * chance.uniform(0.8, 1.2))
                process.kill()
            if process.returncode == 0:
                return
            assert process.returncode == -9
            yield

    cluster.load_night(ACCOUNTS)
    vault.receive_from(cluster)
    with Payers(cluster, ACCOUNTS) as payers:
        vault.run("take", "--dir", cluster.folder)
        for _ in cut_short("take", "--dir", cluster.folder):
            vault.run("verify")
        for node in range(3):
            time.sleep(chance.uniform(0, 1))
            cluster.kill(node)
            cluster.start_node(node)
            cluster.wait_until_all_serve()
            payers.wait_for(100)
    vault.wait_for(cluster)
    vault.run("verify")

    data = tmp_path / "restored0" / "node0"
    settings = tmp_path / "unfinished.toml"
    settings.touch(0o600)
    settings.write_text((cluster.folder / "node0.toml").read_text()
                        .replace("data_dir = 'node0'", f"data_dir = '{data}'")
                        .replace("'etcd-keys", f"'{cluster.folder}/etcd-keys")
                        .replace(f"port = {cluster.port}\n", f"port = {cluster.port + 5}\n"))
    for _ in cut_short("restore", "--data-dir", data, "--memory=64MB"):
        if (data / "restored").exists():
            break
        if data.exists() and any(data.iterdir()):
            assert "unfinished restore" in baton("serve", "--config", settings).stderr
    shutil.rmtree(data)
    everything = "SELECT * FROM transfers ORDER BY id"
    assert restore().rows(everything) == cluster.rows(everything)


def marks_up_to(last):
    return [(number,) for number in range(1, last + 1)]


def cannot_archive(node):
    status = node.status()[0]
    return status["archive_broken"] and "cannot archive" in status["detail"]


def move_the_slot(node, vault):
    """Writes enough for the archiver to let log go, and waits until it has."""
    (position,), = node.rows("SELECT pg_current_wal_lsn()::text")
    node.psql(f"{filler(3000)}; DROP TABLE filler")
    if vault:
        wait_until(lambda: node.rows(f"SELECT restart_lsn > '{position}' FROM pg_replication_slots")
                   == [(True,)], "the slot has moved")


@pytest.mark.parametrize("left_behind", ["nothing", "an old copy"])
def test_log_is_kept_while_the_archives_mount_is_away(archived, vault, restore, tmp_path,
                                                      left_behind):
    shutil.copytree(vault.folder, tmp_path / "copy", ignore=shutil.ignore_patterns("*.new"))
    move_the_slot(archived, vault)
    archived.stop()
    vault.folder.rename(tmp_path / "mount")
    if left_behind != "nothing":
        (tmp_path / "copy").rename(vault.folder)
    before = vault.pieces()
    archived.start()
    move_the_slot(archived, None)
    mark(archived, 5)
    wait_until(lambda: cannot_archive(archived) or vault.pieces() != before, "it has tried")
    assert vault.pieces() == before
    assert archived.status()[0]["archive_backlog_bytes"] > 2 << 20

    shutil.rmtree(vault.folder, ignore_errors=True)
    (tmp_path / "mount").rename(vault.folder)
    vault.wait_for(archived)
    wait_until(lambda: not archived.status()[0]["archive_broken"], "the alarm is over")
    assert restore().rows(MARKS) == marks_up_to(5)


def test_dropping_the_slot_starts_an_archive_in_a_new_folder(archived, vault, restore):
    archived.stop()
    shutil.rmtree(vault.folder)
    archived.start()
    wait_until(lambda: cannot_archive(archived), "it misses its archive")
    archived.psql("SELECT pg_drop_replication_slot('baton_archive')")
    wait_until((vault.folder / "log" / "head").exists, "archiving has begun")
    vault.run("take", "--dir", archived.folder)
    mark(archived, 5)
    vault.wait_for(archived)
    assert restore().rows(MARKS) == marks_up_to(5)


@pytest.mark.parametrize("outgrown", [False, True])
def test_a_node_that_was_put_back_adds_nothing_to_its_old_history(archived, vault, restore,
                                                                  tmp_path, outgrown):
    data = archived.folder / "node0"
    archived.stop()
    shutil.copytree(data, tmp_path / "image")
    archived.start()
    mark(archived, *range(5, 100))
    vault.run("take", "--dir", archived.folder)
    vault.wait_for(archived)
    archived.stop()
    shutil.rmtree(data)
    (tmp_path / "image").rename(data)
    before = vault.pieces()

    vault.folder.rename(tmp_path / "aside")  # So that it first looks once its log is as wanted.
    archived.start()
    mark(archived, -1)
    if outgrown:
        move_the_slot(archived, None)
    archived.stop()
    shutil.rmtree(vault.folder, ignore_errors=True)
    (tmp_path / "aside").rename(vault.folder)
    archived.start()
    if not outgrown:
        assert "does not have" in vault.refusal("take", "--dir", archived.folder)
    wait_until(lambda: cannot_archive(archived) or vault.pieces() != before, "it has tried")
    assert vault.pieces() == before
    assert restore().rows(MARKS) == marks_up_to(99)


def test_a_restored_node_that_keeps_the_old_folder_raises_the_alarm(archived, vault):
    archived.stop()
    shutil.rmtree(archived.folder / "node0")
    vault.run("restore", "--data-dir", archived.folder / "node0", "--memory=64MB")
    archived.start()
    wait_until(lambda: "cannot archive" in archived.status()[0]["detail"], "it has tried")
    assert archived.status()[0]["archive_broken"]


@pytest.mark.parametrize("fate", ["damaged", "missing", "old"])
def test_the_head_is_made_again_from_the_pieces(archived, vault, restore, fate):
    head = vault.folder / "log" / "head"
    old = head.read_bytes()
    move_the_slot(archived, vault)
    archived.stop()
    head.unlink()
    if fate != "missing":
        head.write_bytes(old if fate == "old" else old[:-1] + bytes([old[-1] ^ 1]))
    assert restore("--position", archived.positions[1]).rows(MARKS) == marks_up_to(2)
    archived.start()
    mark(archived, 5)
    vault.wait_for(archived)
    assert not archived.status()[0]["archive_broken"]
    assert restore().rows(MARKS) == marks_up_to(5)


def test_an_archiver_that_cannot_write_gives_the_work_up(archived, vault):
    archived.stop()
    (vault.folder / "log" / "head.new").unlink(missing_ok=True)
    (vault.folder / "log" / "head.new").mkdir()
    archived.start()
    wait_until(lambda: "cannot archive" in archived.status()[0]["detail"], "it has tried")
    wait_until(lambda: archived.rows("SELECT active FROM pg_replication_slots") == [(False,)],
               "another could claim the slot")


@pytest.mark.parametrize("file", ["backups/*/manifest", "parts/*"])
def test_an_older_backup_stands_in_for_a_damaged_one(archived, vault, restore, file):
    (moment,), = archived.rows("SELECT clock_timestamp()::text")
    mark(archived, 5)
    older = set(vault.folder.glob(file))
    vault.run("take", "--dir", archived.folder)
    mark(archived, 6)
    vault.wait_for(archived)
    lost, = set(vault.folder.glob(file)) - older
    shutil.rmtree(lost) if lost.is_dir() else lost.write_text("spoilt")
    assert restore("--time", moment).rows(MARKS) == marks_up_to(4)
    assert restore().rows(MARKS) == marks_up_to(6)


WRONG_CLOCK = """
#include <dlfcn.h>
#include <time.h>
#include <unistd.h>
extern "C" int clock_gettime(clockid_t which, timespec* time) noexcept {
  static auto real = reinterpret_cast<decltype(&clock_gettime)>(dlsym(RTLD_NEXT, "clock_gettime"));
  const int status = real(which, time);
  time->tv_sec += which == CLOCK_REALTIME ? SECONDS : which == CLOCK_BOOTTIME ? WAITED : 0;
  return status;
}"""


def wrong_clock(folder, seconds_ahead, seconds_waited=0):
    """The second moves the time since the machine's start, and so stands in for waiting."""
    library = folder / "clock.so"
    subprocess.run(["c++", "-shared", "-fPIC", f"-DSECONDS={seconds_ahead}", "-xc++", "-", "-o",
                    library, f"-DWAITED={seconds_waited}"],
                   input=WRONG_CLOCK, text=True, check=True)
    return library


def restart_with_clock(node, seconds_ahead, seconds_waited=0):
    library = wrong_clock(node.folder, seconds_ahead, seconds_waited)
    node.stop()
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        node.start()


@pytest.mark.parametrize("hours", [8, -8])
def test_a_time_is_found_though_the_clock_was_once_wrong(archived, vault, restore, hours):
    (early,), = archived.rows("SELECT clock_timestamp()::text")
    mark(archived, 5)
    restart_with_clock(archived, hours * 3600)
    mark(archived, 6)
    vault.run("take", "--dir", archived.folder)
    archived.stop()
    archived.start()
    mark(archived, 7)
    (late,), = archived.rows("SELECT clock_timestamp()::text")
    mark(archived, 8)
    vault.wait_for(archived)
    assert restore("--time", early).rows(MARKS) == marks_up_to(4)
    assert restore("--time", late).rows(MARKS) == marks_up_to(7)


def test_a_quiet_spell_is_not_taken_for_a_jump_of_the_clock(archived, vault, tmp_path):
    restart_with_clock(archived, 3000, 3000)
    (before,), = archived.rows("SELECT clock_timestamp()::text")
    mark(archived, 5)
    restart_with_clock(archived, -1000, 3000)
    mark(archived, 6)
    for seconds in (1000, 2000, 3001):
        restart_with_clock(archived, seconds, 4000 + seconds)
        mark(archived, 7)
    vault.wait_for(archived)
    assert "names no one point" in vault.refusal("restore", "--data-dir", tmp_path / "new",
                                                 "--time", before)


@pytest.mark.parametrize("commits_before_the_step", [True, False])
def test_a_step_back_over_a_quiet_spell_makes_two_moments(archived, vault, tmp_path,
                                                          commits_before_the_step):
    if commits_before_the_step:
        restart_with_clock(archived, 3600, 3600)
        mark(archived, 5)
    restart_with_clock(archived, 0, 3600)
    mark(archived, 6)
    restart_with_clock(archived, 1800, 5400)
    mark(archived, 7)
    (twice,), = archived.rows("SELECT clock_timestamp()::text")
    mark(archived, 8)
    vault.wait_for(archived)
    assert "names no one point" in vault.refusal("restore", "--data-dir", tmp_path / "new",
                                                 "--time", twice)


def test_a_replica_that_gets_no_log_is_copied_only_by_name(start_cluster, vault):
    cluster = start_cluster(replicas=3)
    spare, = cluster.with_role("replica")
    cluster.kill(*set(range(4)) - {spare})
    assert "no primary is serving" in vault.refusal("take", "--dir", cluster.folder)
    named = vault.attempt("take", "--dir", cluster.folder, f"--node=node{spare}")
    assert named.returncode == 0 and "may lack commits" in named.stderr


@pytest.mark.parametrize("option", [["--time", ""], ["--position", ""], ["--time=", "-f=x"]])
def test_an_empty_target_is_a_mistake(vault, tmp_path, option):
    assert vault.attempt("restore", "--data-dir", tmp_path / "new", *option).returncode == 2


@pytest.mark.skipif(subprocess.run([*IN_OWN_MOUNTS, "true"], capture_output=True).returncode != 0,
                    reason="needs a mount namespace")
def test_a_restore_that_fills_its_disk_fails_without_a_crash(archived, vault, build, tmp_path):
    archived.psql(filler(80000))
    vault.wait_for(archived)
    bare = tmp_path / "bare"
    vault.run("restore", "--data-dir", bare, "--position", archived.positions[0])
    room = sum(file.stat().st_size for file in bare.glob("**/*")) + (40 << 20)
    (disk := tmp_path / "disk").mkdir()
    failed = subprocess.run(
        [*IN_OWN_MOUNTS, "sh", "-c",
         f'mount -t tmpfs -o size={room} none "$0" && exec "$@"', disk, build / "baton", "backup",
         "restore", "-f", vault.folder, "--data-dir", disk / "new", "--memory=64MB"],
        capture_output=True, text=True)
    assert failed.returncode == 1 and "No space" in failed.stderr and "fatal" not in failed.stderr


def test_an_archive_that_hangs_holds_up_no_change_of_primary(cluster, vault):
    vault.receive_from(cluster)
    head = vault.folder / "log" / "head"

    def hangs():
        """Opening a pipe that nobody writes to waits for ever."""
        if not head.is_fifo():  # A write that was under way has replaced it.
            os.mkfifo(vault.folder / "pipe")
            (vault.folder / "pipe").replace(head)
        return all("cannot archive" in node["detail"] for node in cluster.status())

    wait_until(hangs, "every archiver has given up")
    for _ in range(2):
        wait_until(lambda: any(map(cluster.switch_over, cluster.with_role("sync"))),
                   "another node is the primary")
        cluster.wait_until_all_serve()
    cluster.psql("CREATE TABLE marks (n int)")
