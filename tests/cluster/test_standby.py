"""A standby cluster in another region, and passing the right to write between the two."""

import contextlib
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from deployment import Deployment
from etcd_faults import Etcd
from harness import paused, wait_until
from payers import Payers
from test_kept_snapshots import keep, rows_in

ACCOUNTS = 300


@pytest.fixture
def pair_with(start_cluster):
    """With no lease, unless it is given one, since a forced promotion waits for that."""
    def start(source, *options, replicas=2, lease="0s", program="baton"):
        options += (f"--standby-lease={lease}",) if lease else ()
        return start_cluster(replicas, options=[f"--standby-of={source.folder}", *options],
                             program=program)
    return start


@pytest.fixture
def regions(cluster, pair_with):
    cluster.psql("CREATE TABLE t (n serial PRIMARY KEY); INSERT INTO t DEFAULT VALUES")
    return cluster, pair_with(cluster)


def promote(baton, region, *options):
    done = baton("promote", "--dir", region.folder, *options)
    assert done.returncode == 0, done.stderr
    return done


def refusal_of(baton, region, *command):
    done = baton(*command, "--dir", region.folder)
    assert done.returncode == 1, done.stdout
    return done.stderr


def add_row(region):
    return region.rows("INSERT INTO t DEFAULT VALUES RETURNING n")[0][0]


def fresh_rows(region, node, query="SELECT n FROM t ORDER BY n"):
    with region.connect(node) as session:
        session.execute("SET baton.fresh_reads = on")
        return [row[0] for row in session.execute(query)]


def wait_until_following(region):
    wait_until(lambda: all(node["is_standby"] and node["serving"] and node["current"]
                           for node in region.status()), "every node follows the other region")


def check_equal(source, standby):
    wait_until_following(standby)
    for node in range(standby.replicas + 1):
        assert fresh_rows(standby, node) == fresh_rows(source, None)


def is_shut(region):
    nodes = region.status()
    return (not any(node["role"] == "primary" and node["serving"] for node in nodes)
            and any("baton reopen" in node["detail"] for node in nodes))


@contextlib.contextmanager
def without_etcd(region):
    with paused(region.etcd().pid):
        yield


def pay_either(first, second):
    payers = Payers(first, ACCOUNTS)
    ports = [region.port + node for region in (first, second) for node in range(3)]
    payers.login |= {"host": ",".join("127.0.0.1" for _ in ports),
                     "port": ",".join(map(str, ports))}
    return payers


def test_it_takes_the_log_once_and_answers_reports(cluster, pair_with, baton, tmp_path):
    cluster.psql("""CREATE TABLE t (n serial PRIMARY KEY); INSERT INTO t DEFAULT VALUES;
                    CREATE ROLE clerk LOGIN PASSWORD 'secret'; GRANT SELECT ON t TO clerk""")
    standby = pair_with(cluster, "--borrowing-replicas=1", replicas=3)
    keep(standby, "before", node=1)
    add_row(cluster)
    check_equal(cluster, standby)
    assert fresh_rows(standby, 4) == [1, 2]
    assert rows_in(standby, "before", node=2) == [(1,)]
    wait_until(lambda: sum("/" in node["upstream"] for node in standby.status()) == 1,
               "one node takes log from the other region")
    with psycopg.connect(host="127.0.0.1", port=standby.port, user="clerk", password="secret",
                         dbname=standby.env()["PGDATABASE"]) as session:
        assert session.execute("SELECT count(*) FROM t").fetchall() == [(2,)]
    with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
        standby.rows("INSERT INTO t DEFAULT VALUES", node=0)
    dumped = baton("dump", "-f", tmp_path / "dump", env=standby.environment(0))
    assert dumped.returncode == 0, dumped.stderr
    assert "is the standby of" in baton("status", "--dir", standby.folder).stdout
    assert "Its standby is" in baton("status", "--dir", cluster.folder).stdout
    assert "see baton promote" in refusal_of(baton, standby, "recover", "--trust=node0")


def test_it_outlives_its_own_nodes_and_the_sources(regions):
    source, standby = regions
    root, = (number for number, node in enumerate(standby.status()) if "/" in node["upstream"])
    standby.kill(root)
    old = source.primary()
    source.kill(old)
    add_row(source)
    assert fresh_rows(standby, (root + 1) % 3) == fresh_rows(source, None)
    standby.start_node(root)
    source.start_node(old)
    check_equal(source, standby)
    for region in regions:
        region.stop()
        region.start()
        add_row(source)
    check_equal(source, standby)


