"""The manual's lines for other programs work as they are printed."""

import re
import subprocess

import psycopg
from driver.processes import ROOT, free_ports
from harness import wait_until

# What matters of the file that Debian installs, with shorter timeouts.
DEBIANS_DEFAULTS = "defaults\nmode http\ntimeout connect 5s\ntimeout client 1s\ntimeout server 1s\n"


def test_haproxy_leads_clients_to_the_primary(start_cluster, tmp_path):
    http, port = free_ports(3), free_ports(1)
    cluster = start_cluster(options=["--tls", f"--http-port={http}"])
    env = cluster.env()
    page = (ROOT / "docs/monitoring.md").read_text()
    lines = re.search(r"For HAProxy:\n\n((?:    .*\n)+)", page)[1]
    lines = lines.replace("/etc/haproxy/ca.crt", env["PGSSLROOTCERT"])
    lines = lines.replace("bind :5432", f"bind 127.0.0.1:{port}")
    for node in range(3):
        lines = lines.replace(f"10.0.0.1{node + 1}:5432",
                              f"127.0.0.1:{cluster.port + node} port {http + node}")
    (tmp_path / "haproxy.cfg").write_text(DEBIANS_DEFAULTS + lines)

    def reaches(node):
        try:
            with psycopg.connect(host="127.0.0.1", port=port, user=env["PGUSER"],
                                 password=env["PGPASSWORD"], dbname=env["PGDATABASE"],
                                 sslmode="verify-ca", sslrootcert=env["PGSSLROOTCERT"]) as session:
                return session.execute("SELECT inet_server_port(), pg_sleep(1.5)"
                                       ).fetchone()[0] == cluster.port + node
        except psycopg.OperationalError:
            return False

    with subprocess.Popen(["/usr/sbin/haproxy", "-db", "-f", tmp_path / "haproxy.cfg"]) as proxy:
        try:
            wait_until(lambda: reaches(cluster.primary()), "a client reaches the primary")
            cluster.kill(cluster.primary())
            wait_until(lambda: reaches(cluster.primary()), "a client reaches its successor")
        finally:
            proxy.kill()


def test_the_deployment_names_no_release_of_the_package():
    assert re.findall(r"\./(baton_\S*\.deb)", (ROOT / "docs/deployment.md").read_text()) == [
        "baton_*_amd64.deb"]
