"""A certificate and its key are installed one after the other."""

import tomllib

from etcd_faults import Etcd
from harness import wait_until


def test_a_key_that_does_not_fit_its_certificate_stops_no_failover(cluster):
    def openings():
        return sum(log.read_text().count("open for writes")
                   for log in cluster.folder.glob("node[12].log"))

    own_key = cluster.folder / "own.key"  # So that etcd and the commands keep theirs.
    own_key.touch(0o600)
    for node in 1, 2:
        file = cluster.folder / f"node{node}.toml"
        key = tomllib.loads(file.read_text())["cluster"]["etcd_tls"]["key"]
        own_key.write_bytes((cluster.folder / key).read_bytes())
        file.write_text(file.read_text().replace(key, own_key.name))
        cluster.kill(node)
        cluster.start_node(node)
        cluster.wait_until_all_serve()
    wait_until(lambda: cluster.switch_over(0), "node0 leads")
    cluster.run("openssl", "ecparam", "-genkey", "-name", "prime256v1", "-out", own_key)
    before, etcd = openings(), Etcd(cluster)
    etcd.stop()  # Which closes their connections.
    etcd.start()
    cluster.kill(0)
    wait_until(lambda: openings() > before, "another node leads")
