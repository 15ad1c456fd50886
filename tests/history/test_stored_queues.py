"""Faults while queued changes move to the disk and back all the time."""

import pytest
from audit import checker, records
from audit.lab import ports_needed
from driver.processes import free_ports
from test_faults import run


@pytest.mark.parametrize("processes, mode, faults", [
    (4, ["--nodes=4"], "kill_all,old_disk_sync,switchover,empty_disk_sync,kill_primary"),
    (7, ["--nodes=4", "--page-servers=3"], "kill_all,old_disk_pages,kill_primary"),
])
def test_promises_hold_while_queues_are_stored(build, tmp_path, monkeypatch, processes, mode,
                                               faults):
    monkeypatch.setenv("BATON_DEBUG_PACKING", "1")
    monkeypatch.setenv("BATON_DEBUG_SPILLING", "1")
    out = tmp_path / "history"
    run("local", f"--baton={build / 'baton'}", f"--out={out}", "--seed=14", "--once", "--copies",
        f"--faults={faults}", *mode, "--memory=32MB",
        f"--port={free_ports(ports_needed(processes))}")
    assert checker.tally(records.load(out))["scans"] > 0
    assert sum("stored in bundles" in log.read_text() for log in out.rglob("*.log")) >= 3
