"""Clusters whose pages are on page servers, with caches far smaller than the data."""

import collections
import itertools
import os
import random
import re
import shutil
import tomllib

import psycopg
import pytest
from harness import paused, wait_until
from payers import Payers
from psycopg.pq import ExecStatus

ACCOUNTS = 60_000  # About 30 MB of pages, where a node caches 10.
SERVERS = [3, 4, 5]
DIGEST = "SELECT count(*), sum(balance * id) FROM accounts"


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(memory="32MB",
                            options=[f"--page-servers={len(SERVERS)}", "--page-copies=2"])
    cluster.load_night(ACCOUNTS)
    wait_until_placed(cluster, SERVERS)
    return cluster


def wait_until_placed(cluster, servers, wanted=2):
    """Those servers hold that many copies of each shard between them, in even shares."""
    def placed():
        assert not cluster.bug_reports()
        status = cluster.status()
        shares = [status[server]["shards"] for server in servers]
        copies = collections.Counter(shard for share in shares for shard in share)
        return (list(copies.values()) == [wanted] * 64
                and all(status[s]["serving"] for s in servers)
                and max(map(len, shares)) - min(map(len, shares)) <= 1)
    wait_until(placed, f"the shards are spread over {servers}")


def pass_first_log(cluster):
    """Write until no node could start from the log's beginning."""
    cluster.psql("CREATE TABLE filler AS SELECT repeat(md5(n::text), 30) "
                 "FROM generate_series(1, 50000) n; DROP TABLE filler")

    def passed():
        # A load is packed, which leaves little log and is slow under a sanitizer.
        cluster.psql("SELECT count(pg_logical_emit_message(true, 'filler', repeat('x', 10000))) "
                     "FROM generate_series(1, 5000)")
        return not any((cluster.folder / f"node{node}/log/{0:016x}").exists() for node in range(3))
    wait_until(passed, "the first log is gone")


def add_node(cluster, like):
    node = len(cluster.status())
    settings = (cluster.folder / f"node{like}.toml").read_text()
    settings = settings.replace(f"name = 'node{like}'", f"name = 'node{node}'")
    settings = settings.replace(f"data_dir = 'node{like}'", f"data_dir = 'node{node}'")
    settings = re.sub(r"(?m)^port = .*", f"port = {cluster.port + node}", settings)
    file = cluster.folder / f"node{node}.toml"
    file.touch(0o600)
    file.write_text(settings)
    cluster.start_node(node)
    return node


def restart(cluster, node, disk=None):
    """`disk` is a copy of its folder to go back to. A missing one stands for an empty disk."""
    cluster.kill(node)
    if disk is not None:
        shutil.rmtree(cluster.folder / f"node{node}")
        if disk.exists():
            shutil.copytree(disk, cluster.folder / f"node{node}")
    cluster.start_node(node)


def save_disk(cluster, node):
    cluster.kill(node)
    copy = cluster.folder / f"old{node}"
    shutil.rmtree(copy, ignore_errors=True)
    shutil.copytree(cluster.folder / f"node{node}", copy)
    cluster.start_node(node)
    return copy


@pytest.mark.sanitize
def test_shards_move_under_load_as_servers_are_wiped_rolled_back_added_and_lost(cluster):
    old_disk = save_disk(cluster, 4)
    pass_first_log(cluster)
    with Payers(cluster, ACCOUNTS) as payers:
        for server, disk in ((3, cluster.folder / "nothing"), (4, old_disk)):
            payers.wait_for(100)
            restart(cluster, server, disk)
            wait_until_placed(cluster, SERVERS)
        added = add_node(cluster, like=5)
        wait_until_placed(cluster, [*SERVERS, added])
        cluster.kill(0, 5)
        payers.wait_for(100)
        cluster.start_node(0)
        wait_until_placed(cluster, [3, 4, added])
        cluster.kill(3)  # So that what follows is read from rebuilt copies alone.
        payers.wait_for(100)
    wait_until(lambda: len(cluster.with_role("sync")) == 2, "node 0 is back")
    payers.check_answers()
    assert not any((cluster.folder / "node1" / "pages").glob("0*")), "a replica stores no pages"


