"""A page server that has copied its shards lacks the pages that were free by then."""

import pytest
import test_backup
from harness import wait_until
from test_going_back import wipe
from test_incremental_backups import await_protection
from test_page_servers import pass_first_log

restore, vault = test_backup.restore, test_backup.vault


@pytest.mark.parametrize("kind", ["full", "incremental"])
def test_a_backup_restores_without_the_pages_that_were_freed(start_cluster, vault, restore, kind):
    def stored():
        return cluster.rows("SELECT pg_database_size(current_database())")[0][0]

    cluster = start_cluster(options=["--page-servers=2", "--page-copies=2"])
    await_protection(cluster)
    pass_first_log(cluster)
    cluster.psql("""CREATE TABLE kept AS SELECT 1 AS n; CREATE TABLE gone AS
                    SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 20000) n""")
    for voter in range(3):
        cluster.psql("CHECKPOINT", voter)
    vault.run("take", "--dir", cluster.folder)  # The page servers take a checkpoint too.
    wait_until(lambda: not (cluster.folder / f"node4/log/{0:016x}").exists(), "its log is trimmed")
    if kind == "full":  # Its log will have changes to pages that it lacks.
        cluster.psql("UPDATE gone SET n = -n WHERE n % 10 = 0")
    cluster.psql("DROP TABLE gone")
    wait_until(lambda: stored() < 5e6, "the pages are freed")
    cluster.kill(3)
    wipe(cluster, 3)
    cluster.start_node(3)
    wait_until(lambda: len(cluster.status()[3]["shards"]) == 64, "it holds every shard")
    vault.run("take", "--dir", cluster.folder)
    if kind == "incremental":  # The other server lists them as unchanged.
        cluster.kill(3)
        vault.run("take", "--dir", cluster.folder, "--incremental")
    vault.run("verify")
    node = restore()
    assert node.rows("TABLE kept") == [(1,)]
    node.psql("CREATE TABLE again AS SELECT repeat(md5(n::text), 30) "
              "FROM generate_series(1, 20000) n")
    node.run(node.program, "check")
