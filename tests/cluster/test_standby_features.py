"""The archive, subscriptions, checks and upgrades, beside a standby region."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import wait_until
from test_backup import MARKS, Vault, mark, restore, vault  # noqa: F401
from test_rolling_upgrade import install, raise_version
from test_standby import (add_row, check_equal, pair_with, promote, regions,  # noqa: F401
                          wait_until_following)


@pytest.mark.parametrize("options", [[], ["--force"]], ids=["planned", "forced"])
def test_a_shared_archive_goes_on_in_the_other_region(regions, baton, vault, restore,  # noqa: F811
                                                      options):
    source, standby = regions
    for region in regions:
        vault.receive_from(region)
    source.psql("CREATE TABLE marks (n int)")
    mark(source, 1)
    check_equal(source, standby)
    promote(baton, standby, *options)
    wait_until_following(source)
    mark(standby, 2)
    vault.run("take", "--dir", standby.folder)
    mark(standby, 3)
    vault.wait_for(standby)
    assert restore().rows(MARKS) == [(1,), (2,), (3,)]


def test_a_subscription_moves_with_the_switch(regions, baton, standalone):  # noqa: F811
    source, standby = regions
    standalone.psql("CREATE TABLE t (n int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
    login = standalone.env()
    source.psql(f"""CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1 port={standalone.port}
        user={login["PGUSER"]} password={login["PGPASSWORD"]} dbname={login["PGDATABASE"]}'
        PUBLICATION p""")
    for n, region in enumerate([source, standby, source], 100):
        promote(baton, region)
        standalone.psql(f"INSERT INTO t VALUES ({n})")
        wait_until(lambda: region.rows("SELECT max(n), count(*) FROM t") == [(n, n - 98)],
                   "the row arrives")


def test_questions_to_the_primary_do_not_end_the_stream(regions):  # noqa: F811
    source, standby = regions
    wait_until(lambda: sum("/" in node["upstream"] for node in standby.status()) == 1,
               "the tree has formed")

    def breaks():
        return (source.folder / "node0.log").read_text().count("stopped following")
    before = breaks()
    for turn in range(3):
        time.sleep(1.1)  # The primary reads its list of members again.
        for node in range(3):
            standby.rows(f"SELECT pg_create_logical_replication_slot('s{turn}{node}', 'pgoutput')",
                         node)
    assert breaks() < before + 3


def test_a_standby_can_be_checked(regions, baton):  # noqa: F811
    _, standby = regions
    done = baton("check", env=standby.environment(0))
    assert done.returncode == 0, done.stdout + done.stderr


def test_it_waits_for_cluster_version_6(start_cluster, build, baton, tmp_path):
    source = start_cluster(program="baton-0.5.0")
    source.psql("CREATE TABLE t (n serial PRIMARY KEY)")
    for node in range(3):
        install(source, node, build / "baton")
    source.wait_until_all_serve()
    with ThreadPoolExecutor() as pool:
        starting = pool.submit(start_cluster, options=[f"--standby-of={source.folder}"])
        wait_until(lambda: "once its cluster version is 6" in baton(
            "status", "--dir", tmp_path / "cluster1").stdout, "it says why it waits")
        assert "standby" not in baton("status", "--dir", source.folder).stdout
        raise_version(source, baton)
        standby = starting.result()
    add_row(source)
    check_equal(source, standby)


def test_a_standby_that_archives_takes_the_backups(regions, vault, restore):  # noqa: F811
    source, standby = regions
    source.psql("CREATE TABLE marks (n int)")
    vault.receive_from(standby, "backup_interval = '1d'")
    wait_until(lambda: any("backed up" in log.read_text()
                           for log in standby.folder.glob("node*.log")), "it has taken one")
    mark(source, 1)
    taken = Vault(vault.baton, vault.folder.with_name("by_hand"))
    taken.run("take", "--dir", standby.folder)
    vault.wait_for(source)
    assert restore().rows(MARKS) == [(1,)]


def test_its_borrowing_replicas_keep_their_places(cluster, pair_with):  # noqa: F811
    standby = pair_with(cluster, "--borrowing-replicas=3")

    def connections():
        return [(standby.folder / f"node{node}.log").read_text().count("info: following")
                for node in (3, 4, 5)]

    def stay():
        before = connections()
        time.sleep(2)  # A guest asks again five times a second.
        return connections() == before
    wait_until(stay, "none of them connects again")
    wait_until_following(standby)
    assert not any("/" in node["upstream"] for node in standby.status()[3:])
