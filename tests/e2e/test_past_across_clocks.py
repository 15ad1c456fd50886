"""The history and kept snapshots, where a primary's machine has a wrong clock."""

import subprocess

import psycopg
import pytest
from harness import wait_until
from publishers import conninfo_of
from test_backup import restart_with_clock, wrong_clock
from test_kept_snapshots import keep, rows_in
from test_recent_past import after, refusal_at, restart_with_history, rows_at

# A node tells a time namespace for another boot.
OWN_BOOT = ["unshare", "--map-root-user", "--time", "--boottime=1000"]
needs_own_boot = pytest.mark.skipif(
    subprocess.run([*OWN_BOOT, "true"], capture_output=True).returncode != 0,
    reason="this system does not allow time namespaces")


def with_wrong_voter(cluster, seconds_ahead):
    """Gives the primary, and a voter that now has a machine of its own."""
    restart_with_history(cluster, "10min")
    cluster.wait_until_all_serve()
    first, wrong = cluster.primary(), cluster.with_role("sync")[0]
    program = cluster.folder / "elsewhere"
    program.write_text(f"""#!/bin/sh
        exec {" ".join(OWN_BOOT)} env LD_PRELOAD={wrong_clock(cluster.folder, seconds_ahead)} \\
            {cluster.program} "$@" """)
    program.chmod(0o755)
    cluster.kill(wrong)
    cluster.start_node(wrong, program)
    cluster.wait_until_all_serve()
    return first, wrong


def lead_and_change(cluster, node):
    wait_until(lambda: cluster.primary() == node or cluster.switch_over(node), "it leads")
    return after(cluster, "UPDATE t SET n = n + 1")


@needs_own_boot
def test_a_time_that_a_slow_clock_skipped_has_no_later_commit(cluster):
    first, slow = with_wrong_voter(cluster, -3600)
    moment = after(cluster, "CREATE TABLE t AS SELECT 1 AS n")
    cluster.psql("UPDATE t SET n = 2")
    lead_and_change(cluster, slow)
    lead_and_change(cluster, first)
    assert rows_at(cluster, moment) == [(1,)]
    (skipped,), = cluster.rows("SELECT (now() - interval '30 min')::text")
    assert refusal_at(cluster, skipped).startswith("55000")


@needs_own_boot
def test_an_idle_primarys_moment_has_no_commit_of_a_successor_that_is_behind(cluster):
    _, slow = with_wrong_voter(cluster, -5)
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n")
    (moment,), = cluster.rows("SELECT clock_timestamp()::text FROM pg_sleep(1)")
    changed = lead_and_change(cluster, slow)
    wait_until(lambda: cluster.rows(f"SELECT now() > '{moment}'") == [(True,)], "it has passed")
    try:
        rows = rows_at(cluster, moment)
    except psycopg.errors.ObjectNotInPrerequisiteState:
        return
    assert rows == [(1,)], f"changed at {changed}, and asked for {moment}"


@needs_own_boot
def test_a_fast_clock_erases_neither_the_history_nor_a_kept_snapshot(cluster):
    first, fast = with_wrong_voter(cluster, 3600)
    moment = after(cluster, "CREATE TABLE t AS SELECT 1 AS n")
    keep(cluster, "close", lifetime="30 min")
    lead_and_change(cluster, fast)
    assert rows_in(cluster, "close") == rows_at(cluster, moment) == [(1,)]
    lead_and_change(cluster, first)
    (later,), = cluster.rows("SELECT clock_timestamp()::text FROM pg_sleep(0.5)")
    assert rows_in(cluster, "close") == rows_at(cluster, moment) == [(1,)]
    assert rows_at(cluster, later) == [(3,)]


def test_only_time_that_has_passed_ends_a_kept_snapshot(standalone):
    standalone.psql("CREATE TABLE t AS SELECT 1 AS n")
    keep(standalone, "close", lifetime="30 min")
    restart_with_clock(standalone, 3600)
    assert rows_in(standalone, "close") == [(1,)]
    restart_with_clock(standalone, 3600, seconds_waited=3600)
    wait_until(lambda: standalone.rows("TABLE baton_snapshots") == [], "it has expired")


def test_only_an_open_exporters_token_can_be_written_through_after_a_minute(standalone):
    def may_write(token):
        with standalone.connect() as session:
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            session.execute(f"SET TRANSACTION SNAPSHOT '{token}'")
            return session.execute("SHOW transaction_read_only").fetchone() == ("off",)

    later = standalone.folder / "later"
    restart_with_clock(standalone, f'(access("{later}", F_OK) == 0 ? 3600 : 0)')
    keep(standalone, "older", lifetime="1 day")
    with (standalone.connect() as exporter,
          psycopg.connect(conninfo_of(standalone), replication="database") as slot):
        exporter.execute("BEGIN")
        held, = exporter.execute("SELECT pg_export_snapshot()").fetchone()
        of_slot = slot.pgconn.exec_(b"CREATE_REPLICATION_SLOT s LOGICAL pgoutput").get_value(0, 2)
        (left_over,), = standalone.rows("SELECT pg_export_snapshot()")
        later.touch()
        assert may_write(held) and may_write(of_slot.decode()) and not may_write(left_over)
