"""A copy of a shard counts only when it is whole, and is with the server that it is listed for."""

import re
import shutil

from harness import wait_until
from test_page_servers import add_node, pass_first_log, wait_until_placed

VOTERS = (0, 1, 2)


def start(start_cluster, servers):
    cluster = start_cluster(memory="32MB", options=[f"--page-servers={servers}", "--page-copies=2"])
    wait_until_placed(cluster, range(3, 3 + servers))
    return cluster


def restart(cluster, *nodes):
    cluster.kill(*nodes)
    for node in nodes:
        cluster.start_node(node)


def has_checkpointed_all(cluster, node):
    """The file's body starts with the position, which takes two bytes in so short a log."""
    cluster.psql("CHECKPOINT", node)
    low, high = (cluster.folder / f"node{node}/checkpoint").read_bytes()[24:26]
    return low & 127 | high << 7 >= cluster.status()[cluster.primary()]["saved"]


def test_a_shard_that_is_copied_before_the_first_table_has_the_catalog(start_cluster, baton):
    cluster = start(start_cluster, servers=3)
    servers = (3, 4, 5)
    first, second = (node for node in servers if 0 in cluster.status()[node]["shards"])
    copier, = set(servers) - {first, second}
    cluster.psql("SELECT 1")
    wait_until(lambda: cluster.status()[copier]["published"] >= cluster.status()[0]["saved"],
               "it has passed over the first pages")
    restart(cluster, copier)  # Its cache had them.
    cluster.kill(first)
    assert "fewer than 2" in wait_until(lambda: cluster.status()[0]["unprotected"], "it shows")
    wait_until_placed(cluster, [second, copier])
    wait_until(lambda: not cluster.status()[0]["unprotected"], "every shard has its copies")
    cluster.psql("CREATE TABLE t AS SELECT 7 AS n")
    # Log is kept for a member that is away.
    forgotten = baton("forget", "--dir", cluster.folder, "--node", f"node{first}")
    assert forgotten.returncode == 0, forgotten.stderr
    pass_first_log(cluster)  # Or a new replica would make the first pages itself.
    cluster.kill(second)
    added = add_node(cluster, like=2)
    wait_until(lambda: cluster.status()[added]["serving"], "a replica with a cold cache is up")
    assert cluster.rows("SELECT n FROM t", added) == [(7,)]


def test_a_server_at_a_lost_one_s_address_is_not_counted_twice(start_cluster):
    cluster = start(start_cluster, servers=2)
    while (cluster.folder / f"node3/log/{0:016x}").exists():
        pass_first_log(cluster)  # Or the newcomer would start with every shard.
    port = re.search(r'"peer_port": ?(\d+)', (cluster.folder / "node4/contact").read_text())[1]
    cluster.kill(4)
    shutil.rmtree(cluster.folder / "node4")
    settings = cluster.folder / "node4.toml"
    text = re.sub(r"(?m)^peer_port = .*\n", "", settings.read_text())
    settings.write_text(f"peer_port = {port}\n" + text.replace("name = 'node4'", "name = 'node9'"))
    cluster.start_node(4)

    def shares():
        return {node["name"]: len(node["shards"]) for node in cluster.status()
                if node["shards"] and node["trusted"]}
    wait_until(lambda: shares() == {"node3": 64, "node9": 64}, "every shard has two copies again")


def test_voters_of_a_cluster_with_no_commit_open_before_the_page_servers(start_cluster):
    cluster = start(start_cluster, servers=2)
    for voter in VOTERS:  # So that no replay brings the first pages into its cache.
        wait_until(lambda: has_checkpointed_all(cluster, voter), "its checkpoint has moved")
    cluster.kill(3, 4)
    restart(cluster, *VOTERS)
    wait_until(lambda: cluster.with_role("primary")
               or any(node.poll() is not None for node in cluster.restarted), "one is elected")
    assert all(node.poll() is None for node in cluster.restarted)
    for server in (3, 4):
        cluster.start_node(server)
    cluster.wait_until_all_serve()
    assert cluster.psql("CREATE TABLE t AS SELECT 7 AS n; TABLE t") == "7\n"
