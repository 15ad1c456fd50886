"""Nodes that know where they are."""

import tomllib

from etcd_faults import Etcd, says
from harness import LocalCluster, wait_until
from payers import Payers
from test_rolling_upgrade import ACCOUNTS, raise_version


def restart_with(cluster, *lines):
    cluster.stop()
    for node, line in enumerate(lines):
        file = cluster.folder / f"node{node}.toml"
        file.write_text(f"{line}\n{file.read_text()}")
    cluster.start()


def test_voters_spread_over_zones_but_not_to_a_replica_that_never_votes(start_cluster):
    cluster = start_cluster(replicas=4, memory="64MB")
    restart_with(cluster, "zone = 'a'", "zone = 'b'", "zone = 'b'",
                 "zone = 'far'\nnever_votes = true", "zone = 'c'")
    assert [node["zone"] for node in cluster.status()] == ["a", "b", "b", "far", "c"]

    def voters_zones():
        return sorted(node["zone"] for node in cluster.status()
                      if node["role"] in ("primary", "sync"))

    wait_until(lambda: voters_zones() != ["a", "b", "b"], "a voter is replaced")
    wait_until(lambda: voters_zones() == ["a", "b", "c"], "each zone has a voter")
    wait_until(lambda: not any(node["unprotected"] for node in cluster.status()), "all is well")


def test_page_copies_in_one_zone_are_shown(start_cluster):
    cluster = start_cluster(memory="64MB", options=["--page-servers=2", "--page-copies=2"])
    restart_with(cluster, "zone = 'a'", "zone = 'b'", "zone = 'c'", "zone = 'a'", "zone = 'a'")
    says(cluster, cluster.primary(), "unprotected", "64 shards have all their copies in one zone")


def test_a_distant_site_opens_by_itself_and_says_how_far_it_had_got(start_cluster, baton, build,
                                                                    tmp_path):
    cluster = start_cluster(replicas=3, memory="64MB")
    restart_with(cluster, *["zone = 'main'"] * 3, "zone = 'far'\nnever_votes = true")
    says(cluster, cluster.primary(), "unprotected", "zone main has more than one voter")
    cluster.psql("CREATE TABLE paid AS SELECT 7 AS amount")
    cluster.wait_for_replicas()
    cluster.kill(0, 1, 2)
    Etcd(cluster).stop()
    vault, site = tmp_path / "vault", tmp_path / "site"
    taken = baton("backup", "take", "--config", cluster.folder / "node3.toml", "--node", "node3",
                  "--folder", vault)
    assert taken.returncode == 0, taken.stderr
    restored = baton("backup", "restore", "--folder", vault, "--data-dir", site / "node0",
                     "--memory=64MB")
    assert "the last commit is of 20" in restored.stdout
    opened = LocalCluster(build / "baton", site, 0, ["--memory=64MB"])
    opened.start()
    try:
        assert opened.rows("UPDATE paid SET amount = amount + 1 RETURNING amount") == [(8,)]
    finally:
        opened.stop()


def test_a_replica_is_backed_up_in_an_epoch_whose_primary_never_fed_it(start_cluster, baton,
                                                                       tmp_path):
    cluster = start_cluster(replicas=3, memory="64MB")
    cluster.kill(0, 1, 2)
    etcd = Etcd(cluster)
    record = etcd.get("record")
    etcd.put("record", record | {"epoch": record["epoch"] + 1, "primary": "node1"})
    wait_until(lambda: "cannot follow node1" in (cluster.folder / "node3.log").read_text(),
               "it has turned to the new primary")
    taken = baton("backup", "take", "--config", cluster.folder / "node3.toml", "--node", "node3",
                  "--folder", tmp_path / "vault")
    assert taken.returncode == 0, taken.stderr


def test_init_gives_each_zone_a_voter_and_a_member_of_etcd(baton, tmp_path):
    zones = {"far": "x", "a1": "a", "a2": "a", "b1": "b", "c1": "c"}
    done = baton("init", "--dir", tmp_path, "--never-votes=far",
                 *(f"--zone={name}={zone}" for name, zone in zones.items()),
                 *(f"{name}=127.0.0.{number}" for number, name in enumerate(zones, 1)))
    assert done.returncode == 0, done.stderr
    settings = {name: tomllib.loads((tmp_path / name / "baton/baton.toml").read_text())
                for name in zones}
    assert {name: each["zone"] for name, each in settings.items()} == zones
    assert settings["far"]["never_votes"] and "never_votes" not in settings["a2"]
    assert settings["far"]["cluster"]["first_voters"] == ["a1", "b1", "c1"]
    assert sorted(each.parent.name for each in tmp_path.glob("*/etcd")) == ["a1", "b1", "c1"]


def test_raising_the_version_keeps_commits_in_two_zones(start_cluster, build, baton):
    cluster = start_cluster(memory="64MB", program="baton-0.5.0")
    cluster.load_night(ACCOUNTS)
    cluster.program = build / "baton"
    restart_with(cluster, "zone = 'alone'", "zone = 'shared'", "zone = 'shared'")
    wait_until(lambda: cluster.switch_over(0), "the lone voter leads")
    with Payers(cluster, ACCOUNTS, sessions=4) as payers:
        payers.wait_for(50)
        raise_version(cluster, baton)
        assert cluster.primary() == 0
        payers.wait_for(50)
    payers.check()
