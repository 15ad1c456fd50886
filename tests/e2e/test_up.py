"""`baton up`, `serve` and `status`, as an operator uses them."""

import contextlib
import os
import socket
import stat

import psutil
import psycopg
import pytest
from driver.processes import free_ports
from harness import is_running, wait_until


def children(cluster):
    return [child.pid for child in psutil.Process(cluster.process.pid).children(recursive=True)]


def test_sql_names_the_release_that_the_program_is(standalone, baton):
    release = baton("--version").stdout.split()[1]
    [(described, version)] = standalone.rows("SELECT version(), current_setting('server_version')")
    assert version == f"15.0 (Baton {release})" and version in described


def test_each_node_is_a_process_with_its_own_port_and_role(start_cluster, baton):
    cluster = start_cluster(replicas=3)
    nodes = cluster.status()
    assert [node["name"] for node in nodes] == ["node0", "node1", "node2", "node3"]
    assert [node["role"] for node in nodes] == ["primary", "sync", "sync", "replica"]
    assert [node["port"] - cluster.port for node in nodes] == [0, 1, 2, 3]
    assert all(node["trusted"] and node["host"] == "127.0.0.1" for node in nodes)
    assert {node["pid"] for node in nodes} < set(children(cluster))
    assert all((cluster.folder / node["name"]).is_dir() for node in nodes)
    table = baton("status", "--dir", cluster.folder).stdout.splitlines()
    assert table[4].split()[:4] == ["node3", "replica", "127.0.0.1", str(cluster.port + 3)]
    from_etcd = baton("status", "--config", cluster.folder / "node2.toml").stdout.splitlines()
    assert [line.split()[:5] for line in from_etcd[:5]] == [line.split()[:5] for line in table[:5]]


def test_env_logs_a_shell_in_and_only_its_owner_can_read_secrets(standalone):
    assert standalone.run("env", "-i", "sh", "-c", ". ./env && psql -XAtc 'SELECT 6 * 7'",
                          cwd=standalone.folder) == "42\n"
    for name in ("env", "node0.toml"):
        assert stat.S_IMODE((standalone.folder / name).stat().st_mode) == 0o600
    for name in ("node0.toml", "node0.log"):
        assert standalone.env()["PGPASSWORD"] not in (standalone.folder / name).read_text()


@pytest.mark.sanitize
def test_an_interrupt_stops_everything_and_the_folder_opens_again(cluster):
    cluster.psql("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (7)")
    started, password = children(cluster), cluster.env()["PGPASSWORD"]
    assert len(started) == 4
    assert cluster.stop() == 0
    assert not any(map(is_running, started))
    assert [node["role"] for node in cluster.status()] == ["down"] * 3

    cluster.replicas, cluster.port = 3, free_ports(4)
    cluster.start()
    assert cluster.env()["PGPASSWORD"] == password
    assert [cluster.rows("SELECT id FROM t", node) for node in range(4)] == [[(7,)]] * 4


def test_killing_up_leaves_no_children(cluster):
    started = children(cluster)
    cluster.process.kill()
    wait_until(lambda: not any(map(is_running, started)), "its children are gone")


def test_a_dead_node_is_shown_as_down_and_not_restarted(cluster):
    cluster.kill(2)
    cluster.psql("CREATE TABLE t (id int)")
    assert [node["role"] for node in cluster.status()] == ["primary", "sync", "down"]
    with pytest.raises(psycopg.OperationalError):
        cluster.connect(2)


def test_nodes_run_on_the_cores_that_they_are_given(start_cluster):
    first, *_, last = psutil.Process().cpu_affinity() * 2
    cluster = start_cluster(replicas=1,
                            options=[f"--primary-cores={first}", f"--replica-cores={last}"])
    pinned = [psutil.Process(node["pid"]).cpu_affinity() for node in cluster.status()]
    assert pinned == [[first], [last]]


@pytest.fixture
def cores():
    """Three if the run has them, though a parallel test has only two of its own."""
    own = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [*own, *(os.sched_getaffinity(os.getppid()) - own)][:3])
    yield sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, own)


