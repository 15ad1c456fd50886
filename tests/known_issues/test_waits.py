"""A wait can be ended, and holds up nobody that it need not."""

from expected import bug, known_issue
from psycopg.errors import LockNotAvailable
from waiting import send, until_waiting


@known_issue("A schema change that follows a write or change to an existing table in its "
             "transaction, and waits for a second table, stops the writers of the first")
def test_a_later_foreign_key_that_waits_lets_writers_pass(standalone):
    standalone.psql("CREATE TABLE account (id int PRIMARY KEY); CREATE TABLE note (account int)")
    with (standalone.connect() as changer, standalone.connect() as slow,
          standalone.connect() as writer):
        slow.execute("BEGIN; INSERT INTO account VALUES (1)")
        send(changer, """UPDATE note SET account = NULL;
                         ALTER TABLE note ADD FOREIGN KEY (account) REFERENCES account""")
        until_waiting(writer)
        writer.execute("SET lock_timeout = '1s'")
        with bug(LockNotAvailable):
            writer.execute("INSERT INTO note VALUES (NULL)")


@known_issue("A schema change that has called a user's function keeps its locks while it waits for "
             "a second table")
def test_a_change_that_waits_after_a_call_lets_writers_pass(standalone):
    """PostgreSQL stops them too, but Baton's other changes give way."""
    standalone.psql("""CREATE TABLE job (n int); CREATE TABLE audit (n int);
        CREATE FUNCTION noted() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO audit VALUES (1); RETURN NULL; END';
        CREATE TRIGGER noted BEFORE TRUNCATE ON job EXECUTE FUNCTION noted()""")
    with (standalone.connect() as changer, standalone.connect() as slow,
          standalone.connect() as writer):
        slow.execute("BEGIN; LOCK audit IN SHARE MODE")
        send(changer, "TRUNCATE job")
        until_waiting(writer)
        writer.execute("SET lock_timeout = '1s'")
        with bug(LockNotAvailable):
            writer.execute("INSERT INTO job VALUES (1)")
