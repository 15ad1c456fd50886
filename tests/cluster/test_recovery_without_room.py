"""A node starts on a wholly full disk, whatever it has to replay."""

import contextlib
import re
import signal

import pytest
from harness import wait_until
from log_devices import each_device
from small_disks import RESERVE_BYTES, RUN_THRICE, filled, move_to_small_disk, needs_own_mounts
from test_start_without_room import ended, own_seconds_to_answer

pytestmark = [needs_own_mounts, each_device]


@pytest.fixture
def folder(standalone):
    """Of a node whose cache is full of changes."""
    seen = move_to_small_disk(standalone, 0, RUN_THRICE, megabytes=800)
    standalone.psql("""CREATE TABLE marks (n int);
        CREATE TABLE accounts (id int PRIMARY KEY, balance bigint);
        INSERT INTO accounts SELECT generate_series(1, 3000000), 0; CHECKPOINT; CHECKPOINT;
        UPDATE accounts SET balance = 1 + random() * 1e9 WHERE id % 3 = 0""")
    yield seen
    standalone.restarted[-1].kill()


@each_device(always=["log"])
def test_it_replays_changes_to_more_leaves_than_its_pool_holds_whole(standalone, folder):
    with contextlib.ExitStack() as stack:
        with ended(standalone, signal.SIGKILL):
            stack.enter_context(filled(folder, leave=0, takes_replays_room=False))
        assert own_seconds_to_answer(standalone) < 10
        assert standalone.rows("SELECT count(*) FROM accounts WHERE balance > 0") == [(1000000,)]
    if standalone.faulty_device == "log":  # That limits the debt only once all is replayed.
        log = (standalone.folder / "node0.log").read_text()
        assert not re.search("replay is slowed to the pace of checkpoints: [01] MiB", log)


def test_the_room_for_that_goes_back_after_a_checkpoint(standalone, folder):
    reserve = folder / "reserve"
    wait_until(lambda: reserve.stat().st_size > RESERVE_BYTES, "it keeps room")
    standalone.psql("CHECKPOINT")
    wait_until(lambda: reserve.stat().st_size == RESERVE_BYTES, "it has given that back")
