"""A page that no page server can read costs only that page."""

import psycopg
import pytest
from harness import wait_until
from test_damaged_pages import MARK, TABLES, churn_and_clean_up, replace_in_pages
from test_page_servers import add_node, pass_first_log
from test_shard_copies import VOTERS, start

SERVERS = (3, 4)


def checkpoint_position(cluster, node):
    """The file's body starts with it."""
    position = 0
    for index, byte in enumerate((cluster.folder / f"node{node}/checkpoint").read_bytes()[24:34]):
        position |= (byte & 127) << 7 * index
        if byte < 128:
            break
    return position


def checkpoint_all(cluster, nodes=(*SERVERS, *VOTERS)):
    """So that no replay brings the page into memory. A page server's checkpoint takes more log."""
    saved = cluster.status()[cluster.primary()]["saved"]
    while min(checkpoint_position(cluster, node) for node in nodes) < saved:
        pass_first_log(cluster)


def restart_with_damage(cluster, nodes, damaged):
    checkpoint_all(cluster)
    cluster.kill(*nodes)
    for server in damaged:
        replace_in_pages(cluster.folder / f"node{server}", min, MARK, MARK.swapcase())
    for node in nodes:
        cluster.start_node(node)
    cluster.wait_until_all_serve()


def test_cleanup_and_a_rollback_go_on_without_it(start_cluster):
    cluster = start(start_cluster, servers=2)
    cluster.psql(TABLES)
    unfinished = cluster.connect()
    unfinished.execute("BEGIN; UPDATE sound SET n = 5; UPDATE hurt SET n = 1 WHERE id = 1999")
    cluster.psql("DELETE FROM hurt WHERE id BETWEEN 2001 AND 2050")
    restart_with_damage(cluster, (*VOTERS, *SERVERS), SERVERS)
    churn_and_clean_up(cluster)
    with pytest.raises(psycopg.errors.DataCorrupted):
        cluster.rows("SELECT n FROM hurt WHERE id = 1999")
    assert cluster.rows("UPDATE sound SET n = n + 1 RETURNING n") == [(2,)]

    replace_in_pages(cluster.folder / "node3", min, MARK.swapcase(), MARK)
    wait_until(lambda: any("is rolled back in full" in log.read_text()
                           for log in cluster.folder.glob("node*.log")), "the rollback ends")
    cluster.wait_for_replicas()
    for voter in VOTERS:
        assert cluster.rows("SELECT count(*), sum(n) FROM hurt", voter) == [(4950, 0)]


def test_every_shard_is_rebuilt_and_the_page_follows_when_it_reads_well(start_cluster):
    cluster = start(start_cluster, servers=2)
    cluster.psql(TABLES)
    restart_with_damage(cluster, [3], [3])
    while (cluster.folder / f"node3/log/{0:016x}").exists():
        pass_first_log(cluster)  # Or the newcomer would make every page itself.
    cluster.kill(4)
    added = add_node(cluster, like=4)

    def has_every_shard():
        return len(cluster.status()[added]["shards"]) == 64

    def restart_with_it_alone():
        cluster.kill(*VOTERS, 3, added)
        for node in (*VOTERS, added):
            cluster.start_node(node)
        wait_until(has_every_shard, "it is back")
        wait_until(lambda: all(cluster.status()[voter]["serving"] for voter in VOTERS), "they open")

    # So has an empty folder, until it is replaced.
    wait_until(lambda: cluster.status()[added]["damaged_pages"] == 1, "it has met the page")
    wait_until(has_every_shard, "it has copied them all")
    restart_with_it_alone()
    assert cluster.rows("SELECT count(*) FROM hurt WHERE id > 2500") == [(2500,)]
    with pytest.raises(psycopg.errors.DataCorrupted):
        cluster.rows("SELECT note FROM hurt WHERE id = 2000")
    assert cluster.status()[added]["damaged_pages"] == 1

    replace_in_pages(cluster.folder / "node3", min, MARK.swapcase(), MARK)
    cluster.start_node(3)
    wait_until(lambda: cluster.status()[added]["damaged_pages"] == 0, "it has that page too")
    checkpoint_all(cluster, [added])
    restart_with_it_alone()
    assert cluster.rows("SELECT note FROM hurt WHERE id = 2000") == [(MARK,)]
