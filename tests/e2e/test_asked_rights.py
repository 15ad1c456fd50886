"""The rights that cascades, policies, views and cursors ask for."""

import psycopg

GUARDED = """CREATE ROLE app; CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1);
    GRANT ALL ON t TO app; ALTER TABLE t ENABLE ROW LEVEL SECURITY;"""


def is_refused(session, sql):
    try:
        session.execute(sql)
    except psycopg.errors.InsufficientPrivilege:
        return True
    return False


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
        assert rows == []


def test_a_write_needs_its_policys_function(standalone):
    with standalone.connect() as session:
        session.execute(f"""{GUARDED}
            CREATE FUNCTION f(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN true; END';
            REVOKE EXECUTE ON FUNCTION f FROM PUBLIC;
            CREATE POLICY p ON t USING (id > 0 OR f(id)); SET ROLE app""")
        assert is_refused(session, "INSERT INTO t VALUES (2)")


def test_a_cascade_needs_the_childs_schema(standalone):
    with standalone.connect() as session:
        session.execute(f"""{GUARDED} CREATE SCHEMA back;
            CREATE TABLE back.child (id int REFERENCES t ON DELETE CASCADE);
            INSERT INTO back.child VALUES (1); ALTER TABLE back.child OWNER TO app""")
        assert is_refused(session, "DELETE FROM t")


def test_a_grant_needs_the_functions_schema(standalone):
    with standalone.connect() as session:
        session.execute("""CREATE ROLE app; CREATE ROLE other; CREATE SCHEMA back;
            CREATE FUNCTION back.f() RETURNS int LANGUAGE sql AS 'SELECT 1';
            ALTER FUNCTION back.f OWNER TO app; SET ROLE app""")
        assert is_refused(session, "GRANT EXECUTE ON FUNCTION back.f TO other")


def test_a_cascade_needs_the_owners_privilege(standalone):
    with standalone.connect() as session:
        session.execute(f"""{GUARDED} CREATE TABLE child (id int REFERENCES t ON DELETE CASCADE);
            INSERT INTO child VALUES (1); ALTER TABLE child OWNER TO app;
            REVOKE DELETE ON child FROM app""")
        assert is_refused(session, "DELETE FROM t")


def test_a_revocation_binds_a_cursors_function(standalone):
    with standalone.connect() as admin, standalone.connect() as session:
        admin.execute(f"""{GUARDED} CREATE POLICY p ON t USING (true);
            CREATE FUNCTION f() RETURNS SETOF t STABLE LANGUAGE plpgsql AS
              'BEGIN RETURN QUERY TABLE t; END'""")
        session.execute("BEGIN; SET ROLE app; DECLARE c SCROLL CURSOR FOR SELECT * FROM f()")
        admin.execute("REVOKE ALL ON t FROM app")
        assert is_refused(session, "FETCH ALL c")


def test_a_cascade_lends_no_rights_of_a_partitions_owner(standalone):
    standalone.psql("""CREATE ROLE shop; CREATE ROLE other; GRANT CREATE ON SCHEMA public TO shop;
        CREATE TABLE seen (who text); GRANT INSERT ON seen TO PUBLIC; SET ROLE shop;
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN INSERT INTO public.seen VALUES (current_user); RETURN OLD; END';
        CREATE TABLE account (id int PRIMARY KEY);
        CREATE TABLE entry (id int REFERENCES account ON DELETE CASCADE) PARTITION BY LIST (id);
        CREATE TABLE part PARTITION OF entry DEFAULT;
        CREATE TRIGGER note BEFORE DELETE ON entry FOR EACH ROW EXECUTE FUNCTION note();
        INSERT INTO account VALUES (1); INSERT INTO entry VALUES (1);
        RESET ROLE; ALTER TABLE part OWNER TO other; SET ROLE shop; DELETE FROM account""")
    assert standalone.rows("TABLE seen") == [("shop",)]


def test_an_unread_column_needs_no_right(standalone):
    standalone.psql("""CREATE ROLE app; CREATE TABLE t AS SELECT 1 AS id;
        CREATE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
        CREATE INDEX ON t (f(id)); CREATE VIEW v AS SELECT id, f(id) FROM t;
        REVOKE EXECUTE ON FUNCTION f FROM PUBLIC; GRANT SELECT ON v TO app""")
    with standalone.connect() as session:
        session.execute("SET ROLE app")
        session.execute("SELECT id FROM v")


def test_a_dump_carries_a_grant_whose_grantor_has_lost_the_schema(start_cluster, build, tmp_path):
    source, target = start_cluster(replicas=0), start_cluster(replicas=0)
    source.psql("""CREATE ROLE app; CREATE ROLE other; CREATE SCHEMA back;
        CREATE FUNCTION back.f() RETURNS int LANGUAGE sql AS 'SELECT 1';
        GRANT USAGE ON SCHEMA back TO app; GRANT ALL ON FUNCTION back.f TO app WITH GRANT OPTION;
        SET ROLE app; GRANT ALL ON FUNCTION back.f TO other;
        RESET ROLE; REVOKE ALL ON SCHEMA back FROM app""")
    source.run(build / "baton", "dump", "-f", tmp_path / "dump")
    target.run(build / "baton", "restore", "-f", tmp_path / "dump")
    assert ("other=X/app",) in target.rows(
        "SELECT unnest(proacl)::text FROM pg_proc WHERE proname = 'f'")
