"""A subscriber's cluster stores no fingerprint until its version has been raised."""

from test_changed_sources import LOSSES, copy_as_told, follow_root, stop_of
from test_rolling_upgrade import install, raise_version


def test_a_stop_outlasts_restarts_and_a_raised_version(start_cluster, standalone, build, baton):
    def restart_each_node():
        for node in range(3):
            install(cluster, node, build / "baton")
        cluster.wait_until_all_serve()

    cluster = start_cluster(program="baton-0.5.0")
    restart_each_node()
    follow_root(cluster, standalone)
    standalone.psql(LOSSES["put back"][0])
    assert stop_of(cluster, standalone)
    restart_each_node()
    copy_as_told(cluster, standalone, stop_of(cluster, standalone))

    standalone.psql(LOSSES["attached with rows"][0])
    assert stop_of(cluster, standalone)
    raise_version(cluster, baton)
    copy_as_told(cluster, standalone, stop_of(cluster, standalone))
