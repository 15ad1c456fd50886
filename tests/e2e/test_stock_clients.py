"""Stock psql, pgbench and libpq against a cluster."""

import psycopg
import pytest

TOTALS = """SELECT (SELECT sum(abalance) FROM pgbench_accounts),
                   (SELECT sum(tbalance) FROM pgbench_tellers),
                   (SELECT sum(bbalance) FROM pgbench_branches),
                   (SELECT sum(delta) FROM pgbench_history)"""


def pgbench(cluster, script, protocol, node=None):
    printed = cluster.run("pgbench", "-n", "-c4", "-j2", "-t50", "-b", script, "-M", protocol,
                          node=node)
    assert "actually processed: 200/200" in printed


@pytest.mark.sanitize
def test_pgbench_initializes_and_runs_its_built_in_scripts(cluster):
    cluster.run("pgbench", "-i", "-s1")
    for protocol in ("simple", "extended", "prepared"):
        pgbench(cluster, "tpcb-like", protocol)
    cluster.wait_for_replicas()
    for node in range(3):
        assert len(set(cluster.rows(TOTALS, node)[0])) == 1
        assert cluster.rows("SELECT count(*) FROM pgbench_history", node) == [(600,)]
        pgbench(cluster, "select-only", "prepared", node)
    pgbench(cluster, "simple-update", "prepared")


def test_pgbench_initializes_again_on_the_server_and_with_foreign_keys(standalone):
    standalone.run("pgbench", "-i")
    standalone.run("pgbench", "-i", "-s2", "-I", "dtGvpf")
    assert "processed: 20/20" in standalone.run("pgbench", "-t20")
    assert standalone.rows("SELECT count(*), max(aid) FROM pgbench_accounts") == [(200_000,) * 2]


def test_psql_copies_in_and_out(standalone):
    assert standalone.psql("""
        CREATE TABLE t (id int PRIMARY KEY, note text, amount numeric(8,2));
        COPY t FROM STDIN (FORMAT csv);\n2,"a, ""b"" c",0.10\n1,,7\n\\.
        COPY t TO STDOUT;
        SELECT sum(amount) FROM t;
    """) == '1\t\\N\t7.00\n2\ta, "b" c\t0.10\n7.10\n'


def test_replicas_refuse_writes(cluster):
    cluster.psql("CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t DEFAULT VALUES")
    cluster.wait_for_replicas()
    with cluster.connect(1) as replica:
        for sql in ("INSERT INTO t VALUES (2)", "UPDATE t SET id = 2", "DELETE FROM t",
                    "SELECT * FROM t FOR UPDATE", "SELECT nextval('t_id_seq')", "TRUNCATE t",
                    "CREATE TABLE u (id int)", "CREATE INDEX ON t (id)", "DROP TABLE t"):
            with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
                replica.execute(sql)
        assert replica.execute("SELECT id FROM t").fetchall() == [(1,)]


def test_libpq_picks_the_primary_or_a_replica_from_a_list(cluster):
    def chosen(wanted, nodes):
        ports = ",".join(str(cluster.port + node) for node in nodes)
        hosts = f"host=127.0.0.1,127.0.0.1 port={ports} target_session_attrs={wanted}"
        return int(cluster.run("psql", "-XAt", hosts, "-c", r"\echo :PORT")) - cluster.port

    assert chosen("read-write", [1, 0]) == 0
    assert chosen("standby", [0, 2]) == 2


@pytest.mark.parametrize("change, complaint", [
    ({"password": "wrong"}, "password authentication failed"),
    ({"user": "stranger"}, "password authentication failed"),
    ({"dbname": "other"}, "does not exist"),
])
def test_a_wrong_login_is_refused(standalone, change, complaint):
    env = standalone.env()
    login = {"host": env["PGHOST"], "port": env["PGPORT"], "user": env["PGUSER"],
             "dbname": env["PGDATABASE"], "password": env["PGPASSWORD"]}
    with pytest.raises(psycopg.OperationalError, match=complaint):
        psycopg.connect(**{**login, **change})
    psycopg.connect(**login).close()
