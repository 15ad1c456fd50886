"""What a session can do on a replica, and how it reads its own writes there."""

import pytest
from psycopg import errors


@pytest.fixture
def sessions(cluster):
    with cluster.connect() as primary, cluster.connect(cluster.with_role("sync")[0]) as replica:
        primary.execute("SET baton.report_commit_lsn = on")
        primary.execute("CREATE TABLE t (id serial PRIMARY KEY)")
        catch_up(replica, primary)
        yield primary, replica


def catch_up(replica, primary):
    position = primary.info.parameter_status("baton.commit_lsn")
    assert replica.execute(f"WAIT FOR LSN '{position}'").fetchall() == [("success",)]


@pytest.mark.sanitize
def test_waiting_for_a_commit_shows_it(sessions):
    primary, replica = sessions
    for written in range(1, 300):
        primary.execute("INSERT INTO t DEFAULT VALUES")
        with replica.transaction():
            replica.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
            catch_up(replica, primary)
            assert replica.execute("SELECT count(*) FROM t").fetchone() == (written,)


def test_a_wait_that_times_out_is_refused(sessions):
    _, replica = sessions
    with pytest.raises(errors.QueryCanceled, match="timed out while waiting for target LSN FF/0"):
        replica.execute("WAIT FOR LSN 'FF/0' WITH (MODE 'standby_replay', TIMEOUT '20ms')")
    replica.execute("SET statement_timeout = 20")
    with pytest.raises(errors.QueryCanceled, match="statement timeout"):
        replica.execute("WAIT FOR LSN 'FF/0'")


def test_a_replica_takes_only_the_locks_and_modes_of_a_reader(sessions):
    _, replica = sessions
    assert replica.execute("SELECT pg_is_in_recovery()").fetchone() == (True,)
    with pytest.raises(errors.ReadOnlySqlTransaction):
        replica.execute("SELECT 1; LOCK t")
    with pytest.raises(errors.FeatureNotSupported):
        replica.execute("BEGIN READ WRITE")
    replica.execute("BEGIN; LOCK t IN ACCESS SHARE MODE; COMMIT")


def test_a_session_stays_through_its_nodes_promotion_and_can_then_write(cluster):
    cluster.psql("CREATE TABLE t (id int PRIMARY KEY)")
    cluster.wait_for_replicas()
    with cluster.connect(1) as first, cluster.connect(2) as second:
        assert first.info.parameter_status("in_hot_standby") == "on"
        cluster.kill(0)
        promoted = {1: first, 2: second}[cluster.primary()]
        assert promoted.execute("INSERT INTO t VALUES (1)").rowcount == 1
        assert promoted.info.parameter_status("in_hot_standby") == "off"
