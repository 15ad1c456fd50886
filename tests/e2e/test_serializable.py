"""Each way to read is validated, and no further than it went. Hot rows cost no 40001."""

import contextlib
import random
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import wait_until
from psycopg.errors import SerializationFailure
from publishers import subscribe

SCHEMA = """
CREATE TABLE log (note text);
CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, kind int, n int, tags int[], wide text);
CREATE INDEX ON t (kind) INCLUDE (n);
CREATE INDEX ON t USING gin (tags);
INSERT INTO t SELECT g, g, g / 100, g, ARRAY[g / 10], md5(g::text)
    FROM generate_series(2, 9000, 2) g;
CREATE TABLE heap AS SELECT g AS n FROM generate_series(1, 3000) g;
CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES t);
INSERT INTO child VALUES (1, 700);
CREATE TABLE parts (id int PRIMARY KEY, n int) PARTITION BY RANGE (id);
CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (100);
CREATE TABLE high PARTITION OF parts FOR VALUES FROM (100) TO (200);
CREATE TABLE slots (during int4range, EXCLUDE USING gist (during WITH &&));
INSERT INTO slots VALUES ('[1,5)');
CREATE TABLE watched (id int);
CREATE FUNCTION n_of(wanted int) RETURNS int LANGUAGE plpgsql
    AS 'BEGIN RETURN (SELECT n FROM t WHERE id = wanted); END';
CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM n_of(NEW.id); RETURN NEW; END';
CREATE TRIGGER look BEFORE INSERT ON watched FOR EACH ROW EXECUTE FUNCTION look();
CREATE DOMAIN amount AS int;
CREATE TYPE pair AS (a int);
CREATE TABLE template (a int);
CREATE TABLE holder (n int CHECK (to_json(NULL::template) IS NULL));
CREATE SCHEMA early;
ALTER ROLE ALL SET search_path = early, public"""


def bump(row):
    return f"UPDATE t SET n = n + 1 WHERE id = {row}"


def add(row):
    return f"INSERT INTO t (id) VALUES ({row})"


def caught(statement):
    return f"DO $$ BEGIN {statement}; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN END $$"


