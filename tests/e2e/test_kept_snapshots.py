"""Snapshots that are kept under names, through all that can happen to a cluster."""

import pytest
from driver.cluster import value_of
from driver.processes import free_ports
from handoffs.space import CHURNED_ROWS, MB, Space
from harness import wait_until
from psycopg import errors
from test_backup import archived, mark, restore, vault  # noqa: F401
from test_definitions_across_releases import change_program
from test_handoffs import import_snapshot, refusal, restart_with_retention
from test_monitoring import metrics
from test_recover import lose_two_disks
from test_rolling_upgrade import install, raise_version
from test_space import VERSION_FILE


def keep(cluster, name, node=None, lifetime="1 hour"):
    return cluster.rows(f"SELECT baton_keep_snapshot('{name}', '{lifetime}')", node)[0][0]


def drop(cluster, name, node=None):
    cluster.rows(f"SELECT baton_drop_snapshot('{name}')", node)


def rows_in(cluster, snapshot, node=None, query="TABLE t"):
    with cluster.connect(node) as session:
        import_snapshot(session, snapshot)
        return session.execute(query).fetchall()


def await_cleanup(cluster):
    """Until the floor is wherever the kept snapshots let it go."""
    cluster.wait_for_replicas()
    others = """SELECT count(*) FROM baton_horizon WHERE holder NOT LIKE 'snapshot %'
                AND xmin < pg_snapshot_xmin(pg_current_snapshot())::text::bigint"""
    wait_until(lambda: cluster.rows(others) == [(0,)], "nothing else holds the horizon")


@pytest.mark.sanitize
def test_one_outlives_its_session_its_table_a_failover_and_a_restart_of_all(start_cluster):
    cluster = start_cluster(replicas=3)
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n")
    cluster.wait_for_replicas()
    keep(cluster, "one", node=3)
    assert cluster.rows("SELECT name, state FROM baton_snapshots", 3) == [("one", "kept")]
    cluster.psql("UPDATE t SET n = 2; ALTER TABLE t ALTER n TYPE text; DROP TABLE t")
    for nodes in ([cluster.primary()], range(4)):
        cluster.kill(*nodes)
        for node in nodes:
            cluster.start_node(node)
        cluster.wait_until_all_serve()
        await_cleanup(cluster)
        assert [rows_in(cluster, "one", node) for node in range(4)] == [[(1,)]] * 4
        for node in range(4):
            cluster.psql("CHECKPOINT", node)
    drop(cluster, "one", node=3)
    for node in range(4):
        with cluster.connect(node) as session:
            assert refusal(session, "one") == ("42704", "It was dropped.")


def test_every_node_gives_the_disk_back_when_they_are_dropped_or_expire(start_cluster):
    cluster = start_cluster(memory="32MB")
    space = Space(cluster)
    expected = cluster.rows(CHURNED_ROWS)
    keep(cluster, "dropped", node=1)
    keep(cluster, "expires", node=2)
    space.churn(150, deletes=False)
    drop(cluster, "dropped")
    await_cleanup(cluster)
    assert min(node.pages for node in space.usage()) > VERSION_FILE + 32 * MB
    assert cluster.rows("SELECT retained_bytes FROM baton_snapshots")[0][0] > 150 * MB
    assert rows_in(cluster, "expires", 1, CHURNED_ROWS) == expected
    rows_in(cluster, "expires", 2, "SELECT baton_keep_snapshot('expires', '1 ms')")
    space.settle()
    wait_until(lambda: all(node.pages < VERSION_FILE + 16 * MB for node in space.usage()),
               "the version files are gone")
    with cluster.connect(1) as session:
        assert refusal(session, "expires")[1].startswith("It expired at 20")


def test_the_retention_limit_ends_one_and_the_error_and_metrics_say_so(start_cluster):
    port = free_ports(3)
    cluster = start_cluster(options=[f"--http-port={port}"])
    restart_with_retention(cluster, "8MB")
    space = Space(cluster)
    keep(cluster, "a")
    space.churn(2, deletes=False)
    shown = metrics(port + cluster.primary())
    assert shown['baton_snapshot_retained_bytes{snapshot="a"}'] > MB
    assert shown['baton_snapshot_lost{snapshot="a"}'] == 0
    assert (shown['baton_snapshot_expiry_timestamp_seconds{snapshot="a"}']
            - shown['baton_snapshot_kept_timestamp_seconds{snapshot="a"}']) == pytest.approx(3600)
    space.churn(12, deletes=False)
    space.settle()
    for node in range(3):
        assert cluster.rows("SELECT state, token FROM baton_snapshots", node) == [("lost", None)]
        assert metrics(port + node)['baton_snapshot_lost{snapshot="a"}'] == 1
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match="retention limit"):
            rows_in(cluster, "a", node)


def check_that_only_the_token_gives(cluster, rows):
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="in doubt"):
        rows_in(cluster, "a")
    (state, token), = cluster.rows("SELECT state, token FROM baton_snapshots")
    assert (state, rows_in(cluster, token)) == ("in doubt", rows)
    rows_in(cluster, token, query="SELECT baton_keep_snapshot('a', '1 hour')")
    assert rows_in(cluster, "a") == rows


def test_a_name_does_not_go_back_to_its_old_snapshot_when_commits_are_given_up(cluster, baton):
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n")
    keep(cluster, "a")
    cluster.psql("UPDATE t SET n = 2")
    cluster.wait_for_replicas()
    wait_until(lambda: len({node["durable"] for node in cluster.status()}) == 1, "all have it")
    cluster.kill(2)
    drop(cluster, "a")
    keep(cluster, "a")
    lose_two_disks(cluster)
    assert baton("recover", "--dir", cluster.folder, "--trust", "node2").returncode == 0
    cluster.wait_until_all_serve()
    await_cleanup(cluster)
    check_that_only_the_token_gives(cluster, [(1,)])


