"""A schema change that waits holds up nobody that it need not, and still gets its turn."""

import contextlib

import pytest
from waiting import outcome, send, slow_writers, until_waiting

SCHEMA = """
    CREATE DOMAIN cents AS int;
    CREATE TABLE account (id int PRIMARY KEY, balance cents);
    CREATE INDEX rich ON account (balance);
    CREATE TABLE note (id int, account int);
    CREATE TABLE entry (id int, account int REFERENCES account, amount cents)
        PARTITION BY LIST (id);
    CREATE TABLE entry_1 PARTITION OF entry FOR VALUES IN (1);
    CREATE TABLE entry_2 PARTITION OF entry FOR VALUES IN (2);
    INSERT INTO account VALUES (1); INSERT INTO entry VALUES (1, 1)"""
NEW_KEY = "ALTER TABLE note ADD FOREIGN KEY (account) REFERENCES account"
WRITE = {"account": "UPDATE account SET balance = 1", "note": "INSERT INTO note VALUES (1)",
         "entry": "UPDATE entry SET amount = 1 WHERE id = 2",
         "entry_1": "UPDATE entry_1 SET amount = 1"}


@pytest.fixture
def sessions(standalone):
    standalone.psql(SCHEMA)
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(contextlib.closing(standalone.connect())) for _ in range(3)]


def run(session, sql):
    send(session, sql)
    return outcome(session)


@pytest.mark.parametrize("change, busy, other", [
    (NEW_KEY + " NOT VALID", "account", "note"),
    ("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1;" + NEW_KEY, "account", "note"),
    ("CREATE TABLE audit (id serial); INSERT INTO audit DEFAULT VALUES;" + NEW_KEY
     + "; SELECT 1 / count(*) FROM audit", "account", "note"),
    ("CREATE TABLE entry_3 PARTITION OF entry FOR VALUES IN (3)", "account", "entry"),
    ("DROP TABLE entry_1", "account", "entry"),
    ("CREATE INDEX ON entry (account)", "entry_1", "entry"),
    ("TRUNCATE note, entry", "entry", "note")])
def test_a_change_that_waits_for_one_table_lets_writers_of_another_pass(
        sessions, change, busy, other):
    changer, slow, writer = sessions
    slow.execute("BEGIN;" + WRITE[busy])
    send(changer, change)
    until_waiting(writer)
    assert run(writer, WRITE[other]) is None
    slow.execute("COMMIT")
    assert outcome(changer) is None


@pytest.mark.parametrize("change, first, second", [
    (NEW_KEY, "account", "note"),
    ("ALTER TABLE account ALTER balance TYPE bigint", "entry", "account"),
    ("ALTER DOMAIN cents ADD CHECK (VALUE > 0) NOT VALID", "entry", "account")])
def test_a_writer_that_takes_the_tables_in_another_order_is_not_deadlocked(
        sessions, change, first, second):
    changer, writer, watcher = sessions
    writer.execute("BEGIN;" + WRITE[first])
    send(changer, change)
    until_waiting(watcher)
    assert run(writer, WRITE[second] + "; COMMIT") is None
    assert outcome(changer) is None


def test_dropping_a_plain_index_does_not_wait_for_writers_of_children(sessions):
    changer, writer, _ = sessions
    writer.execute("BEGIN;" + WRITE["entry"])
    assert run(changer, "DROP INDEX rich") is None


def test_a_key_that_gave_way_checks_the_rows_that_passed(sessions):
    changer, slow, writer = sessions
    slow.execute("BEGIN;" + WRITE["account"])
    send(changer, NEW_KEY)
    until_waiting(writer)
    assert run(writer, "INSERT INTO note VALUES (1, 404)") is None
    slow.execute("COMMIT")
    assert outcome(changer) == "23503"


