"""Fixtures that give a test real Baton processes. tests/e2e/harness.py has what they can do."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from deployment import Deployment
from driver.processes import ROOT
from harness import LocalCluster
from log_devices import devices_to_try
from small_disks import roomy_cluster


def pytest_addoption(parser):
    parser.addoption("--build", type=Path, default=ROOT / "build", help="the build to test")
    parser.addoption("--each-device", action="store_true", help="see tests/e2e/log_devices.py")


def pytest_generate_tests(metafunc):
    if mark := metafunc.definition.get_closest_marker("each_device"):
        metafunc.parametrize("faulty_device", devices_to_try(
            metafunc.config.getoption("--each-device"), **mark.kwargs))


def pytest_configure(config):
    """Gives each worker, and all that it starts, cores that no other worker's tests can load."""
    if worker := getattr(config, "workerinput", None):
        cores = sorted(os.sched_getaffinity(0))
        number, count = int(worker["workerid"].removeprefix("gw")), worker["workercount"]
        each = len(cores) // count
        if each >= 2:
            first = number % count * each  # One that replaces a crashed worker has a later number.
            os.sched_setaffinity(0, cores[first:first + each])


def pytest_collection_modifyitems(items):
    """Starts the longest tests first, so that no worker is left running one alone at the end."""
    items.sort(key=lambda item: item.get_closest_marker("long") is None)


@pytest.fixture(scope="session")
def build(request):
    return request.config.getoption("--build").absolute()


@pytest.fixture(scope="session")
def baton(build):
    """Runs the program to its end, and returns the CompletedProcess."""
    def run(*arguments, program="baton", **options):
        return subprocess.run([build / program, *map(str, arguments)], capture_output=True,
                              text=True, timeout=300, **options)
    return run


@pytest.fixture
def faulty_device():
    return "sole"


@pytest.fixture
def device():
    """A folder on another file system. Ask for it before the cluster, which then stops first."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        yield Path(folder)


@pytest.fixture
def start_cluster(build, tmp_path, faulty_device):
    """Starts clusters, and afterwards fails the test if any of their nodes hit a bug."""
    clusters = []

    def start(replicas=2, memory="128MB", options=(), program="baton"):
        cluster = LocalCluster(build / program, tmp_path / f"cluster{len(clusters)}", replicas,
                               [f"--memory={memory}", *options])
        cluster.faulty_device = faulty_device
        clusters.append(cluster)
        cluster.start()
        return cluster

    yield start
    for cluster in clusters:
        cluster.stop()
    for cluster in clusters:
        for data in cluster.folder.glob("*/"):  # The logs stay, to explain a failure.
            if data.is_dir():
                shutil.rmtree(data)
    assert not [report for cluster in clusters for report in cluster.bug_reports()]


@pytest.fixture
def standalone(start_cluster):
    """One node, with no etcd."""
    return start_cluster(replicas=0)


@pytest.fixture
def roomy_node(start_cluster):
    """The same on a disk of its own, as moves and temporary files need a share of it free."""
    with roomy_cluster(start_cluster) as node:
        yield node


@pytest.fixture
def cluster(start_cluster):
    """A primary and two synchronous replicas."""
    return start_cluster(replicas=2)


@pytest.fixture
def deployment(build, tmp_path):
    """Files from `baton init`, with nothing running yet."""
    with contextlib.ExitStack() as stack:
        yield Deployment(build / "baton", tmp_path / "deployment", stack)
