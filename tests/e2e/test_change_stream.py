"""The change stream, with real consumers, through failovers and copies of a node's folder."""

import contextlib
import shutil

import psycopg
import psycopg2
import pytest
from changes.stress import Stress
from consumer import Consumer
from driver.processes import RunError
from harness import RANDOM_BYTES, RANDOM_TEXT, wait_until
from oracle import postgres_session
from payers import Payers

TABLE = "CREATE TABLE t (id int PRIMARY KEY, note text); CREATE PUBLICATION p FOR TABLE t"
CREATE_SLOT = "SELECT pg_create_logical_replication_slot('s', 'pgoutput')"
AWKWARD = r"""
    CREATE SCHEMA "Odd one";
    CREATE TABLE "Odd one".kinds (id bigint PRIMARY KEY, amount numeric(18,2), exact numeric,
        at timestamptz, day date, span interval, tags text[], doc jsonb, raw bytea, flag bool,
        ratio float8, small float4, tiny int2, code char(3), token uuid, story text);
    CREATE TABLE lines (kind bigint REFERENCES "Odd one".kinds ON DELETE CASCADE, note text);
    ALTER TABLE lines REPLICA IDENTITY FULL;"""
FILL = r"""
    INSERT INTO "Odd one".kinds
    SELECT i, -i / 8.0, i / 7.0, '2027-01-01 12:00+03', 'infinity', i * interval '1 day 1 s',
           ARRAY['a"b', NULL, 'é\'], jsonb_build_object('n', i), '\x00ff', i % 2 = 0, i / 3.0,
           -0.5, -i, 'ab', gen_random_uuid(),
           CASE WHEN i % 50 = 0 THEN (SELECT string_agg(md5(j || '.' || i), '')
                                      FROM generate_series(1, 3000) AS j) END
    FROM generate_series({0}, {0} + 99) AS i;
    INSERT INTO lines SELECT id, story FROM "Odd one".kinds WHERE id >= {0};"""


def printed_rows(session, table):
    result = session.execute(f"SELECT * FROM {table}").pgresult
    return [tuple(result.get_value(row, column) for column in range(result.nfields))
            for row in range(result.ntuples)]


def consumer_on(cluster, node=None):
    return Consumer(cluster.cluster(), cluster.address(node))


def take(consumer):
    return wait_until(consumer.poll, "a commit arrives")


def changes_of(transaction):
    return [str(change) for change in transaction.changes]


def slot_column(cluster, column, node=None):
    return cluster.rows(f"SELECT {column} FROM pg_replication_slots", node)[0][0]


def wait_for_confirmation(cluster, position):
    wait_until(lambda: slot_column(cluster, "confirmed_flush_lsn - '0/0'") >= position,
               "the primary knows of the confirmation")


def write_log(cluster, megabytes):
    cluster.psql(f"""CREATE TABLE bulk AS SELECT {RANDOM_BYTES} AS filler
                     FROM generate_series(1, {megabytes * 1000}); DROP TABLE bulk""")


def checkpoint(cluster, *nodes):
    cluster.wait_for_replicas()
    for node in nodes:
        cluster.psql("CHECKPOINT", node)


def first_kept_position(cluster):
    """A segment is named by where it starts."""
    return min(int(file.name, 16) for file in (cluster.folder / "node0/log").glob("0*"))


@pytest.mark.sanitize
def test_pg_recvlogical_makes_reads_resumes_and_drops_a_slot(standalone, tmp_path):
    def recvlogical(*arguments):
        standalone.run("pg_recvlogical", "-d", "baton", "--slot=s", *arguments)

    def receive():
        output = tmp_path / "changes"
        output.unlink(missing_ok=True)
        end = standalone.psql("SELECT pg_current_wal_lsn()").strip()
        recvlogical("--start", "--no-loop", "-f", output, f"--endpos={end}",
                    "-o", "proto_version=1", "-o", "publication_names=p")
        return output.read_bytes()

    standalone.psql(f"{TABLE}; INSERT INTO t VALUES (0, 'before the slot')")
    recvlogical("--create-slot", "--plugin=pgoutput")
    standalone.psql("INSERT INTO t VALUES (1, 'first row')")
    received = receive()
    assert b"first row" in received and b"before the slot" not in received
    standalone.psql("INSERT INTO t VALUES (2, 'second row')")
    received = receive()
    assert b"second row" in received and b"first row" not in received
    recvlogical("--drop-slot")
    assert standalone.rows("SELECT * FROM pg_replication_slots") == []