def test_its_last_whole_node_takes_no_copy_from_the_other_region(regions):
    source, standby = regions
    check_equal(source, standby)
    standby.kill(0, 1, 2)
    for node in range(3):
        (standby.folder / f"node{node}" / "damaged").touch()
    standby.start_node(0)
    wait_until(lambda: "keeps its data until" in standby.status()[0]["detail"], "it waits")
    for node in (1, 2):
        standby.start_node(node)

    def sources():
        logs = "".join(log.read_text() for log in standby.folder.glob("node*.log"))
        return re.findall(r"with a copy from (\S+)", logs)
    wait_until(lambda: len(sources()) >= 3, "each has taken a copy")
    check_equal(source, standby)
    assert sum("/" in name for name in sources()) < 3


def test_switches_there_and_back_lose_no_payment(cluster, pair_with, baton):
    cluster.load_night(ACCOUNTS)
    standby = pair_with(cluster)
    with pay_either(cluster, standby) as payers:
        for old, new in [(cluster, standby), (standby, cluster)] * 2:
            payers.wait_for(200)
            assert "is the primary" in promote(baton, new).stdout
            wait_until_following(old)
        payers.wait_for(200)
    payers.check()
    for region in (cluster, standby):
        assert "replacing this node's data" not in "".join(
            log.read_text() for log in region.folder.glob("node*.log"))


def test_positions_and_names_mean_the_same_after_a_switch(regions, baton):
    source, standby = regions
    keep(source, "before")
    add_row(source)
    position = source.rows("SELECT pg_current_wal_lsn()::text")[0][0]
    promote(baton, standby)
    standby.psql(f"WAIT FOR LSN '{position}'")
    assert rows_in(standby, "before") == [(1,)]
    assert 2 < add_row(standby) < 10_000
    check_equal(standby, source)
    assert promote(baton, standby).stdout.endswith("is the primary\n")


def test_a_switch_needs_both_regions_and_changes_nothing_without(regions, baton, start_cluster):
    source, standby = regions
    source.kill(0, 1, 2)
    assert "has no working primary" in refusal_of(baton, standby, "promote")
    for node in range(3):
        source.start_node(node)
    add_row(source)
    check_equal(source, standby)
    assert "is no standby, and has none" in refusal_of(baton, start_cluster(), "promote")


def test_after_a_disaster_the_old_region_stays_shut_and_comes_back(regions, baton):
    source, standby = regions
    check_equal(source, standby)
    standby.kill(0, 1, 2)
    lost = add_row(source)
    position = source.rows("SELECT pg_current_wal_lsn()::text")[0][0]
    source.kill(0, 1, 2)
    for node in range(3):
        standby.start_node(node)
    wait_until(lambda: all(node["role"] != "down" for node in standby.status()), "they are up")
    with without_etcd(source):
        assert "may be given up" in promote(baton, standby, "--force").stderr
    kept = add_row(standby)
    assert kept > lost and fresh_rows(standby, None) == [1, kept]
    with standby.connect() as session, pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        session.execute(f"WAIT FOR LSN '{position}'")

    with without_etcd(standby):
        for node in range(3):
            source.start_node(node)
        wait_until(lambda: is_shut(source), "the old region says why it is shut")
    check_equal(standby, source)
    assert len(list(source.folder.glob("node*/given-up-*"))) >= 2
    promote(baton, source)
    add_row(source)
    check_equal(source, standby)


def test_a_second_forced_promotion_skips_all_that_the_first_gave_out(regions, baton):
    east, west = regions
    facts = "SELECT pg_current_xact_id()::text::bigint, pg_current_wal_lsn()::text, now()"
    check_equal(east, west)
    east.kill(0, 1, 2)
    time.sleep(6)  # The first margin grows with this.
    promote(baton, west, "--force")
    lost = add_row(west)
    (lost_id, lost_position, lost_at), = west.rows(facts)
    west.kill(0, 1, 2)
    with without_etcd(west):
        for node in range(3):
            east.start_node(node)
        wait_until(lambda: is_shut(east), "the old region is shut")
        assert baton("reopen", "--dir", east.folder).returncode == 0
        own = add_row(east)
    wait_until(lambda: all(node["is_standby"] for node in east.status()), "it has stood down")
    said = promote(baton, east, "--force").stderr
    kept = add_row(east)
    assert kept > lost and fresh_rows(east, None) == [1, own, kept]
    since = re.search("after (.*) may be given up", said)[1]
    assert east.rows(f"SELECT '{since}'::timestamptz")[0][0] < lost_at
    assert east.rows(facts)[0][0] > lost_id
    assert east.rows(f"SELECT pg_xact_status('{lost_id}')") == [("aborted",)]
    with east.connect() as session, pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        session.execute(f"WAIT FOR LSN '{lost_position}'")


def test_a_region_that_runs_stops_when_it_hears_of_a_promotion(regions, baton):
    source, standby = regions
    promote(baton, standby, "--force")
    wait_until_following(source)
    add_row(standby)
    check_equal(standby, source)


