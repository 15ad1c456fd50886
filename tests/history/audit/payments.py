"""The benchmarks' ledger, with clients that retry their keys.

A key is paid once, however often it is tried and whatever became of the earlier tries. Whatever
commits, the ledger's check gives zeros in any snapshot. And a row count that can only come of a
payment must not be given before others can see that payment.
"""

import re
from collections import deque
from pathlib import Path

from .clients import BEGIN_READ, Client, Writer
from .records import Operation
from .wire import Session

LEDGER = Path(__file__).resolve().parents[3] / "bench" / "ledger"
HISTORY = 2000
MERCHANTS = 2  # That are paid, so each is hot.
IN_SCHEMA = "SET LOCAL search_path = till"
PAID_KEYS = "SELECT metadata -> 'key' FROM till.payments WHERE status = 'captured'"
tried: deque[int] = deque(maxlen=50)  # By this process, newest last.


def script(name: str) -> str:
    values = {"payments": HISTORY, "first": 1, "last": HISTORY}
    text = (LEDGER / f"{name}.sql").read_text().replace("VACUUM;", "")
    return re.sub(r"(?<!:):(payments|first|last)\b", lambda found: str(values[found[1]]), text)


def create() -> list[str]:
    return ["DROP SCHEMA IF EXISTS till CASCADE", "CREATE SCHEMA till", IN_SCHEMA,
            *map(script, ["schema", "history", "finish"]), "RESET search_path"]


def read_odd_rows(session: Session) -> dict[str, int]:
    """In a transaction."""
    return {what: int(count) for what, count in session.ask(IN_SCHEMA, script("check"))[1].rows}


def merchant_of(key: int) -> str:
    return f"md5('m{1 + key % MERCHANTS}')::uuid"


def payment_of(key: int) -> str:
    return f"(SELECT id FROM till.payments WHERE idempotency_key = 'key {key}')"


class Cashier(Writer):
    """A key's first try has the key's number in its ID, and leaves it on the merchant's account."""

    def step(self) -> None:
        is_retry = bool(tried) and self.chance.random() < 0.3
        number = next(self.shared.txns)
        key = tried[-self.chance.randint(1, len(tried))] if is_retry else number
        form = self.chance.choice([self.pay_in_one_piece, self.pay_step_by_step])
        with self.operation("payment", form.__name__, self.find_primary()) as (session, operation):
            operation.key = key
            tried.append(key)
            form(session, operation, number)
        self.shared.rest(self.chance.uniform(0, 0.01))

    def statements(self, key: int, number: int) -> list[str]:
        """The payment, and then what must follow it."""
        payment, merchant = f"'{number:032x}'::uuid", merchant_of(key)
        payer = f"md5('c{self.chance.randint(1, HISTORY // 20)}')::uuid"
        cents = self.chance.randint(1, 999)
        return [f"""INSERT INTO till.payments VALUES ({payment}, 'key {key}',
                    'mer_{1 + key % MERCHANTS}', {payer}, {cents}, 'EUR', 'captured', now(),
                    '{{"key": {key}}}')""",
                *(f"""UPDATE till.accounts SET balance = balance + {change},
                      updated_at = to_timestamp({number}) WHERE id = {account}"""
                  for account, change in [(payer, -cents), (merchant, cents)]),
                f"""INSERT INTO till.entries (payment_id, account_id, amount, created_at) VALUES
                    ({payment}, {payer}, {-cents}, now()),
                    ({payment}, {merchant}, {cents}, now())"""]

    def pay_in_one_piece(self, session: Session, operation: Operation, number: int) -> None:
        payment, *updates, entries = self.statements(operation.key, number)
        is_new = f"EXISTS (SELECT FROM till.payments WHERE id = '{number:032x}')"
        replies = session.ask(
            "BEGIN", f"{payment} ON CONFLICT (idempotency_key) DO NOTHING",
            *(f"{update} AND {is_new}" for update in updates),
            entries.replace("VALUES", "SELECT * FROM (VALUES") + f") AS legs WHERE {is_new}",
            "COMMIT", pipelined=True)
        operation.paid = replies[1].tag == "INSERT 0 1"

    def pay_step_by_step(self, session: Session, operation: Operation, number: int) -> None:
        session.ask("BEGIN")
        is_new = session.row(f"SELECT {payment_of(operation.key)} IS NULL") == ["t"]
        for statement in self.statements(operation.key, number) if is_new else ():
            session.ask(statement)
        session.ask("COMMIT")
        operation.paid = is_new


class Follower(Writer):
    """Takes a merchant's account from the last payer, and asks for a count that only that payment
    allows. Another connection must then see the payment."""

    witness: Session | None = None
    witnessed: Session | None = None

    def step(self) -> None:
        self.shared.rest(self.chance.uniform(0, 0.005))
        node = self.find_primary()
        if not tried:
            return
        key = tried[-1]
        account, mark = merchant_of(key), f"updated_at = to_timestamp({key})"
        touch = f"UPDATE till.accounts SET balance = balance + 0 WHERE id = {account}"
        probe = self.chance.choice([
            f"{touch} AND {mark}",
            f"UPDATE till.accounts SET balance = ({mark})::int - 1 WHERE id = {account}",
            f"""INSERT INTO till.entries (payment_id, account_id, amount, created_at)
                VALUES ('{key:032x}', {account}, 1, now())"""])
        with self.operation("payment", "rest_on_a_payment", node) as (session, operation):
            witness = self.witness_beside(session, node)
            session.ask("BEGIN", touch)
            if session.ask(probe)[0].tag.endswith(" 1") and witness.on_primary():
                is_unseen = witness.row(f"SELECT {payment_of(key)} IS NULL") == ["t"]
                operation.odd_rows = {"counts that showed an unsaved payment": int(is_unseen)}
            session.ask("ROLLBACK")
        if operation.message and not operation.sqlstate.startswith("23"):
            self.witnessed = None

    def witness_beside(self, session: Session, node: int) -> Session:
        if self.witness and self.witnessed is session:
            return self.witness
        if self.witness:
            self.witness.close()
        self.witness, self.witnessed = self.open(self.shared.hosts[node]), session
        return self.witness


class Bookkeeper(Client):
    def step(self) -> None:
        with self.operation("read", "keep_books", self.any_node()) as (session, operation):
            session.ask(BEGIN_READ)
            operation.odd_rows = read_odd_rows(session)
            session.ask("COMMIT")
        self.shared.rest(self.chance.uniform(0, 0.5))
