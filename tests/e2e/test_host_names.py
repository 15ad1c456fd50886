"""A node whose settings name its machine."""

import subprocess

import pytest
from driver.processes import run

IN_OWN_MACHINE = ["unshare", "--map-root-user", "--mount", "--net", "--pid", "--kill-child"]
# The machine's real address is 192.0.2.7, and Debian's hosts file says otherwise.
SCRIPT = """
    ip link set lo up && ip address add 192.0.2.7/32 dev lo && mount --bind "$2/hosts" /etc/hosts
    "$1" serve --config "$2/site/db1/baton/baton.toml" 2> "$2/log" &
    until ss -Hltn | grep -q :5433; do kill -0 $! || exit 1; sleep 0.05; done
    if : < /dev/tcp/192.0.2.7/5433; then echo reached; fi"""

pytestmark = pytest.mark.skipif(
    subprocess.run([*IN_OWN_MACHINE, "true"], capture_output=True).returncode != 0,
    reason="this system does not allow namespaces")


@pytest.mark.parametrize("own", ["127.0.1.1 db1", "::1 db1\n192.0.2.7 db1"],
                         ids=["sent to loopback", "with an IPv6 address too"])
def test_a_name_is_reached_at_the_real_address(build, tmp_path, own):
    (tmp_path / "hosts").write_text(f"127.0.0.1 localhost\n{own}\n127.0.0.2 db2 db3\n")
    run([build / "baton", "init", "--dir", tmp_path / "site", "--memory=64MB", "--data-dir=data",
         "db1=db1", "db2=db2", "db3=db3"])
    assert run([*IN_OWN_MACHINE, "bash", "-c", SCRIPT, "-", build / "baton", tmp_path],
               timeout=120) == "reached\n"
