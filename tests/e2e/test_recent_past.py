"""The setting `history`, and baton_snapshot_at."""

import re
import shutil

import pytest
from handoffs.space import CHURNED_ROWS, MB, Space
from harness import wait_until
from psycopg import errors
from test_backup import restart_with_clock, vault  # noqa: F401
from test_kept_snapshots import await_cleanup, rows_in
from test_recover import lose_two_disks


def restart_with_history(cluster, length):
    cluster.stop()
    for settings in cluster.folder.glob("node*.toml"):
        others = re.sub(r"(?m)^history\b.*\n", "", settings.read_text())
        settings.write_text(f'history = "{length}"\n{others}')
    cluster.start()


def after(cluster, statements):
    cluster.psql(statements)
    return cluster.rows("SELECT clock_timestamp()::text")[0][0]


def token_at(cluster, moment, node=None):
    return cluster.rows(f"SELECT baton_snapshot_at('{moment}')", node)[0][0]


def rows_at(cluster, moment, node=None, **options):
    return rows_in(cluster, token_at(cluster, moment, node), node, **options)


def refusal_at(cluster, moment):
    with pytest.raises(errors.DatabaseError) as refused:
        token_at(cluster, moment)
    return f"{refused.value.sqlstate} {refused.value}"


@pytest.mark.sanitize
def test_moments_keep_their_rows_and_schema_through_a_failover_and_restarts(cluster):
    assert re.match(r"(?s)55000.*is off", refusal_at(cluster, "now"))
    restart_with_history(cluster, "1h")
    moments = {after(cluster, "CREATE TABLE t AS SELECT 1 AS n"): [(1,)],
               after(cluster, "UPDATE t SET n = 2; ALTER TABLE t ADD note text"): [(2, None)]}
    for nodes in ([cluster.primary()], range(3)):
        moments[after(cluster, f"DROP TABLE t; CREATE TABLE t AS SELECT '{nodes}'")] = [
            (str(nodes),)]
        cluster.kill(*nodes)
        for node in nodes:
            cluster.start_node(node)
        cluster.wait_until_all_serve()
        for node in range(3):
            assert {moment: rows_at(cluster, moment, node) for moment in moments} == moments
    assert refusal_at(cluster, "infinity").startswith("22023")
    for moment in ("-infinity", "1970-01-01 UTC", "yesterday"):
        assert refusal_at(cluster, moment).startswith("55000")
    with cluster.connect() as session:
        session.execute("CREATE ROLE auditor; SET ROLE auditor")
        with pytest.raises(errors.InsufficientPrivilege, match="pg_read_history"):
            session.execute("SELECT baton_snapshot_at(now())")
        session.execute("RESET ROLE; GRANT pg_read_history TO auditor; SET ROLE auditor")
        session.execute("SELECT baton_snapshot_at(now())")


def test_what_grows_too_old_is_refused_and_gives_its_disk_back_unless_it_is_kept(standalone):
    restart_with_history(standalone, "1h")
    space = Space(standalone)
    old, expected = after(standalone, "SELECT"), standalone.rows(CHURNED_ROWS)
    space.churn(8, deletes=False)
    rows_at(standalone, old, query="SELECT baton_keep_snapshot('then', '1 day')")
    assert space.usage()[0].retained > 8 * MB
    restart_with_clock(standalone, 7200, seconds_waited=7200)
    await_cleanup(standalone)
    assert refusal_at(standalone, old).startswith("55000")
    assert rows_in(standalone, "then", query=CHURNED_ROWS) == expected
    standalone.psql("SELECT baton_drop_snapshot('then')")
    space.settle()
    recent, = standalone.rows("SELECT (now() - interval '59 min')::text")[0]
    assert rows_at(standalone, recent, query=CHURNED_ROWS) == standalone.rows(CHURNED_ROWS)


@pytest.mark.parametrize("hours", [8, -8])
def test_a_clock_that_stepped_ages_nothing_and_a_time_that_it_showed_twice_is_refused(
        standalone, hours):
    restart_with_history(standalone, "1h")
    first = after(standalone, "CREATE TABLE t AS SELECT 1 AS n")
    standalone.psql("UPDATE t SET n = 2")
    restart_with_clock(standalone, 60, seconds_waited=60)
    standalone.psql("UPDATE t SET n = 3")
    restart_with_clock(standalone, hours * 3600 + 120, seconds_waited=120)
    standalone.psql("UPDATE t SET n = 4")
    wrong = after(standalone, "UPDATE t SET n = 5")
    assert rows_at(standalone, wrong) == [(5,)]
    restart_with_clock(standalone, 180, seconds_waited=180)
    twice = after(standalone, "UPDATE t SET n = 6")
    standalone.psql("UPDATE t SET n = 7")
    assert [rows_at(standalone, moment) for moment in (first, twice)] == [[(1,)], [(6,)]]
    restart_with_clock(standalone, 170, seconds_waited=200)
    standalone.psql("UPDATE t SET n = 8")
    restart_with_clock(standalone, 230, seconds_waited=260)
    assert "went back" in refusal_at(standalone, twice)
    assert rows_at(standalone, first) == [(1,)]


def test_a_restored_cluster_has_it(standalone, vault, start_cluster):  # noqa: F811
    restart_with_history(standalone, "1h")
    moment = after(standalone, "CREATE TABLE t AS SELECT 1 AS n")
    standalone.psql("DROP TABLE t")
    vault.run("take", "--dir", standalone.folder)
    restored = start_cluster(replicas=0)
    restored.stop()
    shutil.rmtree(restored.folder / "node0")
    vault.run("restore", "--data-dir", restored.folder / "node0", "--memory=64MB")
    restart_with_history(restored, "1h")
    assert rows_at(restored, moment) == [(1,)]


@pytest.mark.parametrize("at_first", ["1h", "off"])
def test_a_moment_whose_commits_were_given_up_is_refused(cluster, baton, at_first):
    restart_with_history(cluster, at_first)
    kept = after(cluster, "CREATE TABLE t AS SELECT 1 AS n")
    cluster.psql("UPDATE t SET n = 2")
    wait_until(lambda: cluster.primary() == 0 or cluster.switch_over(0), "node 0 leads")
    cluster.wait_until_all_serve()
    cluster.wait_for_replicas()
    cluster.psql("CHECKPOINT", 2)
    cluster.kill(2)
    lost = after(cluster, "UPDATE t SET n = 3")
    lose_two_disks(cluster)
    assert baton("recover", "--dir", cluster.folder, "--trust", "node2").returncode == 0
    cluster.wait_until_all_serve()
    restart_with_history(cluster, "1h")
    assert "given up" in refusal_at(cluster, lost)
    assert rows_at(cluster, after(cluster, "SELECT")) == [(2,)]
    assert at_first == "off" or rows_at(cluster, kept) == [(1,)]