# What is read, a change that must conflict with it, and one that must not.
READS = {
    "a key": ("SELECT n FROM t WHERE id = 10", bump(10), bump(12)),
    "an absent key": ("SELECT n FROM t WHERE id = 11", add(11), add(13)),
    "a deleted key": ("SELECT n FROM t WHERE id = 10", "DELETE FROM t WHERE id = 10", add(11)),
    "many keys": ("SELECT n FROM t WHERE id IN (10, 14, 15)", add(15), bump(12)),
    "a range": ("SELECT n FROM t WHERE id BETWEEN 10 AND 20", add(19), add(21)),
    "an empty range": ("SELECT n FROM t WHERE id > 9500", add(9999), add(9499)),
    "a key in a load": ("SELECT FROM child WHERE id = 150",
                        "INSERT INTO child SELECT generate_series(100, 200)",
                        "INSERT INTO child SELECT generate_series(300, 400)"),
    "a limit": ("SELECT n FROM t WHERE id > 100 ORDER BY id LIMIT 2", add(103), add(105)),
    "a limit backward": ("SELECT n FROM t ORDER BY id DESC LIMIT 2", add(8999), add(8997)),
    "a unique index": ("SELECT n FROM t WHERE code = 11", "UPDATE t SET code = 11 WHERE id = 2",
                       "UPDATE t SET code = 13 WHERE id = 4"),
    "an index": ("SELECT sum(n) FROM t WHERE kind = 3", "INSERT INTO t VALUES (1, 1, 3)",
                 "INSERT INTO t VALUES (3, 3, 4)"),
    "an index's own column": ("SELECT sum(n) FROM t WHERE kind = 3", bump(310), bump(410)),
    "GIN": ("SELECT id FROM t WHERE tags @> '{77}'", "UPDATE t SET tags = '{77}' WHERE id = 2",
            "UPDATE t SET tags = '{500}' WHERE id = 4"),
    "a wide value": ("SELECT wide FROM t WHERE id = 10", "UPDATE t SET wide = 'x' WHERE id = 10",
                     "UPDATE t SET wide = 'x' WHERE id = 12"),
    "cached columns": ("SELECT sum(code + n) FROM t", bump(4000), "INSERT INTO heap VALUES (0)"),
    "skipped stripes": ("SELECT count(*) FROM heap WHERE n < 0",
                        "UPDATE heap SET n = -1 WHERE n = 1500", bump(2)),
    "no key": ("SELECT count(*) FROM heap", "COPY heap FROM STDIN", bump(2)),
    "in parallel": ("SET LOCAL debug_parallel_query = on; SELECT sum(code + n) FROM t", bump(8000),
                    "INSERT INTO heap VALUES (0)"),
    "a join": ("SELECT n FROM child JOIN t ON t.id = parent WHERE child.id = 1", bump(700),
               bump(2)),
    "a cursor": ("DECLARE c CURSOR FOR SELECT n FROM t ORDER BY id; FETCH 3 FROM c", bump(6),
                 bump(8000)),
    "COPY": ("COPY t TO STDOUT", bump(6), "INSERT INTO heap VALUES (0)"),
    "a function": ("SELECT n_of(10)", bump(10), bump(12)),
    "a trigger": ("INSERT INTO watched VALUES (10)", bump(10), bump(12)),
    "an update of nothing": ("UPDATE t SET n = 0 WHERE id = 11", add(11), add(13)),
    "an upsert": (add(10) + " ON CONFLICT DO NOTHING", "DELETE FROM t WHERE id = 10", bump(12)),
    "a row that an index led to": (
        caught("INSERT INTO t (id, code) VALUES (1, 10) ON CONFLICT (code) DO UPDATE SET n = "
               "t.n / 0"), bump(10), bump(12)),
    "a duplicate": (caught(add(10)), "DELETE FROM t WHERE id = 10", bump(12)),
    "an insert that was undone": (caught(add(11)), add(11), add(13)),
    "an update that was undone": (caught(bump(10)), bump(10), bump(12)),
    "a missing parent": (caught("INSERT INTO child VALUES (2, 11)"), add(11), add(13)),
    "a parent": (caught("INSERT INTO child VALUES (2, 10)"), "DELETE FROM t WHERE id = 10",
                 add(11)),
    "a child": (caught("DELETE FROM t WHERE id = 700"), "DELETE FROM child", bump(2)),
    "an exclusion": (caught("INSERT INTO slots VALUES ('[2,3)')"), "DELETE FROM slots", bump(2)),
    "a partition": ("SELECT sum(n) FROM parts WHERE id < 100", "INSERT INTO parts VALUES (1, 1)",
                    "INSERT INTO parts VALUES (101, 1)"),
    "a truncated table": ("SELECT count(*) FROM heap", "TRUNCATE heap", "TRUNCATE child"),
    "a shape": ("SELECT * FROM heap LIMIT 0", "ALTER TABLE heap ADD c int",
                "ALTER TABLE child ADD c int"),
    "a new partition": ("SELECT count(*) FROM parts WHERE id = 250",
                        "CREATE TABLE more PARTITION OF parts FOR VALUES FROM (200) TO (300)",
                        "CREATE TABLE other (id int)"),
    "a name": ("SELECT count(*) FROM heap", "CREATE TABLE early.heap ()",
               "CREATE TABLE early.other ()"),
    "an absent name": ("SELECT to_regclass('other' || n) FROM t WHERE id = 2",
                       "CREATE TABLE other2 ()", bump(4)),
    "a built-in function": ("SELECT round(n) FROM t WHERE id = 2", "CREATE FUNCTION round(int) "
                            "RETURNS int LANGUAGE sql AS 'SELECT 1'",
                            "CREATE FUNCTION other() RETURNS int LANGUAGE sql AS 'SELECT 1'"),
    "the catalog": ("SELECT count(*) FROM pg_class", "CREATE TABLE other ()", bump(2)),
    "a function's body": ("SELECT n_of(10)", "CREATE OR REPLACE FUNCTION public.n_of(wanted int) "
                          "RETURNS int LANGUAGE sql AS 'SELECT 1'", "GRANT SELECT ON t TO PUBLIC"),
    "a function's declarations": ("SELECT n_of(10)", "ALTER TABLE heap ADD c int",
                                  "TRUNCATE heap; CREATE INDEX ON heap (n)"),
    "a domain": ("SELECT (-1)::amount::int", "ALTER DOMAIN amount ADD CHECK (VALUE > 0)",
                 "ALTER TABLE heap ADD c int"),
    "a composite type": ("SELECT (NULL::pair).*", "ALTER TYPE pair ADD ATTRIBUTE b int",
                         "ALTER TABLE heap ADD c int"),
    "a row type": ("SELECT (NULL::heap).*", "ALTER TABLE heap ADD c int",
                   "ALTER TABLE template ADD c int"),
    "a check's row type": ("INSERT INTO holder VALUES (1)", "ALTER TABLE template ADD c int",
                           "ALTER TABLE heap ADD c int"),
    "every table of a schema": ("GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC",
                                "CREATE TABLE public.other ()", bump(2)),
    "a table to copy": ("CREATE TABLE copy (LIKE heap); GRANT ALL ON copy TO PUBLIC; "
                        "DROP TABLE copy",
                        "ALTER TABLE heap ADD c int", "ALTER TABLE child ADD c int"),
    "a parameter's column": ("CREATE OR REPLACE FUNCTION f(heap.n%TYPE) RETURNS int LANGUAGE sql "
                             "AS 'SELECT 1'", "ALTER TABLE heap ALTER n TYPE bigint",
                             "ALTER TABLE child ADD c int"),
    "a block's declarations": ("DO 'DECLARE r heap; BEGIN END'", "ALTER TABLE heap ADD c int",
                               "CREATE INDEX ON heap (n)"),
    "a copy with no data": ("CREATE TABLE copy AS TABLE heap WITH NO DATA; DROP TABLE copy",
                            "ALTER TABLE heap ADD c int", "ALTER TABLE child ADD c int"),
    "a granted column": ("GRANT SELECT (n) ON heap TO PUBLIC", "ALTER TABLE heap RENAME n TO m",
                         "ALTER TABLE child ADD c int"),
    "a granted function": ("GRANT EXECUTE ON FUNCTION n_of TO PUBLIC",
                           "ALTER FUNCTION n_of RENAME TO other", "ALTER TABLE child ADD c int"),
    "a checked body": ("CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql AS 'TABLE heap';"
                       "GRANT ALL ON FUNCTION f TO PUBLIC", "DROP TABLE heap", "DROP TABLE child"),
    "a default's function": ("ALTER TABLE heap ALTER n SET DEFAULT n_of(1::int2)",
                             "CREATE FUNCTION n_of(int2) RETURNS int LANGUAGE sql AS 'SELECT 1'",
                             "CREATE FUNCTION other() RETURNS int LANGUAGE sql AS 'SELECT 1'"),
    "a failed schema change": (caught("CREATE TABLE public.heap ()"), "DROP TABLE heap", bump(2)),
    "a skipped schema change": ("DROP TABLE IF EXISTS other", "CREATE TABLE other ()", bump(2)),
}


