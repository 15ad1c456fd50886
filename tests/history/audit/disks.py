"""Where a lab's nodes keep their data: plain folders, or disks that can be made to fail."""

import contextlib
import fcntl
import os
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from .network import unshare

CLONE_NEWNS = 0x20000
LOOP_MAJOR = 7
FIFREEZE = 0xC0045877
FITHAW = 0xC0045878
EXT4_IOC_SHUTDOWN = 0x8004587D
WITHOUT_FLUSHING = 2
DISK_BYTES = 8 << 30  # Sparse.
RELEASE_SECONDS = 10


class Folders:
    def __init__(self, folder: Path):
        self.folder = folder

    def data(self, node: str) -> Path:
        return self.folder / node

    def places(self, node: str) -> dict[str, Path]:
        """The node's folders, by their settings."""
        return {"data_dir": self.data(node)}

    def flush(self, node: str) -> None:
        """Keep a later loss of power from undoing our own changes to the node's files."""

    def close(self, keep_data: bool) -> None:
        pass


class LoopDisks(Folders):
    """An ext4 image for each node, mounted where only this process sees it. It needs root.

    If `faulty` is "data" or "log", the log has an image of its own, and only that one of the two
    hangs, fills up or fails. A loss of power meets both.
    """

    def __init__(self, folder: Path, nodes: list[str], faulty: str):
        super().__init__(folder)
        self.faulty = faulty
        self.disks = self.disks_of(*nodes)
        unshare(CLONE_NEWNS)
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        for disk in self.disks:
            (folder / disk).mkdir()
            with self.image(disk).open("x") as image:
                image.truncate(DISK_BYTES)
            subprocess.run(["mkfs.ext4", "-q", self.image(disk)], check=True)
            self.mount(disk)
        for node in nodes:
            if home := self.places(node).get("log_dir"):
                home.mkdir()
                self.flush(node)

    def disks_of(self, *nodes: str) -> list[str]:
        return [*nodes, *(f"{node}-log" for node in nodes if self.faulty != "sole")]

    def victim(self, node: str) -> str:
        return self.disks_of(node)[self.faulty == "log"]

    def places(self, node: str) -> dict[str, Path]:
        return super().places(node) | {"log_dir": self.folder / disk / "home"
                                       for disk in self.disks_of(node)[1:]}

    def data(self, node: str) -> Path:
        return self.folder / node / "data"

    def image(self, disk: str) -> Path:
        return self.folder / f"{disk}.img"

    def mount(self, disk: str) -> None:
        subprocess.run(["mount", "-o", "loop,noatime,discard", self.image(disk),
                        self.folder / disk], check=True)

    def unmount(self, disk: str) -> None:
        """With io_uring, the kernel lets go of a killed node's files a little after it has gone."""
        deadline = time.monotonic() + RELEASE_SECONDS
        while subprocess.run(["umount", self.folder / disk],
                             check=time.monotonic() > deadline).returncode:
            time.sleep(0.05)

    def flush(self, node: str) -> None:
        for disk in self.disks_of(node):
            subprocess.run(["sync", "--file-system", self.folder / disk], check=True)

    def control(self, disk: str, request: int, argument: int = 0) -> None:
        descriptor = os.open(self.folder / disk, os.O_RDONLY)
        try:
            # On a folder that is no longer a mount, this would stop the machine's own disk.
            device = os.fstat(descriptor).st_dev
            if os.major(device) != LOOP_MAJOR or device == self.folder.stat().st_dev:
                raise OSError(f"{disk} is not mounted")
            fcntl.ioctl(descriptor, request, struct.pack("I", argument))
        finally:
            os.close(descriptor)

    @contextlib.contextmanager
    def hung(self, node: str) -> Iterator[None]:
        self.control(self.victim(node), FIFREEZE)
        try:
            yield
        finally:
            self.control(self.victim(node), FITHAW)

    @contextlib.contextmanager
    def full(self, node: str) -> Iterator[None]:
        filler = self.folder / self.victim(node) / "filler"
        with filler.open("w") as file, contextlib.suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, DISK_BYTES)  # It takes what there is, then fails.
        yield
        filler.unlink()
        self.flush(node)

    @contextlib.contextmanager
    def failing(self, node: str) -> Iterator[None]:
        """Every read, write and sync fails. The node must have ended when the block does."""
        self.control(self.victim(node), EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)
        yield
        self.unmount(self.victim(node))
        self.mount(self.victim(node))

    def drop_unsynced(self, *nodes: str) -> None:
        """The nodes must have been killed."""
        for disk in self.disks_of(*nodes):
            self.control(disk, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)
        for disk in self.disks_of(*nodes):
            self.unmount(disk)
            self.mount(disk)

    def close(self, keep_data: bool) -> None:
        for disk in self.disks:
            self.unmount(disk)
            if not keep_data:
                self.image(disk).unlink()
