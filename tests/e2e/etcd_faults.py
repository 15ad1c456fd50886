"""Faults in the etcd of a cluster under `baton up`."""

import base64
import contextlib
import http.client
import http.server
import json
import shutil
import ssl
import subprocess
import threading
import tomllib

from harness import is_running, wait_until


class Etcd:
    def __init__(self, cluster):
        self.cluster, self.process = cluster, cluster.etcd()
        self.command = self.process.cmdline()
        self.data, self.backup = cluster.folder / "etcd", cluster.folder / "backup"

    def stop(self):
        self.process.kill()
        wait_until(lambda: not is_running(self.process.pid), "etcd has ended")

    def start(self):
        self.process = subprocess.Popen(self.command, stderr=subprocess.DEVNULL)
        self.cluster.restarted.append(self.process)

    def back_up(self):
        self.stop()
        shutil.copytree(self.data, self.backup)
        self.start()

    def lose_data(self):
        self.stop()
        shutil.rmtree(self.data)
        self.start()

    def restore(self):
        self.stop()
        shutil.rmtree(self.data)
        self.backup.rename(self.data)
        self.start()

    def control(self, verb, key, *value):
        settings = tomllib.loads((self.cluster.folder / "node0.toml").read_text())["cluster"]
        tls = settings["etcd_tls"]
        return subprocess.check_output(
            ["etcdctl", "--endpoints", settings["etcd"][0], "--command-timeout=120s",
             "--dial-timeout=120s", "--cacert", tls["authority"], "--cert", tls["certificate"],
             "--key", tls["key"], *verb, f"/baton/{settings['name']}/{key}", *value],
            cwd=self.cluster.folder)

    def get(self, key):
        return json.loads(self.control(["get", "--print-value-only"], key))

    def put(self, key, value):
        self.control(["put"], key, json.dumps(value))


class Detour:
    """Stands between etcd and whoever reads the nodes' settings from now on. While `holding`, it
    keeps back each write of the record, and its sender hears nothing."""

    def __init__(self, cluster):
        self.holding, self.held = True, []
        self.files = {file: file.read_text() for file in cluster.folder.glob("node*.toml")}
        settings = tomllib.loads(self.files[cluster.folder / "node0.toml"])["cluster"]
        self.url, = settings["etcd"]
        self.prefix = f"/baton/{settings['name']}/"
        tls = {name: cluster.folder / file for name, file in settings["etcd_tls"].items()}
        self.tls = ssl.create_default_context(cafile=tls["authority"])
        self.tls.load_cert_chain(tls["certificate"], tls["key"])

    def __enter__(self):
        detour = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                with contextlib.suppress(OSError, ValueError, http.client.HTTPException):
                    body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                    if detour.holding and detour.writes("record", body):
                        detour.held.append((self.path, body))
                        return
                    status, answer = detour.deliver(self.path, body)
                    self.send_response_only(status)
                    self.end_headers()
                    self.wfile.write(answer)

        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.server.socket.listen(128)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        for file, text in self.files.items():
            file.write_text(text.replace(self.url, f"http://127.0.0.1:{self.server.server_port}"))
        return self

    def __exit__(self, *_):
        for file, text in self.files.items():
            file.write_text(text)
        self.server.shutdown()
        self.server.server_close()

    def writes(self, key, body):
        encoded = base64.b64encode((self.prefix + key).encode()).decode()
        return any(step.get("request_put", {}).get("key") == encoded
                   for step in body.get("success", []))

    def deliver(self, path, body):
        etcd = http.client.HTTPSConnection(self.url.removeprefix("https://"), context=self.tls)
        with contextlib.closing(etcd):
            etcd.request("POST", path, json.dumps(body))
            response = etcd.getresponse()
            return response.status, response.read()

    def release(self):
        """Returns whether etcd has taken any of the writes that were kept back."""
        self.holding = False
        assert self.held, "no write was kept back"
        distinct = {json.dumps(request): request for request in list(self.held)}
        return any(json.loads(self.deliver(*request)[1]).get("succeeded")
                   for request in distinct.values())


def says(cluster, node, field, words):
    wait_until(lambda: words in cluster.status()[node][field], f"node {node} says {words}")
