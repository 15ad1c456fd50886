"""The handoffs as clients meet them. bench/handoffs has the same stress runs at full size."""

import itertools
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from driver.cluster import value_of
from handoffs.space import CHURNED_ROWS as ROWS
from handoffs.space import MB, Space
from handoffs.stress import Load, stress
from harness import paused, wait_until
from psycopg import errors

BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"


def export(session):
    session.execute(BEGIN)
    return value_of(session, "SELECT pg_export_snapshot()")


def import_snapshot(session, token):
    session.execute(f"ROLLBACK; {BEGIN}; SET TRANSACTION SNAPSHOT '{token}'")


def refusal(session, token):
    with pytest.raises(errors.DatabaseError) as refused:
        import_snapshot(session, token)
    return refused.value.sqlstate, refused.value.diag.message_detail


def test_a_snapshot_goes_from_any_node_to_any_other_and_outlives_its_exporter(start_cluster):
    cluster = start_cluster(replicas=3)
    space = Space(cluster)
    for source, target in itertools.product([0, 1, 3], repeat=2):
        with cluster.connect(target) as importer:
            with cluster.connect(source) as exporter:
                token, expected = export(exporter), value_of(exporter, ROWS)
                space.churn(1)
                import_snapshot(importer, token)
            space.churn(1)
            assert value_of(importer, ROWS) == expected != cluster.rows(ROWS)[0][0]


@pytest.mark.parametrize("node", [0, 1])
def test_a_bad_token_is_refused_with_its_cause(start_cluster, node):
    cluster, stranger = start_cluster(replicas=2), start_cluster(replicas=0)
    space = Space(cluster)
    with cluster.connect(node) as session:
        with cluster.connect() as exporter, stranger.connect() as foreigner:
            token = export(exporter)
            altered = token[:20] + ("A" if token[20] != "A" else "B") + token[21:]
            for bad, cause in [("", "not a whole value"),
                               ("00000003-0000001B-1", "not a whole value"),
                               (token[:20], "not a whole value"),
                               (token[:-4], "altered or cut short"),
                               (altered, "altered or cut short"),
                               (export(foreigner), "another cluster")]:
                state, detail = refusal(session, bad)
                assert state == "22023" and cause in detail, bad
        space.churn(4, deletes=False)
        space.settle()
        state, detail = refusal(session, token)
        assert state == "42704" and "cleanup" in detail.lower()


def test_every_way_to_learn_a_position_can_be_waited_for_with_psql(cluster):
    cluster.psql("CREATE TABLE t (id serial PRIMARY KEY)")
    for rows, ask in enumerate(["SHOW baton.commit_lsn", "SELECT pg_current_wal_lsn()"], start=1):
        position = cluster.psql(f"INSERT INTO t DEFAULT VALUES; {ask};").strip()
        assert cluster.psql(f"WAIT FOR LSN '{position}' WITH (TIMEOUT '1min');"
                            f"SELECT count(*), pg_last_wal_replay_lsn() >= '{position}' FROM t;",
                            node=2) == f"success\n{rows}|t\n"


def test_a_primary_waits_for_a_position_that_no_commit_follows(cluster):
    def wait_for_the_end(session):
        position = value_of(writer, "SELECT pg_current_wal_lsn()::text")
        assert value_of(session, f"WAIT FOR LSN '{position}' WITH (TIMEOUT '60s')") == "success"
        return position

    cluster.psql("CREATE TABLE t (n int)")
    with cluster.connect() as writer, cluster.connect() as reader:
        for step in ("BEGIN; INSERT INTO t VALUES (1); SELECT pg_current_xact_id()", "ROLLBACK"):
            writer.execute(step)
            last = wait_for_the_end(reader)
    cluster.kill(cluster.primary())
    with cluster.connect() as writer:
        assert value_of(writer, f"WAIT FOR LSN '{last}' WITH (TIMEOUT '60s')") == "success"
        wait_for_the_end(writer)


