"""Generated schedules of serializable transactions each equal a serial run in commit order.

BATON_FUZZ_SEED=N gives others, and BATON_SCHEDULE_LENGTH=N longer ones.
"""

import os

import pytest
from audit import schedules
from audit.themes import THEMES

SEED = os.environ.get("BATON_FUZZ_SEED", "1")
LENGTH = int(os.environ.get("BATON_SCHEDULE_LENGTH", 400))


@pytest.fixture
def hosts(start_cluster, monkeypatch):
    monkeypatch.setenv("BATON_DEBUG_PACKING", "1")
    cluster = start_cluster()
    for name, value in cluster.environment().items():
        monkeypatch.setenv(name, value)
    return [f"127.0.0.1:{cluster.port + (cluster.primary() + step) % 3}" for step in range(2)]


@pytest.mark.parametrize("theme", THEMES)
def test_a_schedule_equals_a_serial_run(hosts, theme):
    departure, counts = schedules.run(hosts, THEMES[theme], f"{SEED} {theme}", LENGTH)
    assert departure is None, departure
    assert counts["wrote"] > LENGTH / 10 and counts["read"] > LENGTH / 20, counts


def test_repeatable_read_does_not(hosts):
    departure, _ = schedules.run(hosts, THEMES["ranges"], SEED, LENGTH, "REPEATABLE READ")
    assert "and by itself" in departure
