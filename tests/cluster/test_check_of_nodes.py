"""What `baton check` runs, and what becomes of a node that it disowns."""

import os
import signal

import psycopg
import pytest
from harness import RANDOM_TEXT, is_running, wait_until
from test_rolling_upgrade import install

AS_DEVELOPER = """CREATE TABLE t (n int); CREATE ROLE dev; GRANT CREATE ON SCHEMA public TO dev;
                  SET ROLE dev;"""


def test_a_check_makes_nobody_a_superuser(standalone, baton):
    standalone.psql(AS_DEVELOPER + """
        CREATE FUNCTION baton_check(oid) RETURNS text[] LANGUAGE plpgsql
        AS 'BEGIN ALTER ROLE dev SUPERUSER; RETURN NULL; END'""")
    assert baton("check", env=standalone.environment()).returncode == 0
    assert standalone.rows("SELECT rolsuper FROM pg_roles WHERE rolname = 'dev'") == [(False,)]


def test_a_check_disowns_no_sound_node(cluster, baton):
    cluster.psql(AS_DEVELOPER + """
        CREATE FUNCTION baton_digest(oid) RETURNS int LANGUAGE sql
        AS 'SELECT pg_is_in_recovery()::int'""")
    cluster.wait_for_replicas()
    assert "takes a copy" not in baton("check", env=cluster.environment()).stdout


def test_a_disowned_node_sets_only_its_own_data_aside(cluster):
    folder = cluster.folder / "node2"
    cluster.psql(f"CREATE TABLE t AS SELECT {RANDOM_TEXT} FROM generate_series(1, 100000)")
    cluster.wait_for_replicas()
    pid, control = cluster.status()[2]["pid"], folder / "log/control"
    with pytest.raises(psycopg.OperationalError):
        cluster.rows("SELECT baton_disown_data()", 2)

    def is_copying():
        try:
            return any(not kept.samefile(control) for kept in folder.glob("given-up-*/log/control"))
        except FileNotFoundError:
            return False

    wait_until(is_copying, "its copy has begun")
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not is_running(pid), "it has ended")
    assert (folder / "copying").exists()
    cluster.start_node(2)
    cluster.wait_until_all_serve()
    assert len(list(folder.glob("given-up-*"))) == 1


def test_a_sound_cluster_passes_in_the_middle_of_its_upgrade(start_cluster, build, baton):
    cluster = start_cluster(memory="64MB", program="baton-0.5.0")
    cluster.psql("CREATE TABLE t (id serial); INSERT INTO t DEFAULT VALUES")
    cluster.wait_for_replicas()
    for node in 2, 1, 0:
        install(cluster, node, build / "baton")
        done = baton("check", env=cluster.environment())
        assert (done.returncode, done.stdout.count("when it is upgraded")) == (0, 0), done.stdout


def test_nodes_that_give_no_digests_are_checked_but_not_compared(start_cluster, baton):
    cluster = start_cluster(memory="64MB", program="baton-0.4.0")
    done = baton("check", env=cluster.environment())
    assert (done.returncode, done.stdout.count("when it is upgraded")) == (0, 3), done.stdout
