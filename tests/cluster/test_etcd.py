"""What happens to a cluster, and what its operator sees, when etcd is in trouble."""

import base64
import json
import shutil
import socket
import ssl
import subprocess
import time
import tomllib
import urllib.error
import urllib.request

import pytest
from driver.processes import free_ports
from etcd_faults import Etcd, says
from harness import is_running, wait_until

EVERY_KEY = {"key": "AA==", "range_end": "AA=="}


def etcd_url(cluster):
    return tomllib.loads((cluster.folder / "node0.toml").read_text())["cluster"]["etcd"][0]


def call_etcd(cluster, path, request):
    keys = cluster.folder / "etcd-keys"
    context = ssl.create_default_context(cafile=keys / "ca.crt")
    context.load_cert_chain(keys / "node.crt", keys / "node.key")
    with urllib.request.urlopen(f"{etcd_url(cluster)}/v3/{path}", json.dumps(request).encode(),
                                context=context) as answer:
        return json.load(answer)


def test_only_its_owner_can_call_the_etcd_of_baton_up(cluster):
    ports = [each.laddr.port for each in cluster.etcd().connections() if each.status == "LISTEN"]
    context = ssl.create_default_context(cafile=cluster.folder / "etcd-keys/ca.crt")
    assert len(ports) == 2
    for port in ports:
        with (pytest.raises(ssl.SSLError, match="CERTIFICATE"),
              context.wrap_socket(socket.create_connection(("127.0.0.1", port)),
                                  server_hostname="127.0.0.1") as etcd):
            etcd.recv(1)
    assert (cluster.folder / "etcd-keys").stat().st_mode & 0o077 == 0


def test_a_learner_of_etcd_is_no_lost_member(cluster):
    wait_until(lambda: not cluster.status()[0]["unprotected"], "all is well")
    learner = {"peerURLs": [f"https://127.0.0.1:{free_ports(1)}"], "isLearner": True}
    call_etcd(cluster, "cluster/member/add", learner)
    for _ in range(10):  # The primary looks every two seconds.
        assert "cannot spare" not in cluster.status()[0]["unprotected"]
        time.sleep(0.3)


def test_an_etcd_of_two_members_can_spare_neither(deployment):
    deployment.init(1, 2, 3)
    deployment.start("db1", "db2", "db3")
    wait_until(lambda: len(deployment.serving()) == 3, "all serve")
    third, = (line.split(",")[0] for line in
              deployment.etcdctl("db1", "member", "list").stdout.splitlines() if ", db3," in line)

    def has_left():
        deployment.etcdctl("db1", "member", "remove", third)
        return deployment.members["db3"].poll() is not None

    wait_until(has_left, "a member is removed")
    wait_until(lambda: any("has only two" in node["unprotected"] for node in deployment.status()),
               "the primary says so")


def test_a_full_etcd_shows_in_its_own_words_even_on_an_idle_cluster(start_cluster, baton):
    http_port = free_ports(3)
    cluster = start_cluster(options=[f"--http-port={http_port}"])
    page = f"http://127.0.0.1:{http_port + cluster.primary()}"
    wait_until(lambda: not cluster.status()[0]["unprotected"], "all is well")
    assert urllib.request.urlopen(f"{page}/health/failover").read() == b"yes\n"
    member = call_etcd(cluster, "maintenance/status", {})["header"]["member_id"]
    alarm = {"memberID": member, "alarm": "NOSPACE"}
    call_etcd(cluster, "maintenance/alarm", {"action": "ACTIVATE", **alarm})
    says(cluster, 0, "unprotected", "database space exceeded")
    assert "database space exceeded" in baton("status", "--dir", cluster.folder).stdout
    assert b"baton_unprotected 1" in urllib.request.urlopen(f"{page}/metrics").read()
    with pytest.raises(urllib.error.HTTPError, match="503"):
        urllib.request.urlopen(f"{page}/health/failover")
    call_etcd(cluster, "maintenance/alarm", {"action": "DEACTIVATE", **alarm})
    wait_until(lambda: not cluster.status()[0]["unprotected"], "all is well again")


def test_an_empty_voter_founds_nothing_and_recover_makes_the_record_again(cluster, baton):
    cluster.psql("CREATE TABLE marks (n int); INSERT INTO marks VALUES (1)")
    epoch = cluster.status()[0]["epoch"]
    call_etcd(cluster, "kv/deleterange", EVERY_KEY)
    cluster.psql("INSERT INTO marks VALUES (2)")
    cluster.kill(0, 1, 2)
    call_etcd(cluster, "kv/deleterange", EVERY_KEY)
    shutil.rmtree(cluster.folder / "node2")
    cluster.start_node(2)
    says(cluster, 2, "detail", "a new one is waiting for node0 and node1")
    cluster.start_node(0)
    cluster.start_node(1)
    for node in range(3):
        says(cluster, node, "detail", "if it lost its data, run baton recover")
    recover = ("recover", "--dir", cluster.folder, "--trust")
    assert "name all 3" in baton(*recover, "node0").stderr
    assert baton(*recover, "node0,node1,node2").returncode == 0
    assert cluster.rows("SELECT sum(n) FROM marks") == [(3,)]
    assert cluster.status()[0]["epoch"] > epoch


