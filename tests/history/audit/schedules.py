"""Runs generated transactions in a generated interleaving, and then one at a time.

Those that committed a change run again in the order of their commits, under READ COMMITTED and on
new tables. Each statement must give what it gave, and the tables must end as they did. One that
changed nothing must give what it gave at some point of that second run.
"""

import itertools
import random
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass, field

from .themes import KEYS, Theme
from .wire import Failure, Session, parse_lsn

PATIENCE_SECONDS = 120  # Only ends a run that is stuck.
BLOCKED_SECONDS = 0.004  # Then others go on. Any interleaving must be right, so this may be wrong.
CONFLICTS = {"40001", "40P01"}
GUARD, UNDO = "SAVEPOINT guard", "ROLLBACK TO guard"

Message = tuple[str, ...]
Result = tuple[list[tuple[str, list[list[str]]]], str]  # Each tag and its rows, and any SQLSTATE.


@dataclass
class Transaction:
    messages: list[Message]
    is_checked: bool  # Otherwise it is at a weaker level, and only its effect counts.
    is_pipelined: bool
    not_before: int = 0  # It has seen the commits up to this position.
    done: list[tuple[Message, Result]] = field(default_factory=list)
    committed: bool = False
    position: int = 0  # Of its commit, if it changed anything.


def send(session: Session, message: Message, is_pipelined: bool = False) -> Result:
    try:
        statement, _, row = message[0].partition(" FROM STDIN <")
        if row:
            session.copy_in(f"{statement} FROM STDIN", [row.split()])
            return [], ""
        if statement.endswith("TO STDOUT"):
            return [("COPY", session.copy_out(statement))], ""
        replies, sqlstate = session.ask(*message, pipelined=is_pipelined), ""
    except Failure as failure:
        if not failure.sqlstate or failure.sqlstate.startswith(("XX", "42601")):
            raise
        replies, sqlstate = failure.replies, failure.sqlstate
    return [(reply.tag, sorted(reply.rows)) for reply in replies], sqlstate


class Generator:
    def __init__(self, theme: Theme, seed: str):
        self.theme = theme
        self.chance = random.Random(seed)
        self.numbers = itertools.count(100)

    def statements(self, *choices: list[str]) -> list[str]:
        found = []
        for templates in choices:
            k, j = self.chance.randrange(KEYS), self.chance.randrange(KEYS)
            found += self.chance.choice(templates).format(
                k=k, j=j, lo=min(k, j), hi=max(k, j), v=next(self.numbers)).split(" | ")
        return found

    def transaction(self, on_primary: bool) -> Transaction:
        """Most are short, since one conflict that is noticed hides any other that is not."""
        chance, theme = self.chance, self.theme
        begin, luck = "BEGIN", chance.random()
        is_weak = on_primary and luck < 0.3 and bool(theme.blind)
        if is_weak:
            begin += f" ISOLATION LEVEL {chance.choice(['READ COMMITTED', 'REPEATABLE READ'])}"
            body = self.statements(*[theme.blind] * chance.choice([1, 1, 2]))
        elif not on_primary or luck > 0.93:
            begin += " READ ONLY"
            plain = [read for read in theme.reads if read.startswith(("SELECT", "TABLE"))
                     and " FOR " not in read and "is_free" not in read] or ["TABLE notes"]
            body = self.statements(*[plain] * chance.randint(1, 3))
        else:
            note = ["INSERT INTO notes VALUES ({v})"]
            body = self.statements(*chance.choice([
                [theme.reads, note], [theme.reads, note], [note, theme.reads], [theme.writes],
                [theme.writes, note], [theme.reads, theme.writes], [theme.writes, theme.reads],
                [theme.reads, theme.writes, theme.reads], [theme.writes, theme.writes]]))
        is_pipelined = chance.random() < 0.3
        if chance.random() < 0.2 and not any("COPY" in statement for statement in body):
            has_block = is_weak or "READ" in begin or any(
                statement.startswith(("SAVEPOINT", "DECLARE", "SET")) for statement in body)
            whole = (begin, *body, "COMMIT") if has_block or chance.random() < 0.5 else tuple(body)
            return Transaction([whole], not is_weak, is_pipelined)
        messages: list[Message] = [(begin,)]
        is_guarded = not is_weak and chance.random() < 0.5 + 0.4 * ("SAVEPOINT a" in body)
        for statement in body:
            is_mark = statement.startswith(("SAVEPOINT", "ROLLBACK"))
            messages += [(GUARD,)] * (is_guarded and not is_mark) + [(statement,)]
        end = "ROLLBACK" if chance.random() < 0.05 else "COMMIT"
        return Transaction([*messages, (end,)], not is_weak, is_pipelined)


