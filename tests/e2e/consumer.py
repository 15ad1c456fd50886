"""A consumer of pgoutput's text format, on psycopg2's replication connection."""

import select
import struct
from dataclasses import dataclass, field

import psycopg2
import psycopg2.extras
from driver.cluster import Cluster, Node

UNCHANGED = "<unchanged>"  # Stands for a large value that an update left alone.

Row = tuple[str | None, ...]


@dataclass(frozen=True)
class Relation:
    oid: int
    name: str
    columns: tuple[tuple[str, int], ...]  # Each one's name and type.
    keys: tuple[str, ...]


@dataclass(frozen=True)
class Change:
    kind: str  # I, U, D or T.
    relation: Relation
    new: Row | None = None
    old: Row | None = None

    def __str__(self) -> str:
        names = [name for name, _ in self.relation.columns]
        rows = [" ".join(f"{name}={value}" for name, value in zip(names, row) if value is not None)
                for row in (self.old, self.new) if row]
        return f"{self.kind} {self.relation.name} {' -> '.join(rows)}".strip()


@dataclass
class Transaction:
    end: int = 0  # The position to confirm.
    changes: list[Change] = field(default_factory=list)


class Fields:
    def __init__(self, message: bytes):
        self.message = message
        self.at = 0

    def take(self, layout: str) -> tuple[int, ...]:
        values = struct.unpack_from("!" + layout, self.message, self.at)
        self.at += struct.calcsize("!" + layout)
        return values

    def letter(self) -> str:
        self.at += 1
        return chr(self.message[self.at - 1])

    def name(self) -> str:
        start, self.at = self.at, self.message.index(0, self.at) + 1
        return self.message[start:self.at - 1].decode()

    def value(self) -> str | None:
        kind = self.letter()
        if kind != "t":
            return {"n": None, "u": UNCHANGED}[kind]
        length, = self.take("i")
        self.at += length
        return self.message[self.at - length:self.at].decode()

    def row(self) -> Row:
        return tuple(self.value() for _ in range(self.take("H")[0]))


class Decoder:
    def __init__(self) -> None:
        self.relations: dict[int, Relation] = {}
        self.open: Transaction | None = None

    def add(self, message: bytes) -> Transaction | None:
        """Returns the transaction that the message ends."""
        fields = Fields(message)
        kind = fields.letter()
        assert (kind == "B") == (self.open is None), f"{kind} is out of place"
        transaction = self.open = self.open or Transaction()
        if kind == "R":
            self.add_relation(fields)
        elif kind == "T":
            count, _ = fields.take("IB")
            transaction.changes += [Change(kind, self.relations[oid])
                                    for oid in fields.take(f"{count}I")]
        elif kind == "C":
            transaction.end, self.open = fields.take("BQQ")[2], None
            return transaction
        elif kind != "B":
            relation = self.relations[fields.take("I")[0]]
            rows = {}
            while fields.at < len(message):
                age = "new" if fields.letter() == "N" else "old"
                rows[age] = fields.row()
            transaction.changes.append(Change(kind, relation, **rows))
        return None

    def add_relation(self, fields: Fields) -> None:
        oid, = fields.take("I")
        _, name = fields.name(), fields.name()
        columns = [(fields.take("B")[0], fields.name(), fields.take("Ii")[0])
                   for _ in range(fields.take("BH")[1])]
        self.relations[oid] = Relation(oid, name, tuple(column[1:] for column in columns),
                                       tuple(name for is_key, name, _ in columns if is_key))


def parse_position(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


class Consumer:
    """One replication connection. Its errors are psycopg2's."""

    def __init__(self, cluster: Cluster, node: Node):
        self.connection = psycopg2.connect(
            node.conninfo, user=cluster.login.get("PGUSER"), dbname=cluster.login.get("PGDATABASE"),
            password=cluster.login.get("PGPASSWORD"), connect_timeout=10,
            connection_factory=psycopg2.extras.LogicalReplicationConnection)
        self.cursor = self.connection.cursor()
        self.decoder = Decoder()

    def __enter__(self) -> "Consumer":
        return self

    def __exit__(self, *_: object) -> None:
        self.connection.close()

    def create_slot(self, name: str, temporary: bool = False) -> tuple[int, str]:
        """Returns its position, and a snapshot there that lasts until the next command."""
        self.cursor.execute(
            f"CREATE_REPLICATION_SLOT {name} {'TEMPORARY' if temporary else ''} LOGICAL pgoutput")
        _, position, snapshot, _ = self.cursor.fetchone()
        return parse_position(position), snapshot

    def start(self, slot: str, publications: str, position: int = 0) -> "Consumer":
        self.cursor.start_replication(
            slot, start_lsn=position,
            options={"proto_version": "1", "publication_names": publications})
        return self

    def poll(self, seconds: float = 0.05) -> Transaction | None:
        while message := self.cursor.read_message():
            if transaction := self.decoder.add(message.payload):
                return transaction
        select.select([self.cursor], [], [], seconds)
        return None

    def confirm(self, position: int, at_once: bool = True) -> None:
        self.cursor.send_feedback(flush_lsn=position, force=at_once)
