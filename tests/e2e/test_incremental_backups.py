"""Backups of only the pages that have changed, and of clusters with page servers."""

import contextlib
import re
import shutil
import threading

import pytest
import test_backup
import test_object_storage
from harness import LocalCluster, paused, wait_until
from payers import Payers
from test_backup import MARKS, filler, mark

restore, vault = test_backup.restore, test_backup.vault
bucket, seaweedfs = test_object_storage.vault, test_object_storage.seaweedfs

DIGEST = "SELECT count(*), md5(string_agg(md5(noise), '' ORDER BY noise)) FROM filler"


def take(vault, cluster, *arguments):
    """Returns where it ends, and the files that it has added."""
    older = set(vault.folder.glob("parts/*/*"))
    if not older:
        for node in range(cluster.replicas + 1):
            cluster.psql("CHECKPOINT", node)  # So that the base has pages, and not only log.
    said = vault.run("take", "--dir", cluster.folder, "--incremental", *arguments)
    return re.search(r"at (\S+),", said)[1], set(vault.folder.glob("parts/*/*")) - older


def size(files):
    return sum(file.stat().st_size for file in files)


@pytest.mark.sanitize
def test_only_changed_pages_are_stored_whichever_node_gives_them(cluster, vault, restore):
    cluster.psql(f"{filler(20_000)}; CREATE TABLE marks (n int); ALTER TABLE filler ADD n serial")
    cluster.wait_for_replicas()
    _, full = take(vault, cluster, "--node=node1")
    assert size(full) > 19e6
    ends = []
    for number, node in enumerate([1, 1, 2, 0]):
        cluster.psql(f"UPDATE filler SET noise = sha512(noise) WHERE n % 2000 = {number}")
        mark(cluster, number)
        if node == 0:
            assert cluster.switch_over(1)
            cluster.wait_until_all_serve()
        end, files = take(vault, cluster, f"--node=node{node}")
        assert number == 0 or size(files) < size(full) / 10  # At first, cleanup is still at work.
        ends.append((end, cluster.rows(DIGEST)))
    vault.run("prune", "--keep=3")
    for number in (1, 3):
        restored = restore("--position", ends[number][0])
        assert restored.rows(DIGEST) == ends[number][1]
        assert len(restored.rows(MARKS)) == number + 1
        restored.run(restored.program, "check")
    mark(cluster, 4)
    vault.run("take", "--dir", cluster.folder)
    vault.run("prune", "--keep=1")
    assert len(list(vault.folder.glob("parts/*"))) == 1


@pytest.mark.sanitize
@pytest.mark.long
def test_pages_with_few_changes_are_stored_as_those_alone(start_cluster, vault, restore):
    cluster = start_cluster(memory="64MB")
    # MAIN keeps the rows wide. A move of their values in the background would change every page.
    cluster.psql(f"{filler(60_000)}; ALTER TABLE filler ALTER noise SET STORAGE MAIN, "
                 "ADD n serial, ADD paid int DEFAULT 0")
    cluster.wait_for_replicas()
    wait_until(lambda: size(take(vault, cluster, "--node=node1")[1]) < 1e6, "cleanup is done")
    for number, node in enumerate([1, 2, 1, 2]):
        cluster.psql(f"UPDATE filler SET paid = paid * 10 + {number + 1} WHERE n % 30 = 0")
        cluster.wait_for_replicas()
        _, files = take(vault, cluster, f"--node=node{node}")
        assert size(files) < 10e6  # Those 2,000 pages have 30 MB.
    restored = restore()
    assert restored.rows("SELECT paid, count(*) FROM filler GROUP BY 1 ORDER BY 1") == [
        (0, 58_000), (1234, 2000)]
    restored.run(restored.program, "check")


@pytest.mark.long
def test_a_chain_under_load_and_beyond_memory_restores(start_cluster, vault, restore):
    node = start_cluster(replicas=0, memory="64MB")
    node.load_night(150_000)
    with Payers(node, 150_000) as payers:
        for step in range(5):
            payers.wait_for(300)
            node.psql(f"DROP TABLE IF EXISTS filler; {filler(500 * step)}")
            paid = set(payers.acknowledged)
            take(vault, node)
    restored = restore()
    restored.check_night()
    restored.run(restored.program, "check")
    memos = restored.rows("SELECT memo FROM transfers WHERE id > 150000")
    assert paid <= {int(memo.split()[1]) for memo, in memos}


def test_one_of_another_history_is_not_built_on(standalone, vault, restore, tmp_path):
    standalone.psql("CREATE TABLE marks AS SELECT 1 AS n")
    standalone.stop()
    shutil.copytree(standalone.folder / "node0", tmp_path / "image")
    standalone.start()
    mark(standalone, 2)
    take(vault, standalone)
    standalone.stop()
    shutil.rmtree(standalone.folder / "node0")
    (tmp_path / "image").rename(standalone.folder / "node0")
    standalone.start()
    standalone.psql(filler(100))
    take(vault, standalone)
    assert restore().rows(MARKS) == [(1,)]


