"""This build opens the data folder and the dump of every release. See make_sample.py."""

import tarfile
from pathlib import Path

import pytest
from driver.processes import run

SAMPLES = sorted((Path(__file__).parent / "samples").iterdir())
pytestmark = pytest.mark.parametrize("sample", SAMPLES, ids=lambda sample: sample.name)


def assert_answers(node, sample, name):
    assert node.psql((sample / f"{name}.sql").read_text()) == (sample / f"{name}.out").read_text()
    node.run(node.program, "check")


def test_a_folder_recovers_and_gives_the_same_answers(sample, start_cluster, tmp_path):
    with tarfile.open(sample / "folder.tar.xz") as archive:
        archive.extractall(tmp_path / "cluster0")
    node = start_cluster(replicas=0)
    assert_answers(node, sample, "read_folder")
    assert_answers(node, sample, "read_data")
    login = {**node.environment(), "PGUSER": "reporter", "PGPASSWORD": "sample"}
    assert run(["psql", "-XAtc", "SELECT owner FROM books.accounts WHERE id = 7"],
               env=login) == "owner 7\n"


def test_a_dump_restores_and_gives_the_same_answers(sample, standalone):
    standalone.run(standalone.program, "restore", "-f", sample / "dump")
    assert_answers(standalone, sample, "read_data")
