"""The views of statistics show what the node has done."""

from harness import wait_until


def test_a_checkpoint_is_counted_with_its_work(standalone):
    figures = """SELECT checkpoints_req, buffers_checkpoint, checkpoint_write_time,
                        checkpoint_sync_time FROM pg_stat_bgwriter"""
    before, = standalone.rows(figures)
    standalone.psql("CREATE TABLE t AS SELECT generate_series(1, 100000); CHECKPOINT")
    after, = standalone.rows(figures)
    assert all(later > earlier for earlier, later in zip(before, after)), (before, after)


def test_archived_log_and_failures_are_counted(standalone, tmp_path):
    counts = "SELECT archived_count, last_archived_time, failed_count FROM pg_stat_archiver"
    assert standalone.rows(counts) == [(0, None, 0)]
    archive, settings = tmp_path / "archive", standalone.folder / "node0.toml"
    archive.mkdir()
    standalone.stop()
    settings.write_text(f"archive_dir = '{archive}'\n{settings.read_text()}")
    standalone.start()

    def after_more_log(query):
        standalone.psql("CREATE TABLE t AS SELECT generate_series(1, 1000); DROP TABLE t")
        return standalone.rows(query)

    (piece,), = wait_until(lambda: after_more_log(
        """SELECT last_archived_wal FROM pg_stat_archiver
           WHERE archived_count > 0 AND last_archived_time > stats_reset"""), "log is archived")
    assert (archive / "log" / piece).exists()
    archive.rename(tmp_path / "elsewhere")
    wait_until(lambda: after_more_log(
        "SELECT FROM pg_stat_archiver WHERE failed_count > 0 AND last_failed_time IS NOT NULL"),
        "a failure is counted")
