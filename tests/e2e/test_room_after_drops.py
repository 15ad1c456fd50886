"""A dropped table's room comes back, whatever else the checkpoint has to do."""

import time

from harness import wait_until
from log_devices import each_device
from small_disks import filled, move_to_small_disk, needs_own_mounts


def noise(hashes, length):
    """Only 16 bytes for each hash take room on disk."""
    return f"""(SELECT decode(string_agg(md5(random()::text || id || j), ''), 'hex')
                FROM generate_series(1, {hashes}) j)
               || decode(repeat('00', {length - 16 * hashes}), 'hex')"""


def create(node, name, rows, value):
    node.psql(f"""CREATE TABLE {name} (id int PRIMARY KEY, v bytea);
                  INSERT INTO {name} SELECT id, {value} FROM generate_series(1, {rows}) id""")


def megabytes_of_pages(folder):
    return (folder / "pages" / ("0" * 16)).stat().st_size / 2**20


def drop_on_a_full_disk(node, folder):
    with filled(folder, 200 << 20):
        time.sleep(3)  # It gives up its spare files of log.
        (folder / "rest").mkdir()
        with filled(folder / "rest", 0):
            before = megabytes_of_pages(folder)
            time.sleep(3)  # It tries to shrink its files.
            node.psql("DROP TABLE old", node=0)
            wait_until(lambda: megabytes_of_pages(folder) < before - 6, "the file has shrunk")


@needs_own_mounts
@each_device(but=["log"])
def test_with_no_room_for_the_journal(start_cluster):
    node = start_cluster(replicas=0, memory="512MB")
    folder = move_to_small_disk(node, 0, megabytes=700)
    node.psql("""CREATE TABLE accounts (id int PRIMARY KEY, balance bigint);
                 INSERT INTO accounts SELECT generate_series(1, 4000000), 0""")
    create(node, "old", 30_000, noise(56, 896))
    for turn in range(5):
        node.psql("CHECKPOINT")
        node.psql(f"UPDATE accounts SET balance = 1 + random() * 1e9 WHERE id % 50 = {turn}")
    drop_on_a_full_disk(node, folder)
    assert node.rows("SELECT count(*) FROM accounts WHERE balance > 0") == [(400_000,)]


@needs_own_mounts
@each_device(but=["log"])
def test_with_gaps_that_no_page_fits(start_cluster):
    node = start_cluster(replicas=0, memory="48MB")
    folder = move_to_small_disk(node, 0, megabytes=600)
    create(node, "kept", 60_000, noise(15, 1000))
    node.psql(f"CHECKPOINT; UPDATE kept SET v = {noise(15, 1000)} WHERE id % 50 = 0; CHECKPOINT"
              .replace("'00'", "'01'"))
    create(node, "old", 14_000, noise(56, 896))
    node.psql("CHECKPOINT")
    drop_on_a_full_disk(node, folder)


def test_with_a_restart_after_each_drop(standalone):
    for table in range(12):
        create(standalone, f"t{table}", 4500, noise(56, 896))
    standalone.psql("CHECKPOINT")
    before = megabytes_of_pages(standalone.folder / "node0")
    for table in range(4):
        standalone.psql(f"DROP TABLE t{table}")
        time.sleep(2)  # Cleanup frees its pages.
        standalone.psql("CHECKPOINT")
        standalone.stop()
        standalone.start()
    wait_until(lambda: not standalone.psql("CHECKPOINT")
               and megabytes_of_pages(standalone.folder / "node0") < 0.95 * before,
               "the file is cut")
