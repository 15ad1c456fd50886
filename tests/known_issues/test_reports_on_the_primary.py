"""Reports that run on the primary."""

import psycopg
from expected import bug, known_issue


@known_issue("On the primary, a report gets 40001 for a temporary copy if a domain in it has a "
             "rule that is newer than its snapshot")
def test_a_newer_rule_does_not_cancel_a_temporary_copy(standalone):
    standalone.psql("CREATE DOMAIN cents AS int; CREATE TABLE payment AS SELECT 500::cents AS n")
    with standalone.connect() as report:
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        standalone.psql("ALTER DOMAIN cents ADD CHECK (VALUE >= 100)")
        with bug(psycopg.errors.SerializationFailure):
            report.execute("CREATE TEMP TABLE mine AS TABLE payment")
        assert report.execute("TABLE mine").fetchall() == [(500,)]
