"""Every node is upgraded, and the cluster's version is still 4."""

from expected import bug, known_issue
from harness import wait_until
from test_definitions_across_releases import change_program

VALID = "SELECT indisvalid FROM pg_index WHERE indrelid = 'logins'::regclass"


def upgraded(start_cluster, build, rows):
    cluster = start_cluster(program="baton-previous")
    cluster.psql(rf"""CREATE TABLE logins (name text); INSERT INTO logins {rows};
                      CREATE UNIQUE INDEX ON logins ((name ~* '\x17f'))""")
    change_program(cluster, build / "baton")
    return cluster, (cluster.primary() + 1) % 3


@known_issue("At cluster version 4, a replica shows an index as valid though the primary does not")
def test_a_replica_knows_of_misfits(start_cluster, build):
    cluster, replica = upgraded(start_cluster, build, "VALUES ('s'), ('a')")
    wait_until(lambda: cluster.rows(VALID) == [(False,)], "the primary has found the duplicate")
    cluster.wait_for_replicas()
    with bug():
        assert cluster.rows(VALID, replica) == [(False,)]
