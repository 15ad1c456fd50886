"""`baton check` finds a node whose pages lack a stretch of log, as release 0.4.0 could leave."""

import ctypes
import shutil
import struct
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from etcd_faults import says
from harness import RANDOM_TEXT, paused, wait_until
from lost_disks import make_durable_everywhere, start
from payers import Payers

TOTAL = "SELECT sum(balance) FROM accounts"
ENVELOPE = struct.Struct("<8sIIQ")


def read_varint(data, at):
    value = 0
    for count, byte in enumerate(data[at:]):
        value |= byte % 128 << 7 * count
        if byte < 128:
            return value, at + count + 1


def split_checkpoint(folder):
    """Its envelope's kind, the position with the state there, and where the pages are."""
    data = (folder / "checkpoint").read_bytes()
    magic, version, length, _ = ENVELOPE.unpack_from(data)
    body = data[ENVELOPE.size:][:length]
    state_bytes, state = read_varint(body, read_varint(body, 0)[1])
    return (magic, version), body[:state + state_bytes], body[state + state_bytes:]


def put_pages_back(folder, image):
    (magic, version), position, _ = split_checkpoint(folder)
    body = position + split_checkpoint(image)[2]
    hashed = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    hashed.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
    hashed.restype = ctypes.c_uint64
    half = ENVELOPE.pack(magic, version, len(body), hashed(body, len(body), version)) + body
    (folder / "checkpoint").write_bytes((half + bytes(-len(half) % 4096)) * 2)
    shutil.rmtree(folder / "pages")
    (image / "pages").rename(folder / "pages")


def skip(cluster, node, sql):
    def restart(change):
        make_durable_everywhere(cluster)
        cluster.wait_for_replicas()
        cluster.psql("CHECKPOINT", node)
        cluster.kill(node)
        change(cluster.folder / f"node{node}", cluster.folder / f"image{node}")
        cluster.start_node(node)
        cluster.wait_until_all_serve()

    restart(shutil.copytree)
    cluster.psql(sql)
    restart(put_pages_back)


@pytest.fixture
def node2_has_skipped(cluster):
    cluster.psql("CREATE TABLE accounts (id int PRIMARY KEY, balance int);"
                 "INSERT INTO accounts SELECT generate_series(1, 10), 0")
    skip(cluster, 2, "UPDATE accounts SET balance = 1")
    assert [cluster.rows(TOTAL, node) for node in range(3)] == [[(10,)], [(10,)], [(0,)]]
    return cluster


def test_an_outvoted_node_sets_its_data_aside_and_takes_a_copy(node2_has_skipped, baton):
    cluster = node2_has_skipped
    found = baton("check", env=cluster.environment(2))
    assert found.returncode == 1 and "table accounts: the nodes differ" in found.stdout
    assert f":{cluster.address(2).port}: it differs from two sound voters, so" in found.stdout
    wait_until(lambda: cluster.status()[2]["serving"], "it answers again")
    assert cluster.rows(TOTAL, 2) == [(10,)]
    assert [each.parent.name for each in cluster.folder.glob("node*/given-up-*")] == ["node2"]
    assert baton("check", env=cluster.environment()).returncode == 0


def test_no_node_is_replaced_unless_two_voters_agree(node2_has_skipped, baton):
    cluster = node2_has_skipped
    cluster.kill(1)
    found = baton("check", env=cluster.environment())
    assert found.returncode == 1 and "table accounts: the nodes differ" in found.stdout
    assert "takes a copy" not in found.stdout
    assert [cluster.rows(TOTAL, node) for node in (0, 2)] == [[(10,)], [(0,)]]


def test_a_disowned_folder_neither_answers_nor_votes(node2_has_skipped):
    cluster = node2_has_skipped
    session = cluster.connect(2)
    cluster.kill(0, 1)
    with pytest.raises(psycopg.OperationalError):
        session.execute("SELECT baton_disown_data()")
    says(cluster, 2, "detail", "its rows differ")
    cluster.kill(2)
    start(cluster, 1, 2)
    says(cluster, 2, "detail", "needs node0 too")
    shut = cluster.status()[2]
    assert "its rows differ" in shut["detail"] and not shut["serving"] and not shut["trusted"]
    start(cluster, 0)
    cluster.wait_until_all_serve()
    assert cluster.rows(TOTAL, 2) == [(10,)]


def test_sound_nodes_never_differ_under_writes_and_schema_changes(start_cluster, baton):
    cluster, done = start_cluster(replicas=3, memory="32MB"), threading.Event()
    cluster.load_night(20_000)
    cluster.psql("CREATE SEQUENCE busy")

    def churn():
        while not done.is_set():
            cluster.psql(f"""
                CREATE UNLOGGED TABLE notes (id serial PRIMARY KEY, body text);
                INSERT INTO notes (body) SELECT string_agg({RANDOM_TEXT}, '')
                  FROM generate_series(1, 200) n GROUP BY n % 10;
                SELECT setval('busy', nextval('busy') + 1000);
                BEGIN; DELETE FROM notes; ROLLBACK;
                UPDATE notes SET body = body || id; ANALYZE notes;
                ALTER TABLE notes ALTER id TYPE bigint; TRUNCATE notes; DROP TABLE notes""", 0)

    with Payers(cluster, 20_000, sessions=4), ThreadPoolExecutor() as pool:
        churning = pool.submit(churn)
        try:
            checks = [baton("check", env=cluster.environment(node)) for node in range(4)]
        finally:
            done.set()
        churning.result()
    assert [each.stdout + each.stderr for each in checks if each.returncode != 0] == []


def test_a_node_whose_sequence_alone_is_behind_is_outvoted(cluster, baton):
    cluster.psql("CREATE SEQUENCE invoices; SELECT nextval('invoices')")
    skip(cluster, 2, "SELECT max(nextval('invoices')) FROM generate_series(1, 100000)")
    found = baton("check", env=cluster.environment())
    assert "sequence public.invoices: the nodes differ" in found.stdout
    wait_until(lambda: cluster.status()[2]["serving"] and cluster.switch_over(2), "node2 leads")
    assert cluster.rows("SELECT nextval('invoices') > 100001", 2) == [(True,)]


def test_a_check_leaves_two_voters_their_data(start_cluster):
    cluster = start_cluster(replicas=3)
    cluster.psql("".join(f"CREATE TABLE t{n} AS SELECT 0 AS n;" for n in range(100)))
    skip(cluster, 2, "UPDATE t2 SET n = 1")
    skip(cluster, 3, "UPDATE t3 SET n = 1")

    watcher = cluster.connect(2)
    check = subprocess.Popen([cluster.program, "check"], env=cluster.environment(2))
    cluster.restarted.append(check)
    wait_until(lambda: watcher.execute(
        "SELECT 1 FROM pg_stat_activity WHERE query LIKE 'SELECT baton_digest%'").fetchone(),
        "the nodes are being compared")
    # A real check takes hours. Meanwhile a sound voter stalls for 10 s.
    with paused(check.pid), paused(cluster.status()[1]["pid"]):
        wait_until(lambda: 3 in cluster.with_role("sync"), "node3 has its vote")
    assert check.wait() == 1
    assert not any("rows differ" in log.read_text() for log in cluster.folder.glob("node*.log"))
    cluster.wait_until_all_serve()
