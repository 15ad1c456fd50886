"""A workload of random keys in many leaves, which are tried, undone, deleted and tried again."""

from collections.abc import Iterator

from outcomes import Statement
from queries import Queries

FIRST_ROWS = 400
STEPS = 120


def scattered_keys(queries: Queries) -> Iterator[Statement]:
    random = queries.random
    tried = [random.randint(1, FIRST_ROWS) for _ in range(3)]

    def number() -> int:
        """Often one that was in use a moment ago."""
        tried.append(random.choice(tried[-4:]) if queries.chance(0.4) else random.randint(1, 2000))
        return tried[-1]

    def key(of: int | str) -> str:
        return f"md5({of}::text)::uuid"

    def token(of: int | str) -> str:
        return f"repeat(md5('t' || {of}), 6)"

    def step() -> str:
        one, other = number(), number()
        insert = f"INSERT INTO k VALUES ({key(one)}, {token(random.choice((one, other)))}, {one})"
        return random.choice((
            insert, insert, f"{insert} ON CONFLICT DO NOTHING RETURNING n",
            f"{insert} ON CONFLICT (token) DO UPDATE SET n = k.n + 1 RETURNING n",
            f"WITH new AS ({insert} RETURNING id) INSERT INTO child SELECT id FROM new",
            f"INSERT INTO child VALUES ({key(one)})",
            f"SELECT n FROM k WHERE id = {key(one)}{random.choice(('', ' FOR UPDATE'))}",
            f"SELECT n FROM k WHERE token IN ({token(one)}, {token(other)})",
            f"SELECT g, n FROM unnest(ARRAY{tried[-20:]}) g LEFT JOIN k ON id = {key('g')}",
            f"UPDATE k SET n = -n WHERE id = {key(one)} RETURNING n",
            f"UPDATE k SET token = {token(other)} WHERE id = {key(one)}",
            f"DELETE FROM k WHERE token = {token(one)} RETURNING n"))

    yield Statement("CREATE TABLE k (id uuid PRIMARY KEY, token text UNIQUE, n int, at date)")
    if queries.chance(0.5):  # The rows then lie in the order of their insertion.
        yield Statement("CREATE INDEX ON k (at) INCLUDE (n)")
    yield Statement("CREATE TABLE child (parent uuid REFERENCES k ON DELETE CASCADE)")
    yield Statement(f"INSERT INTO k SELECT {key('g')}, {token('g')}, g "
                    f"FROM generate_series(1, {FIRST_ROWS}) g")
    for _ in range(STEPS):
        if queries.chance(0.8):
            yield Statement(step())
            continue
        for sql in ("BEGIN", step(), "SAVEPOINT s", step(), "ROLLBACK TO s", step(),
                    random.choice(("COMMIT", "ROLLBACK"))):
            yield Statement(sql)
    yield Statement("SELECT id, md5(token), n FROM k")
    yield Statement("SELECT parent FROM child")
    yield Statement("DROP TABLE child, k")
