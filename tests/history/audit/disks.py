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

    def flush(self, node: str) -> None:
        """Keep a later loss of power from undoing our own changes to the node's files."""

    def close(self, keep_data: bool) -> None:
        pass


class LoopDisks(Folders):
    """An ext4 image for each node, mounted where only this process sees it. It needs root."""

    def __init__(self, folder: Path, nodes: list[str]):
        super().__init__(folder)
        self.nodes = nodes
        unshare(CLONE_NEWNS)
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        for node in nodes:
            (folder / node).mkdir()
            with self.image(node).open("x") as image:
                image.truncate(DISK_BYTES)
            subprocess.run(["mkfs.ext4", "-q", self.image(node)], check=True)
            self.mount(node)

    def data(self, node: str) -> Path:
        return self.folder / node / "data"

    def image(self, node: str) -> Path:
        return self.folder / f"{node}.img"

    def mount(self, node: str) -> None:
        subprocess.run(["mount", "-o", "loop,noatime,discard", self.image(node),
                        self.folder / node], check=True)

    def unmount(self, node: str) -> None:
        """With io_uring, the kernel lets go of a killed node's files a little after it has gone."""
        deadline = time.monotonic() + RELEASE_SECONDS
        while subprocess.run(["umount", self.folder / node],
                             check=time.monotonic() > deadline).returncode:
            time.sleep(0.05)

    def flush(self, node: str) -> None:
        subprocess.run(["sync", "--file-system", self.folder / node], check=True)

    def control(self, node: str, request: int, argument: int = 0) -> None:
        descriptor = os.open(self.folder / node, os.O_RDONLY)
        try:
            # On a folder that is no longer a mount, this would stop the machine's own disk.
            device = os.fstat(descriptor).st_dev
            if os.major(device) != LOOP_MAJOR or device == self.folder.stat().st_dev:
                raise OSError(f"the disk of {node} is not mounted")
            fcntl.ioctl(descriptor, request, struct.pack("I", argument))
        finally:
            os.close(descriptor)

    @contextlib.contextmanager
    def hung(self, node: str) -> Iterator[None]:
        self.control(node, FIFREEZE)
        try:
            yield
        finally:
            self.control(node, FITHAW)

    @contextlib.contextmanager
    def full(self, node: str) -> Iterator[None]:
        filler = self.folder / node / "filler"
        with filler.open("w") as file, contextlib.suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, DISK_BYTES)  # It takes what there is, then fails.
        yield
        filler.unlink()
        self.flush(node)

    @contextlib.contextmanager
    def failing(self, node: str) -> Iterator[None]:
        """Every read, write and sync fails. The node must have ended when the block does."""
        self.control(node, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)
        yield
        self.unmount(node)
        self.mount(node)

    def drop_unsynced(self, *nodes: str) -> None:
        """The nodes must have been killed."""
        for node in nodes:
            self.control(node, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING)
        for node in nodes:
            self.unmount(node)
            self.mount(node)

    def close(self, keep_data: bool) -> None:
        for node in self.nodes:
            self.unmount(node)
            if not keep_data:
                self.image(node).unlink()
