"""A rollback to a savepoint that cannot reach its pages."""

import psycopg
import pytest

SERVERS = [3, 4]


@pytest.mark.parametrize("own_ddl", [False, True])
def test_rollback_ends_the_transaction_after_a_schema_change(start_cluster, own_ddl):
    cluster = start_cluster(memory="32MB", options=["--page-servers=2", "--page-copies=2"])
    cluster.load_night(60_000)
    with cluster.connect() as session:
        session.execute("BEGIN; SAVEPOINT early")
        if own_ddl:
            session.execute("CREATE TABLE half_made (id int)")
        session.execute("UPDATE accounts SET balance = -1 WHERE id % 10 = 0")
        cluster.kill(*SERVERS)
        session.pgconn.exec_(b"ROLLBACK TO early")
        for server in SERVERS:
            cluster.start_node(server)
        cluster.wait_until_all_serve()
        cluster.psql("CREATE TABLE unrelated (id int)")

        with pytest.raises(psycopg.errors.IoError):
            session.execute("SELECT count(*) FROM accounts WHERE balance = -1")
        session.execute("ROLLBACK")
        session.execute("UPDATE accounts SET balance = balance WHERE id % 10 = 0")
        assert session.execute("SELECT to_regclass('half_made')").fetchone() == (None,)
    cluster.check_night()
