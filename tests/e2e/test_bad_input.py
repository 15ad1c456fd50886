"""Bad SQL, COPY data or messages get PostgreSQL's SQLSTATE, and the node loses nothing."""

import os
import re
import socket
import struct

import psycopg
import pytest
from harness import PATIENCE_SECONDS

pytestmark = pytest.mark.sanitize

BAD_SQL = [
    ("SELEC 1", "42601"),
    ("SELECT 'unterminated", "42601"),
    ("SELECT * FROM missing", "42P01"),
    ("SELECT missing FROM t", "42703"),
    ("SELECT missing(1)", "42883"),
    ("SELECT note, count(*) FROM t", "42803"),
    ("SELECT id / 0 FROM t", "22012"),
    ("SELECT 2147483647 + id FROM t", "22003"),
    ("SELECT 'x'::int", "22P02"),
    ("SELECT '2025-02-30'::date", "22008"),
    ("SELECT (SELECT id FROM t)", "21000"),
    ("INSERT INTO t VALUES (3, 'new', 1), (1, 'again', 1)", "23505"),
    ("INSERT INTO t VALUES (3, NULL, 1)", "23502"),
    ("UPDATE t SET amount = amount * 400 * id", "22003"),
    ("DELETE FROM t; SELECT 1 / 0", "22012"),
    ("CREATE TABLE t (id int)", "42P07"),
    ("LOAD 'plpgsql'", "0A000"),
    ("SELECT " + "1 + " * 50_000 + "1", "54001"),
]

GOOD_ROWS = b"".join(b"%d,fine,1\n" % id for id in range(10, 5000))
BAD_COPY_ROWS = [
    (b"3,short\n", "22P04"),
    (b"3,long,1,1\n", "22P04"),
    (b'3,"unclosed,1\n', "22P04"),
    (b"x,text for a number,1\n", "22P02"),
    (b"3,too large,123456\n", "22003"),
    (b"3,\xff\xfe,1\n", "22021"),
    (b"3,,1\n", "23502"),
    (b"1,a key that exists,1\n", "23505"),
    (b"10,a key that this COPY has loaded,1\n", "23505"),
]


def message(kind, body=b""):
    return kind + struct.pack("!i", len(body) + 4) + body


SYNC = message(b"S")
BAD_MESSAGES = [
    (message(b"?"), "08P01"),
    (message(b"Q", b"SELECT 1 with no terminator"), "08P01"),
    (message(b"Q", b"SELECT '\xff'\0"), "22021"),
    (message(b"P", b"\0SELECT 1\0\x00\x05") + SYNC, "08P01"),
    (message(b"B", b"\0missing\0" + bytes(6)) + SYNC, "26000"),
    (message(b"P", b"\0SELECT $1::int\0\0\0") + message(b"B", bytes(8)) + SYNC, "08P01"),
    (message(b"P", b"\0SELECT $1::int\0\0\0")
     + message(b"B", b"\0\0\0\0\0\1\x7f\xff\xff\xff") + SYNC, "08P01"),
    (message(b"E", b"missing\0" + bytes(4)) + SYNC, "34000"),
    (message(b"D", b"?\0") + SYNC, "08P01"),
    (b"Q" + struct.pack("!i", 3), "08P01"),
]


@pytest.fixture
def node(standalone):
    standalone.psql("CREATE TABLE t (id int PRIMARY KEY, note text NOT NULL, amount numeric(5,2));"
                    "INSERT INTO t VALUES (1, 'one', 1), (2, 'two', 2)")
    yield standalone
    assert standalone.psql("UPDATE t SET amount = amount + 1; SELECT * FROM t ORDER BY id"
                           ) == "1|one|2.00\n2|two|3.00\n"


def last_words(connection, data):
    """Send, stop sending, and return everything that comes back before the node hangs up."""
    connection.settimeout(PATIENCE_SECONDS)
    connection.sendall(data)
    connection.shutdown(socket.SHUT_WR)
    with connection.makefile("rb") as replies:
        return replies.read()


def send_after_login(node, data):
    session = node.connect()
    with socket.socket(fileno=os.dup(session.fileno())) as connection:
        reply = last_words(connection, data)
    session.close()
    return reply


def first_sqlstate(reply):
    found = re.search(rb"\0C([0-9A-Z]{5})\0", reply)
    return found and found[1].decode()


def test_bad_sql(node):
    with node.connect() as session:
        for sql, sqlstate in BAD_SQL:
            with pytest.raises(psycopg.Error) as raised:
                session.execute(sql)
            assert raised.value.sqlstate == sqlstate, sql[:80]
            session.execute("ROLLBACK")


def test_bad_copy_data_loads_nothing(node):
    with node.connect() as session:
        for row, sqlstate in BAD_COPY_ROWS:
            with pytest.raises(psycopg.Error) as raised:
                with session.cursor().copy("COPY t FROM STDIN (FORMAT csv)") as copy:
                    copy.write(GOOD_ROWS + row)
            assert raised.value.sqlstate == sqlstate, row


def test_malformed_messages(node):
    for data, sqlstate in BAD_MESSAGES:
        assert first_sqlstate(send_after_login(node, data)) == sqlstate, data


def test_a_client_that_vanishes_half_way_commits_nothing(node):
    for data in (message(b"Q", b"BEGIN; DELETE FROM t\0"),
                 message(b"Q", b"COPY t FROM STDIN (FORMAT csv)\0") + message(b"d", GOOD_ROWS),
                 message(b"Q", b"DELETE FROM t WHERE id = 0\0")[:-14]):
        send_after_login(node, data)
        assert node.rows("SELECT count(*) FROM t") == [(2,)]


def test_a_bad_start_up_packet(node):
    for data, sqlstate in [(struct.pack("!ii", 8, 1 << 16), "0A000"),
                           (struct.pack("!ii", 13, 3 << 16) + b"user\0", "08P01"),
                           (struct.pack("!i", 2**31 - 1), "08P01")]:
        with socket.create_connection(("127.0.0.1", node.port)) as connection:
            assert first_sqlstate(last_words(connection, data)) == sqlstate, data


def test_a_duplicate_that_a_load_held_back_is_reported_with_its_line(standalone):
    rows = [f'{number * 7919 % 5003},{number},"two\nlines"\n' for number in range(1, 5000)]
    standalone.psql("CREATE TABLE loaded (id int PRIMARY KEY, code int UNIQUE, note text)")
    for twin, key in (("2916,0,\n", "(id)=(2916)"), ("0,7,\n", "(code)=(7)")):
        with standalone.connect() as session, pytest.raises(psycopg.IntegrityError) as error:
            with session.cursor().copy("COPY loaded FROM STDIN (FORMAT csv)") as copy:
                copy.write("".join([*rows[:1000], twin, *rows[1000:]]))
        assert key in error.value.diag.message_detail
        assert error.value.diag.context == "COPY loaded, line 2001"
    assert standalone.rows("SELECT count(*) FROM loaded") == [(0,)]
