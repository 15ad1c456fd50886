"""After `baton recover`, a consumer goes on if it shows that it has no commit that was given up."""

import shutil
from pathlib import Path

import psutil
import psycopg
import psycopg2
import publishers
import pytest
from consumer import Consumer, parse_position
from harness import wait_until
from publishers import await_error, catch_up, subscribe

start_postgres = publishers.start_postgres

TABLE = "CREATE TABLE t (id int PRIMARY KEY)"
PEEK = ("SELECT lsn::text FROM pg_logical_slot_peek_binary_changes("
        "'{}', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')")


def publish(cluster, *slots):
    cluster.psql(f"{TABLE}; CREATE PUBLICATION p FOR TABLE t")
    for slot in slots:
        cluster.psql(f"SELECT pg_create_logical_replication_slot('{slot}', 'pgoutput')")


def insert(cluster, row):
    with cluster.connect() as session:
        session.execute(f"INSERT INTO t VALUES ({row})")
        return session.execute("SHOW baton.commit_lsn").fetchone()[0]


def consumer_on(cluster, node=None):
    return Consumer(cluster.cluster(), cluster.address(node))


def take(consumer):
    return [change.new for change in wait_until(consumer.poll, "a commit arrives").changes]


def settle(cluster):
    cluster.wait_for_replicas()
    wait_until(lambda: len({node["durable"] for node in cluster.status()}) == 1, "all have it")


def recover_from_a_power_cut(cluster, baton):
    """A voter loses power while the primary is down for good. No commit is lost."""
    memory = psutil.Process(cluster.status()[1]["pid"]).memory_maps()
    cluster.kill(0, 1)
    for each in memory:
        if "baton-receipt" in each.path:
            Path(each.path).unlink()
    cluster.start_node(1)
    wait_until(lambda: "needs node0 too" in cluster.status()[1]["detail"], "the cluster is shut")
    assert baton("recover", "--dir", cluster.folder, "--trust", "node1,node2").returncode == 0


def recover_from_node2(cluster, baton):
    cluster.kill(0, 1)
    for node in (0, 1):
        shutil.rmtree(cluster.folder / f"node{node}")
    for node in range(3):
        cluster.start_node(node)
    wait_until(lambda: "recover" in cluster.status()[2]["detail"], "the cluster is shut")
    assert baton("recover", "--dir", cluster.folder, "--trust", "node2").returncode == 0
    cluster.wait_until_all_serve()


def test_a_stream_outlives_a_voter_that_loses_power_while_the_primary_is_down(cluster, baton):
    publish(cluster, "s")
    first = insert(cluster, 1)
    with consumer_on(cluster, 2).start("s", "p") as consumer:
        assert take(consumer) == [("1",)]
        settle(cluster)
        recover_from_a_power_cut(cluster, baton)
        second = insert(cluster, 2)
        with pytest.raises(psycopg2.Error) as refusal:
            take(consumer)
        assert refusal.value.pgcode in ("08006", "57P01", None)
    assert cluster.rows("SELECT wal_status FROM pg_replication_slots") == [("reserved",)]
    wait_until(lambda: cluster.rows("SELECT NOT active FROM pg_replication_slots")[0][0], "free")
    with consumer_on(cluster).start("s", "p", parse_position(first)) as consumer:
        assert take(consumer) == [("2",)]

    cluster.start_node(0)
    cluster.wait_until_all_serve()
    for node in range(3):
        cluster.psql("CHECKPOINT", node)
    cluster.kill(0, 1, 2)
    for node in range(3):
        cluster.start_node(node)
    cluster.wait_until_all_serve()
    insert(cluster, 3)
    with consumer_on(cluster).start("s", "p", parse_position(second)) as consumer:
        assert take(consumer) == [("3",)]


def test_postgresql_goes_on_once_its_copies_are_vouched_for(cluster, baton, start_postgres):
    def arrives(row):
        insert(cluster, row)
        wait_until(lambda: postgres.execute("SELECT count(*) FROM t").fetchone() == (row,), "sent")

    publish(cluster)
    env = cluster.env()
    ports = ",".join(str(cluster.port + node) for node in range(3))
    subscriber = start_postgres()
    with subscriber.connect() as postgres:
        postgres.execute("ALTER SYSTEM SET wal_retrieve_retry_interval = '50ms'")
        postgres.execute(f"SELECT pg_reload_conf(); {TABLE}")
        postgres.execute(f"""CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1,127.0.0.1,127.0.0.1
            port={ports} user={env["PGUSER"]} password={env["PGPASSWORD"]} dbname=baton
            target_session_attrs=primary' PUBLICATION p WITH (copy_data = false)""")
        arrives(1)
        settle(cluster)
        recover_from_a_power_cut(cluster, baton)
        log = subscriber.folder / "log"
        wait_until(lambda: "tables that it has copied" in log.read_text(), "it is refused")
        position, = postgres.execute(
            "SELECT remote_lsn::text FROM pg_replication_origin_status").fetchone()
        postgres.execute("ALTER SUBSCRIPTION s DISABLE")
        wait_until(lambda: postgres.execute("SELECT pid FROM pg_stat_subscription").fetchone()
                   == (None,) and not cluster.rows("SELECT FROM pg_replication_slots WHERE active"),
                   "the slot is free")
        cluster.psql(f"""SELECT pg_replication_slot_advance(
            's', greatest('{position}', confirmed_flush_lsn)) FROM pg_replication_slots""")
        postgres.execute("ALTER SUBSCRIPTION s ENABLE")
        arrives(2)
        postgres.execute("DROP SUBSCRIPTION s")


