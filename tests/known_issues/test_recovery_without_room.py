"""A node starts on a wholly full disk, whatever it has to replay."""

import contextlib
import signal

from expected import bug, known_issue
from small_disks import RUN_THRICE, answers_within, filled, move_to_small_disk, needs_own_mounts
from test_start_without_room import ended


@needs_own_mounts
@known_issue("A node that crashed with its cache full of changes, and starts on a wholly full "
             "disk, waits for room before it opens")
def test_it_replays_changes_to_more_leaves_than_its_pool_holds_whole(start_cluster):
    cluster = start_cluster(replicas=0)
    folder = move_to_small_disk(cluster, 0, RUN_THRICE, megabytes=800)
    try:
        cluster.psql("""CREATE TABLE marks (n int);
            CREATE TABLE accounts (id int PRIMARY KEY, balance bigint);
            INSERT INTO accounts SELECT generate_series(1, 3000000), 0; CHECKPOINT; CHECKPOINT;
            UPDATE accounts SET balance = 1 + random() * 1e9 WHERE id % 3 = 0""")
        with contextlib.ExitStack() as stack:
            with ended(cluster, signal.SIGKILL):
                stack.enter_context(filled(folder, leave=0))
            with bug():
                assert answers_within(cluster, 10)
            assert cluster.rows("SELECT count(*) FROM accounts WHERE balance > 0") == [(1000000,)]
    finally:
        cluster.restarted[-1].kill()
