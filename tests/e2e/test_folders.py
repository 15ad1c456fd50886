"""A data folder that a node must not use is refused, and left exactly as it was."""

import json
import struct

import pytest


def contents(folder):
    return {path: (path.stat().st_mtime_ns, path.stat().st_size)
            for path in [folder, *folder.rglob("*")]}


def make_identity_newer(data, _settings):
    identity = json.loads((data / "identity").read_text())
    (data / "identity").write_text(json.dumps({**identity, "format": identity["format"] + 1}))
    (data / "identity.copy").unlink()


def newer_envelope(magic):
    """With no body. The checksum is XXH3 of that, seeded with the version."""
    return struct.pack("<8sIIQ", magic, 1000, 0, 0xc988cce8dbf5351).ljust(4096, b"\0")


def make_identity_copy_newer(data, _settings):
    (data / "identity.copy").write_bytes(newer_envelope(b"BATONIDN"))


def make_checkpoint_newer(data, _settings):
    (data / "checkpoint").write_bytes(newer_envelope(b"BATONCKP"))


def join_another_cluster(_data, settings):
    settings.write_text(settings.read_text().replace("name = 'local-", "name = 'other-"))


@pytest.mark.parametrize("change, complaint", [
    (make_identity_newer, "newer version"), (make_checkpoint_newer, "format version 1000"),
    (make_identity_copy_newer, "format version 1000"),
    (join_another_cluster, "belongs to cluster")])
def test_a_folder_of_a_newer_version_or_another_cluster(cluster, baton, change, complaint):
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n")
    cluster.psql("CHECKPOINT", node=2)
    cluster.kill(2)
    data, settings = cluster.folder / "node2", cluster.folder / "node2.toml"
    change(data, settings)
    before = contents(data)
    refused = baton("serve", "--config", settings)
    assert refused.returncode == 1 and complaint in refused.stderr
    assert contents(data) == before


def test_the_folder_of_a_running_node(standalone, baton):
    settings = standalone.folder / "second.toml"
    settings.touch(0o600)
    settings.write_text((standalone.folder / "node0.toml").read_text().replace(
        f"port = {standalone.port}", f"port = {standalone.port + 1}"))
    contact = (standalone.folder / "node0/contact").read_text()
    assert "in use by a running node" in baton("serve", "--config", settings).stderr
    assert (standalone.folder / "node0/contact").read_text() == contact
    assert standalone.psql("SELECT 1") == "1\n"
