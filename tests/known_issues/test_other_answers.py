"""Statements whose result or error is not PostgreSQL's."""

import psycopg
from expected import bug, known_issue


@known_issue("At cluster version 4, a policy with `SELECT *` from a function that has a composite "
             "column is refused, though 0.4.0 took it")
def test_a_policy_that_the_previous_release_took_is_taken(start_cluster, build):
    policy = "CREATE POLICY {} ON t USING (EXISTS (SELECT * FROM f()))"
    node = start_cluster(program="baton-previous")
    node.psql("""CREATE TYPE price AS (amount int, currency text); CREATE TABLE t ();
        CREATE FUNCTION f() RETURNS TABLE (p price, n int) LANGUAGE sql
          AS 'SELECT NULL::price, 2';""" + policy.format("earlier"))
    node.stop()
    node.program = build / "baton"
    node.start()
    with node.connect() as session, bug(psycopg.errors.FeatureNotSupported):
        session.execute(policy.format("later"))
