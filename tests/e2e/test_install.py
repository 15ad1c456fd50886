"""The program works where it is installed, away from the checkout."""

import re
import subprocess

from driver.processes import run
from harness import LocalCluster
from manual_checks import check_examples, dead_links


def from_cmake(build, folder):
    run(["cmake", "--install", build, "--prefix", folder])
    run(["systemd-analyze", "verify", folder / "lib/systemd/system/baton.service"])
    return folder


def from_package(build, folder):
    run(["cpack", "--config", build / "CPackConfig.cmake", "-B", folder / "package"])
    [package] = (folder / "package").glob("*.deb")
    assert "libpq5" in run(["dpkg-deb", "--field", package, "Depends"])
    run(["dpkg-deb", "--extract", package, folder])
    unit = folder / "usr/lib/systemd/system/baton.service"
    assert "ExecStart=/usr/bin/baton " in unit.read_text()
    return folder / "usr"


def test_etcd_comes_back_after_a_boot_and_the_node_does_not_wait_for_it(build, tmp_path,
                                                                        monkeypatch):
    units = from_cmake(build, tmp_path) / "lib/systemd/system"
    monkeypatch.setenv("SYSTEMD_UNIT_PATH", f"{units}:")
    monkeypatch.setenv("SYSTEMD_LOG_LEVEL", "debug")

    def as_systemd_reads(unit):
        done = subprocess.run(["systemd-analyze", "verify", "--man=no", unit], check=True,
                              capture_output=True, text=True)
        return done.stdout

    etcd = as_systemd_reads("etcd.service")
    assert f"DropIn Path: {units}/etcd.service.d/baton.conf" in etcd
    assert "After: network-online.target" in etcd and re.search(r"Restart: always\b", etcd)
    node = as_systemd_reads("baton.service")
    assert "After: network-online.target" in node and "After: etcd.service" not in node


def test_an_installed_baton_runs_pgbench_a_dump_and_the_night(build, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for install in (from_cmake, from_package):
        folder = tmp_path / install.__name__
        program = install(build, folder) / "bin/baton"
        manual = program.parents[1] / "share/doc/baton"
        assert dead_links(manual.rglob("*.md")) == []
        cluster = LocalCluster(program, folder / "cluster", 2, ["--memory=64MB"])
        cluster.start()
        try:
            cluster.run("pgbench", "--initialize", "--quiet")
            cluster.run("pgbench", "--transactions=20")
            assert cluster.psql("SELECT count(*) FROM pgbench_history") == "20\n"
            cluster.run(program, "dump", "-f", folder / "dump")
            cluster.run(program, "restore", "--check", "-f", folder / "dump")
            check_examples(manual / "docs/deployment.md", manual, cluster, folder)
        finally:
            cluster.stop()
