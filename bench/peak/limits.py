"""Gives nodes less than this machine has. It all needs root, and version 1 of control groups."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

import psutil
from driver.processes import run

GROUPS = Path("/sys/fs/cgroup")
DISK_BYTES = 32 << 30
CPU_PERIOD_US = 100_000


@contextlib.contextmanager
def in_new_group(controller: str, pid: int) -> Iterator[Path]:
    """It is below the process's own group, so that one's limits go on applying."""
    lines = (line.split(":") for line in Path(f"/proc/{pid}/cgroup").read_text().splitlines())
    own = next(path for _, names, path in lines if controller in names.split(","))
    group = GROUPS / controller / own.lstrip("/") / f"baton-peak-{pid}"
    group.mkdir()
    try:
        (group / "cgroup.procs").write_text(str(pid))
        yield group
    finally:
        for member in (group / "cgroup.procs").read_text().split():
            with contextlib.suppress(ProcessLookupError):
                (group.parent / "cgroup.procs").write_text(member)
        group.rmdir()


class CappedDisks:
    """A disk in memory for each node. Nodes must start later, so as to inherit its group."""

    def __init__(self, folder: Path, cleanup: contextlib.ExitStack):
        self.cleanup, self.images = cleanup, folder / "disks"
        self.devices: list[int] = []
        self.group = cleanup.enter_context(in_new_group("blkio", os.getpid()))
        self.mount(self.images, "--types=tmpfs", "none")

    def mount(self, folder: Path, *source: str | Path) -> None:
        folder.mkdir(exist_ok=True)
        run(["mount", *source, folder])
        self.cleanup.callback(run, ["umount", "--lazy", folder])

    def take_over(self, data: Path) -> None:
        """Moves a stopped node's folder to a disk of its own."""
        image, old = self.images / data.name, data.rename(data.with_suffix(".old"))
        run(["truncate", f"--size={DISK_BYTES}", image])
        run(["mkfs.ext4", "-E", "lazy_itable_init=1,lazy_journal_init=1", "-d", old, image])
        self.mount(data, "--options=loop,noinit_itable", image)
        data.chmod(0o700)
        self.devices.append(data.stat().st_dev)

    def cap(self, requests: int, megabytes: int) -> None:
        """A second. Only reads count as requests, and the bytes are for each way."""
        for device in self.devices:
            for name, most in {"read_iops": requests, "read_bps": megabytes << 20,
                               "write_bps": megabytes << 20}.items():
                (self.group / f"blkio.throttle.{name}_device").write_text(
                    f"{os.major(device)}:{os.minor(device)} {most}")


@contextlib.contextmanager
def short_of_cpu(pid: int, cores: float) -> Iterator[None]:
    with in_new_group("cpu", pid) as group:
        (group / "cpu.cfs_period_us").write_text(str(CPU_PERIOD_US))
        (group / "cpu.cfs_quota_us").write_text(str(round(cores * CPU_PERIOD_US)))
        yield


@contextlib.contextmanager
def losing_packets(pid: int, percent: int) -> Iterator[None]:
    """Each way, at the ports that the process has now."""
    ports = ", ".join({str(each.laddr.port) for each in psutil.Process(pid).connections("tcp")})
    rules = "".join(f"tcp {end} {{ {ports} }} numgen random mod 100 lt {percent} drop;"
                    for end in ("sport", "dport"))
    table = f"table inet baton_peak_{pid}"
    run(["nft", f"{table} {{ chain input {{ type filter hook input priority 0; {rules} }}; }}"])
    try:
        yield
    finally:
        run(["nft", f"delete {table}"])
