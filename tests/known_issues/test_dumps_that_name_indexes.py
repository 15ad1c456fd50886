"""A restore creates indexes after the tables, and so after what a generated column may name."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the index does not exist yet")
def test_a_generated_column_that_names_an_index_restores(standalone, start_cluster, baton,
                                                         tmp_path):
    standalone.psql("""
        CREATE TABLE t (r regclass); CREATE INDEX by_r ON t (r);
        ALTER TABLE t ADD is_own bool GENERATED ALWAYS AS (r = 'by_r'::regclass) STORED""")
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    done = baton("restore", "-f", tmp_path / "dump", env=start_cluster(replicas=0).environment())
    assert done.returncode == 0, done.stderr
