"""`baton check` on running clusters. tests/sql/check_test.cpp has damage to trees and indexes."""

import subprocess

import pytest
from harness import wait_until

pytestmark = pytest.mark.sanitize

TABLE = """CREATE TABLE "T 1" (id int PRIMARY KEY, note text UNIQUE);
           INSERT INTO "T 1" SELECT n, md5(n::text) FROM generate_series(1, 3000) AS n"""
CHURN = r"""\set low random(1, 3000)
DELETE FROM "T 1" WHERE id BETWEEN :low AND :low + 400;
INSERT INTO "T 1" SELECT n, repeat(md5(random()::text), 9)
  FROM generate_series(:low, :low + 200) AS n;
"""


def damage_stored_pages(cluster, node):
    """Changes a bit in every sector of tree pages."""
    cluster.psql("CHECKPOINT", node=node)
    with min((cluster.folder / f"node{node}/pages").iterdir()).open("r+b") as file:
        for offset in range(4096 + 100, file.seek(0, 2), 512):
            file.seek(offset)
            changed = bytes([file.read(1)[0] ^ 1])
            file.seek(offset)
            file.write(changed)


@pytest.mark.long
def test_a_sound_cluster_passes_while_its_trees_split_and_merge(cluster, baton, tmp_path):
    cluster.psql(TABLE)
    (tmp_path / "churn.sql").write_text(CHURN)
    changes = "SELECT value FROM baton_counters WHERE name = 'structure_changes'"
    with subprocess.Popen(["pgbench", "-n", "-T600", "-f", tmp_path / "churn.sql"],
                          env=cluster.environment()) as writer:
        def checked_through_many_changes():
            cluster.psql("CHECKPOINT")
            checked = baton("check", env=cluster.environment())
            assert (checked.returncode, checked.stdout.count("no damage")) == (0, 3), checked
            assert writer.poll() is None
            return cluster.rows(changes)[0][0] > 3000
        try:
            wait_until(checked_through_many_changes, "the trees have changed enough")
        finally:
            writer.kill()


def test_damage_on_disk_is_found_behind_the_cache_and_mended(cluster, baton):
    cluster.psql(TABLE)
    cluster.wait_for_replicas()
    damage_stored_pages(cluster, 2)
    checked = baton("check", env=cluster.environment())
    assert checked.returncode == 1 and "1 of 3 nodes" in checked.stderr
    assert f"{cluster.address(2)}: disk: page 1 is damaged on disk" in checked.stdout
    cluster.psql("CHECKPOINT", node=2)
    assert baton("check", env=cluster.environment()).returncode == 0


def test_a_node_that_is_down_or_a_user_who_may_not_check_is_no_pass(cluster, baton):
    cluster.psql("CREATE ROLE reader LOGIN PASSWORD 'pencil'")
    refused = baton("check", "--no-discover",
                    env={**cluster.environment(), "PGUSER": "reader", "PGPASSWORD": "pencil"})
    assert refused.returncode == 1 and "permission denied" in refused.stdout
    cluster.kill(2)
    checked = baton("check", env=cluster.environment())
    assert checked.returncode == 1
    assert f"{cluster.address(2)}: could not be checked" in checked.stdout
