"""Only a page with no good copy fails a backup."""

import time
from concurrent.futures import ThreadPoolExecutor

import test_backup
from harness import paused, wait_until
from test_check import damage_stored_pages

restore, vault = test_backup.restore, test_backup.vault

SUM = "SELECT count(*), sum(hashtext(v)) FROM t"


def test_a_replica_waits_for_the_pages_that_it_is_repairing(start_cluster, vault, restore):
    cluster = start_cluster(memory="32MB")
    cluster.psql("""CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t
                    SELECT n, md5(n::text) || md5(n || 'a') FROM generate_series(1, 500000) n""")
    cluster.wait_for_replicas()
    expected = cluster.rows(SUM)
    primary, _, other = (node["pid"] for node in cluster.status())
    damage_stored_pages(cluster, 1)
    with cluster.connect(1) as reader, ThreadPoolExecutor() as pool:
        with paused(primary), paused(other):
            read = pool.submit(reader.execute, SUM)
            wait_until(lambda: "will be repaired" in (cluster.folder / "node1.log").read_text(),
                       "it has asked for a page")
            taken = pool.submit(vault.run, "take", "--dir", cluster.folder, "--node", "node1")
            time.sleep(3)  # The command first asks the others how they are.
        taken.result()
        assert read.result().fetchall() == expected
    assert restore().rows(SUM) == expected