def run(session, statement):
    if not statement.startswith("COPY"):
        session.execute(statement)
        return
    with session.cursor().copy(statement) as copy:
        copy.write("1\n") if "STDIN" in statement else list(copy)


def commits_despite(reader, other, read, change):
    reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO log VALUES ('')")
    run(reader, read)
    run(other, change)
    try:
        reader.execute("COMMIT")
    except SerializationFailure:
        return False
    return True


@pytest.mark.sanitize
def test_each_kind_of_read_is_validated(start_cluster, monkeypatch):
    monkeypatch.setenv("BATON_DEBUG_PACKING", "1")
    monkeypatch.setenv("BATON_DEBUG_SIDE", "half")
    standalone = start_cluster(replicas=0)
    wrong = []
    for name, (read, conflicting, harmless) in READS.items():
        with standalone.connect() as session:
            session.execute("DROP SCHEMA IF EXISTS early, public CASCADE; CREATE SCHEMA public")
            session.execute(f"SET search_path = public; {SCHEMA}")
        with standalone.connect() as reader, standalone.connect() as other:
            for _ in range(5 if name in ("cached columns", "skipped stripes") else 0):
                reader.execute(read)
            if not commits_despite(reader, other, read, harmless):
                wrong.append(f"{name}: a needless conflict")
            if commits_despite(reader, other, read, conflicting):
                wrong.append(f"{name}: no conflict")
    assert not wrong, "; ".join(wrong)
    counters = dict(standalone.rows("SELECT name, value FROM baton_counters"))
    assert counters["stripes_read"] > 0 and counters["stripes_skipped"] > 0


def test_large_sets_grow_coarser_and_miss_nothing(standalone):
    with standalone.connect() as reader, standalone.connect() as other:
        other.execute("CREATE TABLE log (note text); CREATE TABLE t (id int PRIMARY KEY, n int)")
        other.execute("INSERT INTO t SELECT g, 0 FROM generate_series(1, 200000) g")
        many = "SELECT sum((SELECT n FROM t WHERE id = g + 0)) FROM generate_series(1, 150000, 2) g"
        for row in 1, 77777, 149999:
            assert not commits_despite(reader, other, many, bump(row))
            assert not commits_despite(reader, other, f"SELECT n FROM t WHERE id = {row}",
                                       "UPDATE t SET n = n + 1 WHERE id % 2 = 1 AND id < 150000")
        assert commits_despite(reader, other, "SELECT n FROM t WHERE id = 150001",
                               "UPDATE t SET n = n + 1 WHERE id < 150000")


