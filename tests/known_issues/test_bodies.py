"""What functions and procedures see, and how their commits are answered."""

import os
import socket
import struct

import psycopg
import pytest
from expected import bug, known_issue

PARTS = """CREATE TABLE p (k int) PARTITION BY LIST (k);
           CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1);
           CREATE TABLE p9 PARTITION OF p FOR VALUES IN (9);
           INSERT INTO p VALUES (1), (9);"""


@known_issue("A loop over a slot's changes that exits early consumes the rows that it read ahead")
def test_a_loop_consumes_only_the_changes_that_it_reached(standalone):
    changes = """FROM pg_logical_slot_get_binary_changes('feed', NULL, NULL, 'proto_version', '1',
        'publication_names', 'ledger') WHERE get_byte(data, 0) = ascii('C')"""
    with standalone.connect() as session:
        session.execute("CREATE TABLE t (id int); CREATE PUBLICATION ledger FOR TABLE t")
        session.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        for n in range(3):
            session.execute(f"INSERT INTO t VALUES ({n})")
        with session.transaction():
            session.execute(f"""DO $$DECLARE r record;
                BEGIN FOR r IN SELECT * {changes} LOOP EXIT; END LOOP; ASSERT found; END$$""")
    with bug():
        assert standalone.rows(f"SELECT count(*) >= 2 {changes}") == [(True,)]


@known_issue("A procedure's FOR loop computes rows ahead, by the settings of an earlier round")
def test_a_loops_query_sees_the_last_rounds_setting(standalone):
    standalone.psql("""
        CREATE TABLE t (id int PRIMARY KEY);
        INSERT INTO t SELECT generate_series(1, 2000);
        CREATE TABLE seen (id int, s text)""")
    with standalone.connect() as session:
        session.execute("SET app.t = '0'")
        session.execute("""DO $$DECLARE r record; BEGIN
            FOR r IN SELECT id, current_setting('app.t') AS s FROM t WHERE id < 4 LOOP
                PERFORM set_config('app.t', r.id::text, false);
                INSERT INTO seen VALUES (r.id, r.s);
            END LOOP; END$$""")
    with bug():
        assert standalone.rows("SELECT s FROM seen ORDER BY id") == [("0",), ("1",), ("2",)]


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


@known_issue("A procedure's saved commit can be followed by FATAL before ReadyForQuery")
def test_no_error_ends_the_answer_to_a_saved_commit(standalone):
    standalone.psql("""CREATE TABLE paid (id int);
        CREATE PROCEDURE pay() LANGUAGE plpgsql AS
            'BEGIN INSERT INTO paid VALUES (1); COMMIT; END'""")
    with standalone.connect() as payer, socket.socket(fileno=os.dup(payer.fileno())) as wire:
        wire.settimeout(60)
        for kind, body in [(b"P", b"\0CALL pay()\0\0\0"), (b"B", bytes(8)), (b"E", bytes(5)),
                           (b"H", b"")]:
            wire.sendall(kind + struct.pack("!i", len(body) + 4) + body)
        kinds = b""
        with wire.makefile("rb") as replies:
            while head := replies.read(5):
                replies.read(struct.unpack("!i", head[1:])[0] - 4)
                kinds += head[:1]
                if head[:1] == b"C":
                    standalone.rows(f"SELECT pg_terminate_backend({payer.info.backend_pid})")
    assert standalone.rows("SELECT id FROM paid") == [(1,)]
    with bug():
        assert b"E" not in kinds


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
