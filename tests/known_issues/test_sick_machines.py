"""A node that is cut off, or whose link is slow, goes on as the manual says."""

import os
import signal

import psycopg
import pytest
from expected import bug, known_issue
from harness import paused


@known_issue("With page servers, a replica that gets no log fails reads of changed pages with "
             "58030")
@pytest.mark.long
def test_a_cut_off_replica_reads_under_its_snapshot(start_cluster):
    cluster = start_cluster(replicas=3, memory="32MB",
                            options=["--page-servers=2", "--page-copies=2"])
    cluster.psql("""CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text);
        INSERT INTO accounts SELECT n, 100, md5(n::text) || md5((-n)::text) || md5((n * 0.5)::text)
        FROM generate_series(1, 500000) n""")
    cluster.wait_for_replicas()
    pids = [node["pid"] for node in cluster.status()]
    with cluster.connect(3) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM accounts WHERE id = 1")
        with paused(pids[3]):
            # More log comes first than its socket holds.
            cluster.psql("""CREATE TABLE filler AS TABLE accounts;
                            UPDATE accounts SET balance = 0 WHERE id % 50000 = 20000;
                            SELECT count(note) FROM filler; SELECT sum(balance) FROM accounts""",
                         node=0)
            for voter in pids[:3]:
                os.kill(voter, signal.SIGKILL)
        with bug(psycopg.errors.IoError):
            assert reader.execute("SELECT balance FROM accounts WHERE id = ANY (%s)",
                                  [[*range(20001, 500000, 50000)]]).fetchall() == [(100,)] * 10
