"""Definitions that only an earlier release could store still work, and still come back from a dump.
"""

import psycopg
import pytest
from test_dump_misfits import copy_of, refusal
from test_upgrade import open_folder  # noqa: F401


@pytest.fixture
def node(open_folder):  # noqa: F811
    return open_folder("0.2.0-names")


def test_literals_follow_a_renamed_role_and_schema(node):
    node.psql("ALTER ROLE clerk RENAME TO teller; ALTER SCHEMA books RENAME TO ledger")
    assert node.rows("TABLE keeper") == [("teller", "{ledger}")]
    assert node.rows("INSERT INTO entry VALUES (1) RETURNING author") == [("teller",)]


def test_a_child_finds_its_parent_by_a_deferrable_key(node, start_cluster, baton, tmp_path):
    swap = "BEGIN; UPDATE parent SET code = 3 - code WHERE id < 3;"
    for each in node, copy_of(node, start_cluster, baton, tmp_path / "dump"):
        each.psql(f"{swap} INSERT INTO child VALUES (1), (2); COMMIT; {swap} COMMIT")
        for wrong in "INSERT INTO child VALUES (3)", "DELETE FROM parent WHERE id = 1":
            assert refusal(each, swap + wrong) is psycopg.errors.ForeignKeyViolation
        each.run(each.program, "check")
