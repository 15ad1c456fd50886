"""Rights that PostgreSQL asks for, and Baton does not."""

import psycopg
from expected import bug, known_issue

GUARDED = """CREATE ROLE app; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
    GRANT ALL ON t TO app; ALTER TABLE t ENABLE ROW LEVEL SECURITY;"""


def is_refused(session, sql):
    try:
        session.execute(sql)
    except psycopg.errors.InsufficientPrivilege:
        return True
    return False


@known_issue("If a policy calls pg_has_role, a SCROLL cursor goes on showing the rows of a role "
             "that has been revoked")
def test_a_revocation_binds_an_inquiry(standalone):
    with standalone.connect() as admin, standalone.connect() as session:
        admin.execute(f"""{GUARDED} CREATE ROLE staff; GRANT staff TO app;
            INSERT INTO t VALUES (2); ALTER TABLE t ADD who name DEFAULT 'staff';
            CREATE POLICY p ON t USING (pg_has_role(who, 'USAGE'))""")
        session.execute("BEGIN; SET ROLE app")
        session.execute("DECLARE c SCROLL CURSOR FOR TABLE t")
        admin.execute("REVOKE staff FROM app")
        session.execute("SELECT FROM pg_am")  # PostgreSQL catches up when it takes a new lock.
        try:
            rows = session.execute("FETCH ALL c").fetchall()
        except (psycopg.errors.InsufficientPrivilege, psycopg.errors.SerializationFailure):
            rows = []
        with bug():
            assert rows == []


@known_issue("A write needs no EXECUTE on a policy's function until a row reaches the call")
def test_a_write_needs_its_policys_function(standalone):
    with standalone.connect() as session:
        session.execute(f"""{GUARDED}
            CREATE FUNCTION f(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN true; END';
            REVOKE EXECUTE ON FUNCTION f FROM PUBLIC;
            CREATE POLICY p ON t USING (id > 0 OR f(id)); SET ROLE app""")
        with bug():
            assert is_refused(session, "INSERT INTO t VALUES (2)")


@known_issue("A cascade changes a table whose owner has no USAGE on its schema")
def test_a_cascade_needs_the_childs_schema(standalone):
    with standalone.connect() as session:
        session.execute(f"""{GUARDED} CREATE SCHEMA back;
            CREATE TABLE back.child (id int REFERENCES t ON DELETE CASCADE);
            INSERT INTO back.child VALUES (1); ALTER TABLE back.child OWNER TO app""")
        with bug():
            assert is_refused(session, "DELETE FROM t")


@known_issue("A function's owner can grant it without USAGE on its schema")
def test_a_grant_needs_the_functions_schema(standalone):
    with standalone.connect() as session:
        session.execute("""CREATE ROLE app; CREATE ROLE other; CREATE SCHEMA back;
            CREATE FUNCTION back.f() RETURNS int LANGUAGE sql AS 'SELECT 1';
            ALTER FUNCTION back.f OWNER TO app; SET ROLE app""")
        with bug():
            assert is_refused(session, "GRANT EXECUTE ON FUNCTION back.f TO other")


@known_issue("A cascade changes a table whose owner has no privilege for the change")
def test_a_cascade_needs_the_owners_privilege(standalone):
    with standalone.connect() as session:
        session.execute(f"""{GUARDED} CREATE TABLE child (id int REFERENCES t ON DELETE CASCADE);
            INSERT INTO child VALUES (1); ALTER TABLE child OWNER TO app;
            REVOKE DELETE ON child FROM app""")
        with bug():
            assert is_refused(session, "DELETE FROM t")


@known_issue("A SCROLL cursor's first fetch shows what a function read before a revocation")
def test_a_revocation_binds_a_cursors_function(standalone):
    with standalone.connect() as admin, standalone.connect() as session:
        admin.execute(f"""{GUARDED} CREATE POLICY p ON t USING (true);
            CREATE FUNCTION f() RETURNS SETOF t STABLE LANGUAGE plpgsql AS
              'BEGIN RETURN QUERY TABLE t; END'""")
        session.execute("BEGIN; SET ROLE app; DECLARE c SCROLL CURSOR FOR SELECT * FROM f()")
        admin.execute("REVOKE ALL ON t FROM app")
        with bug():
            assert is_refused(session, "FETCH ALL c")
