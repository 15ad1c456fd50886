"""Generated keys whose stored values are still an earlier release's."""

import contextlib
import tarfile

import psycopg
from driver.processes import ROOT
from expected import bug, known_issue
from test_version_4 import raise_with_the_mend_held_up


@known_issue("In a rolling upgrade, a unique generated column that 0.5.0 left stale takes "
             "duplicates until `raise-version` has reached its table")
def test_a_stale_key_takes_no_duplicate_before_its_mend(start_cluster, build, baton):
    cluster = raise_with_the_mend_held_up(start_cluster, build, baton)
    with contextlib.suppress(psycopg.DatabaseError):
        cluster.rows(r"SET lock_timeout = '50ms'; INSERT INTO slugs VALUES ('sam', '\x17f')")
    rows = cluster.rows("SELECT v FROM slugs")
    with bug():
        assert rows == [("sam",)]


@known_issue("A restore serves a stale generated key that a foreign key refers to, and takes a "
             "second row for it, where its source gives 55000")
def test_a_restore_does_not_serve_what_its_source_refuses(start_cluster, tmp_path):
    with tarfile.open(ROOT / "tests/formats/outdated/0.2.0.tar.xz") as archive:
        archive.extractall(tmp_path / "cluster0")
    node, target = start_cluster(replicas=0), start_cluster(replicas=0)
    node.run(node.program, "dump", "-f", tmp_path / "dump")
    target.run(node.program, "restore", "-f", tmp_path / "dump")
    with contextlib.suppress(psycopg.DatabaseError):
        target.rows("INSERT INTO town (name) VALUES ('Köln') RETURNING name")
    rows = target.rows("SELECT name FROM town")
    with bug():
        assert rows == [("Köln",)]
