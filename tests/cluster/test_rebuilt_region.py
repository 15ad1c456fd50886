"""A region that has lost its disks and its etcd is started from its old settings."""

import shutil
import subprocess
import tomllib

from harness import wait_until
from test_standby import add_row, check_equal, pair_with, promote, regions  # noqa: F401


def test_it_opens_only_as_the_standby(regions, baton):  # noqa: F811
    east, west = regions
    check_equal(east, west)
    east.stop()
    for folder in "etcd", "node0", "node1", "node2":
        shutil.rmtree(east.folder / folder)
    promote(baton, west, "--force")
    add_row(west)

    logs = list(east.folder.glob("node*.log"))
    for log in logs:
        log.write_text("")

    def all_refuse():
        assert not any("open for writes" in log.read_text() for log in logs)
        return all("only as that one's standby" in log.read_text() for log in logs)
    with subprocess.Popen([east.program, "up", "--dir", east.folder]) as up:
        try:
            wait_until(all_refuse, "each node says why it stays shut")
        finally:
            up.terminate()

    partner = tomllib.loads((west.folder / "node0.toml").read_text())["cluster"]
    for settings in east.folder.glob("node*.toml"):
        with settings.open("a") as file:
            file.write(f"\n[cluster.standby_of]\nname = '{partner['name']}'\n"
                       f"etcd = {partner['etcd']}\n")
    east.start()
    check_equal(west, east)
    promote(baton, east)
    add_row(east)
    check_equal(east, west)
