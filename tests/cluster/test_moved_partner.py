"""A region's etcd moves, so its partner's settings and record name different addresses."""

import contextlib
import shutil
import socket
import subprocess
import tomllib

from etcd_faults import Etcd
from harness import wait_until
from test_rebuilt_region import cut_off, running
from test_standby import (  # noqa: F401
    add_row,
    check_equal,
    pair_with,
    promote,
    regions,
    wait_until_following,
)


def give_etcd_another_port(region):
    old, = tomllib.loads((region.folder / "node0.toml").read_text())["cluster"]["etcd"]
    with socket.create_server(("127.0.0.1", 0)) as free:
        new = f"{old.rpartition(':')[0]}:{free.getsockname()[1]}"
    for settings in region.folder.glob("node*.toml"):
        settings.write_text(settings.read_text().replace(old, new))
    return new


def move_etcd(region):
    region.stop()
    new = give_etcd_another_port(region)
    region.start()
    assert new in (region.folder / "node0.toml").read_text()


def test_old_addresses_in_the_settings_hide_no_promotion(regions, baton):  # noqa: F811
    east, west = regions
    promote(baton, west)
    wait_until_following(east)
    move_etcd(east)
    check_equal(west, east)
    promote(baton, east, "--force")
    wait_until_following(west)
    add_row(east)
    check_equal(east, west)
    promote(baton, west)


def test_new_addresses_in_the_settings_find_the_partner(regions, baton):  # noqa: F811
    east, west = regions
    move_etcd(east)
    west.stop()
    west.start()
    check_equal(east, west)
    promote(baton, west)
    add_row(west)
    check_equal(west, east)


def test_an_old_etcd_that_still_runs_hides_no_promotion(regions, baton):  # noqa: F811
    east, west = regions
    promote(baton, west)
    check_equal(west, east)
    old = Etcd(east)
    east.stop()
    shutil.copytree(old.data, old.backup)
    give_etcd_another_port(east)
    command = [f"--data-dir={old.backup}" if word.startswith("--data-dir") else word
               for word in old.command]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as left_running:
        try:
            west.stop()
            west.start()  # Its settings now have the new port, and its record the old one.
            wait_until(lambda: all(node["hears_partner"] for node in west.status()), "it is read")
            with contextlib.ExitStack() as stack:
                with cut_off(west):
                    stack.enter_context(running(east))
                    promote(baton, east, "--force")
                wait_until_following(west)
        finally:
            left_running.kill()