@pytest.mark.parametrize("shared", [False, True])
def test_the_primarys_workers_are_pinned_only_on_cores_of_its_own(start_cluster, cores, shared):
    if len(cores) < 3:
        pytest.skip("needs three cores")
    cluster = start_cluster(replicas=1, options=[f"--primary-cores={cores[0]},{cores[1]}",
                                                 f"--replica-cores={cores[1 if shared else 2]}"])
    threads = psutil.Process(cluster.status()[0]["pid"]).threads()
    alone = set()
    for thread in threads:
        with contextlib.suppress(ProcessLookupError):
            allowed = os.sched_getaffinity(thread.id)
            alone |= allowed if len(allowed) == 1 else set()
    assert alone == (set() if shared else set(cores[:2]))


def test_replicas_get_parts_of_their_cores(start_cluster, cores):
    cluster = start_cluster(options=[f"--replica-cores={','.join(map(str, cores))}"])
    parts = [psutil.Process(node["pid"]).cpu_affinity() for node in cluster.status()[1:]]
    assert parts == ([cores[:-1], cores[-1:]] if len(cores) > 1 else [cores, cores])


@pytest.mark.parametrize("workers", [1, 2])
def test_page_servers_share_the_cores_that_replicas_leave(start_cluster, workers):
    cores = psutil.Process().cpu_affinity()[:4]
    cluster = start_cluster(options=[f"--replica-cores={','.join(map(str, cores))}",
                                     "--page-servers=2", f"--replica-workers={workers}"])
    parts = [psutil.Process(node["pid"]).cpu_affinity() for node in cluster.status()[1:]]
    are_enough = len(cores) == 2 * workers + 2
    assert parts == ([cores[3:], cores[2:3], cores[:2], cores[:2]] if are_enough else 4 * [cores])


def test_a_folder_in_use_is_refused(standalone, baton):
    second = baton("up", "--dir", standalone.folder, "--port", free_ports(1))
    assert second.returncode == 1 and "another `baton up`" in second.stderr
    assert baton("serve", "--config", standalone.folder / "node0.toml").returncode == 1
    assert standalone.rows("SELECT 1") == [(1,)]


def test_a_cluster_cannot_lose_replicas_by_a_restart(cluster, baton):
    cluster.stop()
    refused = baton("up", "--dir", cluster.folder, "--replicas", 1)
    assert refused.returncode == 1 and "has 2 replicas" in refused.stderr


def test_a_port_in_use_ends_up_with_the_reason(baton, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        failed = baton("up", "--dir", tmp_path, "--replicas", 0, "--port", taken.getsockname()[1])
    assert failed.returncode == 1 and "ready" not in failed.stdout
    assert "already in use" in failed.stderr


def test_a_hand_written_config_runs_a_standalone_node(standalone, baton):
    standalone.stop()
    verifier = baton("verifier", input="another password\n").stdout.strip()
    (standalone.folder / "node0.toml").write_text(
        f'data_dir = "mine"\nport = {standalone.port}\npassword_verifier = "{verifier}"\n')
    standalone.start_node(0)
    standalone.wait_until_all_serve()
    with psycopg.connect(host="127.0.0.1", port=standalone.port, user="baton", dbname="baton",
                         password="another password") as session:
        assert session.execute("SELECT 1").fetchall() == [(1,)]


@pytest.mark.parametrize("arguments, status, complaint", [
    (["up"], 2, "--dir is required"),
    (["up", "--dir", "d", "--memory", "lots"], 2, "not a size"),
    (["up", "--dir", "d", "--replicas", "-1"], 2, "--replicas"),
    (["up", "--dir", "d", "--primary-cores", "3-1"], 1, "not a list of cores"),
    (["up", "--dir", "d", "--port", "65535"], 1, "do not fit"),
    (["status", "--dir", "d"], 1, "holds no cluster"),
    (["serve", "--config", "missing.toml"], 1, "missing.toml"),
    (["dump", "-f", "d", "-j", "0"], 2, "--jobs"),
])
def test_mistakes_are_named(baton, tmp_path, arguments, status, complaint):
    failed = baton(*arguments, cwd=tmp_path)
    assert failed.returncode == status and complaint in failed.stderr
