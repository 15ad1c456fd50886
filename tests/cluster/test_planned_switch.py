"""A planned switch that cannot be made changes nothing, and one that is made copies nothing."""

import contextlib
import time

import pytest
from etcd_faults import Etcd, says
from harness import RANDOM_TEXT, wait_until
from test_etcd import call_etcd
from test_standby import (add_row, check_equal, fresh_rows, pair_with, promote,  # noqa: F401
                          refusal_of, regions)


@contextlib.contextmanager
def full_etcd(region):
    member = call_etcd(region, "maintenance/status", {})["header"]["member_id"]
    alarm = {"memberID": member, "alarm": "NOSPACE"}
    call_etcd(region, "maintenance/alarm", {"action": "ACTIVATE", **alarm})
    yield
    call_etcd(region, "maintenance/alarm", {"action": "DEACTIVATE", **alarm})


@pytest.mark.parametrize("full", [0, 1], ids=["of_the_giver", "of_the_taker"])
def test_a_full_etcd_calls_it_off(regions, baton, full):  # noqa: F811
    east, west = regions
    add_row(east)
    check_equal(east, west)
    primary, own = east.primary(), Etcd(east)
    wait_until(lambda: own.get("note")["end"] == east.status()[primary]["saved"],
               "the primary has nothing more to write in etcd")
    with full_etcd(regions[full]):
        assert "goes on" in refusal_of(baton, west, "promote", "--warm-seconds=0")
        east.psql("SET statement_timeout = '1min'; INSERT INTO t DEFAULT VALUES")
    promote(baton, west)


def test_so_does_a_standbys_etcd_that_has_gone_back(regions, baton):  # noqa: F811
    east, west = regions
    check_equal(east, west)
    etcd = Etcd(west)
    etcd.back_up()
    wait_until(lambda: east.switch_over(1), "another node leads")
    epoch = east.status()[1]["epoch"]
    wait_until(lambda: etcd.get("record")["region"]["partners_epoch"] >= epoch, "that is noted")
    time.sleep(2)  # Each node reads its record every second.
    etcd.restore()
    says(west, 0, "unprotected", "run baton recover")
    for options in [], ["--force"]:
        assert "run baton recover" in refusal_of(baton, west, "promote", *options)
    add_row(east)


@pytest.mark.long
def test_a_voter_that_was_away_catches_up_from_the_log(regions, baton):  # noqa: F811
    east, west = regions
    check_equal(east, west)
    west.kill(2)
    log = west.folder / "node2.log"
    log.write_text("")
    east.psql("CREATE TABLE noise (words text)")
    for _ in range(18):
        east.psql(f"""TRUNCATE noise;
                      INSERT INTO noise SELECT {RANDOM_TEXT} FROM generate_series(1, 10000)""")
    for _ in range(3):
        add_row(east)
        for node in (0, 1):
            assert fresh_rows(west, node) == fresh_rows(east, None)
            west.psql("CHECKPOINT", node)
    promote(baton, west, "--warm-seconds=0")
    west.start_node(2)
    west.wait_until_all_serve()
    assert "with a copy from" not in log.read_text()
