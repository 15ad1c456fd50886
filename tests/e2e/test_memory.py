"""A node keeps to its memory budget, with data five times larger."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from driver import data
from payers import Payers

BUDGET_MB = 64
ACCOUNTS = 1_400_000


def status_mb(pid, key):
    return int(re.search(rf"{key}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) / 1024


def peak_resident_mb(pid):
    return status_mb(pid, "VmHWM")


def peak_without_code_mb(pid):
    """So small a budget has no room for the program itself."""
    return peak_resident_mb(pid) - status_mb(pid, "RssFile")


def test_data_five_times_the_budget(start_cluster):
    cluster = start_cluster(replicas=1, memory=f"{BUDGET_MB}MB")
    cluster.load_night(ACCOUNTS)
    assert data.stored_bytes(cluster.cluster()) >= 5 * BUDGET_MB << 20
    with Payers(cluster, ACCOUNTS) as payers:
        payers.wait_for(5000)
    payers.check()
    peaks = [peak_without_code_mb(node["pid"]) for node in cluster.status()]
    assert max(peaks) <= BUDGET_MB, peaks


def test_a_transaction_twice_the_budget_is_streamed(start_cluster):
    node = start_cluster(replicas=0, memory=f"{BUDGET_MB}MB")
    rows = 2 * BUDGET_MB * 1024
    node.psql(f"""CREATE TABLE t (id int PRIMARY KEY, note text); CREATE PUBLICATION p FOR TABLE t;
                  SELECT pg_create_logical_replication_slot('s', 'pgoutput');
                  INSERT INTO t SELECT i, repeat('x', 1024) FROM generate_series(1, {rows}) AS i""")
    end = node.psql("SELECT pg_current_wal_lsn()").strip()
    output = node.folder / "changes"
    node.run("pg_recvlogical", "-d", "baton", "--slot=s", "--start", "--no-loop", f"--endpos={end}",
             "-f", output, "-o", "proto_version=1", "-o", "publication_names=p")
    assert output.read_bytes().count(b"x" * 1024) == rows
    output.unlink()
    assert peak_without_code_mb(node.status()[0]["pid"]) <= BUDGET_MB


def test_a_small_node_is_copied_within_its_budget(start_cluster, baton, tmp_path):
    node = start_cluster(replicas=0, memory=f"{BUDGET_MB}MB")
    node.psql("""CREATE TABLE t AS SELECT sha512(i::text::bytea), sha384(i::text::bytea)
                 FROM generate_series(1, 600000) AS i; CHECKPOINT""")

    def back_up(number):
        return baton("backup", "take", "--dir", node.folder, "--folder", tmp_path / f"to{number}")

    with ThreadPoolExecutor() as threads:
        for done in threads.map(back_up, range(4)):
            assert done.returncode == 0, done.stderr
    assert peak_without_code_mb(node.status()[0]["pid"]) <= BUDGET_MB