def test_a_paused_server_is_read_around_and_a_new_replica_copies_no_pages(cluster):
    right = cluster.rows(DIGEST)
    pass_first_log(cluster)
    with paused(cluster.status()[3]["pid"]):
        assert cluster.rows(DIGEST, 1) == right
    assert cluster.status()[1]["counters"]["hedged_page_reads"] > 0

    added = add_node(cluster, like=2)
    cluster.wait_until_all_serve()
    assert cluster.status()[added]["counters"]["pages_borrowed"] < 50
    assert not (cluster.folder / f"node{added}/log/{0:016x}").exists(), "it replayed all the log"
    assert cluster.rows(DIGEST, added) == right
    with pytest.raises(psycopg.OperationalError, match="page server"):
        cluster.connect(3)


def test_a_server_leaves_a_paused_relay_as_soon_as_its_pages_are_wanted(cluster):
    def leaves():
        status = cluster.status()
        rows = ", ".join(map(str, random.sample(range(1, ACCOUNTS), 40)))
        for child, relay in itertools.permutations(SERVERS, 2):
            if status[child]["upstream"] == status[relay]["name"]:
                with (cluster.connect(0) as writer, cluster.connect(1) as reader,
                      paused(status[relay]["pid"])):
                    reader.execute("SET baton.fresh_reads = on")
                    reader.execute("SET baton.fresh_reads_timeout = '1min'")
                    writer.execute(f"UPDATE accounts SET balance = 1 WHERE id IN ({rows})")
                    reader.execute(f"SELECT sum(balance) FROM accounts WHERE id IN ({rows})")
                log = (cluster.folder / f"node{child}.log").read_text()
                return f"leaving {status[relay]['name']}, since pages are wanted" in log
        return False
    wait_until(leaves, "it does not wait for the line to time out")


def test_a_replica_with_a_full_cache_borrows_only_rows_and_columns(cluster):
    noise = " || ".join(f"md5(i || '.{part}')" for part in range(16))
    cluster.psql(f"""CREATE TABLE wide (id int PRIMARY KEY, n int, a text, b text, c text);
        INSERT INTO wide SELECT i, nullif(i % 7, 0), 'ab', nullif('c' || i % 9, 'c0'),
            {noise} FROM generate_series(1, 60000) i""")
    with cluster.connect(1) as reader, cluster.connect() as primary:
        def borrowed():
            return cluster.status()[1]["counters"]["excerpts_borrowed"]

        def take_snapshots():
            position = primary.execute("SELECT pg_current_wal_lsn()").fetchone()[0]
            reader.execute(f"WAIT FOR LSN '{position}'")
            for session in (reader, primary):
                session.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; {DIGEST}")

        cluster.rows(DIGEST, 2)  # So that the changes wait beside the servers' leaves.
        cluster.psql("""UPDATE wide SET a = 'a', b = 'b' || b WHERE id % 300 = 0 AND b > '';
            UPDATE wide SET n = n + 1 WHERE id % 170 = 1; DELETE FROM wide WHERE id % 400 = 2;
            UPDATE wide SET b = b || 'longer' WHERE id % 500 = 3""")
        take_snapshots()
        cluster.psql("UPDATE wide SET n = -1, b = 'unseen' WHERE id % 700 = 4")
        before = borrowed()
        for part, columns in enumerate(["n", "a", "b", "n, c", "*", "id"]):
            first = part * 10_000
            for chosen in (f"BETWEEN {first} AND {first + 3000} ORDER BY id",
                           f"BETWEEN {first + 3000} AND {first + 6000} ORDER BY id DESC",
                           f"IN {tuple(range(first + 6304, first + 10_000, 350))} ORDER BY id"):
                query = f"SELECT {columns} FROM wide WHERE id {chosen}"
                assert reader.execute(query).fetchall() == primary.execute(query).fetchall(), query
        assert borrowed() > before


