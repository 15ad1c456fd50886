"""A node does not convert its folder while a peer runs a release that it cannot talk to."""

import json
import socketserver
import struct
import threading


class Release03(socketserver.BaseRequestHandler):
    def handle(self):
        greeting = b"baton-peer-3 tls " + b"0" * 32
        self.request.recv(200)
        self.request.sendall(struct.pack("<I", len(greeting)) + greeting)


class Peer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True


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
