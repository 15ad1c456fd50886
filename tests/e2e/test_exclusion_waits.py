"""Under an exclusion constraint a writer waits for just those whose rows could conflict."""

import contextlib
import random
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from waiting import outcome, send, until_waiting

TABLE = """CREATE EXTENSION btree_gist;
           CREATE TABLE stay (room int, nights %s, EXCLUDE USING gist (%s))"""
BY_ROOM = "room WITH =, nights WITH &&"


def state_of(session, sql):
    send(session, sql)
    return outcome(session)


@pytest.mark.parametrize("kind, parts", [
    ("int4range", BY_ROOM), ("numrange NOT NULL", BY_ROOM), ("numrange", "nights WITH &&")])
def test_only_ranges_that_overlap_an_open_change_wait(standalone, kind, parts):
    standalone.psql(TABLE % (kind, parts))
    standalone.psql("INSERT INTO stay VALUES (1, '[100,200)'), (1, '[300,310)')")
    expected = {"[1,2)": "55P03", "(,2)": "55P03", "[2,3)": None, "(,1)": None, "empty": None,
                "[150,160)": "55P03", "[90,101)": "55P03", "[90,100)": None, "[200,300)": None,
                "[305,)": "23P01", "[250,301)": "23P01", "[1000,1001)": None}
    with standalone.connect() as first, standalone.connect() as second:
        first.execute("""BEGIN; UPDATE stay SET nights = '[110,120)' WHERE nights = '[100,200)';
                         INSERT INTO stay VALUES (1, '[1,2)'), (1, '[130,140)'), (1, 'empty')""")
        second.execute("SET lock_timeout = 20")
        found = {nights: state_of(second, f"ROLLBACK; BEGIN; INSERT INTO stay SELECT 1, '{nights}'")
                 for nights in expected}
    assert found == expected


@pytest.mark.parametrize("parts", [BY_ROOM, "room WITH ="])
def test_a_waiter_goes_by_how_the_other_writer_ends(standalone, parts):
    standalone.psql(TABLE % ("int4range", parts))
    insert, delete = "INSERT INTO stay VALUES (1, '[1,9)')", "DELETE FROM stay"
    with standalone.connect() as first, standalone.connect() as second:
        for change, end, expected in [
                (insert, "ROLLBACK", None), (insert, "ROLLBACK TO s", None),
                (insert, "COMMIT", "23P01"), (delete, "ROLLBACK", "23P01"),
                (delete, "ROLLBACK TO s", "23P01"), (delete, "COMMIT", None)]:
            first.execute(f"BEGIN; SAVEPOINT s; {change}")
            send(second, """BEGIN ISOLATION LEVEL REPEATABLE READ;
                            INSERT INTO stay VALUES (1, '[5,6)'); ROLLBACK""")
            until_waiting(first)
            first.execute(end)
            assert outcome(second) == expected, (change, end)
            first.execute("ROLLBACK")
            second.execute("ROLLBACK")


def test_of_many_who_book_one_range_at_once_one_wins_and_none_is_deadlocked(standalone):
    standalone.psql(TABLE % ("int4range", BY_ROOM))
    book = """DO $$ BEGIN FOR room IN 1..300 LOOP
                BEGIN INSERT INTO stay VALUES (room, int4range(%d, 10));
                EXCEPTION WHEN exclusion_violation THEN END;
                COMMIT;
              END LOOP; END $$"""
    with ThreadPoolExecutor(6) as pool:
        list(pool.map(lambda start: standalone.psql(book % start), range(6)))
    assert standalone.rows("SELECT count(*), count(DISTINCT room) FROM stay") == [(300, 300)]


def test_no_snapshot_shows_an_overlap_among_racing_writers(standalone, rounds=150):
    standalone.psql(TABLE % ("int4range", BY_ROOM))
    overlaps = """WITH s AS (SELECT row_number() OVER () AS n, * FROM stay)
                  SELECT * FROM s a JOIN s b ON a.n < b.n AND a.room = b.room
                  WHERE a.nights && b.nights"""

    def change(rng):
        room, start, night = rng.randrange(2), rng.randrange(100), rng.randrange(100)
        nights = f"'[{start},{start + rng.choice([1, 3, 30])})'"
        chosen = f"WHERE room = {room} AND nights @> {night}"
        return rng.choice([f"INSERT INTO stay VALUES ({room}, {nights})",
                           f"UPDATE stay SET nights = {nights} {chosen}",
                           f"DELETE FROM stay {chosen}"])

    def write(seed):
        rng = random.Random(seed)
        with standalone.connect() as session:
            session.execute("SET lock_timeout = 20")
            for _ in range(rounds):
                with session.transaction(force_rollback=rng.random() < 0.3):
                    for _ in range(4):
                        with (contextlib.suppress(psycopg.errors.ExclusionViolation,
                                                  psycopg.errors.LockNotAvailable),
                              session.transaction(force_rollback=rng.random() < 0.3)):
                            session.execute(change(rng))
                assert session.execute(overlaps).fetchall() == []

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(write, range(6)))
    assert standalone.rows("SELECT count(*) > 0, baton_check('stay') FROM stay") == [(True, [])]
