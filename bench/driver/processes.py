"""Starting programs on chosen cores, and finding ports for them."""

import contextlib
import random
import socket
import subprocess
from collections import deque
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
NIGHT = ROOT / "bench" / "night"

MOST_CLAIMS = 128
claims: deque[socket.socket] = deque()  # On the ports that free_ports() gave out last.

Cores = Sequence[int]
Command = Sequence[str | Path]


class RunError(Exception):
    """The run could not be carried out, as opposed to giving a wrong answer."""


def parse_cores(text: str) -> list[int]:
    cores: list[int] = []
    for part in text.split(","):
        first, _, last = part.partition("-")
        cores += range(int(first), int(last or first) + 1)
    return cores


def format_cores(cores: Cores) -> str:
    firsts = [core for core in cores if core - 1 not in cores]
    lasts = [core for core in cores if core + 1 not in cores]
    return ",".join(str(a) if a == b else f"{a}-{b}" for a, b in zip(firsts, lasts))


def on_cores(cores: Cores, command: Command) -> Command:
    return ["taskset", "--cpu-list", format_cores(cores), *command] if cores else command


def run(command: Command, **options: Any) -> str:
    """Return what the command printed, or raise with its errors."""
    done = subprocess.run(command, capture_output=True, text=True, check=False, **options)
    if done.returncode != 0:
        raise RunError(f"{' '.join(map(str, command))} failed:\n{done.stderr or done.stdout}")
    return str(done.stdout)


@contextlib.contextmanager
def started(command: Command, **options: Any) -> Iterator["subprocess.Popen[str]"]:
    """A process that is killed if it is still running when the block ends."""
    with subprocess.Popen(command, text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()
            process.wait()  # After an interrupt, Popen would not.


def free_ports(count: int) -> int:
    """The first of `count` consecutive free ports, below those that the kernel hands out.

    A port also looks free while its node is starting or has been killed. So each is claimed under
    a name that only one process can hold, which keeps tests that run side by side apart.
    """
    while len(claims) > MOST_CLAIMS:
        claims.popleft().close()
    while True:
        first = random.SystemRandom().randrange(10_000, 32_000 - count)
        with contextlib.suppress(OSError):
            for port in range(first, first + count):
                claims.append(socket.socket(socket.AF_UNIX))
                claims[-1].bind(f"\0baton-port-{port}")
                with socket.socket() as probe:
                    probe.bind(("127.0.0.1", port))
            return first