@pytest.mark.parametrize("binary", ["false", "true"])
def test_postgresql_subscribes_copies_and_follows_a_failover(cluster, binary):
    def same_on_both():
        with cluster.connect() as ours:
            return all(set(printed_rows(ours, table)) == set(printed_rows(postgres, table))
                       for table in ('"Odd one".kinds', "lines"))

    cluster.psql(f"{AWKWARD} {FILL.format(1)} CREATE PUBLICATION p FOR ALL TABLES")
    env = cluster.env()
    ports = ",".join(str(cluster.port + node) for node in range(3))
    with postgres_session() as postgres:
        postgres.execute("ALTER SYSTEM SET wal_retrieve_retry_interval = '50ms'")
        postgres.execute(f"SELECT pg_reload_conf(); SET TimeZone = UTC; {AWKWARD}")
        postgres.execute(f"""CREATE SUBSCRIPTION s CONNECTION 'host=127.0.0.1,127.0.0.1,127.0.0.1
            port={ports} user={env["PGUSER"]} password={env["PGPASSWORD"]} dbname=baton
            target_session_attrs={"standby" if binary == "true" else "primary"}'
            PUBLICATION p WITH (binary = {binary}, streaming = true)""")
        for first in range(101, 600, 100):  # While the tables are being copied.
            cluster.psql(FILL.format(first))
        wait_until(same_on_both, "the subscriber has copied the tables")
        cluster.kill(0)
        cluster.psql("""UPDATE "Odd one".kinds SET amount = NULL, tags = '{}' WHERE id % 25 = 0;
                        UPDATE lines SET kind = 1 WHERE kind % 100 = 0;
                        UPDATE "Odd one".kinds SET id = -id WHERE id = 200;
                        DELETE FROM "Odd one".kinds WHERE id % 3 = 0""")
        wait_until(same_on_both, "the subscriber has followed the failover")
        cluster.psql(f"""TRUNCATE "Odd one".kinds CASCADE; {FILL.format(1000)}""")
        wait_until(same_on_both, "the subscriber has truncated")
        postgres.execute("DROP SUBSCRIPTION s")
    assert cluster.rows("SELECT * FROM pg_replication_slots") == []


@pytest.mark.sanitize
def test_a_stopped_consumer_resumes_after_a_failover_with_no_gap_and_no_repeat(cluster):
    cluster.psql(f"{TABLE}; {CREATE_SLOT}; INSERT INTO t VALUES (1); INSERT INTO t VALUES (2)")
    with consumer_on(cluster, 1).start("s", "p") as consumer:
        first = take(consumer)
        assert changes_of(first) == ["I t id=1"]
        with pytest.raises(psycopg2.errors.ObjectInUse), consumer_on(cluster, 2) as second:
            second.start("s", "p")
        consumer.confirm(first.end)
        wait_for_confirmation(cluster, first.end)
    wait_until(lambda: not slot_column(cluster, "active"), "the slot is free")
    cluster.psql("INSERT INTO t VALUES (3)")
    with cluster.connect() as unfinished:
        unfinished.execute("BEGIN; INSERT INTO t SELECT generate_series(1000, 20000)")
        cluster.kill(0)
        unfinished.close()
    cluster.psql("ALTER TABLE t RENAME COLUMN id TO key; INSERT INTO t VALUES (4)")
    with consumer_on(cluster).start("s", "p") as consumer:
        assert [changes_of(take(consumer)) for _ in range(3)] == [
            ["I t id=2"], ["I t id=3"], ["I t key=4"]]


