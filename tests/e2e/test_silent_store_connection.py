"""A connection to the store goes silent for good, while new ones work."""

import contextlib
import os
import socket
import subprocess
import threading
import time

import object_store
import pytest
from driver.processes import free_ports
from harness import wait_until


class Balancer:
    def __init__(self, port):
        self.listener, self.era = socket.create_server(("127.0.0.1", 0)), 0
        threading.Thread(target=self.accept, args=[port], daemon=True).start()

    def accept(self, port):
        with contextlib.suppress(OSError):
            while True:
                ends = self.listener.accept()[0], socket.create_connection(("127.0.0.1", port))
                for way in ends, ends[::-1]:
                    threading.Thread(target=self.pump, args=[*way, self.era], daemon=True).start()

    def pump(self, source, sink, era):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if era == self.era:
                    sink.sendall(data)


@pytest.fixture
def store(tmp_path, monkeypatch):
    """SeaweedFS with its own https, which offers HTTP/2."""
    if not os.path.exists(object_store.WEED or ""):
        pytest.skip("SeaweedFS is not installed")
    subprocess.run("openssl req -x509 -newkey rsa:2048 -nodes -keyout key -out crt -subj /CN=s "
                   "-addext subjectAltName=IP:127.0.0.1".split(), cwd=tmp_path, check=True)
    port, program = free_ports(1), tmp_path / "weed"
    program.write_text(f'#!/bin/sh\nexec {object_store.WEED} "$@" -s3.port.https={port} '
                       "-s3.cert.file=crt -s3.key.file=key\n")
    program.chmod(0o755)
    monkeypatch.setattr(object_store, "WEED", program)
    server = object_store.SeaweedFs(tmp_path)
    server.https_port = port
    try:
        wait_until(server.is_ready, "SeaweedFS takes files")
        yield server
    finally:
        server.process.kill()
        server.process.wait()


def archive_resumes(node, store, port, folder):
    balancer = Balancer(port)
    node.stop()
    settings = node.folder / "node0.toml"
    settings.write_text(f"""archive_dir = "s3://ledgers/m"\n{settings.read_text()}\n[s3]
        endpoint = "https://127.0.0.1:{balancer.listener.getsockname()[1]}"
        access_key = "{object_store.ACCESS_KEY}"
        secret_key = "{object_store.SECRET_KEY}"
        authority = "{folder}/crt"\n""")
    node.start()
    wait_until(lambda: len(store.keys("m/log")) > 1, "log is archived")
    time.sleep(5)  # The gateway would hang on a handshake that is cut short.
    balancer.era += 1
    time.sleep(2)
    before, deadline = store.keys("m/log"), time.monotonic() + 70  # Two silences of 30 s.
    node.psql("CREATE TABLE t (a int)")
    while store.keys("m/log") == before and time.monotonic() < deadline:
        time.sleep(1)
    return store.keys("m/log") != before


@pytest.mark.long
def test_a_silent_connection_is_replaced(store, standalone, tmp_path):
    assert archive_resumes(standalone, store, store.https_port, tmp_path)