def test_a_primary_with_a_full_cache_borrows_only_the_rows_that_it_changes(cluster):
    noise = " || ".join(f"md5(i || '.{part}')" for part in range(16))
    cluster.psql(f"""CREATE TABLE wide (id int PRIMARY KEY, n int, c text);
        INSERT INTO wide SELECT i, 0, {noise} FROM generate_series(1, 60000) i""")
    before = cluster.status()[0]["counters"]
    with cluster.connect() as writer:
        for row in range(100, 30_001, 100):
            writer.execute("UPDATE wide SET n = id WHERE id = %s", [row])
        writer.execute("BEGIN; DELETE FROM wide WHERE id = 30000; ROLLBACK")
        position = writer.execute("SELECT pg_current_wal_lsn()").fetchone()[0]
    after = cluster.status()[0]["counters"]
    assert after["leaf_parts_borrowed"] - before["leaf_parts_borrowed"] > 250
    assert after["page_bytes_borrowed"] - before["page_bytes_borrowed"] < 300 * 3000
    for node in (0, 1):
        with cluster.connect(node) as reader:
            if node:
                reader.execute(f"WAIT FOR LSN '{position}'")
            assert reader.execute("SELECT count(*) FROM wide WHERE n = id").fetchall() == [(300,)]


def test_with_every_copy_away_statements_fail_and_nothing_is_lost(cluster):
    unindexed = "SELECT count(*) FROM accounts WHERE balance + 0 = 123456789"
    with cluster.connect() as writer, cluster.connect(1) as reader:
        writer.execute("BEGIN; UPDATE accounts SET balance = 123456789 WHERE id % 10 = 0")
        cluster.kill(*SERVERS)
        with pytest.raises(psycopg.errors.IoError, match="is not available"):
            reader.execute(unindexed)
        writer.execute("ROLLBACK")  # It cannot reach its rows, and leaves them to the background.
        assert cluster.status()[0]["detail"] == "64 shards have no page server within reach"
        for server in SERVERS:
            cluster.start_node(server)
        cluster.wait_until_all_serve()
        assert reader.execute(unindexed).fetchall() == [(0,)]
        writer.execute("UPDATE accounts SET balance = balance + 0 WHERE id % 10 = 0")
    cluster.check_night()


def test_a_function_fetches_its_rows_before_its_first_lock(cluster):
    update = "UPDATE accounts SET region = region + 1 WHERE id = %s;"
    with cluster.connect() as holder, cluster.connect() as payer:
        payer.execute("CREATE TABLE filler (t text); "
                      "CREATE FUNCTION pay(bigint, bigint) RETURNS void LANGUAGE plpgsql "
                      f"AS 'BEGIN {update % '$1'} {update % '$2'} END'")
        payer.execute("SELECT pay(1, 2)")
        holder.execute("INSERT INTO filler SELECT repeat(md5(n::text), 30) "
                       "FROM generate_series(1, 50000) n")
        holder.execute("BEGIN")
        holder.execute(update % 1)
        payer.pgconn.send_query(f"SELECT pay(1, {ACCOUNTS // 2})".encode())
        wait_until(lambda: cluster.rows("SELECT 1 FROM pg_locks WHERE NOT granted"), "it waits")
        cluster.kill(*SERVERS)
        holder.execute("COMMIT")
        assert payer.pgconn.get_result().command_status == b"SELECT 1"
        assert payer.pgconn.get_result() is None


def fill_the_heap(session):
    with pytest.raises(psycopg.errors.OutOfMemory):
        for n in range(10_000):
            session.execute(f"PREPARE p{n} AS SELECT '{'x' * 20_000}'")


@pytest.mark.parametrize("heap_is_full", [False, True])
def test_a_pipeline_fetches_its_rows_before_its_first_lock(cluster, heap_is_full):
    update = "UPDATE accounts SET region = region + 1 WHERE id = %s"
    hot, cold = 1, ACCOUNTS // 2
    cluster.psql("CREATE TABLE filler AS SELECT repeat(md5(n::text), 30) "
                 "FROM generate_series(1, 50000) n")  # Pushes the accounts out of the cache.
    with cluster.connect() as holder, cluster.connect() as payer:
        if heap_is_full:
            fill_the_heap(holder)
        wire = payer.pgconn
        assert wire.prepare(b"pay", (update % "$1").encode()).status == ExecStatus.COMMAND_OK
        if heap_is_full:  # It keeps no plan of its own, and its first run makes the shared one.
            assert wire.exec_prepared(b"pay", [b"1"]).command_status == b"UPDATE 1"
        holder.execute("BEGIN")
        holder.execute(update % hot)
        wire.enter_pipeline_mode()
        for account in (hot, cold):
            wire.send_query_prepared(b"pay", [str(account).encode()])
        wire.pipeline_sync()
        wait_until(lambda: cluster.rows("SELECT 1 FROM pg_locks WHERE NOT granted"), "it waits")
        cluster.kill(*SERVERS)
        holder.execute("COMMIT")
        for _ in range(2):
            assert wire.get_result().command_status == b"UPDATE 1"
            assert wire.get_result() is None
        assert wire.get_result().status == ExecStatus.PIPELINE_SYNC
        wire.exit_pipeline_mode()


