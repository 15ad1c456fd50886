"""Runs a test of a disk's fault with the log on its own device too, against each device in turn.

A cluster's `faulty_device` is "sole", "data" or "log". With `pytest --each-device`, a test that is
marked `each_device` runs with all three, less those in `but`. Otherwise it runs with the first, and
with those in `always`.
"""

import re

import pytest

each_device = pytest.mark.each_device


def devices_to_try(wants_all, always=(), but=()):
    return [device for device in ("sole", "data", "log")
            if device not in but and (wants_all or device in ("sole", *always))]


def set_log_dir(cluster, node, home):
    settings = cluster.folder / f"node{node}.toml"
    others = re.sub(r"log_dir = .*\n", "", settings.read_text())
    settings.write_text((f"log_dir = '{home}'\n" if home else "") + others)
    return settings


def lodge_logs(cluster, home):
    """For a stopped cluster. Gives a folder on the device that is to fail."""
    if cluster.faulty_device != "sole":
        for node in range(cluster.replicas + 1):
            set_log_dir(cluster, node, home)
    return home if cluster.faulty_device == "log" else cluster.folder
