"""Three workloads that differ from the night, and from each other.

| | Keys | Rows | Secondary indexes | A write |
|---|---|---|---|---|
| documents | Random UUIDs | Wide | None | One statement, by itself |
| stores | Two and three integers | Narrow | One | Six statements in a pipeline |
| tickets | Text, and text with a number | Between | Four | Three statements, a round trip each |

A workload is made of units numbered from 0, each with one row in every table. All its choices of
rows are uniform, so that no cache holds a hot set.
"""

from collections.abc import Callable
from dataclasses import dataclass

ITEMS_IN_STORE = 5000
TICKETS_OF_CUSTOMER = 8
TICKETS_OF_AGENT = 400


@dataclass(frozen=True)
class Workload:
    name: str
    unit_bytes: int  # As CSV.
    schema: str
    # For each table, the select list that makes a row from `n`, among `:units` units.
    rows: dict[str, str]
    indexes: list[str]
    # Scripts choose each of these anew, from 0 up to but not including this.
    variables: Callable[[int], dict[str, int]]
    writes: list[tuple[int, str]]  # Each with its weight.
    # A comment holds SQL that changes no answer but keeps an index from being used.
    reports: dict[str, str]
    # Gives a number that each write raises by one, and then numbers that must be zero.
    audit: str


def noise(seed: str, pieces: int) -> str:
    """Text of 32 bytes a piece, which no dictionary compresses."""
    return " || ".join(f"md5(({seed} * 32 + {piece})::text)" for piece in range(pieces))


def document_key(number: str) -> str:
    return f"md5(({number})::text)::uuid"


def ticket_key(number: str) -> str:
    return f"'TCK-' || lpad(({number})::text, 10, '0')"


CHOSEN = "CAST(:unit AS bigint)"
FOOTER = "repeat('This text is confidential, and is meant for its addressee alone. ', 5)"

DOCUMENTS = Workload(
    name="documents", unit_bytes=906,
    schema="""CREATE TABLE documents (id uuid PRIMARY KEY, revision bigint NOT NULL,
              title text NOT NULL, edited_at timestamptz NOT NULL, body text NOT NULL)""",
    rows={"documents": f"""{document_key('n')}, 0, 'draft 0', timestamptz '2026-01-01 00:00+00',
                           {noise('n', 16)} || {FOOTER}"""},
    indexes=[],
    variables=lambda units: {"unit": units},
    writes=[
        (9, f"""UPDATE documents SET revision = revision + 1, title = 'draft ' || (revision + 1),
                edited_at = now() WHERE id = {document_key(CHOSEN)};"""),
        (1, f"""INSERT INTO documents VALUES (gen_random_uuid(), 1, 'draft 1', now(),
                {noise(CHOSEN, 16)} || {FOOTER});""")],
    reports={
        "one": f"""SELECT title, body FROM documents
                   WHERE id /*::text::uuid*/ = {document_key(CHOSEN)}""",
        "page": f"""SELECT id, title, left(body, 40) FROM documents
                    WHERE id /*::text::uuid*/ >= {document_key(CHOSEN)}
                    ORDER BY id /*::text::uuid*/ LIMIT 50"""},
    audit="""SELECT sum(revision),
             count(*) FILTER (WHERE title <> 'draft ' || revision OR octet_length(body) <> 837)
             FROM documents""")


def sale(line: int, receipt: str) -> str:
    """A receipt's items rise, so that two never deadlock."""
    return f"""\\set item{line} :item + {(line - 1) * (ITEMS_IN_STORE // 3)}
        UPDATE stock SET on_hand = on_hand - {line}, sold = sold + {line}
        WHERE store = :store AND item = :item{line};
        INSERT INTO sales VALUES (:store, {receipt}('receipts'), {line}, :item{line}, {line}, 4.99,
                                  now(), 'till 3, paid by card');"""


