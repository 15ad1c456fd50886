"""A query whose temporary file loses a page fails, whether or not the kernel says so."""

import subprocess
from pathlib import Path

import psycopg
import pytest

# The subquery has all 160 MB stored before any is read again.
QUERY = """WITH s AS MATERIALIZED (
             SELECT g, repeat(md5(g::text), 2000) AS t FROM generate_series(1, 2500) g)
           SELECT count(*) FILTER (WHERE t = repeat(md5(g::text), 2000))
           FROM s WHERE (SELECT count(*) FROM s) > 0"""


@pytest.mark.parametrize("is_reported, error", [(True, psycopg.errors.DiskFull),
                                                (False, psycopg.errors.DataCorrupted)])
def test_a_lost_page_is_an_error(start_cluster, tmp_path, is_reported, error):
    library, armed = tmp_path / "disk.so", tmp_path / "armed"
    subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("failing_disk.c"),
                    "-o", library], check=True)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        patch.setenv("ARMED", str(armed))
        if is_reported:
            patch.setenv("FAILS", "1")
        node = start_cluster(replicas=0)
    with node.connect() as session:
        armed.touch()
        with pytest.raises(error):
            session.execute(QUERY)
        assert session.execute(QUERY).fetchall() == [(2500,)]