def test_damage_to_a_base_is_found_in_what_builds_on_it(standalone, vault, tmp_path):
    standalone.psql(f"{filler(2000)}; CREATE TABLE marks (n int)")
    _, full = take(vault, standalone)
    mark(standalone, 1)
    take(vault, standalone)
    max(full, key=lambda file: size([file])).unlink()
    assert "missing" in vault.refusal("prune", "--keep=1")
    assert "missing" in vault.refusal("restore", "--data-dir", tmp_path / "restored")


def test_a_voter_is_restored_though_the_fixed_trees_reach_other_shards(standalone, vault, tmp_path):
    with standalone.connect() as reader, standalone.connect() as writer:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")  # Keeps dropped trees.
        standalone.psql(f"{filler(2000)}; CREATE TABLE t (a int PRIMARY KEY, b text UNIQUE);"
                        + "TRUNCATE t;" * 300)
        standalone.psql("".join(f"CREATE SEQUENCE s{n}; SELECT nextval('s{n}');"
                                for n in range(800)))
        writer.execute("BEGIN; DROP TABLE t; DELETE FROM filler")
        take(vault, standalone)
    assert "restored" in vault.run("restore", "--data-dir", tmp_path / "voter", "--without-pages")


def await_protection(cluster):
    wait_until(lambda: all(node["serving"] and not node["unprotected"]
                           and not node["shards_to_copy"] for node in cluster.status()),
               "every shard has its copies")


@contextlib.contextmanager
def running(cluster):
    try:
        cluster.start()
        yield
    finally:
        cluster.stop()
    assert not cluster.bug_reports()
    shutil.rmtree(cluster.folder)


def test_a_backup_outlasts_a_page_server_and_restores_without_any(start_cluster, bucket, build,
                                                                  tmp_path):
    def kill_at_the_first_part(request, pass_on):
        with killing:
            if request.command == "PUT" and "/parts/" in request.path and victims:
                old.kill(victims.pop())
        return pass_on()

    old = start_cluster(options=["--page-servers=2", "--page-copies=2"])
    await_protection(old)
    old.psql(filler(20_000))
    victims, killing = old.with_role("pages")[:1], threading.Lock()
    bucket.gateway.handle = kill_at_the_first_part
    assert "goes on without" in bucket.run("take", "--dir", old.folder)
    new = LocalCluster(build / "baton", tmp_path / "new", 0, ["--memory=128MB"])
    bucket.run("restore", "--data-dir", new.folder / "node0")
    with running(new):
        assert new.rows(DIGEST) == old.rows(DIGEST)
        new.run(new.program, "check")


@pytest.mark.sanitize
@pytest.mark.long
def test_a_cluster_with_page_servers_comes_back_from_the_store_alone(start_cluster, bucket, build,
                                                                     tmp_path):
    old = start_cluster(options=["--page-servers=3", "--page-copies=2"])
    bucket.receive_from(old)
    await_protection(old)
    old.load_night(20_000)
    old.psql("CHECKPOINT", 1)
    with Payers(old, 20_000) as payers, old.connect() as unfinished:
        bucket.run("take", "--dir", old.folder)
        payers.wait_for(200)
        with paused(old.status()[old.with_role("pages")[0]]["pid"]):
            bucket.run("take", "--dir", old.folder, "--incremental")
        unfinished.execute("BEGIN; DELETE FROM night_probe; INSERT INTO night_probe VALUES (1, 1)")
        payers.wait_for(200)
        with old.connect() as session:
            session.execute("BEGIN; LOCK TABLE accounts, transfers")
            then = session.execute("SELECT memo FROM transfers ORDER BY id").fetchall()
            moment, = session.execute("SELECT clock_timestamp()::text").fetchone()
            session.execute("DELETE FROM transfers; COMMIT")
    bucket.wait_for(old)
    old.stop()
    for data in old.folder.glob("node?"):
        shutil.rmtree(data)

    new = LocalCluster(build / "baton", tmp_path / "new", 2,
                       ["--memory=128MB", "--page-servers=2", "--page-copies=2"])
    said = bucket.run("restore", "--data-dir", new.folder / "node0", "--memory=64MB",
                      "--without-pages", "--time", moment)
    for server in (1, 2):
        bucket.run("restore", "--data-dir", new.folder / f"node{2 + server}", "--memory=64MB",
                   f"--page-server={server}/2", "--position", re.search(r"to (\S+);", said)[1])
    with running(new):
        assert new.rows("SELECT memo FROM transfers ORDER BY id") == then
        new.psql("INSERT INTO night_probe VALUES (1, 1)")
        await_protection(new)
        new.kill(3)
        with Payers(new, 20_000) as payers:
            payers.wait_for(100)
        new.check_night()
