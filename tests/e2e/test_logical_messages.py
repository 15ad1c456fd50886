"""pg_logical_emit_message, as a consumer of the change stream gets it."""

import struct

import psycopg
import pytest


def take(session, *options):
    """Each message's kind, or for a logical one its flag, position, prefix and content."""
    rows = session.execute(
        "SELECT data FROM pg_logical_slot_get_binary_changes('s', NULL, NULL, 'proto_version', '1',"
        f" 'publication_names', 'p'{''.join(f', {option!r}' for option in options)})")
    found = []
    for data, in rows:
        if data[:1] != b"M":
            found.append(chr(data[0]))
            continue
        flag, position = struct.unpack_from("!BQ", data, 1)
        prefix, rest = data[10:].split(b"\0", 1)
        assert struct.unpack_from("!I", rest) == (len(rest) - 4,)
        found.append((flag, f"{position >> 32:X}/{position & 0xFFFFFFFF:X}", prefix, rest[4:]))
    return found


def emit(session, transactional, content):
    return session.execute("SELECT pg_logical_emit_message(%s, 'app', %s)::text",
                           [transactional, content]).fetchone()[0]


def test_messages_follow_their_transactions_or_stand_alone(standalone):
    large = bytes(range(256)) * 20_000
    with standalone.connect() as session:
        session.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
        session.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
        with session.transaction():
            first = emit(session, True, "first")
            with session.transaction(force_rollback=True):
                emit(session, True, large)
                pulse = emit(session, False, "pulse")
            session.execute("INSERT INTO t VALUES (1)")
        with session.transaction(force_rollback=True):
            emit(session, True, "undone")
        alone = emit(session, True, large)
        assert take(session, "messages", "true") == [
            (0, pulse, b"app", b"pulse"), "B", (1, first, b"app", b"first"), "R", "I", "C",
            "B", (1, alone, b"app", large), "C"]
        assert take(session, "messages", "true") == []

        emit(session, True, "unwanted")
        emit(session, False, "unwanted")
        assert take(session) == []


def test_a_replica_gives_no_ids_and_emits_nothing(cluster):
    replica = next(node for node in range(3) if node != cluster.primary())
    with cluster.connect(replica) as session:
        guarded = "SELECT CASE WHEN NOT pg_is_in_recovery() THEN txid_current() END"
        assert session.execute(guarded).fetchall() == [(None,)]
        for call in "txid_current()", "pg_logical_emit_message(false, 'app', '')":
            with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
                session.execute(f"SELECT {call}")
