"""A replica that reaches only the page servers takes from them the log that their pages need."""

import os
import signal

import pytest
from harness import is_running, paused, wait_until


@pytest.mark.long
@pytest.mark.parametrize("node", [3, 2], ids=["replica", "voter"])
def test_a_cut_off_replica_reads_under_its_snapshot(start_cluster, node):
    cluster = start_cluster(replicas=node, memory="32MB",
                            options=["--page-servers=2", "--page-copies=2"])
    cluster.psql("""CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text);
        INSERT INTO accounts SELECT n, 100, md5(n::text) || md5((-n)::text) || md5((n * 0.5)::text)
        FROM generate_series(1, 500000) n""")
    cluster.wait_for_replicas()
    pids = [each["pid"] for each in cluster.status()]
    with cluster.connect(node) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM accounts WHERE id = 1")
        with paused(pids[node]):
            # More log comes first than its socket holds.
            cluster.psql("""CREATE TABLE filler AS TABLE accounts;
                            UPDATE accounts SET balance = 0 WHERE id % 50000 = 20000;
                            SELECT count(note) FROM filler; SELECT sum(balance) FROM accounts""",
                         node=0)
            for voter in pids[:node]:
                os.kill(voter, signal.SIGKILL)
        assert reader.execute("SELECT balance FROM accounts WHERE id = ANY (%s)",
                              [[*range(20001, 500000, 50000)]]).fetchall() == [(100,)] * 10
        assert reader.execute("SELECT sum(balance) FROM accounts").fetchone() == (50000000,)

    wait_until(lambda: not any(map(is_running, pids[:node])), "the killed nodes are gone")
    for voter in range(node):
        cluster.start_node(voter)
    cluster.wait_until_all_serve()
    cluster.psql("UPDATE accounts SET balance = 101 WHERE id = 1")
    cluster.wait_for_replicas()
    assert cluster.rows("SELECT sum(balance) FROM accounts", node) == [(49999001,)]
    assert "replacing this node's data" not in (cluster.folder / f"node{node}.log").read_text()
