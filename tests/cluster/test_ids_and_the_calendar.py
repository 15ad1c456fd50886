"""With a right clock, a restore that has no witness passes the IDs of every earlier loss."""

import pytest
import test_backup
from etcd_faults import Etcd, says
from harness import wait_until
from lost_disks import recover, start, wipe
from test_definitions_across_releases import change_program

restore, vault = test_backup.restore, test_backup.vault
DRAW = "SELECT txid_current()"


def lose_two_disks(cluster):
    cluster.kill(2)
    cluster.rows(DRAW)
    cluster.kill(0, 1)
    wipe(cluster, 0, 1)
    start(cluster, 0, 1, 2)
    says(cluster, 2, "detail", "recover")
    succeeded, said = recover(cluster, "node2")
    assert succeeded, said


def lose_etcd(cluster):
    cluster.kill(0, 1, 2)
    Etcd(cluster).lose_data()
    start(cluster, 0, 1, 2)
    for node in range(3):
        says(cluster, node, "detail", "run baton recover")
    wait_until(lambda: recover(cluster, "node0,node1,node2")[0], "the record is made again")


@pytest.mark.parametrize("losses", [[lose_two_disks, lose_two_disks], [lose_etcd, lose_two_disks]],
                         ids=["disks", "etcd"])
def test_it_passes_quick_recoveries_of_a_restored_cluster(standalone, vault, restore, losses):
    vault.run("take", "--dir", standalone.folder)
    cluster = restore(replicas=2)
    drawn = cluster.rows(DRAW)
    for lose in losses:
        cluster.wait_until_all_serve()
        cluster.wait_for_replicas()
        lose(cluster)
        cluster.wait_until_all_serve()
        drawn += cluster.rows(DRAW)
    for note in vault.folder.glob("forks/*"):
        note.unlink()
    drawn += restore().rows(DRAW)
    assert drawn == sorted(set(drawn))


def test_it_passes_a_new_record_at_version_5(start_cluster, build, vault, restore):
    cluster = start_cluster(program="baton-0.5.0")
    change_program(cluster, build / "baton")
    cluster.wait_until_all_serve()
    vault.run("take", "--dir", cluster.folder)
    drawn = cluster.rows(DRAW)
    cluster.wait_for_replicas()
    lose_etcd(cluster)
    cluster.wait_until_all_serve()
    drawn += cluster.rows(DRAW)
    drawn += restore().rows(DRAW)
    assert drawn == sorted(set(drawn))
