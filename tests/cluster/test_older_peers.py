"""A node does not convert its folder while a peer runs a release that it cannot talk to."""

import json
import shutil
import socketserver
import struct
import tarfile
import threading

import pytest
from driver.processes import ROOT
from harness import wait_until

SAMPLE = ROOT / "tests/formats/samples/0.2.0/folder.tar.xz"


class Release03(socketserver.BaseRequestHandler):
    def handle(self):
        greeting = b"baton-peer-3 tls " + b"0" * 32
        self.request.recv(200)
        self.request.sendall(struct.pack("<I", len(greeting)) + greeting)


class Peer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True


@pytest.mark.parametrize("has_data", [True, False])
def test_a_folder_that_remembers_no_cluster_does_not_start_either(cluster, has_data):
    port = json.loads((cluster.folder / "node2/contact").read_text())["peer_port"]
    cluster.kill(1, 2)
    folder = cluster.folder / "node1"
    if has_data:
        (folder / "membership").unlink()
        with tarfile.open(SAMPLE) as sample:
            control, = (each for each in sample if each.name.endswith("log/control"))
            (folder / "log/control").write_bytes(sample.extractfile(control).read())
    else:
        shutil.rmtree(folder)
    log = cluster.folder / "node1.log"
    log.write_text("")
    with Peer(("127.0.0.1", port), Release03) as peer:
        threading.Thread(target=peer.serve_forever, daemon=True).start()
        node = cluster.start_node(1)
        wait_until(lambda: node.poll() or "with voters" in log.read_text(), "it ends or joins")
        peer.shutdown()
    assert "node2 runs a release that it cannot" in log.read_text()


def test_the_folder_is_left_alone_until_the_older_peer_has_stopped(cluster, baton):
    port = json.loads((cluster.folder / "node2/contact").read_text())["peer_port"]
    cluster.kill(1, 2)
    folder = cluster.folder / "node1"
    memory = json.loads((folder / "membership").read_text())
    del memory["checksum"]
    (folder / "membership").write_text(json.dumps({**memory, "format": 1}))

    def files():
        return {file: file.stat().st_mtime_ns for file in folder.rglob("*")}

    before = files()
    with Peer(("127.0.0.1", port), Release03) as peer:
        threading.Thread(target=peer.serve_forever, daemon=True).start()
        refused = baton("serve", "--config", cluster.folder / "node1.toml")
        peer.shutdown()
    assert refused.returncode == 1 and "node2 runs a release that it cannot" in refused.stderr
    assert files() == before
    cluster.start_node(1)
    cluster.start_node(2)
    cluster.wait_until_all_serve()
