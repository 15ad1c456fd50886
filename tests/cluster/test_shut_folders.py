"""A folder that does not open may have the last copy of some commits."""

import pytest
from etcd_faults import says
from lost_disks import make_durable_everywhere, recover, start, wipe

SEGMENT = f"log/{0:016x}"


def damage_log(folder):
    with (folder / SEGMENT).open("r+b") as file:
        file.seek(file.read().index(b"payment-0150") // 512 * 512)
        file.write(b"\xff" * 512)


def damage_checkpoint(folder):
    (folder / "checkpoint").write_bytes(bytes(8192))


def lose_control_file(folder):
    (folder / "log/control").unlink()


@pytest.mark.parametrize("damage", [damage_log, damage_checkpoint, lose_control_file])
def test_recover_names_it_and_no_copy_erases_it(cluster, damage):
    cluster.psql("CREATE TABLE payments (memo text)")
    make_durable_everywhere(cluster)
    cluster.kill(2)
    with cluster.connect() as session:
        for number in range(200):
            session.execute(f"INSERT INTO payments VALUES ('payment-{number:04}')")
    cluster.kill(0, 1)
    wipe(cluster, 0)
    damage(cluster.folder / "node1")
    start(cluster, 0, 1, 2)
    says(cluster, 2, "detail", "recover")
    says(cluster, 1, "detail", "is to be replaced")

    succeeded, said = recover(cluster, "node2")
    assert not succeeded and "node1's data folder does not open" in said

    cluster.kill(1)
    assert recover(cluster, "node2")[0]
    start(cluster, 1)
    cluster.wait_until_all_serve()
    kept, = cluster.folder.glob(f"node1/given-up-*/{SEGMENT}")
    assert b"payment-0100" in kept.read_bytes()
