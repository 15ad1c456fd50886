"""All the voters and etcd go back to older images, and give an epoch's number out again."""

import contextlib
import shutil
import subprocess

import psycopg
import pytest
from etcd_faults import Etcd, says
from harness import wait_until

VOTERS = (0, 1, 2)


def restart_voters(cluster, etcd, change_etcd, change_folder):
    """Returns their new processes."""
    cluster.kill(*VOTERS)
    for node in VOTERS:
        change_folder(cluster.folder / f"node{node}", cluster.folder / f"image{node}")
    change_etcd(etcd)
    return [cluster.start_node(node) for node in VOTERS]


def put_back(folder, image):
    shutil.rmtree(folder)
    image.rename(folder)


@pytest.fixture
def forked(start_cluster):
    """Node 3 is down with a commit that the others never had. Gives a token of that commit too."""
    cluster = start_cluster(replicas=3)
    cluster.psql("CREATE TABLE marks (note text)")
    cluster.wait_for_replicas()
    etcd = Etcd(cluster)
    restart_voters(cluster, etcd, Etcd.back_up, shutil.copytree)
    cluster.psql("INSERT INTO marks VALUES ('first history')")
    (token,), = cluster.rows("SELECT pg_export_snapshot()")
    cluster.wait_until_all_serve()
    cluster.wait_for_replicas()
    cluster.psql("CHECKPOINT", node=3)
    cluster.kill(3)
    voters = restart_voters(cluster, etcd, Etcd.restore, put_back)
    with contextlib.closing(cluster.connect()) as holder:
        holder.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        cluster.psql("INSERT INTO marks SELECT 'second' FROM generate_series(1, 5000)")
        yield cluster, voters, token


def test_a_token_of_the_other_history_is_refused(forked):
    cluster, _, token = forked
    with cluster.connect() as importer:
        importer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        with pytest.raises(psycopg.errors.InvalidParameterValue, match="given up"):
            importer.execute(f"SET TRANSACTION SNAPSHOT '{token}'")


def test_a_replica_keeps_the_other_history_and_no_voter_calls_its_data_damaged(forked):
    cluster, voters, _ = forked
    cluster.start_node(3)
    log = cluster.folder / "node3.log"
    wait_until(lambda: "as after a restore" in log.read_text() or "keeps them" in log.read_text(),
               "it has noticed")
    if "as after a restore" in log.read_text():  # Unless the voters needed one more election.
        recovery = subprocess.Popen([cluster.program, "recover", "--dir", cluster.folder,
                                     "--trust", "node0,node1,node2"])
        cluster.restarted.append(recovery)
        for node, process in zip(VOTERS, voters):
            wait_until(lambda: process.poll() is not None, "it has ended at the new record")
            cluster.start_node(node)
    wait_until(lambda: any(words in log.read_text() for words in (
        "keeps them", "replacing this node's data", "damaged data")), "it has called the primary")
    assert "keeps them" in log.read_text()
    says(cluster, 3, "detail", "saved commits that the primary lacks")
    assert not list(cluster.folder.glob("node*/damaged"))
