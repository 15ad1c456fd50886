"""A node that must copy a peer keeps what it can use, also of a copy that was cut short."""

import re
import shutil

from damaged_logs import log_of
from harness import RANDOM_BYTES, wait_until

SUMMARY = "SELECT count(*), sum(id::bigint * n), sum(get_byte(noise, 5)) FROM t"


def start_filled(start_cluster):
    cluster = start_cluster(replicas=3)
    cluster.psql(f"""
        CREATE TABLE t (id int PRIMARY KEY, n int, noise bytea, words text);
        CREATE INDEX ON t (n);
        INSERT INTO t SELECT n, n % 100, CASE WHEN n % 10 = 0 THEN {RANDOM_BYTES} END,
            'a payment for invoice ' || md5(n::text) FROM generate_series(1, 60000) n""")
    cluster.wait_for_replicas()
    for node in range(4):
        cluster.psql("CHECKPOINT", node)
    return cluster


def expect_same_data(cluster):
    cluster.wait_until_all_serve()
    cluster.wait_for_replicas()
    assert cluster.rows(SUMMARY, 3) == cluster.rows(SUMMARY)
    assert cluster.rows("SELECT baton_check('t') || baton_check_pages(0, 1)", 3) == [([],)]


def test_a_node_that_has_lost_its_log_is_sent_only_the_pages_that_differ(start_cluster):
    cluster = start_filled(start_cluster)
    cluster.kill(3)
    cluster.psql("UPDATE t SET n = 7 WHERE id % 5000 = 0")
    shutil.rmtree(cluster.folder / "node3" / "log")
    cluster.start_node(3)
    expect_same_data(cluster)
    sent, total = map(int, re.findall(r"and (\d+) of its (\d+) MB", log_of(cluster, 3))[-1])
    assert total >= 6 and sent <= total // 4


def test_a_node_that_is_killed_in_each_copy_ends_with_the_right_data(start_cluster):
    cluster = start_filled(start_cluster)
    folder = cluster.folder / "node3"
    cluster.kill(3)
    for lost in ["log", "pages"]:
        shutil.rmtree(folder / lost)
    for turn, sign in enumerate(["copying", "log", "pages/" + "0" * 16]):
        node = cluster.start_node(3)
        wait_until(lambda: any(folder.glob(sign)) or "the copy took" in log_of(cluster, 3),
                   "the copy has come so far")
        node.kill()
        node.wait()
        cluster.psql(f"UPDATE t SET n = n + 1 WHERE id % 50 = {turn}")
    cluster.start_node(3)
    expect_same_data(cluster)