def test_all_nodes_show_independent_commits_in_one_order(cluster):
    writers, commits = 4, 500
    cluster.psql("CREATE TABLE t (id int PRIMARY KEY, n int);"
                 f"INSERT INTO t SELECT generate_series(1, {writers}), 0")
    cluster.wait_for_replicas()

    def write(writer):
        with cluster.connect() as session:
            for _ in range(commits):
                session.execute(f"UPDATE t SET n = n + 1 WHERE id = {writer}")

    def watch(node):
        seen = [(0,) * writers]
        with cluster.connect(node) as session:
            while sum(seen[-1]) < writers * commits:
                seen.append(tuple(value_of(session, "SELECT array_agg(n ORDER BY id) FROM t")))
        assert seen == sorted(seen)
        return seen

    with ThreadPoolExecutor(writers + 3) as pool:
        watched = pool.map(watch, range(3))
        list(pool.map(write, range(1, writers + 1)))
        states = sorted(set(itertools.chain(*watched)))
    assert len(states) > 10
    for earlier, later in itertools.pairwise(states):
        assert all(a <= b for a, b in zip(earlier, later)), "a long fork"


def test_replay_neither_cancels_a_reader_nor_waits_for_it(cluster):
    space = Space(cluster)
    with space.snapshot_on(cluster.address(2)) as old:
        expected = value_of(old, ROWS)
        space.churn(10)
        space.execute("TRUNCATE space_churn", "DROP TABLE space_churn")
        with pytest.raises(errors.UndefinedTable):
            cluster.rows(ROWS, node=2)
        assert value_of(old, ROWS) == expected


@pytest.mark.parametrize("node, deletes", itertools.product([0, 2], [False, True]))
def test_the_horizons_holder_is_named_with_its_age_and_bytes(cluster, baton, node, deletes):
    space = Space(cluster)
    oldest = "SELECT holder, xmin, age_seconds, retained_bytes FROM baton_horizon LIMIT 1"
    with space.snapshot_on(cluster.address(node)) as old:
        session = f"session {old.info.backend_pid}"
        space.churn(10, deletes)
        (holder, xmin, age, kept), = cluster.rows(oldest, node)
        assert holder == session and 9 * MB < kept < 20 * MB
        assert cluster.rows(oldest, node)[0][2] > age > 0
        seen_by_primary = "replica node2" if node else session
        wait_until(lambda: cluster.rows(oldest)[0][:2] == (seen_by_primary, xmin),
                   "the primary names the holder")
        printed = baton("status", "--dir", cluster.folder).stdout
        for name, owner in [("node0", seen_by_primary), (f"node{node}", session)]:
            assert re.search(rf"{name} +{owner} +{xmin} +[\d.]+ s +1\d\.\d MB", printed), printed


def restart_with_retention(cluster, limit):
    cluster.stop()
    for settings in cluster.folder.glob("node*.toml"):
        others = re.sub(r"(?m)^retention\b.*\n", "", settings.read_text())
        settings.write_text(f'retention = "{limit}"\n{others}')
    cluster.start()


def test_the_retention_limit_ends_and_rolls_back_a_forgotten_writer(standalone):
    restart_with_retention(standalone, "8MB")
    space = Space(standalone)
    with standalone.connect() as forgotten:
        forgotten.execute("BEGIN; UPDATE space_hot SET updates = 1")
        space.churn(12, deletes=False)
        space.settle()
        with pytest.raises(errors.OperationalError, match="transaction too old"):
            forgotten.execute("COMMIT")
    assert standalone.rows("SELECT updates FROM space_hot") == [(0,)]


@pytest.mark.parametrize("node, deletes", itertools.product([0, 2], [False, True]))
def test_the_retention_limit_ends_only_the_snapshot_that_reaches_it(cluster, node, deletes):
    revoked = "SELECT value FROM baton_counters WHERE name = 'snapshots_revoked'"
    restart_with_retention(cluster, "32MB")
    space = Space(cluster)
    with cluster.connect(node) as forgotten, cluster.connect(node) as recent:
        token, expected = export(forgotten), value_of(forgotten, ROWS)
        space.churn(20, deletes)
        assert value_of(forgotten, ROWS) == expected
        assert cluster.rows(revoked, node) == [(0,)]
        log = cluster.folder / "node0.log"
        warning = "at 32 MB the oldest snapshot will be ended"
        assert warning in cluster.run(cluster.program, "status", "--dir", cluster.folder)
        wait_until(lambda: warning in log.read_text(), "the log warns")
        recent.execute(BEGIN)
        expected = value_of(recent, ROWS)
        space.churn(20, deletes)
        wait_until(lambda: all(usage.retained < 32 * MB for usage in space.usage()),
                   "the forgotten snapshot's versions are gone")
        with pytest.raises(errors.SerializationFailure) as ended:
            forgotten.execute(ROWS)
        assert "retention limit" in ended.value.diag.message_detail
        assert cluster.rows(revoked, node)[0][0] > 0
        assert "have reached the retention limit of 32 MB" in log.read_text()
        assert value_of(recent, ROWS) == expected
        assert refusal(forgotten, token)[0] == "42704"


