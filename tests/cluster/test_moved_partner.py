"""A region's etcd moves, so its partner's settings and record name different addresses."""

import socket
import tomllib

from test_standby import (  # noqa: F401
    add_row,
    check_equal,
    pair_with,
    promote,
    regions,
    wait_until_following,
)


def move_etcd(region):
    region.stop()
    old, = tomllib.loads((region.folder / "node0.toml").read_text())["cluster"]["etcd"]
    with socket.create_server(("127.0.0.1", 0)) as free:
        new = f"{old.rpartition(':')[0]}:{free.getsockname()[1]}"
    for settings in region.folder.glob("node*.toml"):
        settings.write_text(settings.read_text().replace(old, new))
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
