"""A cluster on this machine, deployed as docs/cluster.md says, whose every process is our child."""

import contextlib
import json
import os
import random
import secrets
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator, Sequence
from datetime import datetime
from pathlib import Path
from typing import Any

from .disks import Folders
from .network import Loopback
from .records import Incident, Journal, Turn, Why

ETCD = ["etcd0", "etcd1", "etcd2"]
STANDBY = "far"
PATIENCE_SECONDS = 120  # Only ends a run that is stuck.
DIE_WITH_US = ["setpriv", "--pdeathsig=KILL"]
LAST_LINES = 5
SEGMENT_BYTES = 16 << 20
FILE_KINDS = {"log": "log/0*", "control": "log/control", "checkpoint": "checkpoint",
              "slice": "pages/0*", "shards": "pages/shards", "identity": "identity",
              "spare": "[lr][oe][cs]*"}  # The last are the lock and the reserve.
WAYS_OF_DAMAGE = ["flip", "zero", "cut", "remove"]
TURNS: dict[str, Why] = {"info: shutting down": "stopped or led",
                         "this node is a candidate": "stopped or led",
                         "this node is the primary": "stopped or led",
                         "replacing this node's data": "replaced its data"}
Status = dict[str, Any]


def node_names(count: int) -> list[str]:
    return [f"node{number}" for number in range(count)]


def ports_needed(nodes: int) -> int:
    return 2 * (nodes + len(ETCD) + 1)  # With the spare node.


