"""A node that is killed while its folder is still new."""

import shutil

from harness import paused, wait_until


def test_a_new_node_that_is_killed_before_etcd_answers_starts_again(cluster):
    cluster.kill(2)
    shutil.rmtree(cluster.folder / "node2")
    with paused(cluster.etcd().pid):
        cluster.start_node(2)
        wait_until(lambda: "etcd" in cluster.status()[2]["detail"], "it has given etcd up once")
        cluster.kill(2)
    node = cluster.start_node(2)
    wait_until(lambda: node.poll() is not None or cluster.status()[2]["serving"], "it starts")
    assert node.poll() is None
