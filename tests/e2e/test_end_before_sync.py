"""Clients take any error before ReadyForQuery as the outcome of their last statement."""

import os
import socket
import struct

import pytest


def answers_until_the_end(node, statements):
    """The kinds of the messages that a session gets if it is ended before it has sent Sync."""
    with node.connect() as payer, socket.socket(fileno=os.dup(payer.fileno())) as wire:
        wire.settimeout(60)
        for sql in statements:
            for kind, body in [(b"P", b"\0" + sql.encode() + bytes(3)), (b"B", bytes(8)),
                               (b"E", bytes(5)), (b"H", b"")]:
                wire.sendall(kind + struct.pack("!i", len(body) + 4) + body)
        kinds = b""
        with wire.makefile("rb") as replies:
            while head := replies.read(5):
                replies.read(struct.unpack("!i", head[1:])[0] - 4)
                kinds += head[:1]
                if head[:1] == b"C" and kinds.count(b"C") == len(statements):
                    node.rows(f"SELECT pg_terminate_backend({payer.info.backend_pid})")
        return kinds


@pytest.mark.parametrize("statements, last", [
    (["CALL pay()"], b"C"),
    (["BEGIN", "INSERT INTO paid VALUES (1)", "COMMIT"], b"C"),
    (["CALL pay()", "INSERT INTO paid VALUES (2)"], b"E")], ids=["call", "commit", "later"])
def test_no_error_ends_the_answer_to_a_saved_commit(standalone, statements, last):
    standalone.psql("""CREATE TABLE paid (id int);
        CREATE PROCEDURE pay() LANGUAGE plpgsql AS
            'BEGIN INSERT INTO paid VALUES (1); COMMIT; END'""")
    assert answers_until_the_end(standalone, statements).endswith(last)
    assert standalone.rows("SELECT id FROM paid") == [(1,)]
