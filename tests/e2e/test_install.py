"""The program works where it is installed, away from the checkout."""

from driver.processes import run
from harness import LocalCluster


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


def test_an_installed_baton_runs_psql_pgbench_and_a_dump(build, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for install in (from_cmake, from_package):
        folder = tmp_path / install.__name__
        program = install(build, folder) / "bin/baton"
        cluster = LocalCluster(program, folder / "cluster", 2, ["--memory=64MB"])
        cluster.start()
        try:
            cluster.run("pgbench", "--initialize", "--quiet")
            cluster.run("pgbench", "--transactions=20")
            assert cluster.psql("SELECT count(*) FROM pgbench_history") == "20\n"
            cluster.run(program, "dump", "-f", folder / "dump")
            cluster.run(program, "restore", "--check", "-f", folder / "dump")
        finally:
            cluster.stop()
