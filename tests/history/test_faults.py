"""Short seeded runs of real clients through real faults. run_history.py does long ones."""

import subprocess
from pathlib import Path

import pytest
from audit import checker, clients, recorder, records, statements
from audit.lab import ports_needed
from audit.wire import Session
from driver.processes import free_ports

RUNNER = Path(__file__).with_name("run_history.py")
LIGHT_LOAD = ["--processes=2", "--pgbench-scale=1", "--pgbench-rate=200"]
NODES = 4


def can_cut_links_and_power():
    probe = "ip link add one type veth peer name two && nft add table ip t" \
            " && losetup --find"
    return subprocess.run(["unshare", "--net", "--mount", "sh", "-c", probe],
                          capture_output=True).returncode == 0


def run(mode, *arguments, **options):
    done = subprocess.run([RUNNER, mode, *LIGHT_LOAD, *arguments], capture_output=True,
                          text=True, **options)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("seed, faults", [
    (1, "kill_primary,pause_primary,switchover,empty_disk_sync,lose_unsaved_tail"),
    (2, "old_disk_primary,second_failure,lose_etcd,kill_all,restart_replica"),
])
def test_promises_hold_through_faults(build, tmp_path, seed, faults):
    out = tmp_path / "history"
    run("local", f"--baton={build / 'baton'}", f"--out={out}", f"--seed={seed}", "--once",
        f"--faults={faults}", f"--nodes={NODES}", f"--port={free_ports(ports_needed(NODES))}")
    counts = checker.tally(records.load(out))
    for wanted in ["read ok", "import ok", "scans", "shapes", "views on a primary",
                   "views after a wait", "withdrawals", "outcomes told", "write ok, by_merge",
                   "write ok, by_copy", "write ok, under_a_deferred_key", "write failed 23503",
                   "name ok, keep_snapshot", "name ok, drop_snapshot", "imports by name",
                   "fresh views", "write ok, serializably", "cell ok, only_mark",
                   "cell ok, read_and_mark", "cell ok, overtake",
                   "serializable reads by whole table",
                   *(f"fault {fault}" for fault in faults.split(","))]:
        assert counts[wanted] > 0, wanted


@pytest.mark.parametrize("seed, processes, mode, faults", [
    (3, 6, ["--nodes=6", "--tls"], "kill_relay,kill_primary,pause_relay"),
    (4, 7, ["--nodes=4", "--page-servers=3", "--memory=32MB"],
     "empty_disk_pages,kill_primary,old_disk_pages"),
    (11, 7, ["--nodes=4", "--borrowers=3", "--memory=32MB"],
     "kill_borrower,outrun_borrower,lose_borrower_and_primary,empty_disk_sync"),
], ids=["relay_tree", "page_servers", "borrowers"])
def test_streams_constraints_and_grants_hold_in_each_mode(build, tmp_path, seed, processes, mode,
                                                          faults):
    out = tmp_path / "history"
    run("local", f"--baton={build / 'baton'}", f"--out={out}", f"--seed={seed}", "--once", *mode,
        "--stream", f"--faults={faults}", f"--port={free_ports(ports_needed(processes))}")
    counts = checker.tally(records.load(out))
    for wanted in ["scans", "streamed commits", "sums of whole tables", "constraints seen in force",
                   "peeks after a revocation", *(f"fault {fault}" for fault in faults.split(","))]:
        assert counts[wanted] > 0, wanted


@pytest.mark.parametrize("seed, processes, mode, faults", [
    (5, 4, [], "damage_needed_log,damage_log_stopped_sync,damage_control_stopped_primary,"
     "damage_checkpoint_stopped_replica,damage_slice_running_primary,damage_identity_running_sync,"
     "damage_surely_needed_log"),
    (6, 7, ["--page-servers=3"], "damage_log_running_pages,damage_shards_stopped_pages,"
     "damage_slice_stopped_pages,damage_log_running_primary"),
], ids=["full_copies", "page_servers"])
def test_promises_hold_through_damaged_files(build, tmp_path, seed, processes, mode, faults):
    out = tmp_path / "history"
    run("local", f"--baton={build / 'baton'}", f"--out={out}", f"--seed={seed}", "--once", *mode,
        "--nodes=4", "--memory=32MB", "--stream", f"--faults={faults}",
        f"--port={free_ports(ports_needed(processes))}")
    counts = checker.tally(records.load(out))
    for wanted in ["scans", "streamed commits", *(f"fault {fault}" for fault in faults.split(","))]:
        assert counts[wanted] > 0, wanted


def test_dumps_and_backups_are_whole_with_cold_tables_and_faults(build, tmp_path):
    out = tmp_path / "history"
    run("local", f"--baton={build / 'baton'}", f"--out={out}", "--seed=7", "--once", "--copies",
        "--faults=kill_primary,empty_disk_replica,pause_primary,switchover", "--memory=32MB",
        "--pgbench-scale=3", f"--nodes={NODES}", f"--port={free_ports(ports_needed(NODES))}")
    counts = checker.tally(records.load(out))
    for wanted in ["copy ok, dump", "copy ok, backup", "bytes queued beside cold pages"]:
        assert counts[wanted] > 0, wanted


def test_a_ledger_of_triggers_and_partitions_holds_through_faults(build, tmp_path):
    out = tmp_path / "history"
    run("local", f"--baton={build / 'baton'}", f"--out={out}", "--seed=10", "--once", "--postings",
        "--stream", "--copies", "--faults=kill_primary,switchover,kill_all", f"--nodes={NODES}",
        f"--port={free_ports(ports_needed(NODES))}")
    counts = checker.tally(records.load(out))
    for wanted in ["posting ok, post", "posting failed P0004", "books examined",
                   "notifications heard", "keys paid", "keys found paid",
                   "counts that rested on a payment", "copy ok, dump"]:
        assert counts[wanted] > 0, wanted


