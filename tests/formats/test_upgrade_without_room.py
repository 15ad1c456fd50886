"""An upgrade that lacks room lets clients in, and ends once they have made some. Until then what
it has put off gives no answer and takes no duplicate."""

import contextlib
import os
import tarfile

import psycopg
import pytest
from harness import wait_until
from psycopg import errors
from small_disks import MOUNT, move_to_small_disk, needs_own_mounts
from test_upgrade import LARGEST, OUTDATED, assert_refused

pytestmark = needs_own_mounts

ON_A_FULL_DISK = MOUNT + """ && cp -a "$1.old/node0/." "$1" &&
    fallocate -l $(($(df --output=avail -m "$1" | tail -1) - 50))M "$1/filler" &&
    exec "$2" serve --config "$1.toml" """
POSTPONED = "SELECT relname FROM pg_class WHERE baton_upgrade_state(oid) = 'postponed' ORDER BY 1"
FINDINGS = """SELECT unnest(baton_check(oid::regclass)) FROM pg_class
              WHERE relkind = 'r' AND oid >= 16384"""
TOO_EARLY = errors.ObjectNotInPrerequisiteState


@pytest.fixture
def open_on_full_disk(standalone, monkeypatch):
    """Returns a function that makes room, and waits for the upgrade's end."""
    def answers():
        with contextlib.suppress(psycopg.OperationalError):
            return standalone.rows("SELECT 1", 0)

    def start(release):
        # A primary whose disk is full does not count as serving.
        monkeypatch.setattr(standalone, "wait_until_all_serve",
                            lambda: wait_until(answers, "a client can log in"))
        with tarfile.open(OUTDATED / f"{release}.tar.xz") as archive:
            archive.extractall(standalone.folder / "node0.old")
        filler = move_to_small_disk(standalone, 0, ON_A_FULL_DISK, megabytes=512) / "filler"

        def make_room():
            os.unlink(filler)
            wait_until(lambda: not standalone.rows(POSTPONED), "the upgrade has ended")
        return make_room

    return start


def test_nothing_reads_a_waiting_column_by_another_way(standalone, open_on_full_disk):
    node = standalone
    make_room = open_on_full_disk("0.3.0-then-0.4.0")
    assert node.rows("SELECT id FROM trades JOIN watched USING (id)") == [(1,)]
    for sql in ["SELECT at FROM trades", "DELETE FROM watched",
                "SET ROLE clerk; SELECT id FROM watched",
                "ALTER TABLE watched ADD CHECK (at > '2010-07-01 08:30Z')",
                "ALTER TABLE watched ADD EXCLUDE (at WITH =)"]:
        assert_refused(node, sql, TOO_EARLY)
    make_room()
    assert node.rows("SELECT id FROM trades WHERE at = '2010-07-01 09:00Z'") == [(1,)]
    assert node.rows(FINDINGS) == []


def test_generated_columns_and_indexes_wait(standalone, open_on_full_disk, start_cluster, tmp_path):
    node = standalone
    make_room = open_on_full_disk("0.2.0")
    assert node.rows(POSTPONED) == [("one_ending",), ("person",), ("plain_names",), ("town",)]
    assert node.rows(r"SELECT id FROM person WHERE name ~ '^\w+$' AND id < 3") == [(1,)]
    assert node.rows("SELECT DISTINCT word FROM letter") == [("dear",)]
    for sql in ["SELECT id FROM person WHERE letters = 'Müller'", "COPY person (letters) TO STDOUT",
                "INSERT INTO person VALUES (0, 'Müller')", "INSERT INTO tag VALUES (3, 'café')",
                "UPDATE tag SET name = 'café'", "UPDATE person SET name = 'Müller' WHERE id = 3",
                "ALTER TABLE person ALTER id TYPE int USING id + length(letters) * 10000",
                "ALTER TABLE person ALTER letters DROP EXPRESSION"]:
        assert_refused(node, sql, (TOO_EARLY, errors.InvalidColumnReference))
    node.psql("DROP TABLE letter")
    # pg_dump takes only the indexes that are valid and ready.
    assert node.rows("SELECT indexrelid FROM pg_index WHERE NOT (indisvalid AND indisready)") == []

    node.run(node.program, "dump", "-f", tmp_path / "dump")
    target = start_cluster(replicas=0)
    target.run(node.program, "restore", "-f", tmp_path / "dump")
    for each in (node, target):  # No room helps, since a row refers to the stale value.
        each.psql("ALTER TABLE town ALTER code DROP EXPRESSION")
    make_room()
    for each in (node, target):
        assert each.rows("SELECT id FROM person WHERE letters = 'Müller'") == [(1,)]
        assert each.rows("SELECT name FROM street JOIN town ON code = street.town") == [("Köln",)]
        assert each.rows("SELECT indexrelid::regclass::text FROM pg_index WHERE NOT indisvalid"
                         ) == [("one_ending",)]
        assert_refused(each, "INSERT INTO tag VALUES (3, 'tea')", errors.UniqueViolation)
    assert node.rows(FINDINGS) == []


def test_keys_in_an_old_order_wait(standalone, open_on_full_disk, tmp_path):
    node = standalone
    make_room = open_on_full_disk("0.1.0")
    assert ("by_memo",) not in node.rows(POSTPONED)
    assert node.rows("SELECT id FROM mark ORDER BY at DESC LIMIT 1") == [(0,)]
    assert node.rows("SELECT count(note) FROM spot") == [(2002,)]
    assert_refused(node, "SELECT max(at) FROM spot", TOO_EARLY)
    assert_refused(node, f"INSERT INTO mark VALUES (-2, {LARGEST})", TOO_EARLY)
    node.run(node.program, "dump", "-f", tmp_path / "dump")
    make_room()
    assert node.rows(f"SELECT max(at) = {LARGEST} FROM spot") == [(True,)]
    assert_refused(node, f"INSERT INTO mark VALUES (-2, {LARGEST})", errors.UniqueViolation)
    assert node.rows(FINDINGS) == []
