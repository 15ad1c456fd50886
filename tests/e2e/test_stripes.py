"""Reports that read cached chunks of columns, or skip them, give what plain rows give."""

import contextlib
from random import Random

import pytest

ROWS = 6000
TABLE = """CREATE TABLE payments (
    id bigint PRIMARY KEY, day date, amount numeric(10, 2), state text, note text)"""


@pytest.fixture(autouse=True)
def small_stripes(monkeypatch):
    monkeypatch.setenv("BATON_DEBUG_PACKING", "1")


def new_rows(numbers):
    return (f"INSERT INTO payments SELECT g, date '2030-01-01' + g / 200, nullif(g % 97, 0) / 4.0, "
            f"'state ' || g % 3, md5(g::text) FROM generate_series({numbers}) g "
            f"ON CONFLICT DO NOTHING")


def counter(session, name):
    return session.execute("SELECT value FROM baton_counters WHERE name = %s", [name]).fetchone()[0]


def assert_like_plain_rows(session, random):
    """A backward scan uses no stripes, and no filter goes below its LIMIT."""
    day = f"date '2030-01-01' + {random.randrange(60)}"
    test = random.choice((f"day BETWEEN {day} AND {day} + 2", "amount > 1000", "true",
                          f"state = 'state 1' AND day < {day}"))
    report = ("SELECT state, count(*), sum(amount), sum(id), max(day), min(note) "
              f"FROM {{}} p WHERE {test} GROUP BY 1 ORDER BY 1")
    plain = session.execute(report.format("(TABLE payments ORDER BY id DESC LIMIT 1e6)")).fetchall()
    for _ in range(3):  # A stripe is found steady, its chunks are made, and they are read.
        assert session.execute(report.format("payments")).fetchall() == plain, test


def any_change(random):
    first = random.randrange(2 * ROWS)
    some = f"id BETWEEN {first} AND {first + random.choice((1, 1, 700))}"
    return random.choice((
        f"UPDATE payments SET amount = amount + 2000 WHERE {some}",
        f"UPDATE payments SET day = date '2030-01-01' + {random.randrange(60)} WHERE {some}",
        f"UPDATE payments SET state = 'state 1', note = '' WHERE {some}",
        f"DELETE FROM payments WHERE {some}", new_rows(f"{first}, {first + 300}")))


@pytest.mark.sanitize
def test_every_snapshot_gets_its_own_rows(cluster):
    random = Random(1)
    replica = (cluster.primary() + 1) % 3
    cluster.psql(f"{TABLE}; {new_rows(f'0, {2 * ROWS}, 2')}")
    cluster.wait_for_replicas()
    with contextlib.ExitStack() as stack:
        writer, *readers = (stack.enter_context(cluster.connect(node))
                            for node in (None, None, None, replica, replica))
        for _ in range(20):
            writer.execute(f"BEGIN; {any_change(random)}")
            for session in random.sample([writer, *readers], 3):
                assert_like_plain_rows(session, random)
            writer.execute(random.choice(("COMMIT", "COMMIT", "ROLLBACK")))
            old = random.choice(readers[::2])
            old.rollback()
            old.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 FROM payments LIMIT 1")
            cluster.wait_for_replicas()
        for session in readers[1::2]:
            assert counter(session, "stripes_read") > 0 and counter(session, "stripes_skipped") > 0


def test_kept_snapshots_get_chunks_of_their_own_which_changes_do_not_spoil(standalone):
    random = Random(2)
    standalone.psql(f"{TABLE}; {new_rows(f'0, {2 * ROWS}, 2')}")
    report = "SELECT count(*), sum(amount), max(day) FROM payments"
    kept = {}
    with standalone.connect() as writer, standalone.connect() as exporter:
        exporter.execute("BEGIN")  # Only an open exporter's snapshot can be written through.
        token, = exporter.execute("SELECT pg_export_snapshot()").fetchone()
        for name in "abc":
            writer.execute(f"SELECT baton_keep_snapshot('{name}', '1 hour')")
            kept[name] = writer.execute(report).fetchall()
            writer.execute("UPDATE payments SET amount = coalesce(amount, 0) + 1")
            for _ in range(5):
                writer.execute(any_change(random))
        for _ in range(4):
            writer.execute("UPDATE payments SET amount = amount + 1")
            made, read = counter(writer, "chunks_made"), counter(writer, "stripes_read")
            for name, rows in kept.items():
                with standalone.connect() as reader:
                    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ;"
                                   f"SET TRANSACTION SNAPSHOT '{name}'")
                    assert reader.execute(report).fetchall() == rows
        assert counter(writer, "chunks_made") == made and counter(writer, "stripes_read") > read
        writer.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{token}'")
        writer.execute(new_rows("-5, -1"))
        assert writer.execute(report).fetchone()[0] == kept["a"][0][0] + 5
        assert_like_plain_rows(writer, random)


def test_dumps_make_no_chunks(standalone):
    standalone.psql(f"{TABLE}; {new_rows(f'1, {ROWS}')}")
    for source in ("payments", "(SELECT * FROM payments WHERE id > 0 ORDER BY id)") * 3:
        assert len(standalone.psql(f"COPY {source} TO STDOUT").splitlines()) == ROWS
    with standalone.connect() as session:
        assert counter(session, "chunks_made") == 0


def test_a_column_that_was_rolled_back_leaves_no_chunks(standalone):
    standalone.psql(f"{TABLE}; {new_rows(f'1, {ROWS}')}")
    with standalone.connect() as session:
        for fee in (1, 2):
            session.execute(f"BEGIN; ALTER TABLE payments ADD fee int DEFAULT {fee}")
            for _ in range(3):
                assert session.execute("SELECT sum(fee) FROM payments").fetchone() == (fee * ROWS,)
            session.execute("ROLLBACK")
        assert counter(session, "stripes_read") > 0