def test_keys_are_paid_once_though_no_leaf_stays_in_memory(build, tmp_path, monkeypatch):
    monkeypatch.setenv("BATON_DEBUG_EVICTION", "1")
    out = tmp_path / "history"
    run("local", f"--baton={build / 'baton'}", f"--out={out}", "--seed=14", "--once", "--postings",
        "--faults=kill_primary,switchover,lose_unsaved_tail", "--memory=32MB", f"--nodes={NODES}",
        f"--port={free_ports(ports_needed(NODES))}")
    counts = checker.tally(records.load(out))
    for wanted in ["keys paid", "keys found paid", "reads spared by filters"]:
        assert counts[wanted] > 0, wanted


def test_past_moments_are_exact_through_faults(build, tmp_path):
    out = tmp_path / "history"
    run("local", f"--baton={build / 'baton'}", f"--out={out}", "--seed=13", "--once", "--history",
        "--faults=kill_primary,empty_disk_sync,switchover,kill_all", f"--nodes={NODES}",
        f"--port={free_ports(ports_needed(NODES))}")
    assert checker.tally(records.load(out))["past moments read"] > 0


def test_promises_hold_while_values_are_moved_apart(build, tmp_path, monkeypatch):
    monkeypatch.setenv("BATON_DEBUG_SIDE", "later")
    out = tmp_path / "history"
    run("local", f"--baton={build / 'baton'}", f"--out={out}", "--seed=13", "--once", "--stream",
        "--faults=kill_primary,old_disk_pages,switchover", "--nodes=4", "--page-servers=3",
        "--memory=32MB", f"--port={free_ports(ports_needed(7))}")
    assert checker.tally(records.load(out))["scans"] > 0
    assert any("moving the wide values" in log.read_text() for log in out.rglob("*.log"))


def test_nodes_end_equal_after_faults_within_faults(build, tmp_path):
    out, faults = tmp_path / "history", "broken_replay,broken_recover"
    run("local", f"--baton={build / 'baton'}", f"--out={out}", "--seed=11", "--once", "--stream",
        f"--faults={faults}", f"--nodes={NODES}", f"--port={free_ports(ports_needed(NODES))}")
    counts = checker.tally(records.load(out))
    for wanted in ["tables compared", "fault broken_replay", "fault recover"]:
        assert counts[wanted] > 0, wanted


@pytest.mark.skipif(not can_cut_links_and_power(), reason="it needs root and loop devices")
@pytest.mark.parametrize("seed, mode, faults", [
    (8, ["--disks"], "isolate_primary,power_loss_everywhere,cut_one_way_primary,fail_disk_primary,"
     "power_loss_and_empty_primary"),
    (9, ["--disks", "--page-servers=4", "--page-copies=3", "--memory=32MB"],
     "isolate_pages,power_loss_pages,isolate_primary,power_loss_everywhere"),
    (12, ["--disks=log"], "fail_disk_primary,power_loss_everywhere"),
], ids=["full_copies", "three_page_copies", "log_device"])
@pytest.mark.long
def test_promises_hold_through_partitions_and_power_cuts(build, tmp_path, seed, mode, faults):
    out = tmp_path / "history"
    run("local", f"--baton={build / 'baton'}", f"--out={out}", f"--seed={seed}", "--once", *mode,
        "--partitions", "--stream", f"--nodes={NODES}", f"--faults={faults}")
    counts = checker.tally(records.load(out))
    for wanted in ["scans", "streamed commits", *(f"fault {fault}" for fault in faults.split(","))]:
        assert counts[wanted] > 0, wanted


@pytest.mark.long
def test_promises_hold_while_two_regions_take_turns(build, tmp_path):
    out = tmp_path / "history"
    faults = "switch_regions,lose_root_of_standby,broken_switch,lose_region,switch_regions"
    run("local", f"--baton={build / 'baton'}", f"--out={out}", "--seed=15", "--once", "--regions",
        "--stream", f"--faults={faults}", "--nodes=3", f"--port={free_ports(2 * ports_needed(3))}")
    counts = checker.tally(records.load(out))
    for wanted in ["scans", "streamed commits", "imports by name", "fresh views",
                   *(f"fault {fault}" for fault in faults.split(","))]:
        assert counts[wanted] > 0, wanted


def test_a_running_cluster_can_be_recorded(cluster, tmp_path):
    hosts = ",".join(str(cluster.address(node)) for node in range(3))
    run("record", f"--hosts={hosts}", f"--out={tmp_path / 'history'}", "--seconds=5",
        env=cluster.environment())


def test_the_scans_take_the_paths_that_they_are_named_for(standalone, monkeypatch):
    for variable, value in standalone.env().items():
        monkeypatch.setenv(variable, value)
    with Session(str(standalone.address()), recorder.PATIENCE_SECONDS) as session:
        session.ask(*statements.CREATE)
        for txn in range(1, 200):
            session.ask(*statements.advance(1 + txn % 15, txn))

        def plan(query):
            return "\n".join(line for line, in session.ask(f"EXPLAIN {query}")[0].rows)
        plans = {way: plan(scan) for way, scan in statements.SCANS.items()}
        assert not any("Sort" in text for text in plans.values()), plans
        assert [way for way in plans if "Backward" in plans[way]] == ["backward", "index"], plans
        assert [way for way in plans if "audit_tag" in plans[way]] == ["index"], plans
        assert "audit_entries_serial_idx" in plan(statements.ENTRIES_BY_INDEX)
        assert "Index Only Scan using audit_counts" in plan(statements.COUNTS_BY_INDEX)
        assert len(set(clients.read_view(session, with_scans=True).scans.values())) == 1
