"""A node keeps to its memory budget, with data five times larger."""

import re
from pathlib import Path

from driver import data
from payers import Payers

BUDGET_MB = 64
ACCOUNTS = 1_400_000


def peak_resident_mb(pid):
    """Without the program's own code, which the kernel shares and can drop."""
    status = Path(f"/proc/{pid}/status").read_text()
    peak, code = (int(re.search(rf"{key}:\s*(\d+)", status)[1]) for key in ("VmHWM", "RssFile"))
    return (peak - code) / 1024


def test_data_five_times_the_budget(start_cluster):
    cluster = start_cluster(replicas=1, memory=f"{BUDGET_MB}MB")
    cluster.load_night(ACCOUNTS)
    assert data.stored_bytes(cluster.cluster()) >= 5 * BUDGET_MB << 20
    with Payers(cluster, ACCOUNTS) as payers:
        payers.wait_for(5000)
    payers.check()
    peaks = [peak_resident_mb(node["pid"]) for node in cluster.status()]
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
    assert peak_resident_mb(node.status()[0]["pid"]) <= BUDGET_MB
