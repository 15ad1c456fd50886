"""No part of a cluster that has left it takes or withholds a subscription's changes."""

import publishers
from publishers import await_error, catch_up, conninfo_of
from test_recover import lose_two_disks
from test_slots_after_recover import settle
from test_subscriptions import IDS, follow

start_postgres = publishers.start_postgres


def test_a_folder_that_was_set_aside_leaves_the_slot_alone(start_cluster, start_postgres, baton,
                                                           tmp_path):
    cluster, source = start_cluster(replicas=3), start_postgres()
    follow(cluster, source)
    settle(cluster)
    cluster.kill(2)
    cluster.psql("INSERT INTO t VALUES (1)")
    cluster.wait_for_replicas()
    cluster.psql("CHECKPOINT", node=3)
    cluster.kill(3)
    lose_two_disks(cluster)
    assert baton("recover", "--dir", cluster.folder, "--trust", "node2").returncode == 0
    cluster.start_node(3)
    cluster.wait_until_all_serve()
    aside, = (cluster.folder / "node3").glob("given-up-*")
    (tmp_path / "cluster1").mkdir(mode=0o700)
    aside.rename(tmp_path / "cluster1/node0")
    opened = start_cluster(replicas=0)
    assert opened.rows("SELECT state, id FROM baton_subscriptions, t") == [("disabled", 1)]
    opened.psql("DROP SUBSCRIPTION s")
    assert source.rows("SELECT slot_name FROM pg_replication_slots") == [("s",)]


def test_a_node_that_reaches_no_primary_does_not_keep_a_subscriber(cluster, standalone):
    follow(standalone, cluster)
    standalone.psql(f"""ALTER SUBSCRIPTION s CONNECTION '{conninfo_of(cluster)}
                        host=127.0.0.1 port={cluster.port + 2} target_session_attrs=any'""")
    cluster.psql("INSERT INTO t VALUES (1)")
    catch_up(standalone, cluster)
    cluster.kill(0, 1)
    assert "primary" in await_error(standalone, "08000")[1]


def test_a_subscriber_passes_over_a_host_that_cannot_serve_it(standalone, start_postgres):
    source = start_postgres()
    follow(standalone, source)
    behind = start_postgres(standby_of=source)
    source.psql("INSERT INTO t VALUES (1)")
    catch_up(standalone, source)
    both = source.conninfo.replace("@", f"@127.0.0.1:{behind.port},")
    standalone.psql(f"ALTER SUBSCRIPTION s CONNECTION '{both}'")
    source.psql("INSERT INTO t VALUES (2)")
    catch_up(standalone, source)
    assert standalone.rows(IDS) == [([1, 2],)]
