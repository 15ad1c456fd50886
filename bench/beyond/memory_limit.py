"""A cgroup that holds a server and the kernel's cache of its files to one limit."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

from driver.processes import RunError

MOUNT = Path("/sys/fs/cgroup")


def own_group() -> Path:
    """This process's, in whichever version of cgroups has the memory controller."""
    lines = [line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines()]
    paths = {controllers: path.lstrip("/") for _, controllers, path in lines}
    return MOUNT / "memory" / paths["memory"] if "memory" in paths else MOUNT / paths[""]


def uncache(folder: Path) -> None:
    """What is cached already is charged to whoever read it, so a server would have it for free."""
    for path in folder.rglob("*"):
        if path.is_file():
            with path.open("rb") as file:
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class MemoryLimit:
    def __init__(self, group: Path):
        self.group = group

    def file(self, *names: str) -> Path:
        """The first that this version of cgroups has."""
        for name in names:
            if (self.group / name).exists():
                return self.group / name
        raise RunError(f"{self.group.parent} gives its children no memory controller; name a "
                       "cgroup that does with --cgroup")

    @contextlib.contextmanager
    def inherited(self) -> Iterator[None]:
        """Processes that are started meanwhile stay under the limit."""
        home = own_group()
        (self.group / "cgroup.procs").write_text(str(os.getpid()))
        try:
            yield
        finally:
            (home / "cgroup.procs").write_text(str(os.getpid()))

    def peak_bytes(self) -> int:
        return int(self.file("memory.max_usage_in_bytes", "memory.peak").read_text())


@contextlib.contextmanager
def memory_limit(most_bytes: int, parent: Path | None) -> Iterator[MemoryLimit]:
    limit = MemoryLimit((parent or own_group()) / f"beyond-memory-{os.getpid()}")
    limit.group.mkdir()
    try:
        limit.file("memory.limit_in_bytes", "memory.max").write_text(str(most_bytes))
        with contextlib.suppress(RunError):  # A kernel without swap has neither.
            limit.file("memory.swappiness", "memory.swap.max").write_text("0")
        yield limit
    finally:
        limit.group.rmdir()
