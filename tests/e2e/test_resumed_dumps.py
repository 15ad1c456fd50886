"""`baton dump --resume` redoes only what is missing, from the very same snapshot."""

import contextlib
import json
import random
import shutil
import threading
import types

import object_store
import psycopg
import publishers
import pytest
import test_dump_machines
import test_encryption
import test_object_storage
from driver.processes import free_ports
from harness import paused, wait_until
from relay import Relay
from test_dump_machines import DIGEST, output_of, parts_in, start_dump

source, key_file = test_dump_machines.source, test_encryption.key_file
vault, seaweedfs = test_object_storage.vault, object_store.seaweedfs
start_postgres = publishers.start_postgres

PART_BYTES = 540_000
KEPT = "SELECT name FROM baton_snapshots"
CHANGE = "UPDATE big SET filler = 'z'; DELETE FROM big WHERE n % 2 = 0; ALTER TABLE big ADD c int"


@pytest.fixture
def lone(standalone):
    standalone.psql("CREATE TABLE big (n int PRIMARY KEY, filler text); INSERT INTO big "
                    "SELECT n, repeat(md5(n::text), 4) FROM generate_series(1, 40000) n")
    return standalone


@contextlib.contextmanager
def held_dump(server, folder, *options, after_bytes=5 * PART_BYTES // 2):
    """Its one worker stays in the middle of a part, and it is killed at the end."""
    is_held, go_on = threading.Event(), threading.Event()
    with Relay(server.address(), after_bytes, lambda: is_held.set() or go_on.wait()) as relay:
        dump = start_dump(server, folder, "-j1", "-d", f"port={relay.port}", "--no-discover",
                          *options)
        try:
            wait_until(lambda: is_held.is_set() or dump.poll() is not None, "it is held")
            yield dump
        finally:
            dump.kill()
            dump.communicate()
            go_on.set()


def recorded(folder):
    return {record.name.partition(".done")[0] for record in folder.glob("resume-*/*.done*")
            if record.stat().st_size and record.suffix != ".new"}


def interrupt(server, folder, *options):
    with held_dump(server, folder, *options):
        wait_until(lambda: recorded(folder), "a part is finished")


def times_of(folder, names):
    return {name: (folder / name).stat().st_mtime_ns for name in names}


def restored(start_cluster, folder, *options):
    target = start_cluster(replicas=0)
    target.run(target.program, "restore", "-f", folder, *options)
    return target.rows(DIGEST)


@pytest.mark.parametrize("form", ["--format=csv", "--compress", "--key-file"])
def test_it_goes_on_after_all_nodes_restart(source, start_cluster, tmp_path, key_file, form):
    folder, key = tmp_path / "dump", [form, key_file] * (form == "--key-file")
    expected = source.rows(DIGEST)
    interrupt(source, folder, *(key or [form]))
    finished = times_of(folder, recorded(folder))
    source.psql(CHANGE)
    source.stop()
    source.start()
    assert "finish the one there with --resume" in output_of(start_dump(source, folder), status=1)
    output = output_of(start_dump(source, folder, "--resume", *key))
    assert f"has {len(finished)} of the" in output
    assert times_of(folder, finished) == finished
    assert [file.name for file in folder.iterdir() if not file.name[0].isdigit()] == [
        "manifest.json" + ".enc" * bool(key)]
    assert not source.rows(KEPT)
    assert restored(start_cluster, folder, *key) == expected


def test_any_number_of_interruptions_gives_the_same_dump(lone, start_cluster, tmp_path):
    folder, chance, expected = tmp_path / "dump", random.Random(1), lone.rows(DIGEST)
    for turn in range(100):
        with held_dump(lone, folder, "--resume",
                       after_bytes=chance.randrange(PART_BYTES // 2, 3 * PART_BYTES)):
            pass
        lone.psql(f"UPDATE big SET filler = 'z' WHERE n % 100 = {turn}")
        if (folder / "manifest.json").exists():
            break
    assert turn > 2
    assert "already has a finished dump" in output_of(start_dump(lone, folder, "--resume"))
    assert not lone.rows(KEPT)
    assert restored(start_cluster, folder) == expected


def test_a_part_whose_file_or_record_is_gone_starts_again(lone, start_cluster, tmp_path):
    folder = tmp_path / "dump"
    with held_dump(lone, folder, after_bytes=7 * PART_BYTES // 2):
        wait_until(lambda: len(recorded(folder)) >= 2, "two parts are finished")
    (folder / "000001.copy").unlink()
    record, = folder.glob("resume-*/000002.copy.done")
    record.write_text(record.read_text().replace('"rows": ', '"rows": 1'))
    with held_dump(lone, folder, "--resume", after_bytes=PART_BYTES // 2):
        wait_until((folder / "000001.copy").exists, "it is written again")
    output_of(start_dump(lone, folder, "--resume"))
    assert restored(start_cluster, folder) == lone.rows(DIGEST)


def can_import(server, token):
    with server.connect() as session, contextlib.suppress(psycopg.errors.UndefinedObject):
        return session.execute(
            f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{token}'")


def test_a_name_that_has_passed_to_another_snapshot_is_not_followed(lone, tmp_path):
    folder = tmp_path / "dump"
    interrupt(lone, folder)
    (name,), = lone.rows(KEPT)
    lone.psql(f"SELECT baton_drop_snapshot('{name}'); {CHANGE}")
    lone.psql(f"SELECT baton_keep_snapshot('{name}', '1 hour')")
    token = json.loads(next(folder.glob("resume-*/plan.json")).read_text())["contents"]["snapshot"]
    wait_until(lambda: not can_import(lone, token), "cleanup has passed it")
    assert "so it is not resumed" in output_of(start_dump(lone, folder, "--resume"), status=1)
    assert not (folder / "manifest.json").exists()
    assert lone.rows(KEPT) == [(name,)]


def test_it_is_refused_beside_its_dump_and_with_other_choices(lone, tmp_path):
    folder = tmp_path / "dump"
    with held_dump(lone, folder, "-t", "big"):
        assert "still writing" in output_of(start_dump(lone, folder, "--resume"), status=1)
    assert "same options or none" in output_of(
        start_dump(lone, folder, "--resume", "--format=csv"), status=1)
    output_of(start_dump(lone, folder, "--resume", "-t", "big"))


def test_the_snapshot_is_kept_while_it_runs_and_then_expires(lone, tmp_path):
    expiry = "SELECT expires_at FROM baton_snapshots"
    with held_dump(lone, tmp_path / "dump", "--resume-within=2"):
        first = wait_until(lambda: lone.rows(expiry), "it is kept")
        wait_until(lambda: lone.rows(expiry) > first, "it is renewed")
    wait_until(lambda: not lone.rows(KEPT), "it has expired")


def test_where_none_can_be_kept_it_says_so(lone, start_postgres, start_cluster, baton, tmp_path):
    lone.psql("CREATE ROLE reader LOGIN PASSWORD 'secret' IN ROLE pg_read_all_data")
    old = start_cluster(replicas=0, program="baton-0.5.0")
    servers = {"role": (lone, "user=reader password=secret"),
               "postgres": (lone, (postgres := start_postgres()).conninfo),
               "release": (old, "sslmode=prefer")}
    for each in postgres, old:
        each.psql("CREATE TABLE t AS SELECT 1 AS n")
    for name, (server, conninfo) in servers.items():
        done = baton("dump", "-d", conninfo, "-f", tmp_path / name, env=server.environment())
        assert done.returncode == 0 and "it cannot be resumed" in done.stderr
        assert not list((tmp_path / name).glob("resume-*"))


def test_it_goes_on_in_a_bucket(lone, start_cluster, vault):
    expected = lone.rows(DIGEST)
    with held_dump(lone, vault.folder):
        wait_until(lambda: any(key.endswith(".done") for key in vault.keys()), "one is finished")
    lone.psql(CHANGE)
    written = []

    def note_and_let_the_lock_lapse(request, pass_on):
        written.extend([request.path] * (request.command == "PUT"))
        return test_object_storage.as_if_an_hour_later(request, pass_on)

    vault.gateway.handle = note_and_let_the_lock_lapse
    output_of(start_dump(lone, vault.folder, "--resume"))
    assert written and not any(path.endswith("000001.copy") for path in written)
    assert all(key.endswith((".copy", "manifest.json")) for key in vault.keys())
    assert restored(start_cluster, vault.folder) == expected


def gathered(folders, into):
    into.mkdir()
    shutil.copy(folders[0] / "manifest.json", into)
    for part in (part for folder in folders for part in folder.glob("*.copy")):
        assert not (into / part.name).exists()
        shutil.copy(part, into)
    return into


@pytest.mark.parametrize("returning", [3, 2], ids=["all", "one is gone"])
def test_machines_keep_their_shares(source, start_cluster, tmp_path, returning):
    folders, expected = [tmp_path / name for name in "abc"], source.rows(DIGEST)
    address = f"127.0.0.1:{free_ports(1)}"
    with contextlib.ExitStack() as running:
        go_on = threading.Event()
        relay = running.enter_context(Relay(source.address(1), 5 * PART_BYTES // 2, go_on.wait))
        running.callback(go_on.set)
        options = ["-j1", "-d", f"port={relay.port}", "--no-discover"]
        for folder in folders:
            role = ["--listen", address, "--machines=3"] if folder == folders[0] else [
                "--join", address]
            dump = start_dump(source, folder, *options, *role)
            running.callback(dump.communicate)
            running.callback(dump.kill)
        wait_until(lambda: all(map(recorded, folders)), "each has finished a part")
    folders = folders[:returning]
    finished = [times_of(folder, recorded(folder)) for folder in folders]
    source.psql(CHANGE)
    assert "resume it with --join" in output_of(start_dump(source, folders[1], "--resume"), 1)
    for dump in [
            start_dump(source, folders[0], "--resume", "--listen", address,
                       f"--machines={returning}"),
            *(start_dump(source, each, "--resume", "--join", address) for each in folders[1:])]:
        output_of(dump)
    assert [times_of(*each) for each in zip(folders, finished)] == finished
    assert not source.rows(KEPT)
    assert restored(start_cluster, gathered(folders, tmp_path / "all")) == expected


def test_a_machine_that_had_finished_keeps_its_share_but_not_anothers(lone, start_cluster,
                                                                      tmp_path):
    leader, joiner, stranger, before = (tmp_path / name for name in "abcd")
    address = f"127.0.0.1:{free_ports(1)}"
    leading, joining = ["--listen", address, "--machines=2"], ["--resume", "--join", address]
    interrupt(lone, leader)
    interrupt(lone, stranger)
    shutil.copytree(leader, before)
    (token,), = lone.rows("SELECT token FROM baton_snapshots ORDER BY kept_at LIMIT 1")
    with lone.connect() as holder:
        holder.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{token}'")
        for _ in range(2):  # The second time, as if the leader had died before its manifest.
            shutil.rmtree(leader)
            shutil.copytree(before, leader)
            share = times_of(joiner, parts_in(joiner))
            with Relay(lone.address(), 1, lambda: None, bytes_a_second=2_000_000) as slow:
                dump = start_dump(lone, leader, "--resume", "-j1", "-d", f"port={slow.port}",
                                  *leading)
                assert "another dump" in output_of(start_dump(lone, stranger, *joining), status=1)
                output_of(start_dump(lone, joiner, *joining))
                output_of(dump)
            assert times_of(joiner, share) == share
    assert share
    whole = gathered([leader, joiner], tmp_path / "all")
    assert restored(start_cluster, whole) == lone.rows(DIGEST)


@pytest.mark.parametrize("drafts", [[], ["unfinished.new", "resume-12.new/plan.json"]])
def test_one_that_had_only_claimed_its_folder_starts_afresh(lone, start_cluster, tmp_path, drafts):
    leader, joiner, address = tmp_path / "a", tmp_path / "b", f"127.0.0.1:{free_ports(1)}"
    for file in (folder / name for folder in (leader, joiner) for name in ["unfinished", *drafts]):
        file.parent.mkdir(exist_ok=True)
        file.touch()
    assert "not empty" in output_of(start_dump(lone, leader), status=1)
    dump = start_dump(lone, leader, "--resume", "--listen", address, "--machines=2")
    output_of(start_dump(lone, joiner, "--resume", "--join", address))
    output_of(dump)
    assert restored(start_cluster, gathered([leader, joiner], tmp_path / "c")) == lone.rows(DIGEST)


def test_one_that_cannot_be_resumed_is_not_taken_over(lone, tmp_path):
    with held_dump(lone, tmp_path / "dump", "--resume-within=0"):
        for part in parts_in(tmp_path / "dump"):  # As in a bucket, before the first is whole.
            (tmp_path / "dump" / part).unlink()
        assert "not empty" in output_of(start_dump(lone, tmp_path / "dump", "--resume"), status=1)


def test_a_slow_one_that_is_taken_over_writes_no_part(source, start_cluster, tmp_path):
    folder, replica = tmp_path / "dump", ["-d", f"port={source.address(1).port}", "--no-discover"]
    pids = [node["pid"] for node in source.status()]
    known = types.SimpleNamespace(program=source.program, environment=source.environment().copy)
    with contextlib.ExitStack() as stack:
        with paused(pids[0]), paused(pids[2]):
            slow = start_dump(known, folder, *replica)  # It waits to keep its snapshot.
            wait_until(lambda: any(mark.read_text() for mark in folder.glob("unfinished")),
                       "it has claimed the folder")
            stack.enter_context(paused(slow.pid))
        output_of(start_dump(source, folder, "--resume"))
        before = times_of(folder, parts_in(folder))
    refusal = output_of(slow, status=1)  # The second if it had not yet listed the folder.
    assert "another dump has taken" in refusal or "not empty" in refusal
    assert times_of(folder, parts_in(folder)) == before and not list(folder.glob("resume-*"))
    assert restored(start_cluster, folder) == source.rows(DIGEST)


@pytest.mark.parametrize("resumer",
                         [[], ["-d", "user=nightly password=secret", "--resume-within=0"]],
                         ids=["another role", "with no time to resume"])
def test_whoever_finishes_it_lets_its_snapshot_go(lone, tmp_path, monkeypatch, resumer):
    lone.psql("CREATE USER nightly PASSWORD 'secret' IN ROLE pg_read_all_data, pg_keep_snapshots")
    as_nightly = lone.env() | {"PGUSER": "nightly", "PGPASSWORD": "secret"}
    with monkeypatch.context() as patch:
        patch.setattr(lone, "env", lambda: as_nightly)
        interrupt(lone, tmp_path / "dump")
    assert lone.rows("SELECT owner FROM baton_snapshots") == [("nightly",)]
    lone.run(lone.program, "dump", "-f", tmp_path / "dump", "--resume", *resumer)
    assert lone.rows(KEPT) == []
