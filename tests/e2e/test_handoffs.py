"""The handoffs as clients meet them. bench/handoffs has the same stress runs at full size."""

import threading

import pytest
from handoffs.stress import Load, stress
from psycopg import errors


@pytest.mark.sanitize
def test_importers_see_their_exporters_rows_while_cleanup_runs(cluster, build):
    load = Load(seconds=6, threads=2, writers=8, readers=9, rate=2000)
    outcome = stress(build / "stress_imports", cluster.cluster(), load)
    assert outcome.problems == []
    counts = outcome.counts
    assert counts["commits"] > 0
    assert counts["compared_at_once"] > 0 and counts["compared_after_cleanup"] > 0
    assert [node["snapshots_revoked"] for node in outcome.counters] == [0, 0, 0]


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
