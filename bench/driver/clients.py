"""The C++ clients in bench/clients, which speak in lines of JSON."""

import contextlib
import json
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .cluster import Cluster
from .processes import RunError, started


class Client:
    def __init__(self, name: str, process: "subprocess.Popen[str]"):
        self.name = name
        self.process = process

    def tell(self, line: str = "") -> None:
        """Move it on to its next step."""
        print(line, file=self.process.stdin, flush=True)

    def answer(self) -> dict[str, Any]:
        assert self.process.stdout is not None
        answer = dict(json.loads(self.process.stdout.readline() or '{"error": "it ended early"}'))
        if "error" in answer:
            raise RunError(f"{self.name}: {answer['error']}")
        return answer


@contextlib.contextmanager
def connected_client(program: Path, cluster: Cluster, settings: dict[str, Any]) -> Iterator[Client]:
    """A client whose sessions are all open, and which waits to be told to start."""
    with started([program], env=cluster.environment, stdin=subprocess.PIPE,
                 stdout=subprocess.PIPE) as process:
        client = Client(program.name, process)
        client.tell(json.dumps(settings))
        client.answer()
        yield client