def test_a_slot_outlives_the_replacement_of_a_voter(start_cluster):
    """The new voter copied its folder after the slot was made, and ends as the primary."""
    cluster = start_cluster(replicas=3)
    cluster.kill(3)
    shutil.rmtree(cluster.folder / "node3")
    cluster.psql(f"{TABLE}; {CREATE_SLOT}; INSERT INTO t VALUES (1); INSERT INTO t VALUES (2)")
    with consumer_on(cluster, 1).start("s", "p") as consumer:
        first = take(consumer)
        consumer.confirm(first.end)
        wait_for_confirmation(cluster, first.end)
        cluster.kill(1)
    write_log(cluster, 170)
    checkpoint(cluster, 0, 2)
    cluster.start_node(3)
    wait_until(lambda: cluster.with_role("sync") == [2, 3], "node 3 is a voter")
    cluster.psql("INSERT INTO t VALUES (3)")
    checkpoint(cluster, 0, 2, 3)
    wait_until(lambda: cluster.switch_over(3), "node 3 is the primary")
    cluster.kill(0)
    cluster.psql("INSERT INTO t VALUES (4)")
    with consumer_on(cluster, 3).start("s", "p") as consumer:
        assert [changes_of(take(consumer)) for _ in range(3)] == [
            ["I t id=2"], ["I t id=3"], ["I t id=4"]]


def test_a_node_that_copied_its_folder_has_the_log_of_an_old_slot(cluster):
    write_log(cluster, 20)  # A slot keeps all of its segment, and the first would serve for a copy.
    cluster.psql(f"{TABLE}; {CREATE_SLOT}; INSERT INTO t VALUES (1)")
    cluster.kill(2)
    shutil.rmtree(cluster.folder / "node2")
    write_log(cluster, 170)  # More than any node keeps unasked.
    checkpoint(cluster, 0, 1)
    for _ in range(2):  # It copies, and then it reopens what it copied.
        process = cluster.start_node(2)
        cluster.wait_until_all_serve()
        checkpoint(cluster, 2)
        with consumer_on(cluster, 2).start("s", "p") as consumer:
            assert changes_of(take(consumer)) == ["I t id=1"]
        wait_until(lambda: not slot_column(cluster, "active"), "the slot is free")
        process.terminate()
        process.wait()
    assert "copies pages" in "".join(log.read_text() for log in cluster.folder.glob("node*.log"))


def test_a_stalled_consumer_loses_its_slot_at_the_limit_and_is_told(standalone):
    standalone.kill(0)
    config = standalone.folder / "node0.toml"
    config.write_text(f'slot_retention = "64MB"\n{config.read_text()}')
    standalone.start_node(0)
    standalone.wait_until_all_serve()
    standalone.psql(f"{TABLE}; {CREATE_SLOT}")
    with consumer_on(standalone).start("s", "p") as stalled:
        fill = (f"INSERT INTO t SELECT i, {RANDOM_TEXT} "
                "FROM generate_series({0}, {0} + 24999) i")
        assert standalone.status()[0]["detail"] == ""
        standalone.psql(f"{fill.format(0)}; CHECKPOINT")
        assert slot_column(standalone, "wal_status") == "reserved"
        assert first_kept_position(standalone) == 0
        assert "at 64 MB the slot will be invalidated" in standalone.status()[0]["detail"]
        standalone.psql(f"{fill.format(25000)}; {fill.format(50000)}; CHECKPOINT")
        assert slot_column(standalone, "wal_status") == "lost"
        wait_until(lambda: first_kept_position(standalone) > 64 << 20, "the log is let go")
        with pytest.raises(psycopg2.errors.ObjectNotInPrerequisiteState, match="invalidated"):
            take(stalled)
    with pytest.raises(psycopg2.errors.ObjectNotInPrerequisiteState), \
            consumer_on(standalone) as again:
        again.start("s", "p")
    standalone.psql("SELECT pg_drop_replication_slot('s')")