def test_a_change_that_gave_way_gives_each_notice_once(sessions):
    changer, slow, writer = sessions
    notices = []
    changer.add_notice_handler(notices.append)
    slow.execute("BEGIN;" + WRITE["entry"])
    send(changer, "DROP TABLE IF EXISTS absent, note, entry")
    until_waiting(writer)
    assert run(writer, WRITE["note"]) is None
    slow.execute("COMMIT")
    assert (outcome(changer), len(notices)) == (None, 1)


def test_a_change_that_has_called_a_function_does_not_call_it_again(sessions):
    changer, slow, watcher = sessions
    calls = []
    changer.add_notice_handler(calls.append)
    changer.execute("""CREATE FUNCTION loud() RETURNS trigger LANGUAGE plpgsql AS $$
                       BEGIN RAISE NOTICE 'called'; RETURN NULL; END $$;
                       CREATE TABLE job (id serial);
                       CREATE TRIGGER loud BEFORE TRUNCATE ON job EXECUTE FUNCTION loud()""")
    slow.execute("BEGIN; SELECT nextval('job_id_seq')")
    send(changer, "TRUNCATE job RESTART IDENTITY")
    until_waiting(watcher)
    slow.execute("SELECT pg_sleep(0.2); COMMIT")
    assert (outcome(changer), len(calls)) == (None, 1)


def test_a_publication_gets_its_turn_among_slow_writers(standalone):
    """Time is counted in the 16 writers' turns. Their sleeps alone make 50 each last 7.5 s."""
    standalone.psql("CREATE TABLE a (n int); CREATE TABLE b (n int); CREATE SEQUENCE turns")
    # They hold their tables between requests too, so a pause of the disk or client leaves no gap.
    writes = [f"ROLLBACK; BEGIN; INSERT INTO {table} VALUES (nextval('turns'))" for table in "ab"]
    with contextlib.closing(standalone.connect()) as changer, slow_writers(standalone, *writes):
        assert run(changer, """BEGIN; SELECT setval('turns', 1); COMMIT;
            CREATE PUBLICATION both_tables FOR TABLE a, b; SELECT nextval('turns')""") is None
        assert changer.execute("SELECT currval('turns')").fetchone()[0] < 16 * 50


@pytest.mark.parametrize("bound, meanwhile, expected", [
    ("FOR VALUES IN (1)", "INSERT INTO sale VALUES (2, 1)", None),
    ("DEFAULT", "CREATE TABLE sale_3 PARTITION OF sale FOR VALUES IN (3)", None),
    ("DEFAULT", "CREATE TABLE sale_3 PARTITION OF sale FOR VALUES IN (1)", "23514"),
    ("FOR VALUES IN (1)", """ALTER TABLE sale DETACH PARTITION sale_1;
                             ALTER TABLE sale ATTACH PARTITION sale_1 FOR VALUES IN (3)""",
     "23514")], ids=["write", "other sibling", "sibling takes the rows", "moved"])
def test_others_go_on_while_a_lower_partition_is_checked(sessions, bound, meanwhile, expected):
    changer, gate, other = sessions
    gate.execute(f"""
        CREATE FUNCTION gated(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
        BEGIN PERFORM pg_advisory_xact_lock(1); RETURN n; END $$;
        CREATE TABLE sale (region int, n int) PARTITION BY LIST (region);
        CREATE TABLE sale_1 PARTITION OF sale {bound} PARTITION BY RANGE (gated(n));
        CREATE TABLE sale_2 PARTITION OF sale FOR VALUES IN (2);
        CREATE TABLE loaded AS SELECT 1 AS region, 1 AS n; SELECT pg_advisory_lock(1)""")
    send(changer, "ALTER TABLE sale_1 ATTACH PARTITION loaded FOR VALUES FROM (0) TO (9)")
    until_waiting(other)
    assert run(other, meanwhile) is None
    gate.execute("SELECT pg_advisory_unlock(1)")
    assert outcome(changer) == expected


