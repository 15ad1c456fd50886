"""A replica whose history cannot be proved keeps all its data beside its copy."""

import pytest
from expected import bug, known_issue
from test_definitions_across_releases import change_program
from test_histories_out_of_reach import leave_behind, outrun, recycle_first_segment


@pytest.mark.long
@known_issue("A sound replica that fell out of the log's reach under 0.5.0 needs room for all its "
             "data twice, and without that waits until its folder is moved away")
def test_it_needs_no_second_copy_of_its_pages(start_cluster, build):
    cluster = start_cluster(replicas=3, program="baton-0.5.0")
    cluster.psql("CREATE TABLE kept AS SELECT sha512(i::text::bytea) "
                 "FROM generate_series(1, 300000) i")
    recycle_first_segment(cluster, 0, 1, 2, 3)
    folder = leave_behind(cluster)
    outrun(cluster, 3)
    change_program(cluster, build / "baton")
    cluster.wait_until_all_serve()
    assert cluster.rows("SELECT count(*) FROM kept", 3) == [(300000,)]
    with bug():
        assert sum(file.stat().st_size for file in folder.glob("given-up-*/pages/*")) < 300000 * 64
