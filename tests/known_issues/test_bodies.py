"""What functions and procedures see, and how their commits are answered."""

import psycopg
import pytest
from expected import bug, known_issue

PARTS = """CREATE TABLE p (k int) PARTITION BY LIST (k);
           CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1);
           CREATE TABLE p9 PARTITION OF p FOR VALUES IN (9);
           INSERT INTO p VALUES (1), (9);"""


@known_issue("A new column's default gets XX000 if its function reads the partitioned table")
def test_a_new_default_reads_its_partitioned_table(standalone):
    standalone.psql(PARTS + """CREATE FUNCTION first_k() RETURNS int LANGUAGE plpgsql AS
        'DECLARE r record; BEGIN SELECT * INTO r FROM p ORDER BY k LIMIT 1; RETURN r.k; END'""")
    with standalone.connect() as session, bug(psycopg.errors.InternalError_):
        try:
            session.execute("ALTER TABLE p ADD w int DEFAULT first_k()")
        except psycopg.errors.ObjectInUse:
            pass


@known_issue("A relpartbound that is kept in a variable gives the partition's later bound")
def test_a_kept_bound_stays_the_same(standalone):
    standalone.psql(PARTS + """CREATE FUNCTION widen() RETURNS text LANGUAGE plpgsql AS $$
        DECLARE r record;
        BEGIN
            SELECT oid, relpartbound INTO r FROM pg_class WHERE relname = 'p1';
            ALTER TABLE p DETACH PARTITION p1;
            ALTER TABLE p ATTACH PARTITION p1 FOR VALUES IN (1, 2);
            RETURN pg_get_expr(r.relpartbound, r.oid);
        END$$""")
    with bug():
        assert standalone.rows("SELECT widen()") == [("FOR VALUES IN (1)",)]


@known_issue("The size and privileges of a table that the same statement has made are NULL")
def test_a_statement_asks_about_the_table_that_it_made(standalone):
    standalone.psql("""CREATE FUNCTION make() RETURNS text LANGUAGE plpgsql AS
        $$BEGIN CREATE TABLE made (); RETURN 'made'; END$$""")
    with bug():
        assert standalone.rows("SELECT has_table_privilege(make(), 'select')") == [(True,)]


@known_issue("An older snapshot writes by a replaced function, if a trigger reaches that through a "
             "computed name")
@pytest.mark.parametrize("step", ["EXECUTE format('SELECT %I()', TG_ARGV[0]) INTO new.v"])
def test_a_writer_obeys_the_newest_function(standalone, step):
    standalone.psql(f"""
        CREATE TABLE t (v int);
        CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 100';
        CREATE VIEW fees AS SELECT fee() AS n;
        CREATE FUNCTION charge() RETURNS trigger LANGUAGE plpgsql AS
            $$BEGIN {step}; RETURN new; END$$;
        CREATE TRIGGER charge BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION charge('fee')""")
    with standalone.connect() as old:
        old.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        standalone.psql("CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 5'")
        try:
            old.execute("INSERT INTO t VALUES (0); COMMIT")
        except psycopg.errors.SerializationFailure:
            old.execute("ROLLBACK")
    with bug():
        assert standalone.rows("SELECT v FROM t WHERE v <> 5") == []
