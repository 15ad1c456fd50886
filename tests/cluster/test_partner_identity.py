"""A region knows its partner by cluster id, and not only by its name."""

from etcd_faults import Etcd
from harness import wait_until
from test_forced_regions import interrupt_promotion, start_nodes
from test_moved_partner import give_etcd_another_port
from test_rebuilt_region import destroy, running
from test_rolling_upgrade import await_versions, raise_version, stop
from test_standby import (ACCOUNTS, add_row, check_equal, is_shut, pair_with,  # noqa: F401
                          pay_either, promote, refusal_of, regions, wait_until_following,
                          without_etcd)


def partner_of(region):
    return Etcd(region).get("record")["region"]["partner"]


def know_each_other(one, other):
    return (partner_of(one).get("id"), partner_of(other).get("id")) == (
        Etcd(other).get("id"), Etcd(one).get("id"))


def test_a_second_standby_of_one_name_waits_until_the_first_is_forgotten(regions,  # noqa: F811
                                                                         baton):
    east, west = regions
    check_equal(east, west)
    first = partner_of(east)
    destroy(west)
    give_etcd_another_port(west)
    with running(west):
        wait_until(lambda: any(node["serving"] or "has another standby" in node["detail"]
                               for node in west.status()), "it is fed or turned away")
        assert partner_of(east) == first
        assert baton("forget", "--standby", "--dir", east.folder).returncode == 0
        check_equal(east, west)
        wait_until(lambda: know_each_other(east, west), "each has the other's id")


def test_a_standby_that_is_being_fed_is_not_forgotten(regions, baton):  # noqa: F811
    east, west = regions
    check_equal(east, west)
    with without_etcd(west):
        assert "is running" in refusal_of(baton, east, "forget", "--standby")
    promote(baton, west, "--force")
    wait_until_following(east)


def test_a_rebuilt_standby_opens_no_region_that_the_last_one_replaced(regions, baton):  # noqa: F811
    east, west = regions
    check_equal(east, west)
    east.kill(0, 1, 2)
    promote(baton, west, "--force")
    lost = add_row(west)
    destroy(west)
    with running(west):
        start_nodes(east)
        wait_until(lambda: east.with_role("primary") or
                   any("has been replaced" in node["detail"] for node in east.status()),
                   "it has seen the new standby")
        assert is_shut(east)
        promote(baton, east, "--force")
        assert add_row(east) > lost
        check_equal(east, west)


def test_nor_does_it_undo_a_switch_that_the_last_one_finished(regions, baton):  # noqa: F811
    east, west = regions
    check_equal(east, west)
    interrupt_promotion(west)
    east.kill(0, 1, 2)
    promote(baton, west)
    lost = max(add_row(west) for _ in range(100))
    destroy(west)
    with running(west):
        start_nodes(east)
        assert "--force" in refusal_of(baton, east, "promote")
        promote(baton, east, "--force")
        assert add_row(east) > lost
        check_equal(east, west)


def test_a_new_standby_has_a_lease_unless_it_is_told_otherwise(cluster, pair_with):  # noqa: F811
    def lease_of(region):
        record = Etcd(region).get("record")["region"]
        return record["lease_ms"], record["is_leased"]
    standby = pair_with(cluster, lease=None)
    assert lease_of(standby)[0] == 10_000
    wait_until(lambda: lease_of(cluster) == lease_of(standby) == (10_000, True), "it is obeyed")


def test_init_makes_no_standby_of_a_deployment_that_it_has_written(baton, tmp_path):
    def init(name, prefix, *options):
        return baton("init", "--dir", tmp_path / name, "--name", name, *options,
                     *(f"db{n}=127.0.{prefix}.{n}" for n in (1, 2, 3)))
    assert init("east", 1).returncode == 0
    for _ in range(2):
        assert init("west", 2, "--standby-of", tmp_path / "east").returncode == 0
    assert "'10000ms'" in (tmp_path / "west/db1/baton/baton.toml").read_text().replace('"', "'")
    for done in [init("east", 1, "--standby-of", tmp_path / "west"),
                 init("west", 2, "--standby-of", tmp_path / "east", "--standby-lease=0s")]:
        assert done.returncode == 1 and "name a new folder" in done.stderr


def install(region, program):
    for node in range(3):
        stop(region, node) if region.with_role("primary") else region.kill(node)
        region.start_node(node, program)
        region.wait_until_all_serve()


def test_a_pair_of_0_6_0_rolls_forward_and_back(start_cluster, pair_with, build,  # noqa: F811
                                                baton):
    east = start_cluster(program="baton-0.6.0")
    east.load_night(ACCOUNTS)
    west = pair_with(east, lease="1min", program="baton-0.6.0")
    old, new = build / "baton-0.6.0", build / "baton"
    with pay_either(east, west) as payers:
        for region, program, next_in_charge in [(west, new, west), (east, new, east),
                                                (east, old, west), (west, old, west),
                                                (west, new, west)]:
            install(region, program)
            payers.wait_for(50)
            promote(baton, next_in_charge)
            wait_until_following(east if next_in_charge is west else west)
            payers.wait_for(50)
        assert "/node0 last ran a release" in refusal_of(baton, west, "raise-version")
        install(east, new)
        assert not partner_of(east).get("id") and not partner_of(west).get("id")
        raise_version(west, baton, 7)
        await_versions(east, "cluster_version", 7)
        wait_until(lambda: know_each_other(east, west), "each has the other's id")
        promote(baton, east)
        payers.wait_for(50)
    payers.check()
    assert Etcd(east).get("record")["region"]["lease_ms"] == 60_000


def test_a_new_standby_does_not_raise_its_partners_version(start_cluster, pair_with,  # noqa: F811
                                                           baton):
    east = start_cluster(program="baton-0.6.0")
    east.psql("CREATE TABLE t (n serial PRIMARY KEY)")
    west = pair_with(east)
    promote(baton, west)
    add_row(west)
    assert {node["cluster_version"] for node in west.status()} == {6}
    check_equal(west, east)
