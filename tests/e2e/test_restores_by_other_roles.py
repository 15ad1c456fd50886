"""Restores by a role that is no superuser."""

import pytest
from psycopg import errors
from test_dump_misfits import refusal


@pytest.fixture
def restore_as_operator(standalone, start_cluster, baton, tmp_path):
    def run(statements):
        standalone.psql(statements)
        standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
        target = start_cluster(replicas=0)
        target.psql("""CREATE USER op PASSWORD 'x' CREATEROLE; GRANT CREATE ON DATABASE baton TO op;
                       ALTER SCHEMA public OWNER TO op""")
        done = baton("restore", "-f", tmp_path / "dump",
                     env=target.environment() | {"PGUSER": "op", "PGPASSWORD": "x"})
        assert done.returncode == 0, done.stderr
        return target, done.stderr
    return run


def test_the_owner_of_public_restores_its_grants(restore_as_operator):
    target, _ = restore_as_operator("""CREATE TABLE t AS SELECT 1 AS n; CREATE ROLE readers;
        CREATE ROLE others; GRANT SELECT ON t TO PUBLIC;
        REVOKE ALL ON SCHEMA public FROM PUBLIC; GRANT USAGE ON SCHEMA public TO readers""")
    for role in "readers", "op":
        assert target.psql(f"SET ROLE {role}; TABLE t").strip() == "1"
    assert refusal(target, "SET ROLE others; TABLE public.t") is errors.InsufficientPrivilege


def test_a_trigger_may_be_older_than_a_generated_column(restore_as_operator):
    target, _ = restore_as_operator("""CREATE TABLE t AS SELECT 1 AS n;
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n = 5; RETURN NEW; END';
        CREATE TRIGGER f BEFORE UPDATE ON t FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*)
          EXECUTE FUNCTION f();
        ALTER TABLE t ADD twice int GENERATED ALWAYS AS (n * 2) STORED""")
    assert target.rows("UPDATE t SET n = 2 RETURNING *") == [(5, 10)]


def test_a_row_stays_in_a_partition_that_it_no_longer_fits(restore_as_operator):
    target, said = restore_as_operator("""CREATE TABLE shop AS SELECT 1 AS id, 1 AS region;
        CREATE FUNCTION region_of(int) RETURNS int IMMUTABLE LANGUAGE sql
          AS 'SELECT region FROM public.shop WHERE id = $1';
        CREATE TABLE sale (shop int) PARTITION BY LIST (region_of(shop));
        CREATE TABLE sale_1 PARTITION OF sale FOR VALUES IN (1);
        INSERT INTO sale VALUES (1); UPDATE shop SET region = 2""")
    assert "do not fit" in said and target.rows("TABLE sale") == [(1,)]


def test_no_policy_thins_out_what_a_superuser_computed(restore_as_operator):
    target, said = restore_as_operator("""CREATE TABLE bill AS SELECT generate_series(1, 3) AS n;
        ALTER TABLE bill ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY first ON bill USING (n = 1); CREATE ROLE op; GRANT SELECT ON bill TO op;
        CREATE MATERIALIZED VIEW total AS SELECT sum(n) FROM bill;
        CREATE MATERIALIZED VIEW share AS SELECT sum(n) FROM bill;
        ALTER TABLE share OWNER TO op; REFRESH MATERIALIZED VIEW share;
        CREATE FUNCTION is_billed(int) RETURNS bool IMMUTABLE LANGUAGE sql
          AS 'SELECT $1 IN (TABLE public.bill)';
        CREATE TABLE item AS SELECT generate_series(1, 3000) AS n;
        CREATE INDEX billed ON item (n) WHERE is_billed(n)""")
    assert "total" in said and refusal(target, "TABLE total") is errors.ObjectNotInPrerequisiteState
    assert target.rows("TABLE share") == [(1,)]
    assert target.rows("SELECT count(*) FROM item WHERE is_billed(n)") == [(3,)]


def test_it_says_that_it_could_not_skip_transaction_ids(restore_as_operator):
    _, said = restore_as_operator("SELECT baton_skip_transaction_ids('9000');"
                                  "CREATE TABLE outbox AS SELECT txid_current()")
    assert "baton_skip_transaction_ids" in said
