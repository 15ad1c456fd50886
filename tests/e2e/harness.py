"""A cluster under `baton up`, with ways to use it, kill its nodes and start them again.

Nodes are named by number. Where a node is optional, it defaults to the present primary.
"""

import contextlib
import os
import re
import signal
import subprocess
import time

import psutil
from driver import data
from driver.answers import check_every_node
from driver.baton import BatonUp
from driver.cluster import Cluster, Node
from driver.processes import RunError, run

PATIENCE_SECONDS = 120
# SQL for a kilobyte that does not compress, as bytes and as text.
RANDOM_BYTES = " || ".join(["sha512(uuid_send(gen_random_uuid()))"] * 16)
RANDOM_TEXT = f"left(encode({RANDOM_BYTES}, 'base64'), 1000)"
BUG_REPORT = re.compile(r"^.*(Sanitizer|runtime error:|baton: fatal:|terminate called"
                        r"|a statement failed unexpectedly).*$", re.M)
# These end a node with no word in its log.
CRASHES = {signal.SIGSEGV, signal.SIGBUS, signal.SIGILL, signal.SIGFPE}


def wait_until(condition, what):
    """Return the first true value of `condition()`. The deadline only ends a hung test."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (result := condition()):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.02)
    return result


def is_running(pid):
    """A killed process holds its files until its last thread has gone."""
    try:
        process = psutil.Process(pid)
        return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
    except psutil.NoSuchProcess:
        return False


@contextlib.contextmanager
def paused(pid):
    """The signal goes to the main thread, and the others work on until that has had a core."""
    assert pid, "that node is down"
    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: psutil.Process(pid).status() == psutil.STATUS_STOPPED, "it has stopped")
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


class LocalCluster(BatonUp):
    faulty_device = "sole"  # See log_devices.py.

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.restarted = []  # Nodes that we started ourselves, which `baton up` does not stop.
        self.statuses = []  # Of those among them that stop() has waited for.
        self.up_log = self.folder.with_name(f"{self.folder.name}-up.txt")
        self.up_log.touch()

    def start(self):
        with self.up_log.open("a") as errors:
            try:
                super().start(errors)
            except RunError as error:
                raise RunError(f"{error}\n{self.up_log.read_text()}") from None

    def stop(self):
        for process in self.restarted:
            process.terminate()
            process.send_signal(signal.SIGCONT)
        status = super().stop()
        while self.restarted:
            process = self.restarted.pop()
            try:
                self.statuses.append(process.wait(PATIENCE_SECONDS))
            finally:
                process.kill()
        return status

    def status(self):
        """A node that takes over a second to answer is shown as down, but gets its pid here."""
        nodes = super().status()
        for node in nodes:
            if not node["pid"] and re.search("went silent|timed out", node["detail"]):
                node["pid"] = self.pid_of(node["name"])
        return nodes

    def pid_of(self, name):
        started = psutil.Process(self.process.pid).children() if self.process else []
        for process in [*started, *self.restarted]:
            with contextlib.suppress(psutil.NoSuchProcess):
                if str(self.folder / f"{name}.toml") in psutil.Process(process.pid).cmdline():
                    return process.pid
        return 0

    def address(self, node=None):
        return Node("127.0.0.1", self.port + (self.primary() if node is None else node))

    def etcd(self):
        """The process that `baton up` started."""
        etcd, = (child for child in psutil.Process(self.process.pid).children()
                 if child.name() == "etcd")
        return etcd

    def with_role(self, role):
        return [number for number, node in enumerate(self.status())
                if node["role"] == role and node["serving"]]

    def primary(self):
        if self.replicas == 0:
            return 0
        return wait_until(lambda: self.with_role("primary"), "there is a primary")[0]

    def environment(self, node=None):
        """For psql, pgbench and `baton dump`."""
        return {**os.environ, **self.env(), "PGPORT": str(self.address(node).port)}

    def connect(self, node=None):
        """A psycopg connection in autocommit mode."""
        address = self.address(node)
        return Cluster(address, [], self.env()).connect(address)

    def rows(self, sql, node=None):
        with self.connect(node) as session:
            return session.execute(sql).fetchall()

    def run(self, *command, node=None, **options):
        """Run a client program, which must succeed, and return its output."""
        return run(command, env=self.environment(node), timeout=600, **options)

    def psql(self, sql, node=None):
        return self.run("psql", "-XAtq", "-v", "ON_ERROR_STOP=1", node=node, input=sql)

    def kill(self, *nodes):
        """As kill -9 does. Returns once they are gone."""
        status = self.status()
        pids = [status[node]["pid"] for node in nodes]
        assert all(pids), "a node is down already"
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not any(map(is_running, pids)), "the killed nodes are gone")

    def switch_over(self, node):
        """Returns whether that node became the primary."""
        command = [self.program, "switchover", "--dir", self.folder, f"--to=node{node}"]
        return subprocess.run(command, capture_output=True).returncode == 0

    def start_node(self, node, program=None):
        """Returns its process at once, since it may need others before it can serve."""
        with (self.folder / f"node{node}.log").open("a") as log:
            self.restarted.append(subprocess.Popen(
                [program or self.program, "serve", "--config", self.folder / f"node{node}.toml"],
                stdout=log, stderr=log))
        return self.restarted[-1]

    def wait_until_all_serve(self):
        def all_serve():
            assert not self.bug_reports()
            return all(node["serving"] for node in self.status())
        wait_until(all_serve, "every node serves")

    def wait_for_replicas(self):
        data.wait_for_replicas(self.cluster())

    def load_night(self, accounts):
        data.load(self.cluster(), accounts, most_streams=2)
        self.wait_for_replicas()

    def check_night(self):
        """check.sql gives zeros on every node that is up."""
        self.wait_for_replicas()
        assert check_every_node(self.cluster()).problems == []

    def bug_reports(self):
        """The lines in the nodes' logs, and the nodes' ends, that only a bug can cause."""
        lines = [f"{log}: {match[0]}" for log in sorted(self.folder.glob("node*.log"))
                 for match in BUG_REPORT.finditer(log.read_text(errors="replace"))]
        statuses = [*self.statuses, *(process.poll() for process in self.restarted)]
        signals = {-status for status in statuses if status}
        signals.update(map(int, re.findall(r"ended by signal (\d+)", self.up_log.read_text())))
        return lines + [f"a node of {self.folder} got {crash.name}" for crash in CRASHES
                        if crash in signals]
