"""Schema changes and deferred keys beside functions, triggers and other sessions."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest


def test_two_loaders_attach_their_partitions(standalone):
    standalone.psql("CREATE TABLE p (a int) PARTITION BY LIST (a)")
    with standalone.connect() as a, standalone.connect() as b, ThreadPoolExecutor() as pool:
        for n, each in enumerate((a, b)):
            each.execute(f"BEGIN; CREATE TABLE p{n} (LIKE p)")
        ends = [pool.submit(each.execute,
                            f"ALTER TABLE p ATTACH PARTITION p{n} FOR VALUES IN ({n}); COMMIT")
                for n, each in enumerate((a, b))]
        errors = [end.exception() for end in ends]
    assert errors == [None, None]


def test_a_trigger_empties_another_partition(standalone):
    standalone.psql("""
        CREATE TABLE p (a int) PARTITION BY LIST (a);
        CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1);
        CREATE TABLE p2 PARTITION OF p FOR VALUES IN (2);
        INSERT INTO p VALUES (1);
        CREATE FUNCTION rotate() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN TRUNCATE p1; RETURN NULL; END';
        CREATE TRIGGER rotate AFTER INSERT ON p EXECUTE FUNCTION rotate()""")
    standalone.rows("INSERT INTO p VALUES (2) RETURNING a")
    assert standalone.rows("SELECT a FROM p") == [(2,)]


@pytest.mark.parametrize("volatility", ["STABLE", "VOLATILE"])
@pytest.mark.parametrize("table", [
    "TABLE t (k int PRIMARY KEY, v int)", "TEMPORARY TABLE t (k int PRIMARY KEY, v int)",
    "TABLE t (k int, v int) PARTITION BY LIST (k); CREATE TABLE t1 PARTITION OF t DEFAULT"])
def test_a_conversion_cannot_read_its_own_table(standalone, table, volatility):
    with standalone.connect() as session:
        session.execute(f"""
            CREATE {table};
            INSERT INTO t VALUES (1, 100);
            CREATE FUNCTION v_of(int) RETURNS text {volatility} LANGUAGE sql AS
                'SELECT v::text FROM t WHERE k = $1'""")
        with pytest.raises(psycopg.errors.ObjectInUse):
            session.execute("ALTER TABLE t ALTER v TYPE float8 USING v_of(k)::float8")
        assert session.execute("SELECT v_of(1)").fetchall() == [("100",)]


@pytest.mark.parametrize("work, keeps_a_child", [
    ("NULL", True), ("UPDATE child SET id = 2", True), ("DELETE FROM child", False),
    ("BEGIN DELETE FROM child; RAISE 'no'; EXCEPTION WHEN OTHERS THEN NULL; END", True)])
def test_a_deferred_key_sees_what_earlier_triggers_did(standalone, work, keeps_a_child):
    standalone.psql(f"""
        CREATE TABLE parent (id int PRIMARY KEY);
        INSERT INTO parent SELECT generate_series(1, 9);
        CREATE TABLE child (id int PRIMARY KEY, p int REFERENCES parent INITIALLY DEFERRED);
        INSERT INTO child VALUES (1, 7);
        CREATE FUNCTION late() RETURNS trigger LANGUAGE plpgsql AS
            $$BEGIN IF old.id = 3 THEN {work}; END IF; RETURN NULL; END$$;
        CREATE CONSTRAINT TRIGGER late AFTER DELETE ON parent INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION late()""")
    with standalone.connect() as session, suppress(psycopg.errors.ForeignKeyViolation):
        session.execute("DELETE FROM parent")
    assert standalone.rows("SELECT count(*) FROM parent") == [(9 if keeps_a_child else 0,)]
