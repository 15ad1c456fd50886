"""A region that has lost its etcd, and perhaps its disks, is started from its old settings."""

import contextlib
import json
import shutil
import subprocess
import time
import tomllib

import pytest
from etcd_faults import Etcd
from harness import paused, wait_until
from test_standby import (add_row, check_equal, fresh_rows, is_shut, pair_with,  # noqa: F401
                          promote, regions, without_etcd)

WHEN = pytest.mark.parametrize("is_promoted", [True, False], ids=["promoted", "still_a_standby"])


def destroy(region):
    region.stop()
    for folder in "etcd", "node0", "node1", "node2":
        shutil.rmtree(region.folder / folder)


@contextlib.contextmanager
def cut_off(region):
    with contextlib.ExitStack() as stack:
        for node in region.status():
            stack.enter_context(paused(node["pid"]))
        stack.enter_context(without_etcd(region))
        yield


@contextlib.contextmanager
def running(region):
    """As region.start(), for one whose nodes may never serve."""
    region.process = subprocess.Popen([region.program, "up", "--dir", region.folder],
                                      stdout=subprocess.DEVNULL)
    command = [region.program, "status", "--dir", region.folder, "--json"]

    def have_joined():
        printed = subprocess.run(command, capture_output=True).stdout
        nodes = json.loads(printed)["nodes"] if printed else []
        return sum(bool(node["partner"]) for node in nodes) == 3
    wait_until(have_joined, "its nodes have read their record")
    yield
    region.stop()


def wait_until_it_hears(region):
    wait_until(lambda: all(node["hears_partner"] for node in region.status()), "it is reached")
    time.sleep(2)  # A region that hears of a promotion stops in half a second.


@WHEN
def test_it_stops_once_it_is_reached(regions, baton, is_promoted):  # noqa: F811
    east, west = regions
    check_equal(east, west)
    destroy(east)
    if is_promoted:
        promote(baton, west, "--force")
    with cut_off(west):
        east.start()
        east.psql("CREATE TABLE astray AS SELECT 1")
    wait_until_it_hears(west)
    assert east.with_role("primary") == []

    promote(baton, west, "--force")
    kept = add_row(west)
    check_equal(west, east)
    assert len(list(east.folder.glob("node*/given-up-*"))) >= 2
    promote(baton, east)
    assert fresh_rows(east, None) == [1, kept]


def test_one_that_has_forgotten_its_standby_goes_on(regions, baton):  # noqa: F811
    east, west = regions
    check_equal(east, west)
    with contextlib.ExitStack() as stack:
        with cut_off(east):
            promote(baton, west, "--force")
            stack.enter_context(cut_off(west))
        assert baton("reopen", "--dir", east.folder).returncode == 0
        assert baton("forget", "--standby", "--dir", east.folder).returncode == 0
    wait_until_it_hears(west)
    add_row(east)


@WHEN
def test_it_opens_only_as_the_standby(regions, baton, is_promoted):  # noqa: F811
    east, west = regions
    check_equal(east, west)
    destroy(east)
    if is_promoted:
        promote(baton, west, "--force")

    logs = list(east.folder.glob("node*.log"))
    for log in logs:
        log.write_text("")

    def all_refuse():
        assert not any("open for writes" in log.read_text() for log in logs)
        return all("only as that one's standby" in log.read_text() for log in logs)
    with subprocess.Popen([east.program, "up", "--dir", east.folder]) as up:
        try:
            wait_until(all_refuse, "each node says why it stays shut")
        finally:
            up.terminate()

    partner = tomllib.loads((west.folder / "node0.toml").read_text())["cluster"]
    for settings in east.folder.glob("node*.toml"):
        with settings.open("a") as file:
            file.write(f"\n[cluster.standby_of]\nname = '{partner['name']}'\n"
                       f"etcd = {partner['etcd']}\n")
    promote(baton, west, "--force")
    add_row(west)
    east.start()
    check_equal(west, east)
    promote(baton, east)
    add_row(east)
    check_equal(east, west)


def test_one_that_has_led_in_a_higher_epoch_comes_back(regions, baton):  # noqa: F811
    """A record that is made again skips epochs at random, and so does a forced promotion."""
    east, west = regions
    check_equal(east, west)
    east.kill(0, 1, 2)
    promote(baton, west, "--force")
    kept = add_row(west)
    own = Etcd(east)
    own.put("record", own.get("record") | {"spent": Etcd(west).get("record")["epoch"] + 1000})
    with cut_off(west):
        for node in range(3):
            east.start_node(node)
        wait_until(lambda: is_shut(east), "the old region is shut")
        assert baton("reopen", "--dir", east.folder).returncode == 0
        add_row(east)
    check_equal(west, east)
    assert len(list(east.folder.glob("node*/given-up-*"))) >= 2
    promote(baton, east)
    assert fresh_rows(east, None) == [1, kept]


def test_one_whose_etcd_is_from_before_it_had_a_standby_is_no_stranger(cluster, baton,
                                                                       pair_with):  # noqa: F811
    cluster.psql("CREATE TABLE t (n serial PRIMARY KEY)")
    etcd = Etcd(cluster)
    etcd.back_up()
    standby = pair_with(cluster)
    check_equal(cluster, standby)
    cluster.kill(0, 1, 2)
    etcd.restore()
    restored = etcd.get("record")
    wait_until_it_hears(standby)
    assert etcd.get("record") == restored


def test_a_node_logs_each_new_reason(cluster):
    etcd, log = Etcd(cluster), cluster.folder / "node0.log"
    log.write_text("")
    etcd.stop()
    wait_until(lambda: "there is no failover" in log.read_text(), "it misses etcd")
    shutil.rmtree(etcd.data)
    etcd.start()
    wait_until(lambda: "does not know this cluster" in log.read_text(), "it says what etcd lacks")
