"""Gaps in what guards a cluster's passwords and its record in etcd."""

import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from driver.processes import run
from harness import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="no guess waits over ten seconds, however many are made at once")
def test_many_guesses_at_once_get_only_two_verdicts_a_second(standalone):
    port, user = standalone.address().port, standalone.env()["PGUSER"]

    def is_judged(_):
        try:
            psycopg.connect(host="127.0.0.1", port=port, user=user, password="stale").close()
        except psycopg.OperationalError as error:
            return "password authentication failed" in str(error)
        return True

    began = time.monotonic()
    with ThreadPoolExecutor(200) as pool:
        verdicts = sum(pool.map(is_judged, range(200)))
    assert verdicts <= 11 + 2 * (time.monotonic() - began)


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="each node takes the first superuser's password from its own file")
def test_a_node_that_kept_the_old_password_refuses_it_or_is_reported(cluster, baton):
    verifier = baton("verifier", input="the next password\n").stdout.strip()
    for node in (0, 1):
        settings = cluster.folder / f"node{node}.toml"
        settings.write_text(re.sub(r"password_verifier = .*", f"password_verifier = '{verifier}'",
                                   settings.read_text()))
        cluster.kill(node)
        cluster.start_node(node)
        cluster.wait_until_all_serve()
    said = baton("status", "--dir", cluster.folder).stdout
    said += "".join(log.read_text() for log in cluster.folder.glob("node*.log"))
    try:
        cluster.connect(2).close()
    except psycopg.OperationalError as error:
        said += str(error)
    assert re.search("password|verifier", said.replace(str(cluster.folder), ""))


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="etcd asks only who signed a certificate, and not whom it names")
def test_etcd_refuses_a_certificate_that_names_no_node(deployment):
    deployment.init(1, 2, 3)
    deployment.start(*deployment.hosts)
    wait_until(lambda: len(deployment.serving()) == 3, "every node serves")
    folder = deployment.folder
    run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=no-node",
         "-CA", folder / "ca.crt", "-CAkey", folder / "ca.key",
         "-keyout", folder / "other.key", "-out", folder / "other.crt"])
    endpoint = deployment.etcd_settings("db1")["ETCD_ADVERTISE_CLIENT_URLS"]
    written = subprocess.run(
        ["etcdctl", "--endpoints", endpoint, "--command-timeout=60s", "--cacert", folder / "ca.crt",
         "--cert", folder / "other.crt", "--key", folder / "other.key",
         "put", "/baton/baton/record", "{}"], capture_output=True, text=True)
    assert written.returncode != 0, written.stdout
