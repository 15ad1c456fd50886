"""The lead goes back to a voter that has yet to be upgraded."""

import contextlib

import psycopg
from expected import bug, known_issue
from harness import wait_until
from test_corrected_keys_in_a_roll import LOGINS, lead, start_mixed


@known_issue("A node of 0.4.0 that leads again refuses inserts until it is restarted, if an "
             "upgraded primary has mended a unique index on a corrected pattern or comparison")
def test_the_old_primary_takes_inserts_again(start_cluster, build):
    cluster = start_mixed(start_cluster, build, LOGINS)
    lead(cluster, 1)

    def takes_an_insert():
        with contextlib.suppress(psycopg.errors.ObjectNotInPrerequisiteState):
            return cluster.rows("INSERT INTO logins VALUES ('ann') RETURNING name", 1)

    wait_until(takes_an_insert, "node1 has mended the index")
    lead(cluster, 0)
    with bug(psycopg.errors.ObjectNotInPrerequisiteState):
        cluster.rows("INSERT INTO logins VALUES ('bo') RETURNING name", 0)
