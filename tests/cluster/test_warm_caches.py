"""A node that takes over, or comes back, has the pages that its clients use."""

import pytest
from harness import wait_until
from test_last_checkpoint import checkpoint_position

ROWS = 100_000
MOST_LEAVES = 900  # Of about 950.
LOOK_UP = f"""SELECT sum((SELECT balance FROM accounts WHERE id = n))
              FROM generate_series(1, {ROWS}, 10) n"""


def counter(cluster, node, name):
    return cluster.status()[node]["counters"].get(name, 0)


def misses_of_look_up(cluster, node):
    before = counter(cluster, node, "page_misses")
    assert cluster.rows(LOOK_UP, node) == [(ROWS * 10,)]
    return counter(cluster, node, "page_misses") - before


def restart(cluster, node):
    """Replay would make the pages again, so its checkpoint must be past them."""
    def has_checkpoint():
        cluster.psql("CHECKPOINT", node=node)  # With page servers, that waits for their log.
        return checkpoint_position(cluster.folder / f"node{node}") >= loaded

    loaded = cluster.status()[0]["saved"]
    wait_until(has_checkpoint, "it has a checkpoint")
    cluster.kill(node)
    cluster.start_node(node)
    cluster.wait_until_all_serve()


def start_with_accounts(start_cluster, **options):
    cluster = start_cluster(memory="256MB", **options)
    cluster.psql(f"""CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text);
        INSERT INTO accounts SELECT n, 100, repeat(md5(n::text), 3)
        FROM generate_series(1, {ROWS}) n""")
    cluster.wait_for_replicas()
    return cluster


@pytest.fixture(params=[[], ["--page-servers=1", "--page-copies=1"]], ids=["copies", "servers"])
def loaded(start_cluster, request):
    return start_with_accounts(start_cluster, options=request.param)


def test_a_voter_reads_what_its_primary_uses(loaded):
    restart(loaded, 1)
    wait_until(lambda: counter(loaded, 1, "pages_warmed") > MOST_LEAVES, "it has read them")
    assert misses_of_look_up(loaded, 1) < 100


def test_a_switchover_fills_its_targets_cache_first(loaded):
    restart(loaded, 1)
    wait_until(lambda: loaded.switch_over(1), "node1 leads")
    assert counter(loaded, 1, "pages_warmed") > MOST_LEAVES
    assert misses_of_look_up(loaded, 1) < 100


@pytest.mark.long
def test_a_restarted_node_reads_its_own_pages_and_survives_a_damaged_list(start_cluster):
    def restart_and_count_misses():
        restart(cluster, 0)
        wait_until(lambda: not cluster.status()[0]["warming"], "it has read its list")
        return misses_of_look_up(cluster, 0)

    cluster = start_with_accounts(start_cluster, replicas=0)
    listed = cluster.folder / "node0" / "hot_pages" / ("0" * 16)
    wait_until(lambda: listed.exists(), "it has saved a list")
    assert restart_and_count_misses() < 100
    listed.write_bytes(b"x" * listed.stat().st_size)
    assert restart_and_count_misses() > MOST_LEAVES
