"""Commands of a subscription that reach a PostgreSQL standby."""

import os
import threading
from pathlib import Path

import psycopg
import publishers
import pytest
from harness import wait_until
from psycopg.conninfo import make_conninfo
from publishers import catch_up, subscribe

start_postgres = publishers.start_postgres
TABLES = "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY);"


def test_a_refresh_from_a_lagging_standby_splits_no_transaction(standalone, start_postgres,
                                                                monkeypatch):
    if "PG18_BIN" in os.environ:
        monkeypatch.setattr(publishers, "PROGRAMS", Path(os.environ["PG18_BIN"]))
    source = start_postgres()
    if int(source.psql("SHOW server_version_num")) < 160000:
        pytest.skip("an older standby cannot publish")
    source.psql(TABLES + "CREATE PUBLICATION p FOR TABLE t")
    standalone.psql(TABLES)
    standby = start_postgres(source)
    standby.psql(f"""ALTER SYSTEM SET primary_conninfo = '{source.conninfo}';
                     ALTER SYSTEM SET hot_standby_feedback = on; SELECT pg_reload_conf()""")
    subscribing = threading.Thread(target=subscribe, args=[standalone, standby])
    subscribing.start()

    def await_rows(sql):  # A standby makes a slot only once it has replayed such a record.
        wait_until(lambda: source.rows("SELECT pg_log_standby_snapshot()")
                   and standalone.rows(sql), sql)

    await_rows("SELECT 1 FROM baton_subscriptions WHERE state = 'following'")
    subscribing.join()
    source.psql("INSERT INTO t VALUES (1)")
    catch_up(standalone, source)
    standby.psql("SELECT pg_wal_replay_pause()")
    wait_until(lambda: standby.rows("SELECT pg_get_wal_replay_pause_state()") == [("paused",)],
               "replay pauses")
    source.psql("""ALTER PUBLICATION p ADD TABLE u;
                   BEGIN; INSERT INTO u VALUES (2); INSERT INTO t VALUES (2); COMMIT""")
    (end,), = source.rows("SELECT pg_current_wal_lsn()::text")
    wait_until(lambda: standby.rows(f"SELECT 1 WHERE pg_last_wal_receive_lsn() >= '{end}'"),
               "the standby has the log")
    standalone.psql("ALTER SUBSCRIPTION s REFRESH PUBLICATION")
    standby.psql("SELECT pg_wal_replay_resume()")
    stop = "SELECT 1 FROM baton_subscriptions WHERE error_code = '55000'"
    await_rows(f"SELECT 1 FROM t WHERE id = 2 UNION ALL {stop}")
    assert standalone.rows("TABLE t") == [(1,)]
    standalone.psql("ALTER SUBSCRIPTION s REFRESH PUBLICATION")
    await_rows("SELECT 1 FROM t WHERE id = 2")
    assert standalone.rows("TABLE u") == [(2,)]


def test_a_drop_that_reaches_a_standby_leaves_no_slot(standalone, start_postgres):
    def list_hosts(*servers):
        hosts = make_conninfo(primary.conninfo, host=",".join("127.0.0.1" for _ in servers),
                              port=",".join(str(server.port) for server in servers))
        standalone.psql(f"ALTER SUBSCRIPTION s CONNECTION '{hosts}'")

    primary = start_postgres()
    primary.psql(TABLES + "CREATE PUBLICATION p FOR TABLE t")
    standalone.psql(TABLES)
    standby = start_postgres(standby_of=primary)
    subscribe(standalone, primary)
    list_hosts(standby)
    with pytest.raises(psycopg.errors.CannotConnectNow):
        standalone.rows("DROP SUBSCRIPTION s")
    list_hosts(standby, primary)
    standalone.psql("DROP SUBSCRIPTION s")
    assert not primary.rows("TABLE pg_replication_slots")