def test_a_temporary_slot_on_a_replica_starts_at_its_snapshot_and_ends_with_its_session(cluster):
    cluster.psql(f"{TABLE}; INSERT INTO t VALUES (1)")
    with consumer_on(cluster, 2) as consumer, cluster.connect(1) as reader:
        _, snapshot = consumer.create_slot("s", temporary=True)
        cluster.psql("INSERT INTO t VALUES (2)")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        reader.execute(f"SET TRANSACTION SNAPSHOT '{snapshot}'")
        assert reader.execute("SELECT id FROM t").fetchall() == [(1,)]
        assert changes_of(take(consumer.start("s", "p"))) == ["I t id=2"]
    wait_until(lambda: not cluster.rows("SELECT 1 FROM pg_replication_slots", 2), "it is dropped")


def test_streaming_needs_its_own_privilege_and_stops_when_that_is_revoked(standalone):
    standalone.psql(f"{TABLE}; {CREATE_SLOT}; CREATE ROLE reader LOGIN PASSWORD 'secret'")
    as_reader = standalone.cluster()
    as_reader.login.update(PGUSER="reader", PGPASSWORD="secret")
    with pytest.raises(psycopg2.OperationalError, match="permission denied"):
        Consumer(as_reader, as_reader.primary)
    for sql in ("SELECT pg_drop_replication_slot('s')", "DROP PUBLICATION p",
                "SELECT pg_replication_slot_advance('s', pg_current_wal_lsn())"):
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            as_reader.ask(as_reader.primary, sql)
    standalone.psql("ALTER ROLE reader REPLICATION")
    with Consumer(as_reader, as_reader.primary).start("s", "p") as consumer:
        standalone.psql("BEGIN; ALTER ROLE reader NOREPLICATION; INSERT INTO t VALUES (1); COMMIT")
        with pytest.raises(psycopg2.errors.InsufficientPrivilege):
            take(consumer)


def test_publications_survive_pg_dump(standalone):
    standalone.psql(f"""{TABLE}; ALTER TABLE t REPLICA IDENTITY FULL;
                        CREATE PUBLICATION "All" FOR ALL TABLES WITH (publish = 'insert')""")
    dump = standalone.run("pg_dump", "--schema-only")
    for line in ("REPLICA IDENTITY FULL", "p ADD TABLE ONLY public.t", "(publish = 'insert')"):
        assert line in dump
    standalone.psql('DROP PUBLICATION p, "All"; DROP TABLE t')
    standalone.psql(dump)
    assert standalone.rows("SELECT pubname, tablename FROM pg_publication_tables ORDER BY 1") == [
        ("All", "t"), ("p", "t")]


def test_a_consumer_rebuilds_the_tables_through_schema_changes_and_a_failover(cluster, build):
    cluster.load_night(3000)
    with contextlib.ExitStack() as stack:
        with Payers(cluster, 3000, sessions=4) as payers:
            payers.wait_for(20)
            stress = stack.enter_context(Stress(cluster.cluster, build, seed=1))
            stress.change_schema(40, lambda: payers.wait_for(5))
            cluster.kill(0)
            stress.change_schema(40, lambda: payers.wait_for(5))
            cluster.start_node(0)
        payers.check()
        assert stress.finish() == []
        assert stress.consumed["connections"] > 1

        # The checks can fail.
        primary = cluster.address().conninfo
        cluster.psql("UPDATE accounts SET balance = balance + 1 WHERE id = 7")
        difference, = stress.ask(compare=primary)["differences"]
        assert "2999 of the consumer's 3000 rows" in difference
        cluster.psql("ALTER TABLE accounts ADD unnoted int; UPDATE accounts SET unnoted = 1")
        with pytest.raises(RunError, match="has the columns .*unnoted"):
            wait_until(lambda: not stress.ask(consume=primary), "the shape is missed")
