"""With `log_dir`, the log's device may fill up, fail or go back while the data's does not."""

import os
import re
import shutil
import signal
import urllib.request

import pytest
from driver.processes import free_ports
from harness import paused, wait_until
from small_disks import (ROOMY_MEGABYTES, RUN_THRICE, answers_within, filled, move_to_small_disk,
                         needs_own_mounts)
from test_log_device import restart

PEEK = """SELECT count(*) FROM pg_logical_slot_peek_binary_changes(
    's', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')
    WHERE get_byte(data, 0) = ascii('I')"""


@pytest.fixture
def http_port():
    return free_ports(1)


@pytest.fixture
def small_device(standalone, http_port):
    """Its node starts again whenever it has ended."""
    settings = standalone.folder / "node0.toml"
    settings.write_text(re.sub("http_port = .*", f"http_port = {http_port}", settings.read_text()))
    seen = move_to_small_disk(standalone, 0, RUN_THRICE, ROOMY_MEGABYTES, log_megabytes=600)
    yield seen.with_suffix(".device")
    standalone.restarted[-1].kill()


@needs_own_mounts
def test_a_slot_may_keep_only_what_fits_there(standalone, small_device):
    standalone.psql("SELECT pg_create_logical_replication_slot('stalled', 'pgoutput')")
    (allowed,), = standalone.rows("SELECT safe_wal_size FROM pg_replication_slots")
    assert 0 < allowed < shutil.disk_usage(small_device).free - (128 << 20)


@needs_own_mounts
def test_the_metric_of_free_room_shows_it(small_device, http_port):
    with urllib.request.urlopen(f"http://127.0.0.1:{http_port}/metrics") as answer:
        free, = (float(line.split()[1]) for line in answer
                 if line.startswith(b"baton_disk_free_bytes"))
    assert 0 < free < 600 << 20


@needs_own_mounts
def test_a_node_starts_while_it_is_full(standalone, small_device):
    standalone.psql("CREATE TABLE marks (n int); CHECKPOINT")
    with filled(small_device, 0):
        os.kill(int((standalone.folder / "node0.pid").read_text()), signal.SIGTERM)
        wait_until((standalone.folder / "node0.ended").exists, "it has ended")
        assert answers_within(standalone, 60)


@pytest.mark.parametrize("fate", ["empty", "older"])
def test_a_standalone_node_mends_it_from_the_mirror(standalone, tmp_path, fate):
    home, image = tmp_path / "device", tmp_path / "image"
    home.mkdir()
    image.mkdir()
    restart(standalone, 0, home)
    if fate == "older":
        standalone.stop()
        shutil.copytree(home, image, dirs_exist_ok=True)
        standalone.start()
    standalone.psql("CREATE TABLE t AS SELECT 1 AS n; CHECKPOINT; INSERT INTO t VALUES (2)")
    standalone.kill(0)
    shutil.rmtree(home)
    image.rename(home)
    node = standalone.start_node(0)
    wait_until(lambda: node.poll() is not None or standalone.with_role("primary"), "it opens")
    standalone.psql("INSERT INTO t VALUES (3)")
    restart(standalone, 0, home)
    assert standalone.rows("SELECT sum(n) FROM t") == [(6,)]


def test_a_slot_has_its_changes_once_the_device_is_back(standalone, tmp_path):
    home, folder = tmp_path / "mount", standalone.folder / "node0"
    home.mkdir()
    restart(standalone, 0, home)
    standalone.psql("""CREATE TABLE t (v text); CREATE PUBLICATION p FOR TABLE t;
        SELECT pg_create_logical_replication_slot('s', 'pgoutput');
        INSERT INTO t SELECT (SELECT string_agg(md5(n || '-' || j), '')
                              FROM generate_series(1, 30) j) FROM generate_series(1, 40000) n""")
    wait_until(lambda: not standalone.psql("CHECKPOINT")
               and not (folder / "mirror" / ("0" * 16)).exists(), "the mirror has moved on")
    standalone.kill(0)
    home.rename(tmp_path / "device")
    home.mkdir()
    node = standalone.start_node(0)
    wait_until(lambda: node.poll() is not None or standalone.with_role("primary"), "it has tried")
    node.terminate()
    node.wait()
    home.rename(tmp_path / "hidden")
    (tmp_path / "device").rename(home)
    standalone.start_node(0)
    standalone.wait_until_all_serve()
    assert standalone.rows(PEEK) == [(40000,)]


def test_a_voter_catches_up_when_it_has_gone_back_past_a_change_of_primary(cluster, tmp_path):
    home, image = tmp_path / "device", tmp_path / "image"
    home.mkdir()
    restart(cluster, 2, home)
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n")
    cluster.wait_for_replicas()
    with paused(cluster.status()[2]["pid"]):
        shutil.copytree(home, image)
    wait_until(lambda: cluster.switch_over(1), "the primary has changed")
    cluster.wait_until_all_serve()
    cluster.psql("INSERT INTO t VALUES (2)")
    cluster.wait_for_replicas()
    cluster.psql("CHECKPOINT", node=2)
    cluster.kill(2)
    shutil.rmtree(home)
    image.rename(home)
    cluster.start_node(2)
    cluster.wait_until_all_serve()
    assert cluster.rows("SELECT sum(n) FROM t", node=2) == [(3,)]
