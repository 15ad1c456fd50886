"""What kept snapshots have brought within reach."""

import psycopg
from expected import bug, known_issue
from test_kept_snapshots import keep, rows_in
from test_rolling_upgrade import install


@known_issue("`baton_check` gets 42501 for a table that was dropped since the snapshot, if an "
             "index of it calls one of your functions")
def test_a_table_that_was_dropped_since_can_be_checked(standalone):
    standalone.psql("""
        CREATE FUNCTION twice(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * $1';
        CREATE TABLE t AS SELECT 1 AS n; CREATE INDEX ON t (twice(n))""")
    keep(standalone, "a")
    standalone.psql("DROP TABLE t")
    with bug(psycopg.errors.InsufficientPrivilege):
        assert rows_in(standalone, "a", query="SELECT baton_check('t')") == [([],)]


@known_issue("At cluster version 5, a view can call a function that 0.5.0 lacks, and is broken "
             "after going back")
def test_a_view_calls_no_new_function_before_the_version_is_raised(start_cluster, build):
    cluster = start_cluster(program="baton-0.5.0")
    for node in range(3):
        install(cluster, node, build / "baton")
    cluster.wait_until_all_serve()
    with cluster.connect() as session:
        try:
            session.execute("CREATE VIEW v AS SELECT baton_snapshot_at(now())")
        except psycopg.errors.FeatureNotSupported:
            pass
    with bug():
        assert cluster.rows("SELECT to_regclass('v')") == [(None,)]