@pytest.mark.sanitize
def test_the_whole_cluster_is_killed_and_comes_back(cluster):
    with Payers(cluster, ACCOUNTS) as payers:
        payers.wait_for(200)
        cluster.kill(*range(6))
        for node in range(6):
            cluster.start_node(node)
        payers.wait_for(200)
    payers.check()


def test_three_servers_keep_three_copies_so_any_two_may_be_lost(start_cluster):
    cluster = start_cluster(memory="32MB", options=[f"--page-servers={len(SERVERS)}"])
    cluster.load_night(ACCOUNTS)
    wait_until_placed(cluster, SERVERS, wanted=3)
    cluster.kill(*SERVERS[:2])
    cluster.check_night()


def test_init_makes_page_servers_of_the_nodes_that_are_named(baton, tmp_path):
    def init(*arguments):
        return baton("init", "--dir", tmp_path / "new", *arguments)

    nodes = [f"{name}=10.0.0.{number}" for number, name in enumerate("abcpqr", 1)]
    assert "first_voters" in init(*nodes[:5], "--page-server", "a").stderr
    assert init(*nodes[:5], "--page-server", "p", "--page-server", "q").returncode == 0
    assert init(nodes[5]).returncode == 0
    for name in "abcpqr":
        settings = tomllib.loads((tmp_path / "new" / name / "baton/baton.toml").read_text())
        assert settings["cluster"]["page_copies"] == 2
        assert settings.get("page_server", False) == (name in "pq")


@pytest.mark.skipif("BATON_ROUNDS" not in os.environ, reason="a soak test")
def test_random_faults(cluster):
    """BATON_SEED picks the faults. Timing still differs from run to run."""
    chance = random.Random(int(os.environ.get("BATON_SEED", 0)))
    old_disks = {server: save_disk(cluster, server) for server in SERVERS}
    pass_first_log(cluster)
    with Payers(cluster, ACCOUNTS) as payers:
        for _ in range(int(os.environ["BATON_ROUNDS"])):
            server = chance.choice(SERVERS)
            fault = chance.choice(["kill", "pause", "wipe", "old", "save", "voter"])
            if fault == "pause":
                with paused(cluster.status()[server]["pid"]):
                    payers.wait_for(chance.choice([100, 3000]))
            elif fault == "save":
                old_disks[server] = save_disk(cluster, server)
            else:
                disks = {"wipe": cluster.folder / "nothing", "old": old_disks[server]}
                restart(cluster, chance.randrange(3) if fault == "voter" else server,
                        disks.get(fault))
            payers.wait_for(200)
            cluster.wait_until_all_serve()
            wait_until_placed(cluster, SERVERS)
            cluster.check_night()
    payers.check()


def test_a_voter_cannot_come_back_as_a_page_server(cluster, baton):
    cluster.kill(2)
    shutil.rmtree(cluster.folder / "node2")
    settings = cluster.folder / "node2.toml"
    others = re.sub(r"(first_voters = .*)node2", r"\1node7", settings.read_text())
    settings.write_text("page_server = true\n" + others)
    refused = baton("serve", "--config", settings)
    assert refused.returncode == 1 and "is a voter" in refused.stderr


def test_a_voter_that_is_behind_the_page_servers_gives_its_status_with_no_primary(cluster):
    """`baton recover` needs that. A borrowed page would wait for log that nobody sends."""
    pass_first_log(cluster)
    cluster.kill(1)
    cluster.psql("CREATE TABLE later (n int); DROP TABLE later")
    saved = cluster.status()[0]["saved"]
    wait_until(lambda: all(cluster.status()[server]["published"] >= saved for server in SERVERS),
               "the page servers have replayed that")
    cluster.kill(0, 2)
    cluster.start_node(1)
    wait_until(lambda: cluster.status()[1]["durable"] > 0, "it reports on its open store")
