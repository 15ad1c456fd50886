"""Where a lab's processes listen: loopback, or hosts of their own that can be cut off."""

import ctypes
import os
import subprocess
from collections.abc import Iterable

CLONE_NEWNET = 0x40000000


def unshare(flag: int) -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(flag) != 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), "unshare")


class Loopback:
    def address(self, host: str) -> str:
        return "127.0.0.1"

    def launcher(self, host: str) -> list[str]:
        return []


class Namespaces(Loopback):
    """A network namespace for each host, on a bridge. It needs root, iproute2 and nftables.

    This process moves to a new namespace too, with no way out, so nothing touches the machine's
    own network and everything ends with the process. Clients can always reach every host.
    """

    def __init__(self, hosts: list[str]):
        unshare(CLONE_NEWNET)
        self.hosts = hosts
        self.holders: dict[str, subprocess.Popen[bytes]] = {}
        configure([], "link set lo up", "link add hub type bridge",
                  "address add 198.18.0.1/24 dev hub", "link set hub up")
        for host in hosts:
            holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; read _"],
                                      stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            assert holder.stdout is not None
            holder.stdout.readline()
            self.holders[host] = holder
            configure([], f"link add {host} type veth peer name eth0 netns {holder.pid}",
                      f"link set {host} master hub up")
            configure(self.launcher(host), "link set lo up", "link set eth0 up",
                      f"address add {self.address(host)}/24 dev eth0")

    def address(self, host: str) -> str:
        return f"198.18.0.{10 + self.hosts.index(host)}"

    def launcher(self, host: str) -> list[str]:
        return ["nsenter", f"--target={self.holders[host].pid}", "--net"]

    def drop(self, senders: Iterable[str], receivers: Iterable[str]) -> None:
        addresses = ", ".join(map(self.address, senders))
        for host in receivers:
            self.filter(host, "table ip cut { chain input { type filter hook input priority 0; "
                              f"ip saddr {{ {addresses} }} drop; }}; }}")

    def heal(self) -> None:
        for host in self.hosts:
            self.filter(host, "flush ruleset")

    def filter(self, host: str, rules: str) -> None:
        subprocess.run([*self.launcher(host), "nft", rules], check=True)


def configure(launcher: list[str], *commands: str) -> None:
    subprocess.run([*launcher, "ip", "-batch", "-"], input="\n".join(commands), text=True,
                   check=True)
