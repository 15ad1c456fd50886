"""A small night through the real driver, which checks every answer."""

import dataclasses
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from driver import recompute, spread
from driver.figures import report_figures
from driver.pgbench import Log
from driver.processes import ROOT

ACCOUNTS = 20_000


@pytest.fixture
def night(build, tmp_path):
    """Runs the driver against a cluster, and returns its exit status and its figures."""
    def run(cluster, *options):
        figures = tmp_path / "figures.json"
        replicas = [f"--replica={node}" for node in cluster.cluster().replicas]
        status = subprocess.run(
            [ROOT / "bench" / "run_night.py", f"--build={build}", "--size=small", "--seconds=3",
             f"--accounts={ACCOUNTS}", f"--json={figures}", f"--primary={cluster.address()}",
             *replicas, *options], env=cluster.environment(), timeout=900).returncode
        if any(option.startswith("--part") for option in options):
            return status, None
        assert figures.exists(), "the night could not run"
        return status, json.loads(figures.read_text())["runs"][-1]
    return run


@pytest.mark.sanitize
def test_every_answer_of_a_night_is_right(start_cluster, night):
    status, figures = night(start_cluster(replicas=3), "--rate=max", "--hold-snapshot=replica")
    assert status == 0
    assert len(figures["answers"]) == 7
    assert figures["writes"]["payments"] > 0 and figures["writes"]["failed"] == 0
    assert figures["reports"]["per_second"] > 0 and figures["reports"]["cancelled"] == 0
    assert figures["dump"]["passes"] >= 1 and figures["dump"]["cancelled"] == []
    assert figures["lag"]["samples"] > 0 and figures["logged_bytes_each"] > 0


@pytest.mark.parametrize("form, skew", [("interactive", "house"), ("pipelined", "uniform")])
def test_the_other_forms_and_skews_keep_the_books(cluster, night, form, skew):
    status, figures = night(cluster, "--rate=max", "--only=writes", f"--form={form}",
                            f"--skew={skew}", "--hold-snapshot=primary")
    assert status == 0 and figures["writes"]["failed"] == 0


def test_a_purge_keeps_the_books_and_its_check_notices_a_misplaced_cent(cluster, night):
    status, figures = night(cluster, "--purge=max", "--purge-rows=3000")
    assert status == 0 and figures["purge"]["rows"] >= 3000
    assert any("baton check" in answer["claim"] for answer in figures["answers"])
    cluster.psql("UPDATE accounts SET balance = balance + (id - 77.5) / 50 WHERE id IN (77, 78)")
    assert night(cluster, "--seconds=1", "--only=writes")[0] == 1


def test_readers_can_be_run_by_drivers_of_their_own(cluster, night):
    with ThreadPoolExecutor() as pool:
        parts = [pool.submit(night, cluster, "--spread=first", f"--part={part}") for part in (0, 1)]
        status, figures = night(cluster, "--spread=first")
    assert [status] + [part.result()[0] for part in parts] == [0, 0, 0]
    assert len(figures["answers"]) == 9
    assert figures["reports"]["per_second"] > 0 and figures["dump"]["passes"] >= 1


def test_the_driver_fails_when_a_cent_is_missing(standalone, night):
    standalone.load_night(ACCOUNTS)
    standalone.psql("UPDATE accounts SET balance = balance - 0.01 WHERE id = 77")
    status, figures = night(standalone, "--seconds=1")
    assert status == 1
    assert [answer["claim"][:9] for answer in figures["answers"] if answer["problems"]] == [
        "check.sql", "check.sql"]


def test_the_recomputation_notices_a_report_that_lacks_a_row(standalone, monkeypatch):
    standalone.load_night(ACCOUNTS)
    honest = recompute.report
    monkeypatch.setattr(recompute, "report", lambda *args, **named: honest(*args, **named)[1:])
    sampler = recompute.ReportSampler(standalone.cluster(), ACCOUNTS)
    sampler.start()
    sampler.stop()
    assert len(sampler.problems) == sampler.checked >= 4


def test_reports_on_separate_machines_have_the_p99_that_one_machine_would_give():
    def figures_of(milliseconds):
        latency = np.array(milliseconds) * 1000
        return report_figures(Log(latency, latency % 4, latency), 0, 1)

    quick, slow = [1] * 980 + [40] * 10, [2] * 5 + [900] * 5
    merged = spread.merged_reports([dataclasses.asdict(figures_of(part)) for part in (quick, slow)])
    assert merged.p99_ms == figures_of(quick + slow).p99_ms == 40
    assert merged.worst_replicas_p99_ms == 900


def test_a_night_whose_primary_is_killed_has_every_answer_right(build, tmp_path):
    figures = tmp_path / "figures.json"
    subprocess.run([ROOT / "bench" / "run_killed_night.py", f"--build={build}", "--size=small",
                    "--replicas=4", "--seconds=24", f"--accounts={ACCOUNTS}", f"--json={figures}",
                    "--report-rate=100", "--dump-mb-s=2", "--memory=128MB",
                    "--replica-memory=64MB", f"--dir={tmp_path / 'night'}"],
                   check=True, timeout=900)
    [run] = json.loads(figures.read_text())["runs"]
    assert run["writes"]["payments"] > 0 and run["dump"]["passes"] >= 1
    assert any("before the kill is stored once" in answer["claim"] for answer in run["answers"])
