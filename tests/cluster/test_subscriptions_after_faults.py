"""A subscription through recoveries, promotions, and nodes that have been left behind."""

import contextlib
import socket
import threading

import publishers
import pytest
from harness import wait_until
from publishers import await_error, catch_up, conninfo_of, subscribe
from test_recover import lose_two_disks
from test_slots_after_recover import recover_from_node2, settle
from test_subscriptions import IDS, PUBLISH, TABLE, follow

start_postgres = publishers.start_postgres


def test_a_folder_that_was_set_aside_leaves_the_slot_alone(start_cluster, start_postgres, baton,
                                                           tmp_path):
    cluster, source = start_cluster(replicas=3), start_postgres()
    follow(cluster, source)
    settle(cluster)
    cluster.kill(2)
    cluster.psql("INSERT INTO t VALUES (1)")
    cluster.wait_for_replicas()
    cluster.psql("CHECKPOINT", node=3)
    cluster.kill(3)
    lose_two_disks(cluster)
    assert baton("recover", "--dir", cluster.folder, "--trust", "node2").returncode == 0
    cluster.start_node(3)
    cluster.wait_until_all_serve()
    aside, = (cluster.folder / "node3").glob("given-up-*")
    (tmp_path / "cluster1").mkdir(mode=0o700)
    aside.rename(tmp_path / "cluster1/node0")
    opened = start_cluster(replicas=0)
    assert opened.rows("SELECT state, id FROM baton_subscriptions, t") == [("disabled", 1)]
    opened.psql("DROP SUBSCRIPTION s")
    assert source.rows("SELECT slot_name FROM pg_replication_slots") == [("s",)]


def test_a_node_that_reaches_no_primary_does_not_keep_a_subscriber(cluster, standalone):
    follow(standalone, cluster)
    standalone.psql(f"""ALTER SUBSCRIPTION s CONNECTION '{conninfo_of(cluster)}
                        host=127.0.0.1 port={cluster.port + 2} target_session_attrs=any'""")
    cluster.psql("INSERT INTO t VALUES (1)")
    catch_up(standalone, cluster)
    cluster.kill(0, 1)
    assert "primary" in await_error(standalone, "08000")[1]


def test_a_subscriber_passes_over_a_host_that_cannot_serve_it(standalone, start_postgres):
    source = start_postgres()
    follow(standalone, source)
    behind = start_postgres(standby_of=source)
    source.psql("INSERT INTO t VALUES (1)")
    catch_up(standalone, source)
    both = source.conninfo.replace("@", f"@127.0.0.1:{behind.port},")
    standalone.psql(f"ALTER SUBSCRIPTION s CONNECTION '{both}'")
    source.psql("INSERT INTO t VALUES (2)")
    catch_up(standalone, source)
    assert standalone.rows(IDS) == [([1, 2],)]


@pytest.mark.parametrize("lost_in, slot", [("unpublished", None), ("t", "s"), ("t", "fresh")])
def test_a_subscriber_goes_on_after_its_publishers_recovery(cluster, standalone, baton, lost_in,
                                                            slot):
    table = "CREATE TABLE t (id int, note text);"
    rows = "INSERT INTO t SELECT n, repeat('x', 200) FROM generate_series(1, 50000) n"
    cluster.psql(table + "CREATE TABLE unpublished (id int); CREATE PUBLICATION p FOR TABLE t")
    standalone.psql(table)
    subscribe(standalone, cluster, "copy_data = false")
    cluster.psql(rows)
    catch_up(standalone, cluster)
    settle(cluster)
    cluster.kill(2)
    cluster.psql(f"INSERT INTO {lost_in} VALUES (0)")
    catch_up(standalone, cluster)
    standalone.psql("ALTER SUBSCRIPTION s DISABLE")
    recover_from_node2(cluster, baton)
    cluster.psql("SELECT pg_create_logical_replication_slot('fresh', 'pgoutput');" + rows)
    standalone.psql("ALTER SUBSCRIPTION s ENABLE")
    if slot:
        await_error(standalone, "55000")
        standalone.psql(f"ALTER SUBSCRIPTION s SET (slot_name = {slot})")
    catch_up(standalone, cluster)
    assert standalone.rows("SELECT count(*) FROM t WHERE id > 0") == [(100000,)]


def test_a_standbys_promotion_in_mid_stream_is_no_loss(standalone, start_postgres):
    first = start_postgres()
    if first.rows("SELECT current_setting('server_version_num')::int < 160000")[0][0]:
        pytest.skip("a standby streams from version 16 on: set BATON_TEST_PUBLISHER")
    follow(standalone, first)
    standalone.psql("ALTER SUBSCRIPTION s DISABLE")
    standby = start_postgres(standby_of=first)
    standalone.psql(f"""ALTER SUBSCRIPTION s CONNECTION '{standby.conninfo}';
                        ALTER SUBSCRIPTION s ENABLE""")
    wait_until(lambda: standby.rows("SELECT FROM pg_replication_slots WHERE active"), "it streams")
    standby.psql("SELECT pg_promote(); INSERT INTO t VALUES (1)")
    catch_up(standalone, standby)
    standalone.psql("ALTER SUBSCRIPTION s ENABLE")
    standby.psql("INSERT INTO t VALUES (2)")
    catch_up(standalone, standby)
    assert standalone.rows(IDS) == [([1, 2],)]


def test_a_slot_that_is_further_on_than_it_looked_is_refused(standalone, start_cluster):
    """As when a stale replica was asked. Here it moves between the question and the stream."""
    def carry(origin, sink):
        with contextlib.suppress(OSError), sink:
            while data := origin.recv(1 << 16):
                if b"START_REPLICATION" in data and not source.rows("TABLE t"):
                    source.psql("""INSERT INTO t VALUES (1);
                        SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())""")
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def accept():
        with contextlib.suppress(OSError):
            while True:
                ends = proxy.accept()[0], socket.create_connection(("127.0.0.1", source.port))
                for pair in (ends, ends[::-1]):
                    threading.Thread(target=carry, args=pair, daemon=True).start()

    source = start_cluster(replicas=0)
    source.psql(TABLE + PUBLISH)
    with socket.create_server(("127.0.0.1", 0)) as proxy:
        threading.Thread(target=accept, daemon=True).start()
        standalone.psql(f"""{TABLE} CREATE SUBSCRIPTION s CONNECTION '{conninfo_of(source)}
                            port={proxy.getsockname()[1]} sslmode=disable' PUBLICATION p""")
        assert "lacks the changes since" in await_error(standalone, "55000")[1]
