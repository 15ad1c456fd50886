"""A slow machine holds clients up no longer than it must."""

import os
import time
from unittest import mock

import pytest
from driver.slow_machine import SlowMachine
from expected import bug, known_issue
from waiting import has_answer, outcome, send


@pytest.fixture
def machine(build, tmp_path):
    machine = SlowMachine(build, tmp_path)
    with mock.patch.dict(os.environ, machine.environment):
        yield machine


@known_issue("In a transaction, `setval` obeys no timeout while both synchronous replicas stall")
def test_setval_obeys_its_timeout(start_cluster, machine):
    cluster = start_cluster(memory="32MB")
    cluster.psql("CREATE SEQUENCE s")
    slow = cluster.status()[1]
    cluster.kill(2)
    with cluster.connect(0) as session:
        session.execute("BEGIN; SELECT nextval('s'); SET statement_timeout = '1s'")
        machine.slow_down(slow, disk_ms=-10)
        send(session, "SELECT setval('s', 1000)")
        time.sleep(1.5)
        is_answered = has_answer(session) and outcome(session) in (None, "57014")
        machine.slow_down(slow)
        session.close()
    with bug():
        assert is_answered
