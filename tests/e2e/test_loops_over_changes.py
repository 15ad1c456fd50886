"""A FOR loop consumes a slot's changes only as far as it has come."""

import pytest

COMMITS = """pg_logical_slot_get_binary_changes('feed', NULL, NULL, 'proto_version', '1',
    'publication_names', 'ledger') WHERE get_byte(data, 0) = ascii('C')"""


@pytest.fixture
def session(standalone):
    """Has a slot with 100 commits, the last of which began before the others."""
    with standalone.connect() as session, standalone.connect() as slow:
        session.execute("CREATE TABLE t (id int); CREATE PUBLICATION ledger FOR TABLE t")
        session.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        with slow.transaction():
            slow.execute("INSERT INTO t VALUES (0)")
            for n in range(1, 100):
                session.execute(f"INSERT INTO t VALUES ({n})")
        yield session


def commits_left(session):
    peek = COMMITS.replace("_get_", "_peek_")
    return session.execute(f"SELECT count(*) FROM {peek}").fetchone()[0]


def test_a_loop_that_leaves_early_keeps_the_rest(session):
    rounds = ["EXIT WHEN n = 3;", "IF n = 3 THEN RETURN; END IF;", "COMMIT; EXIT WHEN n = 3;",
              "IF n = 3 THEN COMMIT; EXIT; END IF;"]
    blocks = [f"""DO $$DECLARE r record; n int = 0; BEGIN
        FOR r IN SELECT * FROM {COMMITS} LOOP n = n + 1; {step} END LOOP; END$$"""
              for step in rounds]
    for done, sql in enumerate([*blocks, f"BEGIN; {blocks[0]}; COMMIT"], 1):
        session.execute(sql)
        assert commits_left(session) == 100 - 3 * done, sql


def test_a_commit_in_a_loop_under_a_limit_consumes_no_later_rounds(session):
    with pytest.raises(Exception, match="second round"):
        session.execute(f"""DO $$DECLARE r record; n int = 0; BEGIN
            FOR r IN SELECT * FROM {COMMITS} LIMIT 50 LOOP
                n = n + 1; ASSERT n = 1, 'second round'; COMMIT;
            END LOOP; END$$""")
    assert commits_left(session) >= 99


def leave_early(session, query, rounds, step=""):
    session.execute(f"""DO $$DECLARE r record; n int = 0; BEGIN
        FOR r IN {query} LOOP n = n + 1; {step} EXIT WHEN n = {rounds}; END LOOP; END$$""")


def test_a_query_that_reads_ahead_of_its_loop_keeps_the_rest(session):
    left = 100
    for query, consumed in [
            (f"SELECT * FROM {COMMITS} ORDER BY lsn", 3),
            (f"SELECT data, lsn FROM (SELECT * FROM {COMMITS} LIMIT 9) s ORDER BY lsn", 3),
            (f"WITH c AS (SELECT * FROM {COMMITS}) SELECT xid, lsn FROM c ORDER BY lsn", 3),
            (f"WITH c AS (SELECT * FROM {COMMITS}) SELECT data, lsn FROM c", 3),
            (f"SELECT lsn, count(*) OVER () FROM {COMMITS}", 3),
            (f"SELECT lsn FROM t JOIN (SELECT * FROM {COMMITS}) c ON id = length(data)", 3),
            (f"SELECT * FROM {COMMITS} ORDER BY lsn DESC", 0),
            (f"SELECT data FROM {COMMITS} ORDER BY lsn", 0)]:
        for step in ("", "COMMIT;"):
            leave_early(session, query, 3, step)
            left -= consumed
            assert commits_left(session) == left, (query, step)
    leave_early(session, f"SELECT data FROM {COMMITS} ORDER BY lsn", left)
    assert commits_left(session) == 0
