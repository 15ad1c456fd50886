"""Faults in the etcd of a cluster under `baton up`."""

import shutil
import subprocess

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


def says(cluster, node, field, words):
    wait_until(lambda: words in cluster.status()[node][field], f"node {node} says {words}")
