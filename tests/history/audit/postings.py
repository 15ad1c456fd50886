"""A ledger that lives in the database, and its clients.

A procedure posts two legs to a partitioned table, whose trigger keeps the balances. A deferred
trigger refuses a lone leg. Meanwhile rows move, days are folded into a carry, and a rollup is
refreshed. Whatever commits, every query in ODD finds nothing in any snapshot.
"""

import time

from .clients import BEGIN_READ, Client, Writer, read_view
from .wire import Session

DAYS = 3


def day_table(day: int) -> str:
    return f"CREATE TABLE books.day{day} PARTITION OF books.posting FOR VALUES IN ({day})"


def bucket(modulus: int) -> str:
    return ("CREATE OR REPLACE FUNCTION books.bucket(id bigint) RETURNS bigint IMMUTABLE "
            f"LANGUAGE sql AS 'SELECT id % {modulus}'")


CREATE = [
    "DROP SCHEMA IF EXISTS books CASCADE", "DROP ROLE IF EXISTS audit_teller",
    "CREATE SCHEMA books", "CREATE ROLE audit_teller",
    "CREATE EXTENSION IF NOT EXISTS pgcrypto SCHEMA public",
    "CREATE DOMAIN books.cents AS int CHECK (VALUE <> 0)",
    "CREATE TYPE books.leg AS (account int, cents books.cents)",
    "CREATE TABLE books.balance (account int PRIMARY KEY, cents bigint, carried bigint)",
    "INSERT INTO books.balance SELECT n, 0, 0 FROM generate_series(0, 7) n",
    """CREATE TABLE books.posting (day int, id bigint, account int REFERENCES books.balance,
           leg books.leg, tags int[], doc jsonb, host inet, flags bit(8), seal bytea,
           ticket uuid DEFAULT uuidv7(), PRIMARY KEY (day, id, account)) PARTITION BY LIST (day)""",
    *map(day_table, range(DAYS)), bucket(3), "CREATE INDEX ON books.posting (books.bucket(id))",
    "CREATE INDEX ON books.posting USING gin (tags)",
    "CREATE INDEX ON books.posting USING gin (doc)",
    """CREATE FUNCTION books.settle() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN
           UPDATE books.balance b SET cents = b.cents + (leg).cents FROM added
           WHERE added.account = b.account;
           RETURN NULL;
       END $$""",
    """CREATE TRIGGER settle AFTER INSERT ON books.posting REFERENCING NEW TABLE AS added
       EXECUTE FUNCTION books.settle()""",
    """CREATE FUNCTION books.weigh() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
           ASSERT (SELECT sum((leg).cents) FROM books.posting
                   WHERE day = NEW.day AND id = NEW.id) = 0;
           RETURN NULL;
       END $$""",
    """CREATE CONSTRAINT TRIGGER weigh AFTER INSERT ON books.posting INITIALLY DEFERRED
       FOR EACH ROW EXECUTE FUNCTION books.weigh()""",
    f"""CREATE PROCEDURE books.post(id bigint, VARIADIC legs books.leg[]) LANGUAGE plpgsql AS $$
        DECLARE one books.leg;
        BEGIN
            FOREACH one IN ARRAY legs LOOP
                INSERT INTO books.posting VALUES (id % {DAYS}, id, one.account, one,
                    ARRAY[one.account, 10 + id % {DAYS}], jsonb_build_object('day', id % {DAYS}),
                    ('10.0.0.' || one.account)::inet, one.account::bit(8),
                    digest(one::text, 'sha1'));
            END LOOP;
            COMMIT;
        END $$""",
    "CREATE MATERIALIZED VIEW books.rollup AS SELECT account, cents FROM books.balance",
    "CREATE UNLOGGED TABLE books.rolled AS TABLE books.rollup",
    "ALTER TABLE books.posting ENABLE ROW LEVEL SECURITY",
    "CREATE POLICY own ON books.posting TO audit_teller USING (account = 3)",
    "GRANT ALL ON SCHEMA books TO audit_teller", "GRANT SELECT ON books.posting TO audit_teller",
    "CREATE VIEW books.own AS SELECT id FROM books.posting",
    "ALTER VIEW books.own OWNER TO audit_teller",
]


def surplus(rows: str, wanted: str) -> str:
    return f"SELECT count(*) - (SELECT count(*) FROM books.posting WHERE {wanted}) FROM {rows}"


