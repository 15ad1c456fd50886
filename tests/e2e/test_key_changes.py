"""What adding or assigning a key does to foreign keys and to other transactions."""

import pytest
from psycopg import errors


@pytest.mark.parametrize("child", ["child", "parent"])
def test_an_index_that_is_referred_to_cannot_become_deferrable(standalone, child):
    standalone.psql(f"""CREATE TABLE parent (code int, up int); CREATE TABLE child (up int);
                        CREATE UNIQUE INDEX used ON parent (code);
                        ALTER TABLE {child} ADD FOREIGN KEY (up) REFERENCES parent (code);
                        CREATE UNIQUE INDEX spare ON parent (code)""")
    with standalone.connect() as session:
        for kind in ("UNIQUE", "PRIMARY KEY"):
            with pytest.raises(errors.ObjectNotInPrerequisiteState):
                session.execute(f"ALTER TABLE parent ADD {kind} USING INDEX used DEFERRABLE")
        session.execute("ALTER TABLE parent ADD UNIQUE USING INDEX spare DEFERRABLE")
        session.execute("ALTER TABLE parent ADD UNIQUE USING INDEX used")


def test_an_upsert_locks_a_key_that_it_might_assign(standalone):
    standalone.psql("""CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, note int, half int,
                                       whole int GENERATED ALWAYS AS (2 * half) STORED UNIQUE);
                       INSERT INTO t VALUES (1)""")
    with standalone.connect() as writer, standalone.connect() as other:
        for column, free in [("note", [(1,)]), ("id", []), ("code", []), ("half", [])]:
            writer.execute(f"""BEGIN; INSERT INTO t VALUES (1)
                               ON CONFLICT (id) DO UPDATE SET {column} = 2 WHERE false""")
            assert other.execute("SELECT id FROM t FOR KEY SHARE SKIP LOCKED").fetchall() == free
            writer.execute("ROLLBACK")


@pytest.mark.parametrize("change, refusal", [
    ("ADD UNIQUE (code)", errors.UniqueViolation),
    ("ADD PRIMARY KEY (note)", errors.NotNullViolation),
    ("ALTER big TYPE smallint", errors.NumericValueOutOfRange)])
def test_a_row_deleted_since_the_snapshot_fails_a_build_only_until_a_retry(standalone, change,
                                                                           refusal):
    standalone.psql("""CREATE TABLE t (code int, note int, big int);
                       INSERT INTO t VALUES (1, 1, 1), (1, NULL, 100000)""")
    with standalone.connect() as session:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; SAVEPOINT start")
        with pytest.raises(refusal):
            session.execute(f"ALTER TABLE t {change}")
        session.execute("ROLLBACK TO start")
        standalone.psql("DELETE FROM t WHERE note IS NULL")
        with pytest.raises(errors.SerializationFailure):
            session.execute(f"ALTER TABLE t {change}")
        session.execute("ROLLBACK")
        session.execute(f"ALTER TABLE t {change}")