class Lab:
    def __init__(self, program: Path, folder: Path, nodes: list[str], servers: list[str], port: int,
                 network: Loopback, disks: Folders, journal: Journal, page_copies: int,
                 has_zones: bool = False, borrowers: Sequence[str] = (),
                 source: "Lab | None" = None):
        """With a `source`, it is that one's standby at first."""
        self.name = STANDBY if source else "audit"
        self.source = source
        self.program = program
        self.folder = folder
        self.network = network
        self.disks = disks
        self.journal = journal
        self.servers = servers  # Of pages.
        self.borrowers = list(borrowers)  # The last of `nodes`.
        self.page_copies = page_copies if servers else 0
        self.nodes = nodes + servers
        self.ports = {name: port + 2 * place for place, name in enumerate(self.nodes + ETCD)}
        self.zones = {name: f"zone{place % len(ETCD)}"
                      for place, name in enumerate(ETCD + self.nodes) if has_zones}
        self.spare_port = port + 2 * len(self.ports)
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.secret: str = source.secret if source else secrets.token_hex(32)
        if not source:
            os.environ.update(PGUSER="baton", PGDATABASE="baton", PGPASSWORD=secrets.token_hex(16))
        self.verifier = subprocess.check_output([program, "verifier"], text=True,
                                                input=os.environ["PGPASSWORD"]).strip()

    def host(self, name: str) -> str:
        return STANDBY + name if self.source else name

    def etcd_urls(self) -> list[str]:
        return [f"http://{self.endpoint(member)}" for member in ETCD]

    def endpoint(self, name: str, for_peers: bool = False) -> str:
        return f"{self.network.address(self.host(name))}:{self.ports[name] + for_peers}"

    def write_settings(self, sizes: dict[str, str], tls: bool) -> None:
        cluster = {"name": self.name, "secret": self.secret, "first_voters": self.nodes[:3],
                   "page_copies": self.page_copies, "etcd": self.etcd_urls()}
        if source := self.source:
            cluster |= {"standby_of.name": source.name, "standby_of.etcd": source.etcd_urls()}
        security = self.make_certificate() if tls else "tls = false\n"
        for name in self.nodes:
            node = {"name": name,
                    **{key: str(path) for key, path in self.disks.places(name).items()},
                    "host": self.network.address(self.host(name)), "port": self.ports[name],
                    "peer_port": self.ports[name] + 1, "workers": 3,
                    "password_verifier": self.verifier, "page_server": name in self.servers,
                    **({"borrowing": True} if name in self.borrowers else {}),
                    **({"zone": self.zones[name]} if self.zones else {}), **sizes}
            path = self.folder / f"{name}.toml"
            path.touch(0o600)
            path.write_text(f"{toml(node)}{security}\n[cluster]\n{toml(cluster)}")

    @contextlib.contextmanager
    def spare_node(self, folder: Path) -> Iterator[str]:
        """Runs a standalone node on `folder`/data, out of the faults' reach. Gives its address."""
        settings = folder / "spare.toml"
        settings.touch(0o600)
        settings.write_text(toml({
            "name": "spare", "data_dir": str(folder / "data"), "host": "127.0.0.1",
            "port": self.spare_port, "peer_port": self.spare_port + 1, "workers": 2,
            "password_verifier": self.verifier, "memory": "128MB", "tls": False}))
        with (folder / "spare.log").open("a") as log, subprocess.Popen(
                [*DIE_WITH_US, self.program, "serve", f"--config={settings}"],
                stdout=log, stderr=log) as process:
            try:
                yield f"127.0.0.1:{self.spare_port}"
            finally:
                process.terminate()

    def make_certificate(self) -> str:
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-noenc", "-subj",
                        "/CN=audit", "-keyout", "node.key", "-out", "node.crt"],
                       cwd=self.folder, check=True, capture_output=True)
        return "[tls]\n" + toml({"certificate": "node.crt", "key": "node.key"})

    def command(self, name: str) -> list[str]:
        if name in self.nodes:
            return [str(self.program), "serve", f"--config={self.folder / name}.toml"]
        clients, peers = (f"http://{self.endpoint(name, for_peers)}" for for_peers in (False, True))
        members = ",".join(f"{member}=http://{self.endpoint(member, True)}" for member in ETCD)
        return ["etcd", f"--name={name}", f"--data-dir={self.folder / name}",
                f"--listen-client-urls={clients}", f"--advertise-client-urls={clients}",
                f"--listen-peer-urls={peers}", f"--initial-advertise-peer-urls={peers}",
                f"--initial-cluster={members}"]

    def note(self, text: str) -> None:
        with ((self.source or self).folder / "faults.log").open("a") as log:
            print(f"{time.strftime('%T')} {time.monotonic():.6f} {self.host('')} {text}", file=log)

    def start(self, *names: str) -> None:
        self.note(f"start {names}")
        for name in names:
            with (self.folder / f"{name}.log").open("a") as log:
                self.running[name] = subprocess.Popen(
                    [*DIE_WITH_US, *self.network.launcher(self.host(name)), *self.command(name)],
                    stdout=log, stderr=log)

    def send(self, number: signal.Signals, *names: str) -> None:
        self.note(f"{number.name} {names}")
        for name in names:
            self.running[name].send_signal(number)

    def end(self, *names: str, gently: bool = False) -> None:
        number = signal.SIGTERM if gently else signal.SIGKILL
        self.send(number, *names)
        for name in names:
            process = self.running.pop(name)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(PATIENCE_SECONDS)
            if process.poll() is None:
                self.save_stacks(name, process.pid)
                process.kill()
            status = process.wait()
            if status != (0 if gently else -number):
                self.journal.add(Incident(f"{name} ended with status {status} at {number.name}"))

    def end_if_running(self, name: str, own_status: int, last_words: str) -> None:
        """For a node that has had reason to stop by itself, with that status and those words."""
        process = self.running.pop(name)
        process.kill()
        self.note(f"{name} ended with status {(status := process.wait())}")
        last_lines = "".join(self.log_of(name).splitlines()[-LAST_LINES:])
        if status != -signal.SIGKILL and (status != own_status or last_words not in last_lines):
            self.journal.add(Incident(f"{name} ended with status {status}: {last_lines}"))

    def save_stacks(self, name: str, pid: int) -> None:
        """To explain a hang."""
        if shutil.which("gdb"):
            with (self.folder / f"{name}.stacks").open("a") as out:
                subprocess.run(["gdb", "-batch", f"--pid={pid}", "-ex", "thread apply all bt 25"],
                               stdout=out, stderr=out, check=False)

    def revive_crashed(self) -> None:
        for name, process in list(self.running.items()):
            if process.poll() is not None:
                self.journal.add(Incident(f"{name} ended by itself, with status "
                                          f"{process.returncode}, by {time.strftime('%T')}"))
                time.sleep(1)
                self.start(name)

    def baton(self, *arguments: str) -> "subprocess.CompletedProcess[str]":
        return subprocess.run([self.program, *arguments, "--dir", self.folder], text=True,
                              capture_output=True, timeout=PATIENCE_SECONDS, check=False)

    def started(self, *arguments: str) -> "subprocess.Popen[bytes]":
        return subprocess.Popen([self.program, *arguments, "--dir", self.folder],
                                stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def status(self) -> list[Status]:
        return list(json.loads(self.baton("status", "--json").stdout)["nodes"])

    def empty_disk(self, name: str) -> None:
        self.note(f"empty {name}")
        for setting, place in self.disks.places(name).items():
            shutil.rmtree(place)
            if setting == "log_dir":
                place.mkdir()
        self.disks.flush(name)

    def damage_pages(self, name: str) -> None:
        """Overwrites a few bytes here and there, under the running node."""
        self.note(f"damage pages of {name}")
        for path in sorted((self.disks.data(name) / "pages").iterdir()):
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                for offset in range(1 << 20, path.stat().st_size - 8, 1 << 18):
                    os.pwrite(file.fileno(), b"damaged!", offset)

    def files_of(self, name: str, kind: str) -> list[Path]:
        return sorted(self.disks.data(name).glob(FILE_KINDS[kind]))

    def damage_file(self, path: Path, way: str, chance: random.Random) -> None:
        """Hits bytes that are in use, as far as one can tell from outside."""
        self.note(f"{way} {path}")
        if way == "remove":
            return path.unlink(missing_ok=True)
        with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
            data = file.read().rstrip(b"\0")
            offset = chance.randrange(max(len(data), 1))
            if way == "cut":
                file.truncate(offset)
            elif way == "zero":
                os.pwrite(file.fileno(), bytes(4096), offset // 4096 * 4096)
            elif offset < len(data):
                os.pwrite(file.fileno(), bytes([data[offset] ^ 1 << chance.randrange(8)]), offset)
            os.fsync(file.fileno())

    def flip_log_at(self, name: str, position: int) -> None:
        self.note(f"flip a bit in the log of {name} at {position}")
        start, offset = position // SEGMENT_BYTES * SEGMENT_BYTES, 4096 + position % SEGMENT_BYTES
        with (self.disks.data(name) / "log" / f"{start:016x}").open("r+b") as file:
            byte, = os.pread(file.fileno(), 1, offset)
            os.pwrite(file.fileno(), bytes([byte ^ 1]), offset)
            os.fsync(file.fileno())

    def check_node(self, name: str) -> None:
        """Reads every page, which repairs them, and stores them. Then no finding may be left."""
        host, port = self.endpoint(name).split(":")
        target = f"--dbname=host={host} port={port}"
        check = [str(self.program), "check", "--no-discover", target]
        for command in (check, ["psql", "-Xqc", "CHECKPOINT", target], check):
            done = subprocess.run(command, text=True, capture_output=True, check=False)
            said = f"{command[:2]} on {name}: {done.stdout.strip()} {done.stderr.strip()}"
            self.note(said)
        if done.returncode:
            self.journal.add(Incident(f"after a repair, {said}"))

    def log_of(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text(errors="replace")

    def record_turns(self) -> None:
        to_monotonic = time.monotonic() - time.time()
        for node, name in enumerate(self.nodes, len(self.source.nodes) if self.source else 0):
            for line in self.log_of(name).splitlines():
                for why in (why for words, why in TURNS.items() if words in line):
                    at = datetime.fromisoformat(line.split()[0]).timestamp()
                    self.journal.add(Turn(node, at + to_monotonic, why))

    def count_in_log(self, name: str, words: str) -> int:
        return self.log_of(name).count(words)

    def copy_disk(self, name: str) -> None:
        for place in self.disks.places(name).values():
            subprocess.run(["cp", "-a", place, place.with_suffix(".old")], check=True)

    def put_back_disk(self, name: str) -> None:
        self.empty_disk(name)
        self.note(f"put back the old disk of {name}")
        for place in self.disks.places(name).values():
            place.with_suffix(".old").rename(place)
        self.disks.flush(name)

    def close(self, keep_data: bool) -> None:
        self.end(*self.running)
        self.disks.close(keep_data)
        for data in [] if keep_data else list(self.folder.iterdir()):
            if data.is_dir() and data.name != STANDBY:
                shutil.rmtree(data)


def toml(table: dict[str, Any]) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())