@pytest.mark.parametrize("fallback, write, expected", [
    (False, "INSERT INTO p VALUES (1, 7)", None), (True, "INSERT INTO p VALUES (1, 7)", None),
    (False, "INSERT INTO p VALUES (2, 7)", "40001"), (True, "INSERT INTO p VALUES (2, 7)", "40001"),
    (True, "INSERT INTO rest VALUES (2, 7)", "40001"),
    (True, "INSERT INTO p VALUES (1, 7); UPDATE p SET k = 2", "40001")])
def test_an_old_snapshot_writes_after_a_new_index_and_partition(
        sessions, fallback, write, expected):
    changer, writer, _ = sessions
    changer.execute("""CREATE TABLE p (k int, n int) PARTITION BY LIST (k);
                       CREATE TABLE p1 PARTITION OF p FOR VALUES IN (1);"""
                    + fallback * "CREATE TABLE rest PARTITION OF p DEFAULT")
    writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    changer.execute("CREATE INDEX ON p (n); CREATE TABLE p2 PARTITION OF p FOR VALUES IN (2)")
    assert run(writer, write + "; COMMIT") == expected
    found = changer.execute("SELECT k, baton_check('p1') FROM p WHERE n = 7").fetchall()
    assert found == ([] if expected else [(1, [])])


KEY_FUNCTION = "CREATE OR REPLACE FUNCTION f(int) RETURNS int IMMUTABLE LANGUAGE sql AS "


@pytest.mark.parametrize("meanwhile", [
    """ALTER TABLE sale RENAME region TO t; ALTER TABLE sale RENAME shop TO region;
       ALTER TABLE sale RENAME t TO shop""", KEY_FUNCTION + "'SELECT $1 + 1'"],
    ids=["swapped names", "replaced function"])
def test_rows_are_checked_by_an_upper_key_that_changes_during_an_attach(sessions, meanwhile):
    changer, other, watcher = sessions
    other.execute(f"""{KEY_FUNCTION} 'SELECT $1';
        CREATE TABLE sale (region int, n int, shop int) PARTITION BY LIST (f(region));
        CREATE TABLE sale_5 PARTITION OF sale FOR VALUES IN (5) PARTITION BY RANGE (n);
        CREATE TABLE loaded AS SELECT 5 AS region, 1 AS n, 6 AS shop""")
    other.execute("BEGIN;" + meanwhile)
    send(changer, "ALTER TABLE sale_5 ATTACH PARTITION loaded FOR VALUES FROM (0) TO (9)")
    until_waiting(watcher)
    other.execute("COMMIT")
    assert outcome(changer) == "23514"


def test_a_later_statement_lets_in_no_writer_that_could_deadlock_with_its_transaction(sessions):
    changer, slow, writer = sessions
    writer.execute(WRITE["note"])
    slow.execute("BEGIN;" + WRITE["account"])
    send(changer, f"BEGIN; UPDATE note SET account = 1; {NEW_KEY}; COMMIT")
    until_waiting(writer)
    send(writer, "UPDATE note SET id = 2")
    until_waiting(slow, sessions=2)
    slow.execute("SELECT pg_sleep(0.2); COMMIT")
    assert (outcome(changer), outcome(writer)) == (None, None)


def test_each_wait_of_a_change_that_gives_way_has_the_whole_lock_timeout(standalone):
    tables = [f"t{n}" for n in range(16)]
    standalone.psql("".join(f"CREATE TABLE {table} (n int);" for table in tables))
    with contextlib.ExitStack() as stack:
        changer, *writers = (stack.enter_context(contextlib.closing(standalone.connect()))
                             for _ in range(len(tables) + 1))
        for writer, table in zip(writers, tables, strict=True):
            writer.execute(f"BEGIN; LOCK {table} IN ROW EXCLUSIVE MODE")
        send(changer, f"SET lock_timeout = '10s'; TRUNCATE {', '.join(tables)}")
        for writer in writers:
            writer.execute("SELECT pg_sleep(0.7); ROLLBACK")
        assert outcome(changer) is None
