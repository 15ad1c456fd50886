"""This build opens the data folders, dumps and backups of every release. See make_sample.py."""

import re
import tarfile
from pathlib import Path

import psycopg
import pytest
from driver.processes import run

SAMPLES = Path(__file__).parent / "samples"


def each_sample_with(name):
    found = sorted(path.parent for path in SAMPLES.glob(f"*/{name}"))
    assert found
    return pytest.mark.parametrize("sample", found, ids=lambda sample: sample.name)


def unpack(file, folder):
    with tarfile.open(file) as archive:
        archive.extractall(folder)


def assert_answers(node, sample, name, answers=None):
    expected = (sample / f"{answers or name}.out").read_text()
    # Releases before 0.6.0 showed no implied casts, and named a policy's table.
    expected = expected.replace("(events.id < 5)", "(id < 5)")
    expected = expected.replace("(balance > -1000)", "(balance > ('-1000'::integer)::numeric)")
    assert node.psql((sample / f"{name}.sql").read_text()) == expected
    node.run(node.program, "check")


def assert_reporter_reads(node):
    login = {**node.environment(), "PGUSER": "reporter", "PGPASSWORD": "sample"}
    assert run(["psql", "-XAtc", "SELECT owner FROM books.accounts WHERE id = 7"],
               env=login) == "owner 7\n"


@each_sample_with("folder.tar.xz")
def test_a_folder_recovers_and_gives_the_same_answers(sample, start_cluster, tmp_path):
    unpack(sample / "folder.tar.xz", tmp_path / "cluster0")
    node = start_cluster(replicas=0)
    assert_answers(node, sample, "read_folder")
    assert_answers(node, sample, "read_data")
    assert_reporter_reads(node)


@each_sample_with("dump")
def test_a_dump_restores_and_gives_the_same_answers(sample, standalone):
    standalone.run(standalone.program, "restore", "-f", sample / "dump")
    assert_answers(standalone, sample, "read_data")


@each_sample_with("layouts.tar.xz")
def test_the_newer_layouts_recover(sample, start_cluster, tmp_path):
    unpack(sample / "layouts.tar.xz", tmp_path / "cluster0")
    node = start_cluster(replicas=0)
    assert_answers(node, sample, "read_layouts")
    assert node.rows("SHOW transaction_isolation") == [("repeatable read",)]

    # A snapshot cannot be kept for as long as a sample is. After that, its end must be known.
    with node.connect() as past:
        try:
            past.execute("BEGIN READ ONLY; SET TRANSACTION SNAPSHOT 'before'")
        except psycopg.errors.UndefinedObject as error:
            assert "expired" in error.diag.message_detail
        else:
            assert past.execute("SELECT count(*), sum(balance), (SELECT count(*) FROM as_they_came)"
                                " FROM apart WHERE note = repeat(md5(id::text), 3)"
                                ).fetchall() == [(3000, 100 * sum(range(3001)), 4000)]


@each_sample_with("layouts_dump.tar.xz")
def test_a_dump_keeps_the_newer_layouts(sample, standalone, tmp_path):
    unpack(sample / "layouts_dump.tar.xz", tmp_path / "dump")
    standalone.run(standalone.program, "restore", "-f", tmp_path / "dump")
    assert_answers(standalone, sample, "read_layouts")


@each_sample_with("page_servers.tar.xz")
def test_a_cluster_with_page_servers_recovers(sample, start_cluster, tmp_path):
    unpack(sample / "page_servers.tar.xz", tmp_path / "cluster0")
    cluster = start_cluster(replicas=2)
    assert len(cluster.with_role("pages")) == 3
    assert_answers(cluster, sample, "read_folder")
    assert_answers(cluster, sample, "read_data")
    assert_reporter_reads(cluster)


@each_sample_with("backups.tar.xz")
@pytest.mark.parametrize("with_log", [False, True])
def test_a_backup_restores(sample, with_log, start_cluster, build, tmp_path):
    unpack(sample / "backups.tar.xz", tmp_path / "vault")
    said = run([build / "baton", "backup", "verify", "-f", tmp_path / "vault"])
    target = [] if with_log else ["--position", re.search(r"backup at (\w+/\w+)", said)[1]]
    run([build / "baton", "backup", "restore", "-f", tmp_path / "vault", "--memory=64MB",
         "--data-dir", tmp_path / "cluster0" / "node0", *target])
    node = start_cluster(replicas=0)
    assert_answers(node, sample, "read_data", None if with_log else "read_backup")
    assert_reporter_reads(node)


@each_sample_with("backups.tar.xz")
def test_a_backup_restores_for_page_servers(sample, start_cluster, build, tmp_path):
    def restore(node, *options):
        return run([build / "baton", "backup", "restore", "-f", tmp_path / "vault", "--memory=64MB",
                    "--data-dir", tmp_path / "cluster0" / f"node{node}", *options])

    unpack(sample / "backups.tar.xz", tmp_path / "vault")
    position = re.search(r"up to (\w+/\w+)", restore(0, "--without-pages"))[1]
    for server in (1, 2):
        restore(2 + server, f"--page-server={server}/2", "--position", position)
    cluster = start_cluster(options=["--page-servers=2", "--page-copies=1"])
    assert_answers(cluster, sample, "read_data")


@each_sample_with("incremental.tar.xz")
def test_an_encrypted_incremental_backup_restores(sample, start_cluster, build, tmp_path):
    unpack(sample / "incremental.tar.xz", tmp_path)
    run([build / "baton", "backup", "restore", "-f", tmp_path / "vault", "--memory=64MB",
         "--key-file", tmp_path / "key", "--data-dir", tmp_path / "cluster0" / "node0"])
    assert_answers(start_cluster(replicas=0), sample, "read_data")
