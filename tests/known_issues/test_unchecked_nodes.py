"""Nothing but `baton check` finds a node whose pages 0.4.0 left without a stretch of log."""

from expected import bug, known_issue
from test_skipped_log import skip


@known_issue("A node that skipped log under 0.4.0 answers wrongly until `baton check` finds it, "
             "and if it leads meanwhile, the sound nodes can stop at every start")
def test_a_node_that_skipped_log_gives_no_wrong_answer(cluster):
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n")
    skip(cluster, 2, "UPDATE t SET n = 1")
    with bug():
        assert cluster.rows("TABLE t", 2) == [(1,)]
