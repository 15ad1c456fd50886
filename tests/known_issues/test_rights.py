"""Code that runs with another role's rights."""

import psycopg
from expected import bug, known_issue


@known_issue("If a table and its partition have unrelated owners, a cascade runs the table's "
             "triggers as the partition's owner")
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
    with bug():
        assert standalone.rows("TABLE seen") == [("shop",)]


@known_issue("A view's unread column needs EXECUTE, if some table's index has its function")
def test_an_unread_column_needs_no_right(standalone):
    standalone.psql("""CREATE ROLE app; CREATE TABLE t AS SELECT 1 AS id;
        CREATE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
        CREATE INDEX ON t (f(id)); CREATE VIEW v AS SELECT id, f(id) FROM t;
        REVOKE EXECUTE ON FUNCTION f FROM PUBLIC; GRANT SELECT ON v TO app""")
    with standalone.connect() as session:
        session.execute("SET ROLE app")
        with bug(psycopg.errors.InsufficientPrivilege):
            session.execute("SELECT id FROM v")