def test_a_replica_with_data_keeps_three_empty_voters_from_founding(start_cluster):
    cluster = start_cluster(replicas=3)
    cluster.kill(0, 1, 2)
    call_etcd(cluster, "kv/deleterange", EVERY_KEY)
    says(cluster, 3, "unprotected", "though node3 does")
    for node in range(3):
        shutil.rmtree(cluster.folder / f"node{node}")
        cluster.start_node(node)
        says(cluster, node, "detail", "though node3 does")


def test_an_etcd_that_is_restored_under_running_nodes_is_noticed_and_mended(cluster, baton):
    etcd = Etcd(cluster)
    etcd.back_up()
    cluster.kill(0)
    cluster.psql("CREATE TABLE marks AS SELECT 1 AS n")
    cluster.start_node(0)
    cluster.wait_until_all_serve()
    pids = [node["pid"] for node in cluster.status()]
    etcd.restore()
    for node in range(3):
        says(cluster, node, "unprotected", "as after a restore")
    cluster.psql("INSERT INTO marks VALUES (2)")
    recover = [cluster.program, "recover", "--dir", cluster.folder, "--trust"]
    assert "must be among" in baton(*recover[1:], "node0,node1,node9").stderr
    with subprocess.Popen([*recover, "node0,node1,node2"]) as recovery:
        for node, pid in enumerate(pids):  # As systemd would.
            wait_until(lambda: not is_running(pid), f"node {node} has ended")
            cluster.start_node(node)
    assert recovery.returncode == 0
    cluster.wait_until_all_serve()
    cluster.kill(cluster.primary())
    assert cluster.rows("SELECT sum(n) FROM marks") == [(3,)]


def test_a_replica_takes_no_other_node_for_the_primary(start_cluster):
    cluster = start_cluster(replicas=3)
    cluster.kill(3)
    entry, = (entry for entry in call_etcd(cluster, "kv/range", EVERY_KEY)["kvs"]
              if base64.b64decode(entry["key"]).endswith(b"/node0"))
    primary = json.loads(base64.b64decode(entry["value"]))
    primary["peer_port"] = json.loads((cluster.folder / "node1/contact").read_text())["peer_port"]
    call_etcd(cluster, "kv/put", {"key": entry["key"],
                                  "value": base64.b64encode(json.dumps(primary).encode()).decode()})
    cluster.start_node(3)
    wait_until(lambda: "a call for node0" in (cluster.folder / "node1.log").read_text()
               or cluster.status()[3]["trusted"], "the replica has called")
    assert not cluster.status()[3]["trusted"]


@pytest.fixture
def machines(deployment):
    deployment.init(1, 2, 3)
    deployment.start(*deployment.hosts)
    wait_until(lambda: len(deployment.serving()) == 3, "the voters serve")
    deployment.psql("CREATE TABLE t AS SELECT 7 AS n")
    return deployment


def test_the_runbook_replaces_one_machine_with_its_member_of_etcd(machines):
    machines.lose_disk("db1")
    wait_until(lambda: any(node["role"] == "primary" and node["serving"]
                           for node in machines.status()), "there is a new primary")
    members = machines.etcdctl("db2", "member", "list").stdout.splitlines()
    lost, = (line.split(",")[0] for line in members if " db1," in line)
    url = machines.etcd_settings("db1")["ETCD_INITIAL_ADVERTISE_PEER_URLS"]
    for change in (["remove", lost], ["add", "db1", f"--peer-urls={url}"]):
        wait_until(lambda: machines.etcdctl("db2", "member", *change).returncode == 0,
                   "etcd takes the change")
    machines.start_etcd("db1", ETCD_INITIAL_CLUSTER_STATE="existing")
    machines.start_node("db1")
    wait_until(lambda: len(machines.serving()) == 3, "the voters serve")
    wait_until(lambda: machines.etcdctl("db1", "endpoint", "health").returncode == 0, "it joins")
    assert machines.psql("TABLE t") == "7\n"


def test_an_etcd_that_cannot_spare_another_member_shows_as_unprotected(machines):
    def problems():
        return "".join(node["unprotected"] for node in machines.status())

    machines.members["db3"].kill()
    wait_until(lambda: "since it lacks db3" in problems(), "the primary says so")
    machines.start_etcd("db3")
    wait_until(lambda: not problems(), "all is well again")


def test_the_runbook_recovers_from_two_lost_machines(machines, baton):
    machines.lose_disk("db2")
    machines.lose_disk("db3")
    machines.lose_etcd_data("db1")
    machines.nodes["db1"].terminate()
    machines.nodes["db1"].wait()
    machines.start("db3", "db2", "db1")
    wait_until(lambda: ["run baton recover" in node["detail"] for node in machines.status()]
               == [True] * 3, "all wait for the operator")
    recover = ("recover", "--config", machines.config("db1"), "--trust")
    assert "vouch for the third" in baton(*recover, "db1,db2,db3").stderr
    assert baton(*recover, "db1").stdout == "db1 is the primary\n"
    assert machines.psql("TABLE t") == "7\n"


def test_etcd_is_reached_at_an_ipv6_address_with_letters(deployment):
    deployment.init(1, 2, prefix="::ffff:7f00:")
    deployment.start(*deployment.hosts)
    wait_until(lambda: len(deployment.serving()) == 2, "both nodes serve")
