"""Steps that leave a cluster under `baton up` in need of `baton recover`."""

import shutil
import subprocess

from harness import wait_until


def start(cluster, *nodes):
    for node in nodes:
        cluster.start_node(node)


def wipe(cluster, *nodes):
    for node in nodes:
        shutil.rmtree(cluster.folder / f"node{node}")


def make_durable_everywhere(cluster):
    """On every node that is up."""
    end = cluster.status()[cluster.primary()]["saved"]
    wait_until(lambda: all(min(node["durable"], node["saved"]) >= end
                           for node in cluster.status() if node["pid"]), "all have the log")


def begin_recover(cluster, trusted):
    """Returns the process, whose complaints are in its `stderr`."""
    command = subprocess.Popen([cluster.program, "recover", "--trust", trusted, "--config",
                                cluster.folder / "node2.toml"], stderr=subprocess.PIPE, text=True)
    cluster.restarted.append(command)
    return command


def recover(cluster, trusted):
    """Returns whether it succeeded, and what it said."""
    command = begin_recover(cluster, trusted)
    said = command.communicate()[1]
    return command.returncode == 0, said