ODD = {
    "balances": """SELECT count(*) FROM books.balance b WHERE cents <> carried + coalesce(
        (SELECT sum((leg).cents) FROM books.posting WHERE account = b.account), 0)""",
    "lone legs": """SELECT count(*) FROM (SELECT FROM books.posting GROUP BY id, day
                                          HAVING sum((leg).cents) <> 0 OR count(*) <> 2) s""",
    "values": """SELECT count(*) FROM books.posting TABLESAMPLE BERNOULLI (100)
                 WHERE host(host) <> '10.0.0.' || flags::int OR seal <> digest(leg::text, 'sha1')
                    OR tableoid::regclass::text <> 'books.day' || day""",
    "array index": surplus("books.posting WHERE tags @> '{3,11}'", "account = 3 AND day = 1"),
    "jsonb index": surplus("""books.posting WHERE doc @> '{"day": 1}'""", "day = 1"),
    "function index": surplus("books.posting WHERE books.bucket(id) = 1",
                              "books.bucket(id + 0) = 1"),
    "policy": surplus("books.own", "account = 3"),
}
# Not for a restore, which refreshes the view.
ODD_ROLLUP = "SELECT count(*) FROM (TABLE books.rolled EXCEPT TABLE books.rollup) s"


def read_odd_rows(session: Session) -> dict[str, int]:
    return {name: int(session.row(query)[0]) for name, query in ODD.items()}


class Poster(Writer):
    def step(self) -> None:
        low, high = sorted(self.chance.sample(range(8), 2))
        cents, key = self.chance.randint(1, 99), next(self.shared.txns)
        form, legs = self.chance.choice([("post", f"'({low},{cents})', '({high},{-cents})'")] * 4
                                        + [("post_a_lone_leg", f"'({low},{cents})'")])
        with self.operation("posting", form, self.find_primary()) as (session, _):
            session.ask(f"CALL books.post({key}, {legs})")
            day = self.chance.randrange(DAYS)
            session.ask(f"UPDATE books.posting SET day = {day}, tags[2] = 1{day}, "
                        f"doc['day'] = '{day}' WHERE day = {key % DAYS} AND id = {key}")
        self.shared.rest(self.chance.uniform(0, 0.03))


class Closer(Writer):
    def step(self) -> None:
        day = self.chance.randrange(DAYS)
        part = f"books.day{day}"
        detach = f"ALTER TABLE books.posting DETACH PARTITION {part}"
        form, steps = self.chance.choice([
            ("fold", [detach, f"""CREATE TEMP TABLE folded ON COMMIT DROP AS
                                  SELECT account, sum((leg).cents) FROM {part} GROUP BY 1""",
                      """UPDATE books.balance b SET carried = carried + sum FROM folded f
                         WHERE f.account = b.account""", f"DROP TABLE {part}", day_table(day)]),
            ("attach", [detach, f"ALTER TABLE books.posting ATTACH PARTITION {part} "
                                f"FOR VALUES IN ({day})"]),
            ("refresh", ["REFRESH MATERIALIZED VIEW books.rollup", "TRUNCATE books.rolled",
                         "INSERT INTO books.rolled TABLE books.rollup"]),
            ("reindex", [f"DO $$ BEGIN EXECUTE 'REINDEX TABLE {part}'; END $$"]),
            ("replace", [bucket(self.chance.randint(2, 9))])])
        with self.operation("posting", form, self.find_primary()) as (session, _):
            session.ask("BEGIN", *steps)
            session.ask(self.chance.choice(["COMMIT"] * 3 + ["ROLLBACK"]))
        self.shared.rest(self.chance.uniform(0, 0.3))


class Examiner(Client):
    def step(self) -> None:
        with self.operation("read", "examine", self.any_node()) as (session, operation):
            session.ask(BEGIN_READ, f"DECLARE odd CURSOR FOR {ODD_ROLLUP}")
            self.shared.rest(self.chance.choice([0, 0.05, 0.5]))
            operation.odd_rows = read_odd_rows(session)
            operation.odd_rows["rollup"] = int(session.row("FETCH odd")[0])
            session.ask("COMMIT")


class Listener(Client):
    """Hears the writers that go by a function, and reads as soon as it has heard its last."""

    def step(self) -> None:
        node = self.any_node()
        with self.operation("read", "listen", node) as (session, operation):
            session.ask("LISTEN audit")
            operation.listened_from = read_view(session).counts
            until = time.monotonic() + self.chance.uniform(0, 1)
            while (left := until - time.monotonic()) > 0 and len(operation.heard) < 8:
                operation.heard += map(int, session.take_notifications(left))
            operation.views.append(read_view(session))
        if node in self.sessions:
            self.sessions.pop(node).close()