def test_a_backup_has_their_rows_and_a_restore_doubts_their_names(
        standalone, vault, restore):  # noqa: F811
    standalone.psql("CREATE TABLE t AS SELECT 1 AS n")
    keep(standalone, "a")
    standalone.psql("DROP TABLE t; CHECKPOINT")
    vault.run("take", "--dir", standalone.folder)
    restored = restore()
    await_cleanup(restored)
    check_that_only_the_token_gives(restored, [(1,)])


def test_a_restore_to_a_time_has_those_of_that_moment(archived, vault, restore):  # noqa: F811
    keep(archived, "dropped_later")
    mark(archived, 5)
    (moment,), = archived.rows("SELECT clock_timestamp()::text")
    drop(archived, "dropped_later")
    keep(archived, "kept_later")
    mark(archived, 6)
    vault.wait_for(archived)
    restored = restore("--time", moment)
    assert restored.rows("SELECT name FROM baton_snapshots") == [("dropped_later",)]


def test_tokens_pass_between_releases_and_a_left_over_one_cannot_write(start_cluster, build):
    """Before cluster version 7 a token does not say where it came from."""
    def write_through(token):
        with cluster.connect() as session:
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            session.execute(f"SET TRANSACTION SNAPSHOT '{token}'")
            session.execute("INSERT INTO t VALUES (2)")

    cluster = start_cluster(program="baton-0.6.0")
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n; CREATE ROLE reader")
    old_tokens = keep(cluster, "old"), cluster.rows("SELECT pg_export_snapshot()")[0][0]
    cluster.psql("UPDATE t SET n = 3")
    change_program(cluster, build / "baton")
    for token in ("old", *old_tokens):
        assert rows_in(cluster, token) == [(1,)]
        with pytest.raises(errors.ReadOnlySqlTransaction):
            write_through(token)
    for token in ("old", old_tokens[0]):
        with cluster.connect() as session, pytest.raises(errors.InsufficientPrivilege):
            session.execute("SET ROLE reader")
            import_snapshot(session, token)

    new_tokens = keep(cluster, "new"), cluster.rows("SELECT pg_export_snapshot()")[0][0]
    change_program(cluster, build / "baton-0.6.0")
    for token in ("new", *new_tokens):
        assert rows_in(cluster, token) == [(3,)]


def test_a_policy_changes_when_a_function_takes_the_name_of_one_that_it_calls(standalone):
    helper = "CREATE FUNCTION helper() RETURNS bool STABLE LANGUAGE sql AS 'SELECT {}'"
    standalone.psql(f"""
        CREATE ROLE reader IN ROLE pg_read_history; {helper.format("true")};
        CREATE FUNCTION may_see() RETURNS bool STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN helper(); END';
        CREATE TABLE t AS SELECT 1 AS n; GRANT SELECT ON t TO reader;
        ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON t USING (may_see())""")
    keep(standalone, "lax")
    standalone.psql(f"ALTER FUNCTION helper RENAME TO retired; {helper.format('false')}")
    with standalone.connect() as session, pytest.raises(errors.SerializationFailure):
        session.execute("SET ROLE reader")
        session.execute("SELECT * FROM baton_rows_at(NULL::t, 'lax')")


def test_they_and_their_roles_wait_for_cluster_version_6(start_cluster, build, baton):
    cluster = start_cluster(program="baton-0.5.0")
    for node in range(3):
        install(cluster, node, build / "baton")
    cluster.wait_until_all_serve()
    cluster.psql("CREATE ROLE keeper")
    grant = "GRANT pg_keep_snapshots TO keeper"
    with cluster.connect() as session:
        for refused in (grant, "SELECT baton_keep_snapshot('a', '1 hour')",
                        "CREATE VIEW v AS TABLE baton_snapshots",
                        "CREATE VIEW v AS SELECT (NULL::baton_snapshots).name",
                        "CREATE FUNCTION f(baton_snapshots) RETURNS int LANGUAGE sql AS 'SELECT 1'",
                        "CREATE VIEW v AS SELECT baton_snapshot_at(now())",
                        "CREATE VIEW v AS SELECT * FROM baton_keep_snapshot('a', '1 hour')",
                        "CREATE TABLE t (a text DEFAULT baton_snapshot_at(now()))"):
            with pytest.raises(errors.FeatureNotSupported, match="cluster version 6"):
                session.execute(refused)
    raise_version(cluster, baton)
    cluster.psql(f"{grant}; CREATE VIEW v AS SELECT baton_snapshot_at(now())")
    cluster.wait_for_replicas()
    token = keep(cluster, "a", node=(cluster.primary() + 1) % 3)
    with cluster.connect() as session:
        assert value_of(session, "SELECT token FROM baton_snapshots") == token


def test_a_table_that_was_dropped_since_is_checked_as_its_owner(standalone):
    standalone.psql("""
        CREATE ROLE clerk;
        CREATE FUNCTION who(int) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT current_user::text';
        CREATE TABLE t AS SELECT 1 AS n; ALTER TABLE t OWNER TO clerk;
        CREATE INDEX ON t (who(n))""")
    keep(standalone, "a")
    standalone.psql("DROP TABLE t")
    assert rows_in(standalone, "a", query="SELECT baton_check('t')") == [([],)]
