"""What guards a cluster's passwords and its record in etcd."""

import contextlib
import http.client
import re
import shutil
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from driver.processes import run
from etcd_faults import Detour
from harness import wait_until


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


def test_etcd_refuses_a_certificate_that_is_not_a_nodes(deployment):
    deployment.init(1, 2, 3)
    deployment.start(*deployment.hosts)
    wait_until(lambda: len(deployment.serving()) == 3, "every node serves")
    folder = deployment.folder
    run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=no-node",
         "-addext", "subjectAltName=IP:127.0.0.1", "-CA", folder / "ca.crt",
         "-CAkey", folder / "ca.key", "-keyout", folder / "other.key",
         "-out", folder / "other.crt"])

    def is_answered(url, holder):
        context = ssl.create_default_context(cafile=folder / "ca.crt")
        context.load_cert_chain(f"{folder / holder}.crt", f"{folder / holder}.key")
        caller = http.client.HTTPSConnection(url.removeprefix("https://"), context=context)
        with contextlib.closing(caller), contextlib.suppress(OSError):
            caller.request("GET", "/version")
            return caller.getresponse().status == 200
        return False

    for port in ("ETCD_ADVERTISE_CLIENT_URLS", "ETCD_INITIAL_ADVERTISE_PEER_URLS"):
        url = deployment.etcd_settings("db1")[port]
        assert is_answered(url, "db2/baton/node") and not is_answered(url, "other")


def test_the_file_for_clients_verifies_a_nodes_certificate_by_itself(deployment):
    deployment.init(1, 2, 3)
    assert run(["openssl", "verify", "-CAfile", deployment.folder / "ca.crt",
                deployment.folder / "db1/baton/node.crt"]).endswith("OK\n")


def test_an_authority_that_may_sign_no_other_still_renews(deployment):
    """As 0.2.0 made them."""
    deployment.init(1, 2, 3)
    folder = deployment.folder
    for name in ("nodes.crt", "nodes.key"):
        (folder / name).unlink()
    run(["openssl", "req", "-x509", "-config", "/dev/null", "-subj", "/CN=older", "-key",
         folder / "ca.key", "-addext", "basicConstraints=critical,CA:TRUE,pathlen:0",
         "-addext", "subjectKeyIdentifier=hash", "-out", folder / "ca.crt"])
    deployment.init(1, 2, 3)
    deployment.start(*deployment.hosts)
    wait_until(lambda: len(deployment.serving()) == 3, "every node serves")
    assert deployment.psql("SELECT 1") == "1\n"


def takes(cluster, node, password):
    try:
        psycopg.connect(host="127.0.0.1", port=cluster.address(node).port, dbname="baton",
                        user="baton", password=password).close()
    except psycopg.OperationalError as error:
        return False if "password authentication failed" in str(error) else None
    return True


def give_password(cluster, baton, node, password):
    verifier = baton("verifier", input=f"{password}\n").stdout.strip()
    settings = cluster.folder / f"node{node}.toml"
    settings.write_text(re.sub(r"password_verifier = .*", f"password_verifier = '{verifier}'",
                               settings.read_text()))
    cluster.kill(node)
    cluster.start_node(node)
    cluster.wait_until_all_serve()


def test_an_old_disk_brings_no_replaced_password_back(cluster, baton, tmp_path):
    folder = cluster.folder / "node1"
    cluster.kill(1)
    shutil.copytree(folder, tmp_path / "image")
    cluster.start_node(1)
    cluster.wait_until_all_serve()
    for node, password in [(1, "the second one"), (2, "the third one")]:
        give_password(cluster, baton, node, password)
        wait_until(lambda: takes(cluster, 0, password), "the primary has read etcd")
    cluster.kill(1)
    shutil.rmtree(folder)
    shutil.move(tmp_path / "image", folder)
    cluster.start_node(1)
    cluster.wait_until_all_serve()
    assert takes(cluster, 1, "the third one") and takes(cluster, 1, "the second one") is False


def test_a_password_that_one_node_is_given_is_every_nodes(cluster, baton):
    old, new = cluster.env()["PGPASSWORD"], "the next password"
    give_password(cluster, baton, 1, new)
    cluster.kill(2)  # It returns with the old one in its file, and remembers nothing.
    shutil.rmtree(cluster.folder / "node2")
    cluster.start_node(2)
    cluster.wait_until_all_serve()
    assert takes(cluster, 2, new) and takes(cluster, 1, new)
    wait_until(lambda: takes(cluster, 0, new), "the primary has read etcd")
    assert [takes(cluster, node, old) for node in range(3)] == [False] * 3


def restart_through(detour, cluster, node):
    detour.holding = False
    cluster.kill(node)
    cluster.start_node(node)
    cluster.wait_until_all_serve()


def test_a_node_without_etcd_learns_of_a_new_password(start_cluster, baton):
    cluster = start_cluster(replicas=3, memory="32MB")
    with Detour(cluster) as detour:
        for node in 2, 3:
            restart_through(detour, cluster, node)
    give_password(cluster, baton, 1, "the next password")
    wait_until(lambda: all(takes(cluster, node, "the next password") for node in range(4)),
               "all have heard")
    assert [takes(cluster, node, cluster.env()["PGPASSWORD"]) for node in (2, 3)] == [False, False]
