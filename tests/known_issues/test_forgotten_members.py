"""Each voter puts its own list of members back into an etcd that has lost them."""

from etcd_faults import Etcd, says
from expected import bug, known_issue
from harness import wait_until


@known_issue("A forgotten node is listed again after etcd loses its data, if a voter has been down "
             "since before `baton forget`")
def test_a_member_stays_forgotten(start_cluster, baton):
    cluster = start_cluster(replicas=3, memory="32MB")
    wait_until(lambda: len(cluster.rows("TABLE baton_nodes", 2)) == 4, "node2 knows of node3")
    cluster.kill(2, 3)
    assert baton("forget", "--dir", cluster.folder, "--node", "node3").returncode == 0
    etcd = Etcd(cluster)
    etcd.lose_data()
    cluster.start_node(2)
    says(cluster, 2, "detail", "run baton recover")
    listed = etcd.control(["get"], "members/node3")
    with bug():
        assert not listed
