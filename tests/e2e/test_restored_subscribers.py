"""A subscriber is restored to before its first use of a slot that it did not make."""

import pytest
import test_backup
from harness import wait_until
from publishers import catch_up, subscribe
from test_changing_subscriptions import error_or_arrival
from test_slots import publish
from test_subscriptions import IDS, TABLE

restore, vault = test_backup.restore, test_backup.vault

NAME_THE_SLOT = "ALTER SUBSCRIPTION s SET (slot_name = s);"
ENABLE = "ALTER SUBSCRIPTION s ENABLE;"


@pytest.mark.parametrize("program, before_backup",
                         [("baton", ""), ("baton", NAME_THE_SLOT), ("baton-0.4.0", "")],
                         ids=["created", "named anew", "by the previous release"])
def test_it_stops_until_the_slot_is_named_there(start_cluster, vault, restore, program,
                                                before_backup):
    source = publish(start_cluster(replicas=0))
    target = start_cluster(replicas=0, program=program)
    target.psql(TABLE)
    subscribe(target, source, "copy_data = false, enabled = false, create_slot = false")
    target.psql(before_backup)
    target.run(target.program, "backup", "take", "-f", vault.folder, "--dir", target.folder)
    target.psql(ENABLE)
    position = source.psql("INSERT INTO t VALUES (1); SHOW baton.commit_lsn").strip()
    wait_until(lambda: source.rows(f"""SELECT FROM pg_replication_slots
                                       WHERE confirmed_flush_lsn >= '{position}'"""), "it confirms")
    target.stop()
    restored = restore()
    source.psql("INSERT INTO t VALUES (2)")
    restored.psql(ENABLE)
    assert error_or_arrival(restored)
    restored.psql(NAME_THE_SLOT)
    catch_up(restored, source)
    assert restored.rows(IDS) == [([2],)]
