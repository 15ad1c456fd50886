"""Only an upgraded primary uses an index that it has mended, but all know whether rows fit it."""

from harness import wait_until
from test_corrected_keys_in_a_roll import lead, start_mixed

VALID = "SELECT indisvalid FROM pg_index WHERE indrelid = 'logins'::regclass ORDER BY indexrelid"


def test_a_replica_knows_of_misfits(start_cluster, build):
    cluster = start_mixed(start_cluster, build, r"""CREATE TABLE logins (name text UNIQUE);
        INSERT INTO logins VALUES ('s'), ('a');
        CREATE UNIQUE INDEX ON logins ((name ~* '\x17f'))""")
    lead(cluster, 1)
    wait_until(lambda: cluster.rows(VALID) == [(True,), (False,)], "it has found the duplicate")
    cluster.wait_for_replicas()
    assert cluster.rows(VALID, 2) == [(True,), (False,)]
    assert cluster.rows("SELECT count(*) FROM logins", 0) == [(2,)]

    cluster.psql("DELETE FROM logins WHERE name = 'a'")
    lead(cluster, 2)
    wait_until(lambda: cluster.rows(VALID) == [(True,), (True,)], "the next one finds none")
    cluster.wait_until_all_serve()
    cluster.wait_for_replicas()
    assert cluster.rows(VALID, 1) == [(True,), (True,)]
