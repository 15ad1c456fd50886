"""A serializable transaction that a lock has taken past its snapshot shows one state, or 40001."""

import pytest
from psycopg.errors import CheckViolation, SerializationFailure
from waiting import outcome, send, until_waiting

BEGIN = "BEGIN ISOLATION LEVEL SERIALIZABLE"
LOCK_HEAD = "SELECT batch FROM head WHERE id = 1 FOR SHARE"
SCHEMA = """
CREATE TABLE head (id int PRIMARY KEY, batch int); INSERT INTO head VALUES (1, 1);
CREATE TABLE batches (id int PRIMARY KEY); INSERT INTO batches VALUES (1);
CREATE TABLE items (batch int REFERENCES batches);
CREATE TABLE sales (batch int) PARTITION BY LIST (batch);
CREATE TABLE first PARTITION OF sales FOR VALUES IN (1); INSERT INTO sales VALUES (1);
CREATE TABLE prices AS SELECT 1 AS batch; CREATE VIEW newest AS TABLE prices;
CREATE TABLE loaded AS SELECT 2 AS batch"""
NEW_BATCH = "INSERT INTO batches VALUES (2)"
UNRELATED = "CREATE TABLE unrelated ()"


@pytest.fixture
def sessions(standalone):
    standalone.psql(SCHEMA)
    with standalone.connect() as reader, standalone.connect() as other:
        yield reader, other


def overtake(standalone, reader, load, statement=LOCK_HEAD):
    """The reader's statement waits for a commit that runs `load` and moves the head."""
    with standalone.connect() as loader, standalone.connect() as watcher:
        loader.execute(f"BEGIN; {load}; UPDATE head SET batch = 2")
        send(reader, statement)
        until_waiting(watcher)
        loader.execute("COMMIT")
    return outcome(reader)


@pytest.mark.parametrize("load, read", [
    ("ALTER TABLE sales ATTACH PARTITION loaded FOR VALUES IN (2)", "TABLE sales"),
    ("ALTER TABLE prices RENAME TO old; ALTER TABLE loaded RENAME TO prices", "TABLE prices"),
    ("CREATE OR REPLACE VIEW newest AS TABLE loaded", "TABLE newest"),
    ("ALTER TABLE prices ADD note text", "SELECT note FROM prices"),
    ("CREATE TABLE second ()", "TABLE second"),
    ("CREATE TABLE second ()", "SELECT to_regclass('second' || '')"),
    (f"{UNRELATED}; {NEW_BATCH}", "INSERT INTO items VALUES (2)"),
    (f"{UNRELATED}; {NEW_BATCH}", "SELECT pg_export_snapshot()"),
    (f"{UNRELATED}; {NEW_BATCH}", "SELECT pg_current_snapshot()"),
    (f"{UNRELATED}; {NEW_BATCH}", "SELECT baton_keep_snapshot('kept', '1 hour')")])
@pytest.mark.parametrize("is_prepared", [False, True])
def test_it_sees_no_half_of_a_commit(standalone, sessions, load, read, is_prepared):
    reader, _ = sessions
    reader.execute(BEGIN)
    assert overtake(standalone, reader, load) is None
    with pytest.raises(SerializationFailure):
        reader.execute(read, prepare=is_prepared)


def test_it_goes_on_past_a_schema_change_that_it_does_not_meet(standalone, sessions):
    reader, other = sessions
    reader.execute(BEGIN)
    assert overtake(standalone, reader, UNRELATED) is None
    reader.execute("UPDATE prices SET batch = 5; COMMIT")
    assert other.execute("TABLE prices").fetchall() == [(5,)]


def test_no_notice_or_copied_row_leaves_before_the_check(standalone, sessions):
    reader, _ = sessions
    told = []
    reader.add_notice_handler(lambda notice: told.append(notice.message_primary))
    for read in "DO $$BEGIN RAISE NOTICE '%', (SELECT max(id) FROM batches); END$$", None:
        standalone.psql("DELETE FROM batches WHERE id = 2")
        reader.execute(f"{BEGIN}; DECLARE c CURSOR FOR SELECT 1")
        assert overtake(standalone, reader, NEW_BATCH) is None
        with pytest.raises(SerializationFailure):
            if read:
                reader.execute(read)
            with reader.cursor().copy("COPY batches TO STDOUT") as copy:
                told.extend(bytes(row) for row in copy)
        reader.execute("ROLLBACK")
    assert told == []


def test_a_statement_that_locks_and_exports_runs_again(standalone, sessions):
    reader, other = sessions
    reader.execute(BEGIN)
    both = (f"WITH locked AS ({LOCK_HEAD}) "
            "SELECT set_config('app.token', pg_export_snapshot(), false) FROM locked")
    assert overtake(standalone, reader, NEW_BATCH, both) is None
    token, = reader.execute("SHOW app.token").fetchone()
    other.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{token}'")
    assert other.execute("SELECT batch FROM head").fetchall() == [(2,)]


def test_a_transaction_whose_first_snapshot_failed_has_none(sessions):
    migration, other = sessions
    migration.execute(f"{BEGIN}; ALTER TABLE loaded ADD note text; SAVEPOINT step")
    with pytest.raises(CheckViolation):
        migration.execute("ALTER TABLE prices ADD CHECK (batch > 1)")
    migration.execute("ROLLBACK TO step")
    other.execute("UPDATE prices SET batch = 2; GRANT SELECT ON prices TO PUBLIC")
    with pytest.raises(SerializationFailure):
        migration.execute("TABLE prices")
    migration.execute("ROLLBACK TO step")
    with pytest.raises(SerializationFailure):
        migration.execute("COMMIT")


@pytest.mark.parametrize("tell", ["NOTIFY prices", "SELECT pg_logical_emit_message(true, 'a', '')"])
def test_a_read_only_transaction_that_tells_others_is_checked(standalone, tell):
    standalone.psql(SCHEMA)

    def commits(read, change):
        with standalone.connect() as reader:
            reader.execute(f"{BEGIN} READ ONLY; {read}; {tell}")
            standalone.psql(change)
            try:
                reader.execute("COMMIT")
            except SerializationFailure:
                return False
        return True

    assert commits("SELECT 1", "UPDATE prices SET batch = 2")
    assert not commits("TABLE prices", "UPDATE prices SET batch = 3")
    assert commits("TABLE prices", "UPDATE loaded SET batch = 4")
    assert not commits("TABLE prices", "UPDATE prices SET batch = 5")


@pytest.mark.parametrize("look", [
    "SAVEPOINT s; ALTER TABLE prices ADD note text; ROLLBACK TO s",
    "CREATE TABLE IF NOT EXISTS prices ()"])
def test_a_schema_change_that_leaves_nothing_has_read_the_catalog(sessions, look):
    reader, other = sessions
    reader.execute(f"{BEGIN}; {look}")
    other.execute("ALTER TABLE prices RENAME TO old")
    with pytest.raises(SerializationFailure):
        reader.execute("TABLE old")


def test_a_schema_change_copies_no_table_that_has_been_dropped(sessions):
    writer, other = sessions
    writer.execute(f"{BEGIN}; SELECT 1")
    other.execute("DROP TABLE loaded")
    with pytest.raises(SerializationFailure):
        writer.execute("CREATE TABLE copy AS TABLE loaded WITH NO DATA; COMMIT")
