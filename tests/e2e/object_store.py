"""A real S3-compatible server on loopback, and a gateway in front of it that can misbehave."""

import contextlib
import http.client
import http.server
import json
import shutil
import subprocess
import threading
from urllib.parse import quote

import pytest
from driver.processes import ROOT, free_ports
from harness import wait_until

WEED = shutil.which("weed", path=ROOT / "build-tools/seaweedfs/bin") or shutil.which("weed")
ACCESS_KEY, SECRET_KEY = "tester", "no/secret+at=all"


def call(port, method, path, body=None, headers=None):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=120)) as server:
        server.request(method, path, body, headers or {})
        response = server.getresponse()
        return response.status, response.getheaders(), response.read()


class SeaweedFs:
    """Has one bucket. Tests reach its files through the filer, which asks for no signature."""

    def __init__(self, folder):
        first = free_ports(8)
        self.port, self.filer = first, first + 2
        (identities := folder / "s3.json").write_text(json.dumps({"identities": [{
            "name": "tester", "actions": ["Read", "Write", "List"],
            "credentials": [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]}]}))
        ports = [f"-{service}.port{kind}={first + 2 * i + j}"
                 for i, service in enumerate(["s3", "filer", "master", "volume"])
                 for j, kind in enumerate(["", ".grpc"])]
        with (folder / "weed.log").open("w") as log:
            self.process = subprocess.Popen(
                [WEED, "server", f"-dir={folder}", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", *ports,
                 "-s3", f"-s3.config={identities}", "-s3.port.iceberg=0", "-s3.iam=false",
                 "-master.telemetry=false", "-master.volumeSizeLimitMB=256", "-volume.max=100",
                 "-master.electionTimeout=500ms", "-master.heartbeatInterval=100ms",
                 "-volume.minFreeSpace=0", "-s3.localSocket=s3.sock", "-filer.localSocket=f.sock"],
                cwd=folder, stdout=log, stderr=log)

    def is_ready(self):
        assert self.process.poll() is None
        with contextlib.suppress(OSError):
            return (call(self.filer, "POST", "/buckets/ledgers/")[0] in (201, 409)
                    and call(self.port, "GET", "/")[0] == 403 and self.takes_an_upload())

    def takes_an_upload(self):
        """For some 20 s after its start it adds no volumes, and an upload through S3 may wait for
        that although the filer takes files already."""
        return subprocess.run(
            ["curl", "--fail", "--noproxy", "*", "--max-time", "60", "--request", "PUT",
             "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY}:{SECRET_KEY}",
             "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--data", "x" * 10_000,
             f"http://127.0.0.1:{self.port}/ledgers/probe"], capture_output=True).returncode == 0

    def put(self, key, data):
        return call(self.filer, "PUT", quote(f"/buckets/ledgers/{key}"), data)[0] == 201

    def get(self, key):
        status, _, data = call(self.filer, "GET", quote(f"/buckets/ledgers/{key}"))
        assert status == 200
        return data

    def keys(self, prefix):
        """Of all files under it."""
        status, _, text = call(self.filer, "GET", quote(f"/buckets/ledgers/{prefix}/")
                               + "?limit=100000", headers={"Accept": "application/json"})
        found = []
        for entry in (json.loads(text)["Entries"] if status == 200 else None) or []:
            key = entry["FullPath"].removeprefix("/buckets/ledgers/")
            found += self.keys(key) if entry["Mode"] >> 31 else [key]
        return sorted(found)


@pytest.fixture(scope="session")
def seaweedfs(tmp_path_factory):
    if not WEED:
        pytest.skip("needs SeaweedFS, which `make test` installs")
    folder = tmp_path_factory.mktemp("seaweedfs")
    server = SeaweedFs(folder)
    try:
        wait_until(server.is_ready, "SeaweedFS takes files")
        yield server
    finally:
        server.process.kill()
        server.process.wait()
        shutil.rmtree(folder)


def error(status, code):
    return status, [], f"<Error><Code>{code}</Code><Message>Staged.</Message></Error>".encode()


class Gateway(http.server.ThreadingHTTPServer):
    """Gives each request to `handle`, with a call that passes it on to the server and returns the
    answer. If that returns None, the connection is cut."""

    request_queue_size = 128

    def __init__(self, server, tls=None):
        super().__init__(("127.0.0.1", 0), Passer)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_side=True)
        self.behind = server
        self.url = f"http{'s' * bool(tls)}://127.0.0.1:{self.server_port}"
        self.behave()
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def behave(self):
        self.handle = lambda request, pass_on: pass_on()

    def handle_error(self, *_):
        """Clients are killed."""

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


class Passer(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        length = int(self.headers.get("Content-Length", 0))
        body = self.rfile.read(length)
        headers = {name: value for name, value in self.headers.items() if name != "Expect"}
        answer = len(body) == length and self.server.handle(
            self, lambda: call(self.server.behind.port, self.command, self.path, body, headers))
        if not answer:
            self.close_connection = True
            return
        status, fields, data = answer
        self.send_response_only(status)
        for name, value in fields:
            if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(data)))
        self.end_headers()
        self.wfile.write(data)

    do_PUT = do_POST = do_DELETE = do_GET