def test_baton_goes_on_subscribing(cluster, standalone, baton):
    publish(cluster)
    standalone.psql(TABLE)
    subscribe(standalone, cluster)
    catch_up(standalone, cluster)
    insert(cluster, 1)
    catch_up(standalone, cluster)
    settle(cluster)
    recover_from_a_power_cut(cluster, baton)
    insert(cluster, 2)
    catch_up(standalone, cluster)
    assert standalone.rows("SELECT count(*) FROM t") == [(2,)]


def test_baton_stops_if_it_has_copied_rows_that_were_given_up(cluster, standalone, baton):
    publish(cluster)
    standalone.psql(f"{TABLE}; CREATE TABLE u (n int)")
    subscribe(standalone, cluster, "copy_data = false")
    cluster.psql("CREATE TABLE u (n int)")
    insert(cluster, 1)
    catch_up(standalone, cluster)
    settle(cluster)
    cluster.kill(2)
    cluster.psql("INSERT INTO u VALUES (1); ALTER PUBLICATION p ADD TABLE u")
    standalone.psql("ALTER SUBSCRIPTION s REFRESH PUBLICATION")
    catch_up(standalone, cluster)
    standalone.psql("ALTER SUBSCRIPTION s DISABLE")
    (copied,), = standalone.rows("SELECT max(srsublsn)::text FROM pg_subscription_rel")
    recover_from_node2(cluster, baton)
    standalone.psql("ALTER SUBSCRIPTION s ENABLE")
    assert copied in await_error(standalone, "55000")[1]


def test_only_a_position_that_proves_it_lets_a_consumer_go_on(cluster, baton):
    publish(cluster, "streamed", "polled")
    early, kept = insert(cluster, 1), insert(cluster, 2)
    with consumer_on(cluster).start("streamed", "p") as consumer:
        assert take(consumer) + take(consumer) == [("1",), ("2",)]
        consumer.confirm(parse_position(kept))
        wait_until(lambda: cluster.rows("SELECT FROM pg_replication_slots "
                                        f"WHERE confirmed_flush_lsn = '{kept}'"), "confirmed")
    wait_until(lambda: not cluster.rows("SELECT FROM pg_replication_slots WHERE active"), "free")
    insert(cluster, 3)
    with cluster.connect() as session:  # Its first changes will be kept, but not its commit.
        session.execute("BEGIN; INSERT INTO t SELECT generate_series(1000, 20000)")
        insert(cluster, 4)
        settle(cluster)
        cluster.kill(2)
        session.execute("COMMIT")
        lost, = session.execute("SHOW baton.commit_lsn").fetchone()
    inside, = cluster.rows(PEEK.format("streamed"))[20]
    recover_from_node2(cluster, baton)
    later = insert(cluster, 5)

    for node in (0, 2):
        for position, why in (("0/0", "gave no position"), (lost, "were given up"),
                              (later, "after the recovery"), (early, "confirmed more"),
                              (inside, "inside a transaction")):
            with consumer_on(cluster, node) as consumer, pytest.raises(psycopg2.Error, match=why):
                consumer.start("streamed", "p", parse_position(position))
    for refused in (PEEK.format("polled"),
                    *(f"SELECT pg_replication_slot_advance('polled', '{position}')"
                      for position in (lost, later, "0/1"))):
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
            cluster.rows(refused)

    with consumer_on(cluster, 0).start("streamed", "p", parse_position(kept)) as consumer:
        assert [take(consumer) for _ in range(3)] == [[("3",)], [("4",)], [("5",)]]
    cluster.psql(f"SELECT pg_replication_slot_advance('polled', '{kept}')")
    assert cluster.rows(PEEK.format("polled"))[-1] == (later,)

    settle(cluster)
    cluster.kill(2)
    recover_from_node2(cluster, baton)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="recovered"):
        cluster.rows(PEEK.format("polled"))


def test_a_poller_goes_on_from_its_last_commit_and_no_earlier(cluster, baton):
    publish(cluster, "s")
    early, last = insert(cluster, 1), insert(cluster, 2)
    cluster.psql("CREATE TABLE unpublished (n int);" + PEEK.format("s").replace("peek", "get"))
    settle(cluster)
    cluster.kill(2)
    recover_from_node2(cluster, baton)
    later = insert(cluster, 3)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="confirmed more"):
        cluster.rows(f"SELECT pg_replication_slot_advance('s', '{early}')")
    cluster.rows(f"SELECT pg_replication_slot_advance('s', '{last}')")
    assert cluster.rows(PEEK.format("s") + " WHERE get_byte(data, 0) = ascii('C')") == [(later,)]
