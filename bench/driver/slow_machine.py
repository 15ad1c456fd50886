"""Makes one node's disk or link slow, through clients/slow_machine.cpp."""

import struct
from pathlib import Path
from typing import Any


class SlowMachine:
    def __init__(self, build: Path, folder: Path):
        self.file = folder / "slow-machine"
        self.file.write_bytes(bytes(24))
        # For the nodes to start with.
        self.environment = {"LD_PRELOAD": str(build / "bench" / "libslow_machine.so"),
                            "SLOW_MACHINE": str(self.file)}

    def slow_down(self, node: dict[str, Any], disk_ms: float = 0, link_ms: float = 0,
                  only_at: Path | None = None) -> None:
        """Takes the node's status. Any other is quick again. A negative time hangs the disk."""
        with self.file.open("r+b") as file:
            file.write(struct.pack("4iQ", node["pid"], node["port"], round(disk_ms * 1000),
                                   round(link_ms * 1000), only_at.stat().st_dev if only_at else 0))
