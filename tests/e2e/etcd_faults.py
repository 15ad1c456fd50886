"""Faults in the etcd of a cluster under `baton up`."""

import json
import shutil
import subprocess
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


def says(cluster, node, field, words):
    wait_until(lambda: words in cluster.status()[node][field], f"node {node} says {words}")
