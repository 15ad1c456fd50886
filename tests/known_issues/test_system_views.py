"""A system view should tell the truth or get 0A000. These answer with nothing, or with zero."""

import psycopg
import pytest
from harness import wait_until

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError,
                               reason="nothing keeps what the view is meant to show")


def is_true_or_refused(node, query):
    try:
        return node.rows(query) == [(True,)]
    except psycopg.errors.FeatureNotSupported:
        return True


@pytest.mark.parametrize("query", [
    "SELECT checkpoints_req > 0 FROM pg_stat_bgwriter",
    "SELECT count(*) > 0 FROM information_schema.check_constraints WHERE check_clause ~ 'NOT NULL'",
], ids=["checkpoints", "not_null"])
def test_what_has_happened_is_shown(standalone, query):
    standalone.psql("CREATE TABLE t (n int NOT NULL); INSERT INTO t VALUES (1); CHECKPOINT")
    assert is_true_or_refused(standalone, query)


def test_archived_log_is_counted(standalone, tmp_path):
    archive, settings = tmp_path / "archive", standalone.folder / "node0.toml"
    archive.mkdir()
    standalone.stop()
    settings.write_text(f"archive_dir = '{archive}'\n{settings.read_text()}")
    standalone.start()

    def has_archived_twice():
        standalone.psql("CREATE TABLE t AS SELECT generate_series(1, 1000); DROP TABLE t")
        return len(list(archive.glob("log/*"))) > 2
    wait_until(has_archived_twice, "log has been archived")
    assert is_true_or_refused(standalone, "SELECT archived_count > 0 FROM pg_stat_archiver")