PAYMENTS = {
    "by key": "UPDATE account SET balance = balance - 1 WHERE id = {0}; "
              "UPDATE account SET balance = balance + 1 WHERE id = {1}",
    "locked first": "SELECT FROM account WHERE id = {0} FOR UPDATE; "
                    "SELECT FROM account WHERE id = {1} FOR UPDATE; SELECT pay({0}, {1})",
    "in a function": "SELECT pay({0}, {1})",
    "upserts by a unique column": "; ".join(
        f"INSERT INTO account VALUES (-pg_backend_pid(), 0, {{{row}}}) ON CONFLICT (code) "
        f"DO UPDATE SET balance = account.balance {sign} 1" for row, sign in enumerate("-+")),
    "upserts": "INSERT INTO account VALUES ({0}) ON CONFLICT (id) DO UPDATE SET balance = "
               "account.balance - 1; INSERT INTO account VALUES ({1}) ON CONFLICT (id) DO UPDATE "
               "SET balance = account.balance + 1",
}


@pytest.mark.sanitize
@pytest.mark.parametrize("payment", PAYMENTS)
def test_hot_rows_fail_nobody(cluster, payment):
    cluster.psql("""CREATE TABLE account (id int PRIMARY KEY, balance int, code int UNIQUE);
        INSERT INTO account SELECT g, 0, g FROM generate_series(0, 3) g;
        CREATE FUNCTION pay(a int, b int) RETURNS void LANGUAGE sql AS
        'UPDATE account SET balance = balance - 1 WHERE id = a;
         UPDATE account SET balance = balance + 1 WHERE id = b'""")

    def pay(seed):
        chance, balances = random.Random(seed), [0] * 4
        with cluster.connect() as session:
            for _ in range(150):
                low, high = sorted(chance.sample(range(4), 2))
                session.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
                for statement in PAYMENTS[payment].format(low, high).split("; "):
                    session.execute(statement, prepare=seed % 2 == 0)
                session.execute("COMMIT")
                balances[low] -= 1
                balances[high] += 1
        return balances

    with ThreadPoolExecutor(8) as pool:
        expected = [(sum(each),) for each in zip(*pool.map(pay, range(8)))]
    assert cluster.rows("SELECT balance FROM account ORDER BY id") == expected


def test_a_limit_across_rows_holds_on_every_node(cluster):
    cluster.psql("""CREATE TABLE payment (card int, cents int); CREATE INDEX ON payment (card);
        ALTER ROLE ALL SET default_transaction_isolation = serializable""")

    def spend(seed):
        with cluster.connect() as session:
            for card in range(40):
                while True:
                    try:
                        with session.transaction():
                            spent, = session.execute("SELECT sum(cents) FROM payment "
                                                     "WHERE card = %s", [card]).fetchone()
                            if (spent or 0) + 30 <= 100:
                                session.execute("INSERT INTO payment VALUES (%s, 30)", [card])
                        break
                    except SerializationFailure:
                        pass

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(spend, range(8)))
    cluster.wait_for_replicas()
    for node in range(3):
        with cluster.connect(node) as session:
            assert session.execute("SHOW transaction_isolation").fetchone() == ("serializable",)
            spent = session.execute("SELECT sum(cents) FROM payment GROUP BY card").fetchall()
            assert spent == [(90,)] * 40
            if node != cluster.primary():
                with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
                    session.execute("INSERT INTO payment VALUES (0, 0)")


def test_a_subscriptions_change_conflicts(standalone, start_cluster):
    source = start_cluster(replicas=0)
    table = "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE log (note text);"
    source.psql(f"{table} CREATE PUBLICATION p FOR TABLE t")
    standalone.psql(table)
    subscribe(standalone, source)

    def send(key):
        source.psql(f"INSERT INTO t VALUES ({key})")
        wait_until(lambda: standalone.rows(f"SELECT FROM t WHERE id = {key}"), "it arrives")

    send(0)
    with standalone.connect() as reader:
        for key, outcome in (1, contextlib.nullcontext()), (2, pytest.raises(SerializationFailure)):
            reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO log VALUES ('');"
                           "SELECT FROM t WHERE id = 2")
            send(key)
            with outcome:
                reader.execute("COMMIT")