def test_a_replica_that_is_cut_off_answers_but_refuses_an_import(start_cluster):
    cluster = start_cluster(replicas=3)
    voters = Space(cluster).cluster.nodes[:3]
    with cluster.connect(3) as exporter, cluster.connect(3) as importer:
        token, expected = export(exporter), value_of(exporter, ROWS)
        with paused(voters[0].pid), paused(voters[1].pid), paused(voters[2].pid):
            assert cluster.rows(ROWS, node=3) == [(expected,)]
            state, detail = refusal(importer, token)
            assert state == "55000" and "cannot reach the primary" in detail
        cluster.wait_until_all_serve()
        assert value_of(exporter, ROWS) == expected


@pytest.mark.long
def test_a_paused_replica_keeps_its_snapshots_until_its_lease_lapses(start_cluster):
    """Takes over a minute, which is the lease's length."""
    cluster = start_cluster(replicas=3)
    space = Space(cluster)
    replica = space.cluster.replicas[-1]
    replace_rows = "UPDATE space_churn SET noise = md5(noise)"
    holders = "SELECT holder FROM baton_horizon"
    with space.snapshot_on(replica) as old:
        expected = value_of(old, ROWS)
        with paused(replica.pid):
            cluster.psql(replace_rows)
            wait_until(lambda: cluster.rows(f"{holders} WHERE age_seconds > 5"), "it is missed")
        cluster.wait_for_replicas()
        assert value_of(old, ROWS) == expected

        with paused(replica.pid):
            wait_until(lambda: ("replica node3",) not in cluster.rows(holders), "its lease lapses")
            cluster.psql(replace_rows)
            wait_until(lambda: (node := cluster.status()[0])["retained_bytes"]
                       + node["cleanup_bytes"] < 256 << 10, "cleanup has run")
        cluster.wait_for_replicas()
        with pytest.raises(errors.SerializationFailure) as ended:
            old.execute(ROWS)
        assert "lease lapsed" in ended.value.diag.message_detail
        old.execute("ROLLBACK")
        assert old.execute(ROWS).fetchall() == cluster.rows(ROWS)


@pytest.mark.sanitize
def test_importers_see_their_exporters_rows_while_cleanup_runs(cluster, build):
    load = Load(seconds=6, threads=2, writers=8, readers=9, rate=2000)
    outcome = stress(build / "stress_imports", cluster.cluster(), load)
    assert outcome.problems == []
    counts = outcome.counts
    assert counts["commits"] > 0
    assert counts["compared_at_once"] > 0 and counts["compared_after_cleanup"] > 0


@pytest.mark.sanitize
def test_replica_scans_are_exact_through_splits_and_merges(cluster, build):
    load = Load(seconds=4, threads=2, writers=2, readers=16, rate=1000, scan_rate=1000)
    outcome = stress(build / "stress_scans", cluster.cluster(), load)
    assert outcome.problems == []
    counts = outcome.counts
    assert min(counts["forward_scans"], counts["backward_scans"]) > 0
    assert counts["scans_of_a_changed_lane"] > 0 and outcome.counters[0]["structure_changes"] > 0


@pytest.mark.parametrize("client, damage, complaint", [
    ("stress_imports", "DELETE FROM handoff_rows WHERE writer = 1 AND step = 0", "must balance"),
    ("stress_scans", "DELETE FROM handoff_lanes WHERE n = 0", "matches no step"),
])
def test_the_stress_clients_notice_a_lost_row(cluster, build, client, damage, complaint):
    finished = threading.Event()

    def lose_a_row():
        with cluster.connect() as session:
            while not finished.wait(0.05):
                try:
                    session.execute(damage)
                except errors.UndefinedTable:
                    continue

    thief = threading.Thread(target=lose_a_row)
    thief.start()
    try:  # The run ends at its first problem.
        load = Load(seconds=100, threads=1, writers=1, readers=2, rate=200, scan_rate=100)
        outcome = stress(build / client, cluster.cluster(), load)
    finally:
        finished.set()
        thief.join()
    assert complaint in outcome.problems[0]
