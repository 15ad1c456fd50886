"""`baton dump` with hung nodes, and with its parts written by several processes."""

import json
import os
import shutil
import signal
import subprocess
import threading

import pytest
from driver.processes import free_ports
from harness import PATIENCE_SECONDS, wait_until
from relay import Relay

ROWS = 60_000
DIGEST = "SELECT count(*), sum(n), max(filler) FROM big"


@pytest.fixture
def source(cluster):
    cluster.psql("CREATE TABLE big (n int PRIMARY KEY, filler text); INSERT INTO big "
                 f"SELECT n, repeat(md5(n::text), 4) FROM generate_series(1, {ROWS}) n")
    cluster.wait_for_replicas()
    return cluster


def start_dump(source, folder, *options, secret="the dump's own secret"):
    return subprocess.Popen(
        [source.program, "dump", "-f", folder, "--part-rows=4000", *options], text=True,
        env={**source.environment(), "BATON_DUMP_SECRET": secret}, stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT)


def output_of(process, status=0):
    try:
        output, _ = process.communicate(timeout=PATIENCE_SECONDS)
    finally:
        process.kill()
    assert process.returncode == status, output
    return output


def parts_in(folder):
    return {path.name for path in folder.glob("*.copy")}


def test_a_node_that_hangs_in_a_part_is_left_for_another(source, baton, tmp_path):
    pid = source.status()[1]["pid"]
    with Relay(source.address(1), 100_000, lambda: os.kill(pid, signal.SIGSTOP)) as relay:
        try:
            output = output_of(start_dump(
                source, tmp_path / "dump", "-j1", "--patience=2",
                "-d", f"host=127.0.0.1,127.0.0.1 port={relay.port},{source.address(2).port}"))
        finally:
            os.kill(pid, signal.SIGCONT)
    assert "has sent nothing for 2 s" in output
    assert f"checked {ROWS} rows" in baton("restore", "--check", "-f", tmp_path / "dump").stdout


@pytest.mark.sanitize
def test_machines_share_a_dump_and_redo_the_parts_of_one_that_is_lost(
        source, start_cluster, baton, tmp_path):
    first, second, lost, stranger = (tmp_path / name for name in ("1st", "2nd", "lost", "other"))
    address = f"127.0.0.1:{free_ports(1)}"
    # Every worker reads through the relay, and stops in its third part until it is let go.
    let_go = threading.Event()
    with Relay(source.address(1), 1_500_000, lambda: not let_go.wait()) as relay:
        options = ["-j1", "-d", f"port={relay.port}", "--no-discover"]
        leader = start_dump(source, first, *options, "--listen", address, "--machines=3")
        refused = start_dump(source, stranger, "--join", address, secret="not the same secret")
        assert "no word from the dump" in output_of(refused, status=1)
        joiners = [start_dump(source, each, *options, "--join", address) for each in (second, lost)]
        wait_until(lambda: all(len(parts_in(each)) >= 2 for each in (first, second, lost)),
                   "each has finished a part")
        joiners[1].kill()
        joiners[1].communicate()
        let_go.set()
        assert "has left, so its parts start again" in output_of(leader)
        output_of(joiners[0])

    text = (first / "manifest.json").read_text()
    assert text == (second / "manifest.json").read_text()
    assert not (lost / "manifest.json").exists()
    listed = {part["file"] for part in json.loads(text)["contents"]["parts"]}
    assert parts_in(first) ^ parts_in(second) == listed
    for folder in (first, second):
        checked = baton("restore", "--check", "--share", "-f", folder).stdout
        assert f"in {len(parts_in(folder))} parts" in checked
    assert str(second) in baton("restore", "--check", "-f", first).stderr

    for part in second.glob("*.copy"):
        shutil.copy(part, first)
    target = start_cluster(replicas=0)
    target.run(target.program, "restore", "-f", first)
    assert target.rows(DIGEST) == source.rows(DIGEST)
    with (second / min(parts_in(second))).open("a") as part:
        part.write("1\textra\n")
    assert "is damaged" in baton("restore", "--check", "--share", "-f", second).stderr
