"""Generated keys whose stored values are still an earlier release's."""

import contextlib

import psycopg
from expected import bug, known_issue
from test_version_4 import roll_with_a_stale_key


@known_issue("In a rolling upgrade, a unique generated column that 0.5.0 left stale takes "
             "duplicates until `raise-version`, as it does under 0.5.0")
def test_a_stale_key_takes_no_duplicate_before_the_raise(start_cluster, build):
    cluster = roll_with_a_stale_key(start_cluster, build)
    with contextlib.suppress(psycopg.DatabaseError):
        cluster.rows(r"SET lock_timeout = '50ms'; INSERT INTO slugs VALUES ('sam', '\x17f')")
    rows = cluster.rows("SELECT v FROM slugs")
    with bug():
        assert rows == [("sam",)]
