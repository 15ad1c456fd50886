"""What old versions cost, in bytes. `bench/run_handoffs.py space` times the same things."""

import pytest
from driver.cluster import value_of
from handoffs.space import CHURNED_ROWS, MB, Space
from harness import wait_until

VERSION_FILE = 64 * MB  # The newest one stays.


@pytest.fixture
def small_node(start_cluster):
    """So little memory that whatever is not in use is on disk."""
    return Space(start_cluster(replicas=0, memory="32MB"))


@pytest.mark.parametrize("holder", [0, 2])
def test_every_node_gives_space_back_when_a_snapshot_ends(start_cluster, holder):
    space = Space(start_cluster(replicas=2, memory="32MB"))
    with space.snapshot_on(space.cluster.nodes[holder]) as old:
        expected = value_of(old, CHURNED_ROWS)
        space.churn(150, deletes=False)
        held = space.usage()
        assert value_of(old, CHURNED_ROWS) == expected
    assert min(node.retained for node in held) > 150 * MB
    assert min(node.pages for node in held) > VERSION_FILE + 32 * MB
    space.settle()
    wait_until(lambda: all(node.pages < VERSION_FILE + 16 * MB for node in space.usage()),
               "the version files are gone")


def test_deleted_rows_free_their_pages_on_every_node_when_a_snapshot_ends(cluster):
    space = Space(cluster)
    with space.snapshot_on(space.cluster.replicas[0]):
        space.churn(30)
        assert min(node.stored for node in space.usage()) > 30 * MB
    wait_until(lambda: all(node.stored < 4 * MB for node in space.usage()), "the pages are free")


@pytest.mark.parametrize("removal", ["DELETE FROM space_idle", "DROP TABLE space_idle"])
def test_every_node_shrinks_its_files_when_rows_are_gone(start_cluster, removal):
    space = Space(start_cluster(replicas=2, memory="32MB"))
    space.add_idle_rows(40)
    with space.snapshot_on(space.cluster.replicas[0]):
        space.execute(removal)
        wait_until(lambda: min(node.pages for node in space.usage()) > 24 * MB, "rows are on disk")
    wait_until(lambda: max(node.pages for node in space.usage()) < 8 * MB, "the files have shrunk")


def test_steady_churn_does_not_grow_the_database(small_node):
    for _ in range(12):
        small_node.churn_both_ways(20)
    assert small_node.usage()[0].stored < 4 * MB
    wait_until(lambda: small_node.usage()[0].pages < VERSION_FILE + 32 * MB,
               "the version files are gone")


def test_cleanup_does_not_read_an_idle_table(small_node):
    small_node.add_idle_rows(50)
    before = small_node.bytes_read()
    for _ in range(2):
        small_node.churn_both_ways(4)
    after_churn = small_node.bytes_read()
    small_node.execute("SELECT max(noise) FROM space_idle")
    assert after_churn - before < 5 * MB
    assert small_node.bytes_read() - after_churn > 30 * MB, "reads are not being counted"


def test_an_old_reader_skips_most_of_a_long_chain(small_node):
    read = small_node.read_after_updates(80_000, wide=True)
    assert (read.seen, read.updates) == (0, 80_000)
    assert read.retained > 30 * MB
    assert 0 < read.first_read_bytes < 3 * MB
