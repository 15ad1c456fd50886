"""A damaged page is replaced from a peer, alone, while its node keeps running."""

import os
import re

import psutil
import psycopg
import pytest
from harness import wait_until

DIGEST = "SELECT sum(n), sum(m), sum(length(filler)), max(filler::text) FROM big"
# 320 bytes that do not compress, or the table would stay in memory, packed.
FILLER = " || ".join(f"sha512((n * 5 + {part})::text::bytea)" for part in range(5))


@pytest.fixture
def cluster(start_cluster):
    """Its table is several times larger than a node's memory."""
    cluster = start_cluster(memory="32MB")
    cluster.psql("CREATE TABLE big (n int PRIMARY KEY, m int, filler bytea);"
                 f"INSERT INTO big SELECT n, 0, {FILLER} FROM generate_series(1, 100000) n")
    cluster.wait_for_replicas()
    for node in range(3):
        cluster.psql("CHECKPOINT", node)
    return cluster


def spoil_pages(cluster, node, every=1):
    for file in (cluster.folder / f"node{node}" / "pages").iterdir():
        with file.open("r+b") as pages:
            for offset in range(1 << 20, file.stat().st_size, every * 4096):
                os.pwrite(pages.fileno(), b"spoilt", offset)


def repaired(cluster, node):
    return cluster.status()[node]["counters"]["pages_repaired"]


@pytest.mark.sanitize
def test_the_primary_and_a_replica_repair_pages_under_readers_writers_and_replay(cluster):
    sessions = [cluster.connect(node) for node in range(3)]
    right = cluster.rows(DIGEST, 2)
    spoil_pages(cluster, 0, every=50)
    spoil_pages(cluster, 1)
    assert sessions[0].execute(DIGEST).fetchall() == right
    assert 0 < repaired(cluster, 0) < 200, "only the damaged pages are fetched"

    sessions[0].execute("UPDATE big SET m = n WHERE n % 100 = 0")
    cluster.wait_for_replicas()
    wait_until(lambda: repaired(cluster, 1) > 100, "pages that only replay has met are repaired")
    right = cluster.rows(DIGEST, 2)
    assert [session.execute(DIGEST).fetchall() for session in sessions] == [right] * 3
    assert cluster.primary() == 0

    log = (cluster.folder / "node1.log").read_text()
    met = set(re.findall(r"page (\d+) (?:is|in file .* will be) repaired", log))
    assert len(met) > 100
    wait_until(lambda: cluster.status()[1]["damaged_pages"] == 0, "none is left")
    cluster.psql("CHECKPOINT", 1)
    # A page that has stayed in memory all along has not been read, nor found damaged.
    for share in range(32):
        [(unread,)] = sessions[1].execute(f"SELECT baton_check_pages({share}, 32)")
        assert len(unread) <= 100, "the list is whole"
        assert not met & {finding.split()[1] for finding in unread}, "each repair is stored"
    cluster.psql("CHECKPOINT", 1)
    cluster.kill(0, 2)
    assert sessions[1].execute(DIGEST).fetchall() == right, "the repairs are on its own disk"


def test_a_check_reads_leaves_once_and_still_tells_of_those_that_it_repaired(cluster, baton):
    def check():
        def bytes_read():
            return psutil.Process(cluster.status()[0]["pid"]).io_counters().read_bytes
        before = bytes_read()
        return baton("check", "--no-discover", env=cluster.environment()), bytes_read() - before

    checked, read = check()
    assert checked.returncode == 0 and read < 1.75 * 100_000 * 320
    spoil_pages(cluster, 0, every=200)
    told = re.findall(r"disk: page (\d+) is damaged on disk", check()[0].stdout)
    met = re.findall(r"page (\d+) is repaired", (cluster.folder / "node0.log").read_text())
    assert len(met) > 10 and set(met) <= set(told)


def test_a_page_that_no_peer_can_give_is_an_error_until_one_can(cluster):
    right = cluster.rows(DIGEST, 1)
    spoil_pages(cluster, 1)
    with cluster.connect(1) as session:
        cluster.kill(0, 2)
        with pytest.raises(psycopg.errors.IoError, match="is not available"):
            session.execute(DIGEST)
        cluster.start_node(0)
        cluster.start_node(2)
        cluster.wait_until_all_serve()
        assert session.execute(DIGEST).fetchall() == right
