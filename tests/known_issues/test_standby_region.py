"""What two regions still get wrong while a primary or an etcd is away."""

import base64
import contextlib
import json
import subprocess
import time

import psycopg
from etcd_faults import Detour, Etcd
from expected import bug, known_issue
from harness import paused, wait_until
from test_forced_regions import lose_two_disks, start_nodes
from test_standby import (add_row, check_equal, fresh_rows, pair_with, promote,  # noqa: F401
                          regions, without_etcd)


@known_issue("If a promoted region's etcd is restored from before its promotion, the old region "
             "can take a lease there, and write beside it for that long")
def test_a_restored_etcd_reopens_no_old_region(cluster, pair_with, baton):  # noqa: F811
    east, west = cluster, pair_with(cluster, lease="10s")
    etcd = Etcd(west)
    etcd.back_up()
    east.kill(0, 1, 2)
    promote(baton, west, "--force")
    with contextlib.ExitStack() as slow:  # So that they object too late.
        for node in west.status():
            slow.enter_context(paused(node["pid"]))
        etcd.restore()
        start_nodes(east)
        wait_until(lambda: all(node["hears_partner"] for node in east.status()), "it is read")
        end = time.monotonic() + 60
        with bug():
            while time.monotonic() < end:
                assert not east.with_role("primary")


@known_issue("If a region in charge is forced though its standby was never promoted, and the "
             "standby is forced later without hearing of that, the earlier promotion wins when the "
             "two meet")
def test_the_later_of_two_forced_promotions_wins(regions, baton):  # noqa: F811
    east, west = regions
    check_equal(east, west)
    west.kill(0, 1, 2)
    east.kill(0, 1, 2)
    with without_etcd(west):
        start_nodes(east)
        promote(baton, east, "--force")
        east.kill(0, 1, 2)
    with without_etcd(east):
        start_nodes(west)
        promote(baton, west, "--force")
        add_row(west)
    start_nodes(east)
    losers = wait_until(lambda: [region for region in regions if region.status()[0]["is_standby"]],
                        "one has stood down")
    with bug():
        assert losers == [east]


@known_issue("While the standby's etcd is down, `baton recover` warns, and gives up commits that "
             "only the standby's running nodes have")
def test_recover_keeps_what_the_standbys_nodes_have(regions, baton):  # noqa: F811
    east, west = regions
    assert fresh_rows(east, 2) == [1]
    wait_until(lambda: east.switch_over(0), "the first node leads")
    east.kill(2)
    kept = add_row(east)
    check_equal(east, west)
    lose_two_disks(east)
    with without_etcd(west):
        start_nodes(east, 1, 2)
        baton("reopen", "--dir", east.folder)
        done = baton("recover", "--dir", east.folder, "--trust=node2")
        rows = fresh_rows(east, None) if done.returncode == 0 else None
    assert "cannot be asked" in done.stderr or rows == [1, kept], done.stderr
    with bug():
        assert rows in (None, [1, kept])


class FillsAtTheSwap(Detour):
    """Takes every request but a write of the record, once it `is_full`."""
    is_full = False

    def deliver(self, path, body):
        if self.is_full and self.writes("record", body):
            self.held.append((path, body))
            return 429, b'{"message": "etcdserver: mvcc: database space exceeded"}'
        return super().deliver(path, body)


@known_issue("If the etcd of the region in charge fills just as its primary hands over to the "
             "standby, that primary holds every statement until the etcd has room")
def test_a_handover_that_etcd_refuses_is_called_off(regions):  # noqa: F811
    east, west = regions
    with FillsAtTheSwap(east) as detour:
        detour.holding = False
        east.kill(0, 1, 2)
        start_nodes(east)
        add_row(east)
        check_equal(east, west)
        with contextlib.closing(east.connect()) as session:
            session.execute("SET statement_timeout = '10s'")
            detour.is_full = True

            def has_tried():
                return any(stored_record(body)["region"]["handed"]["end"]
                           for _, body in list(detour.held))
            with subprocess.Popen([west.program, "promote", "--dir", west.folder]) as command:
                try:
                    wait_until(has_tried, "etcd has refused the handover")
                finally:
                    command.kill()
            with bug(psycopg.OperationalError):
                try:
                    session.execute("TABLE t")
                except psycopg.OperationalError as error:  # Or the primary steps aside meanwhile.
                    assert error.sqlstate == "57014" or "cannot save commits" in str(error)
                    raise


def stored_record(request):
    values = [json.loads(base64.b64decode(step["request_put"]["value"]))
              for step in request["success"] if "request_put" in step]
    return next(value for value in values if "region" in value)


@known_issue("While the other region has no primary, a standby imports no snapshot from one "
             "of its nodes to another")
def test_a_standby_imports_its_own_snapshot(regions):  # noqa: F811
    east, west = regions
    check_equal(east, west)
    east.stop()
    with contextlib.closing(west.connect(0)) as one, contextlib.closing(west.connect(1)) as other:
        for session in one, other:
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        token, = one.execute("SELECT pg_export_snapshot()").fetchone()
        with bug(psycopg.errors.ObjectNotInPrerequisiteState):
            other.execute(f"SET TRANSACTION SNAPSHOT '{token}'")


@known_issue("While the other region has no primary, a standby's borrowing replica that restarts "
             "answers nothing")
def test_a_borrowing_replica_restarts_in_a_disaster(cluster, pair_with):  # noqa: F811
    standby = pair_with(cluster, "--borrowing-replicas=1")
    cluster.stop()
    standby.kill(3, 0)
    start_nodes(standby, 3, 0)
    wait_until(lambda: standby.status()[0]["serving"], "a voter that restarted after it answers")
    time.sleep(5)
    with bug():
        assert standby.status()[3]["serving"]
