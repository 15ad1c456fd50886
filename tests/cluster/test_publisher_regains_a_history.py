"""A publisher loses log that had nothing for its subscriber, commits, and gets that log back."""

import shutil

from etcd_faults import Etcd
from harness import wait_until
from lost_disks import make_durable_everywhere, start
from publishers import catch_up
from test_recover import lose_two_disks
from test_subscriptions import follow


def test_a_subscriber_of_the_other_history_stops(cluster, standalone, baton, tmp_path):
    etcd = Etcd(cluster)

    def change_images(take, put_back=None):
        make_durable_everywhere(cluster)
        cluster.kill(0, 1, 2)
        etcd.stop()
        for folder in etcd.data, *(cluster.folder / f"node{node}" for node in range(3)):
            if take:
                shutil.copytree(folder, tmp_path / take / folder.name)
            if put_back:
                shutil.rmtree(folder)
                (tmp_path / put_back / folder.name).rename(folder)
        etcd.start()
        start(cluster, 0, 1, 2)
        cluster.wait_until_all_serve()

    follow(standalone, cluster, options="copy_data = false")
    change_images(take="early")
    cluster.psql("SELECT pg_logical_emit_message(true, '', repeat('x', 10000000))")
    catch_up(standalone, cluster)
    standalone.psql("ALTER SUBSCRIPTION s ENABLE")  # The slot is saved as its consumer leaves.
    wait_until(lambda: cluster.rows("""SELECT FROM pg_replication_slots
                                       WHERE restart_lsn > '0/400000'"""), "it lets that log go")
    change_images(take="late", put_back="early")
    cluster.psql("INSERT INTO t VALUES (1)")
    wait_until(lambda: standalone.rows("TABLE t"), "it is applied")
    standalone.psql("ALTER SUBSCRIPTION s DISABLE")

    change_images(take=None, put_back="late")
    cluster.kill(2)
    lose_two_disks(cluster)
    assert baton("recover", "--dir", cluster.folder, "--trust", "node2").returncode == 0
    cluster.psql("INSERT INTO t VALUES (2)")
    standalone.psql("ALTER SUBSCRIPTION s ENABLE")
    assert wait_until(lambda: standalone.rows("""SELECT error_code FROM baton_subscriptions
        WHERE error_code = '55000' OR EXISTS (SELECT FROM t WHERE id = 2)
        """), "it has tried") == [("55000",)]