class Player:
    """A session, which sends one message at each step."""

    def __init__(self, host: str, level: str):
        self.session = Session(host, PATIENCE_SECONDS,
                               "-c search_path=play -c baton.fresh_reads=on")
        self.session.ask(f"SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL {level}")
        self.on_primary = self.session.on_primary()
        self.transaction: Transaction | None = None
        self.left: list[Message] = []

    def position(self) -> int:
        return parse_lsn(self.session.parameter("baton.commit_lsn") or "0/0")

    def step(self) -> None:
        """After an error behind a guard it goes on, even from a conflict, as some programs do."""
        transaction, message, before = self.transaction, self.left.pop(0), self.position()
        assert transaction is not None
        result = send(self.session, message, transaction.is_pipelined)
        is_guarded = bool(transaction.done) and transaction.done[-1][0] == (GUARD,)
        if result[1] not in CONFLICTS:
            transaction.done.append((message, result))
        if result[1] and is_guarded:
            self.left.insert(0, (UNDO,))
        elif result[1]:
            self.left.clear()
            self.session.ask("ROLLBACK")
        elif not self.left:
            transaction.committed = result[0][-1][0] != "ROLLBACK"
            transaction.position = self.position() if self.position() != before else 0


def create(session: Session, theme: Theme) -> None:
    session.ask("DROP SCHEMA IF EXISTS play CASCADE", "CREATE SCHEMA play",
                "CREATE TABLE notes (n bigint)", *theme.create)


def contents(session: Session, theme: Theme) -> dict[str, Result]:
    return {table: send(session, (f"TABLE {table}",)) for table in [*theme.tables, "notes"]}


def interleave(players: list[Player], generator: Generator, count: int) -> list[Transaction]:
    transactions: list[Transaction] = []
    running: dict[Future[None], Player] = {}
    acknowledged = on_replicas = 0
    with ThreadPoolExecutor(len(players)) as pool:
        while running or len(transactions) < count or any(player.left for player in players):
            # A replica would use up the whole count while the others wait for a deadlock's end.
            free = [player for player in players if player not in running.values()
                    and (player.left or (len(transactions) < count and (
                        player.on_primary or on_replicas <= len(transactions) / 4)))]
            if free:
                player, = generator.chance.choices(free, [1 + 2 * each.on_primary for each in free])
                if not player.left:
                    player.transaction = generator.transaction(player.on_primary)
                    player.transaction.not_before = acknowledged
                    player.left = player.transaction.messages.copy()
                    transactions.append(player.transaction)
                    on_replicas += not player.on_primary
                running[latest := pool.submit(player.step)] = player
                wait([latest], BLOCKED_SECONDS)
            else:
                wait(running, return_when=FIRST_COMPLETED)
            for future in [future for future in running if future.done()]:
                future.result()
                acknowledged = max(acknowledged, running.pop(future).position())
    return transactions


def differences(session: Session, transaction: Transaction) -> Iterator[str]:
    """Runs it again. What changed nothing the first time is rolled back."""
    if not transaction.position:
        session.ask("BEGIN")
    for message, result in transaction.done:
        if not transaction.position and message[-1] == "COMMIT":
            message, result = message[:-1], (result[0][:-1], result[1])
        again = send(session, message) if message else result
        if again != result and (transaction.is_checked or again[1]):
            yield f"{message} gave {result}, and by itself {again}"
    session.ask("ROLLBACK")


def describe(transaction: Transaction) -> str:
    return f"{transaction.position}: " + " | ".join(
        "; ".join(message) + (f" [{result[1]}]" if result[1] else "")
        for message, result in transaction.done)


def replay(session: Session, transactions: list[Transaction]) -> str | None:
    """The first departure from the serial run."""
    writers = sorted((each for each in transactions if each.position), key=lambda t: t.position)
    readers = [each for each in transactions
               if each.committed and not each.position and each.is_checked]
    for turn, writer in enumerate([*writers, None]):
        readers = [reader for reader in readers
                   if (writer and reader.not_before >= writer.position)
                   or list(differences(session, reader))]
        if writer and (found := list(differences(session, writer))):
            return "\n".join([found[0], *map(describe, writers[max(turn - 5, 0):turn + 1])])
    return f"no serial state gives {readers[0].done}" if readers else None


def run(hosts: list[str], theme: Theme, seed: str, count: int,
        level: str = "SERIALIZABLE") -> tuple[str | None, Counter[str]]:
    """The first host is the primary. Returns any departure, and how the transactions ended."""
    with Session(hosts[0], PATIENCE_SECONDS, "-c search_path=play") as session:
        create(session, theme)
        players = [Player(host, level) for host in [hosts[0]] * 3 + hosts]
        try:
            transactions = interleave(players, Generator(theme, seed), count)
        finally:
            for player in players:
                player.session.close()
        ended = contents(session, theme)
        create(session, theme)
        departure = replay(session, transactions)
        if not departure and (alone := contents(session, theme)) != ended:
            departure = f"{[name for name in ended if ended[name] != alone[name]]} ended otherwise"
    return departure, Counter(
        "failed" if not each.committed else "weak" if not each.is_checked
        else "wrote" if each.position else "read" for each in transactions)
