"""Every node is upgraded, and the cluster's version is still 4."""

from expected import bug, known_issue
from harness import wait_until
from test_corrected_keys_in_a_roll import PLAIN
from test_definitions_across_releases import change_program

VALID = "SELECT indisvalid FROM pg_index WHERE indrelid = 'logins'::regclass"


def upgraded(start_cluster, build, rows):
    cluster = start_cluster(program="baton-previous")
    cluster.psql(f"{PLAIN} INSERT INTO logins {rows}")
    change_program(cluster, build / "baton")
    return cluster, (cluster.primary() + 1) % 3


@known_issue("At cluster version 4, a replica shows an index as valid though the primary does not")
def test_a_replica_knows_of_misfits(start_cluster, build):
    cluster, replica = upgraded(start_cluster, build, "VALUES ('Nguyễn'), ('Nguyen')")
    wait_until(lambda: cluster.rows(VALID) == [(False,)], "the primary has found the duplicate")
    cluster.wait_for_replicas()
    with bug():
        assert cluster.rows(VALID, replica) == [(False,)]
