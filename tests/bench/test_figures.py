"""The driver's arithmetic, on logs whose figures can be worked out by hand."""

import pytest
from driver import figures, summary, traffic
from driver.night import Outcome
from driver.options import parse_options, split_cores
from driver.pgbench import read_logs
from driver.processes import format_cores, parse_cores

START = 1_700_000_000


def log_of(tmp_path, transactions):
    """Each transaction is its end in seconds from START, its latency in µs, and its script."""
    file = tmp_path / "log"
    file.write_text("".join(
        f"0 {number} {latency} {script} {START + int(end)} {round(end % 1 * 1e6)} 0\n"
        for number, (end, latency, script) in enumerate(transactions)))
    return read_logs([file])


def test_one_bad_minute_misses_the_target_though_the_whole_run_would_not(tmp_path):
    steady = [(0.001 + tenth / 10, 1000, 0) for tenth in range(1800) if not 700 <= tenth < 720]
    delayed = [(72.001, 50_000, 1)] * 10
    writes = figures.write_figures(log_of(tmp_path, steady + delayed), 10, 180, 90)
    assert (writes.committed, writes.payments, writes.p99_ms) == (1790, 1780, 1.0)
    assert [minute.p99_ms for minute in writes.minutes] == [1.0, 50.0, 1.0]
    assert writes.longest_stall_ms == 2100
    assert [round(window.per_second, 1) for window in writes.windows] == [9.9, 10.0]
    assert list(summary.targets(Outcome(writes=writes)).values()) == [True, False]


def test_the_start_up_is_shown_but_not_judged_unless_its_delay_outlasts_it(tmp_path):
    steady = [(0.001 + tenth / 10, 1000, 0) for tenth in range(600)]
    for end, judged in ((1.9, 1.0), (2.1, 150.0)):
        log = log_of(tmp_path, steady + [(end, 150_000, 0)] * 20)
        writes = figures.write_figures(log, 10, 60, 60)
        assert (writes.minutes[0].p99_ms, writes.settled_p99_ms) == (150.0, [judged])
        assert list(summary.targets(Outcome(writes=writes)).values()) == [True, judged <= 10]


def test_settled_lag_leaves_out_only_the_commits_of_the_start_up():
    lag = figures.settled_lag_figures({"a": [900.0, 800.0, 3.0, 1.0], "b": [1.0, 1.0, 7.0, 2.0]},
                                      [START + 0.5, START + 1.9, START + 2.1, START + 3], START)
    assert (lag.replica, lag.samples, lag.p99_ms) == ("b", 2, 7)


def test_a_rate_that_is_not_kept_up_misses_the_target(tmp_path):
    log = log_of(tmp_path, [(1 + second, 1000, 0) for second in range(60)])
    assert list(summary.targets(Outcome(figures.write_figures(log, 2, 60, 60))).values()) == [
        False, True]


def test_reports_outside_the_run_do_not_count_but_any_cancellation_does(tmp_path):
    log = log_of(tmp_path, [(1, 900_000, 0), (11, 2000, 0), (12, 4000, 1), (13, "failed", 0),
                            (20.5, 700_000, 2), (30, 900_000, 3)])
    reports = figures.report_figures(log, START + 10, START + 20)
    assert (reports.per_second, reports.p99_ms, reports.cancelled) == (0.2, 700, 1)


def test_lag_is_that_of_the_worst_replica():
    lag = figures.lag_figures({"a": [1.0] * 199 + [900.0], "b": [2.0] * 190 + [60.0] * 10})
    assert (lag.replica, lag.p50_ms, lag.p99_ms) == ("b", 2, 60)


@pytest.mark.parametrize("cores, groups", [
    ("0-31", ["0-7", "8-21", "22-31"]),
    ("0-3,8-11", ["0-1", "2-3,8", "9-11"]),
    ("0-1", ["0-1"] * 3),
])
def test_cores_are_shared_out(cores, groups):
    assert [format_cores(group) for group in split_cores(parse_cores(cores))] == groups


def test_the_disks_load_counts_requests_and_bytes(tmp_path, monkeypatch):
    statistics, now = tmp_path / "stat", iter([100.0, 110.0])
    monkeypatch.setattr(traffic.time, "monotonic", lambda: next(now))
    statistics.write_text("5 1 50 1 7 1 70 1 0 1 1\n")
    meter = traffic.TrafficMeter(statistics, {})
    statistics.write_text("900005 9 13671925 9 100007 9 3418039 9 0 9 9\n")
    measured = meter.traffic()
    assert (measured.reads, measured.writes) == (90_000, 10_000)
    assert (measured.read_mb, measured.written_mb) == pytest.approx((700, 175))
    assert measured.load == pytest.approx(0.5 + 0.5)


def test_the_night_on_disk_has_34_gb_and_the_data_of_the_night_in_memory():
    in_memory, on_disk = (parse_options([f"--size={size}"]) for size in ("100gb", "100gb-on-disk"))
    assert (on_disk.folder, on_disk.accounts) == (in_memory.folder, in_memory.accounts)
    assert (on_disk.memory, on_disk.page_servers, on_disk.page_server_memory, on_disk.replicas,
            on_disk.replica_memory) == ("2GB", 2, "13GB", 12, "512MB")
