"""Follows docs/deployment.md, with a loopback address standing in for each machine."""

import json
import os
import shutil
import subprocess

from driver.processes import free_ports, run


class Deployment:
    def __init__(self, program, folder, stack):
        self.program, self.folder, self.stack = program, folder, stack
        self.port = free_ports(5)
        self.hosts = {}
        self.nodes = {}
        self.members = {}  # Of etcd.

    def init(self, *numbers, prefix="127.0.0.", options=()):
        hosts = {f"db{number}": f"{prefix}{number}" for number in numbers}
        self.hosts.update(hosts)
        run([self.program, "init", "--dir", self.folder, f"--port={self.port}", "--memory=64MB",
             f"--etcd-port={self.port + 3}", "--data-dir=data", *options,
             *map("=".join, hosts.items())])

    def spawn(self, name, command, env=None):
        with open(self.folder.parent / f"{name}.log", "a") as log:
            process = subprocess.Popen(command, env=env, stdout=log, stderr=log)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def config(self, name):
        return self.folder / name / "baton/baton.toml"

    def start(self, *names):
        for name in names:
            if (self.folder / name / "etcd").exists():
                self.start_etcd(name)
            self.start_node(name)

    def start_node(self, name):
        self.nodes[name] = self.spawn(name, [self.program, "serve", "--config", self.config(name)])

    def etcd_settings(self, name):
        etcd = self.folder / name / "etcd"
        text = (etcd / "etcd.env").read_text().replace("/etc/etcd", str(etcd))
        lines = text.replace("/var/lib/etcd", str(etcd)).splitlines()
        return dict(line.split("=", 1) for line in lines)

    def start_etcd(self, name, **settings):
        self.members[name] = self.spawn(f"etcd-{name}", ["etcd"],
                                        {**os.environ, **self.etcd_settings(name), **settings})

    def etcdctl(self, name, *arguments):
        settings = self.etcd_settings(name)
        return subprocess.run(
            ["etcdctl", "--endpoints", settings["ETCD_ADVERTISE_CLIENT_URLS"],
             "--cacert", settings["ETCD_TRUSTED_CA_FILE"], "--cert", settings["ETCD_CERT_FILE"],
             "--key", settings["ETCD_KEY_FILE"], *arguments], capture_output=True, text=True)

    def lose_etcd_data(self, name):
        self.members[name].kill()
        self.members[name].wait()
        shutil.rmtree(self.etcd_settings(name)["ETCD_DATA_DIR"])

    def lose_disk(self, name):
        self.nodes[name].kill()
        self.nodes[name].wait()
        shutil.rmtree(self.config(name).parent / "data")
        self.lose_etcd_data(name)

    def status(self):
        status = subprocess.run([self.program, "status", "--json", "--config", self.config("db1")],
                                capture_output=True)
        return json.loads(status.stdout)["nodes"] if status.returncode == 0 else []

    def serving(self):
        return [node["name"] for node in self.status() if node["serving"]]

    def psql(self, sql, *arguments):
        return run(["bash", "-c", '. "$0" && psql -XAtq "$@"', self.folder / "env", "-c", sql,
                    *arguments])