STORES = Workload(
    name="stores", unit_bytes=132,
    schema=f"""
        CREATE TABLE stock (store int, item int, on_hand int NOT NULL, sold int NOT NULL,
                            label text NOT NULL, PRIMARY KEY (store, item));
        CREATE TABLE sales (store int, receipt bigint, line int, item int NOT NULL,
                            units int NOT NULL, price numeric(9,2) NOT NULL,
                            sold_at timestamptz NOT NULL, note text NOT NULL,
                            PRIMARY KEY (store, receipt, line));
        CREATE SEQUENCE receipts START {ITEMS_IN_STORE}""",
    rows={"stock": f"""n / {ITEMS_IN_STORE}, n % {ITEMS_IN_STORE}, 999999 - n % 9, 1 + n % 9,
                       {noise('n', 1)} || ' box of 12'""",
          "sales": f"""n / {ITEMS_IN_STORE}, n * 1237 % {ITEMS_IN_STORE}, 0, n % {ITEMS_IN_STORE},
                       1 + n % 9, n % 9973 / 100.0,
                       timestamptz '2026-01-01 00:00+00' + n * interval '1 second',
                       'till ' || n % 7 || ', paid in cash, ' || n % 89"""},
    indexes=["CREATE INDEX ON sales (store, item)"],
    variables=lambda units: {"store": units // ITEMS_IN_STORE, "item": ITEMS_IN_STORE // 3},
    writes=[(1, "\n".join(["\\startpipeline", "BEGIN;", sale(1, "nextval"), sale(2, "currval"),
                           sale(3, "currval"), "COMMIT;", "\\endpipeline"]))],
    reports={
        "latest": """SELECT s.receipt, s.line, s.units, k.label
                     FROM (SELECT * FROM sales WHERE store /*+ 0*/ = :store
                           ORDER BY receipt DESC, line DESC LIMIT 30) AS s
                     JOIN stock AS k ON k.store = :store AND k.item = s.item
                     ORDER BY s.receipt, s.line""",
        "takings": """SELECT units, count(*), sum(units * price) FROM sales
                      WHERE store /*+ 0*/ = :store GROUP BY units ORDER BY units""",
        "item": """SELECT receipt, line, units FROM sales
                   WHERE store /*+ 0*/ = :store AND item /*+ 0*/ = :item ORDER BY receipt, line"""},
    audit="""SELECT receipts, units - sold, moment - sold_moment, odd
             FROM (SELECT count(*) FILTER (WHERE line = 1) AS receipts, sum(units) AS units,
                          sum(units::bigint * (store + item)) AS moment FROM sales) AS a,
                  (SELECT sum(sold) AS sold, sum(sold::bigint * (store + item)) AS sold_moment,
                          count(*) FILTER (WHERE on_hand + sold <> 1000000) AS odd
                   FROM stock) AS b""")

TICKETS = Workload(
    name="tickets", unit_bytes=437,
    schema="""
        CREATE TABLE tickets (code text PRIMARY KEY, customer bigint NOT NULL, agent int NOT NULL,
                              status text NOT NULL, email text NOT NULL, replies int NOT NULL,
                              touched_at timestamptz NOT NULL, subject text NOT NULL);
        CREATE TABLE replies (ticket text, number int, agent int NOT NULL, body text NOT NULL,
                              PRIMARY KEY (ticket, number))""",
    rows={"tickets": f"""{ticket_key('n')}, n * 7919 % (:units / {TICKETS_OF_CUSTOMER}),
                         n * 104729 % (:units / {TICKETS_OF_AGENT}),
                         CASE WHEN n % 11 = 0 THEN 'open' ELSE 'closed' END,
                         left(md5(n::text), 12) || '@example.com', 1,
                         timestamptz '2026-01-01 00:00+00' + n * interval '1 second',
                         'A question about order ' || {noise('n', 3)}""",
          "replies": f"""{ticket_key('n')}, 1, n * 104729 % (:units / {TICKETS_OF_AGENT}),
                         'Thank you for writing. We have looked into it, and found this: '
                         || {noise('-n', 4)} || '. Kind regards.'"""},
    indexes=[f"CREATE INDEX ON tickets ({columns})"
             for columns in ("customer", "agent, status", "email", "touched_at")],
    variables=lambda units: {"unit": units, "customer": units // TICKETS_OF_CUSTOMER,
                             "agent": units // TICKETS_OF_AGENT},
    writes=[(1, f"""BEGIN;
        SELECT replies + 1 AS number FROM tickets WHERE code = {ticket_key(CHOSEN)}
        FOR UPDATE \\gset
        UPDATE tickets SET agent = :agent, status = 'open', replies = :number, touched_at = now()
        WHERE code = {ticket_key(CHOSEN)};
        INSERT INTO replies VALUES ({ticket_key(CHOSEN)}, :number, :agent,
                                    'It has gone to a colleague: ' || {noise(CHOSEN, 4)});
        COMMIT;""")],
    reports={
        "customer": """SELECT t.code, t.status, r.body FROM tickets AS t
                       JOIN replies AS r ON r.ticket = t.code AND r.number = t.replies
                       WHERE t.customer /*+ 0*/ = :customer ORDER BY t.code""",
        "queue": """SELECT code, subject FROM tickets
                    WHERE agent /*+ 0*/ = :agent AND status /*|| ''*/ = 'open' ORDER BY code""",
        "email": f"""SELECT code, replies FROM tickets WHERE email /*|| ''*/ =
                     left(md5({CHOSEN}::text), 12) || '@example.com' ORDER BY code"""},
    audit="""SELECT replies, replies - counted, numbers - triangles
             FROM (SELECT count(*) AS replies, sum(number) AS numbers FROM replies) AS a,
                  (SELECT sum(replies) AS counted, sum(replies * (replies + 1) / 2) AS triangles
                   FROM tickets) AS b""")

WORKLOADS = {workload.name: workload for workload in (DOCUMENTS, STORES, TICKETS)}