def test_an_operator_reopens_a_region_and_forgets_its_standby(regions, baton, pair_with):
    source, standby = regions
    assert "is running" in refusal_of(baton, source, "forget", "--standby")
    standby.stop()
    source.kill(0, 1, 2)
    for node in range(3):
        source.start_node(node)
    wait_until(lambda: is_shut(source), "it says why it is shut")
    assert baton("reopen", "--dir", source.folder).returncode == 0
    assert baton("forget", "--standby", "--dir", source.folder).returncode == 0
    add_row(source)
    check_equal(source, pair_with(source))


def test_with_a_lease_a_region_that_is_cut_off_stops(cluster, pair_with, baton):
    cluster.psql("CREATE TABLE t (n serial PRIMARY KEY)")
    standby = pair_with(cluster, lease="3s")
    with cluster.connect() as session, cluster.connect((cluster.primary() + 1) % 3) as reader:
        session.execute("BEGIN; INSERT INTO t DEFAULT VALUES")
        reader.execute("SET baton.fresh_reads = on; SET baton.fresh_reads_timeout = '500ms'")
        wait_until(lambda: any(node["hears_partner"] for node in cluster.status()
                               if node["role"] == "primary"), "the primary knows of the lease")
        with without_etcd(standby):
            wait_until(lambda: is_shut(cluster), "its lease has run out")
            with pytest.raises(psycopg.OperationalError):
                session.execute("COMMIT")
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
                reader.execute("TABLE t")
    add_row(cluster)
    done = promote(baton, standby, "--force")
    assert "for the lease" in done.stderr and "keep clients from it" not in done.stderr
    add_row(standby)
    check_equal(standby, cluster)


def test_init_makes_one_that_shares_the_secrets(deployment, baton):
    deployment.init(1, 2, 3)
    deployment.start("db1", "db2", "db3")
    standby = Deployment(deployment.program, deployment.folder.with_name("far") / "deployment",
                         deployment.stack)
    standby.init(1, 2, 3, prefix="127.0.1.", options=["--standby-of", deployment.folder])
    standby.start("db1", "db2", "db3")

    def ask(region, sql):
        return subprocess.run(["sh", "-c", '. "$0/env" && psql -XAtqc "$1"', region.folder, sql],
                              capture_output=True, text=True).stdout
    wait_until(lambda: ask(deployment, "CREATE TABLE t AS SELECT 7 AS n; TABLE t"), "it is open")
    wait_until(lambda: baton("promote", "--config", standby.config("db2")).returncode == 0,
               "the standby is in charge")
    assert ask(standby, "TABLE t") == "7\n" and ask(deployment, "TABLE t") == ""


def test_a_standby_whose_etcd_is_lost_stays_one(regions, baton):
    source, standby = regions
    promote(baton, standby)
    wait_until_following(source)
    source.stop()
    shutil.rmtree(source.folder / "etcd")
    with ThreadPoolExecutor() as pool:
        starting = pool.submit(source.start)
        wait_until(lambda: baton("recover", "--dir", source.folder,
                                 "--trust=node0,node1,node2").returncode == 0, "it has a record")
        starting.result()
    add_row(standby)
    check_equal(standby, source)
    promote(baton, source)
    check_equal(source, standby)


def test_there_is_a_way_back_for_an_old_region_that_lost_its_etcd(regions, baton):
    east, west = regions
    check_equal(east, west)
    east.stop()
    shutil.rmtree(east.folder / "etcd")
    promote(baton, west, "--force")
    add_row(west)
    tries = []

    def has_made_the_record():
        tries.append(baton("recover", "--dir", east.folder, "--trust=node0,node1,node2"))
        return tries[-1].returncode == 0 or "is made again" in tries[-1].stderr
    with ThreadPoolExecutor() as pool:
        starting = pool.submit(east.start)
        wait_until(has_made_the_record, "it has a record")
        starting.result()
    assert tries[-1].returncode == 0, tries[-1].stderr
    check_equal(west, east)
    own, partners = Etcd(east), Etcd(west)
    wait_until(lambda: own.get("record")["version"] == partners.get("record")["version"],
               "it has its partner's version")
    # Each region skipped epochs at random. This makes the old one's skip the longer.
    record = own.get("record")
    own.put("record", record | {"epoch": record["epoch"] + partners.get("record")["epoch"]})
    east.kill(2)
    assert "all of node0, node1, node2" in refusal_of(baton, east, "promote")
    east.start_node(2)
    wait_until_following(east)
    promote(baton, east)
    add_row(east)
    check_equal(east, west)


def test_what_cannot_have_a_standby_says_so(start_cluster, standalone, baton, tmp_path):
    paged = start_cluster(options=["--page-servers=1"])
    for source, why in [(standalone, "must both be clusters"), (paged, "page servers")]:
        done = baton("up", "--dir", tmp_path / why, "--standby-of", source.folder)
        assert done.returncode == 1 and why in done.stderr
