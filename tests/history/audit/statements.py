"""The SQL for the tables that model.py describes."""

import random

from .model import LANES, SHAPE_LANE, SHAPED_ROWS, SLOTS, WINDOW

PADDING = "repeat(txn::text, 40)"
# It is kept apart from its row unless it is short, and must always be as new as the row.
MARK = "repeat(n::text || ':' || txn::text || ' ', (n % 4 * 8)::int)"


def shaped_rows(txn: int) -> str:
    return f"SELECT n, {txn} FROM generate_series(1, {SHAPED_ROWS}) n"


def fill_shaped(txn: int) -> str:
    return f"INSERT INTO audit_shaped {shaped_rows(txn)}"


CREATE = [
    "DROP TABLE IF EXISTS audit_lanes, audit_entries, audit_queue, audit_shaped, audit_bulk",
    "DROP TABLE IF EXISTS audit_receipts, audit_orders, audit_ballast",
    "DROP SEQUENCE IF EXISTS audit_serial",
    "CREATE SEQUENCE audit_serial",
    f"""CREATE TABLE audit_lanes (lane int PRIMARY KEY, n bigint NOT NULL CHECK (n >= 0),
                                  txn bigint, previous bigint,
                                  mark text GENERATED ALWAYS AS ({MARK}) STORED)""",
    "ALTER TABLE audit_lanes ALTER mark SET STORAGE EXTERNAL",
    "CREATE INDEX ON audit_lanes (txn)",
    "CREATE INDEX audit_counts ON audit_lanes ((lane % 2)) INCLUDE (lane, n)",
    f"INSERT INTO audit_lanes SELECT n, 0, 0, 0 FROM generate_series(0, {LANES - 1}) n",
    # Nothing here is unique, so that the server cannot turn a lost update into an error.
    """CREATE TABLE audit_entries (lane int, n bigint, txn bigint,
                                   serial bigint DEFAULT nextval('audit_serial'))""",
    "CREATE INDEX audit_entries_serial_idx ON audit_entries (serial) INCLUDE (txn)",
    """CREATE TABLE audit_queue (lane int, n bigint, slot int, txn bigint, tag bigint, pad text,
                                 PRIMARY KEY (lane, n, slot))""",
    "ALTER TABLE audit_queue ALTER pad SET STORAGE EXTERNAL",
    "CREATE INDEX audit_tag_0 ON audit_queue (tag, pad)",
    "CREATE TABLE audit_shaped (id int PRIMARY KEY, c0 bigint)",
    fill_shaped(0),
    "CREATE TABLE audit_bulk (batch int, n int, size int, pad text, PRIMARY KEY (batch, n))",
    "CREATE INDEX ON audit_bulk (n)",
    "CREATE TABLE audit_orders (txn bigint PRIMARY KEY) PARTITION BY HASH (txn)",
    *(f"CREATE TABLE audit_orders_{n} PARTITION OF audit_orders "
      f"FOR VALUES WITH (MODULUS 3, REMAINDER {n})" for n in range(3)),
    *(f"ALTER TABLE audit_{name} SET (row_order = insertion)" for name in ["bulk", "orders_0"]),
    """CREATE TABLE audit_receipts (txn bigint PRIMARY KEY
                                    REFERENCES audit_orders DEFERRABLE INITIALLY DEFERRED)""",
    "CREATE TABLE audit_ballast (id int PRIMARY KEY, n int)",
    "INSERT INTO audit_ballast SELECT generate_series(1, 50000), 0",
]
PUBLISH = ["DROP PUBLICATION IF EXISTS audit", "CREATE PUBLICATION audit FOR ALL TABLES"]

# Waits for open writers and refuses later ones, which settles every unknown outcome.
SEAL = ["ALTER TABLE audit_entries DROP CONSTRAINT IF EXISTS sealed",
        "ALTER TABLE audit_entries ADD CONSTRAINT sealed CHECK (false) NOT VALID"]

VIEW = f"""SELECT
    (SELECT string_agg(n || ':' || CASE WHEN mark = {MARK} THEN txn ELSE -1 END, ' ' ORDER BY lane)
     FROM audit_lanes),
    (SELECT string_agg(row_to_json(s)::text, ' ' ORDER BY id) FROM audit_shaped s)"""


def scan(rows: str) -> str:
    return f"""SELECT string_agg(lane || ':' || n || ':' || slot || ':' || txn
                                 || CASE WHEN pad = {PADDING} THEN '' ELSE pad END, ' ')
               FROM (SELECT * FROM audit_queue {rows} LIMIT 100000) q"""


SCANS = {"forward": scan("ORDER BY lane, n, slot"),
         "backward": scan("ORDER BY lane DESC, n DESC, slot DESC"),
         # Bounds that the planner cannot see make the index look worth using.
         "index": scan("WHERE tag BETWEEN (SELECT 0) AND (SELECT 999) ORDER BY tag DESC")}

ENTRIES = "SELECT lane, n, txn, serial FROM audit_entries"
ENTRIES_BY_INDEX = """SELECT count(*) FROM audit_entries a
                      WHERE (SELECT b.txn FROM audit_entries b WHERE b.serial = a.serial
                             ORDER BY b.serial LIMIT 1) = a.txn"""
BOOKS = """SELECT (SELECT sum(abalance) FROM pgbench_accounts),
                  (SELECT sum(tbalance) FROM pgbench_tellers),
                  (SELECT sum(bbalance) FROM pgbench_branches),
                  (SELECT coalesce(sum(delta), 0) FROM pgbench_history)"""
COUNTS_BY_INDEX = "SELECT sum(n) FROM (SELECT n FROM audit_lanes ORDER BY lane % 2 LIMIT 999) q"
TOTALS = {
    "included": f"SELECT sum(n), ({COUNTS_BY_INDEX}) FROM audit_lanes",
    "entries": "SELECT count(*), (SELECT sum(n) FROM audit_lanes) FROM audit_entries",
    "bulk": """SELECT count(*), coalesce(max(size), 0), coalesce(min(size), 0), count(DISTINCT n),
                      count(*) FILTER (WHERE pad = repeat(md5(batch || ' ' || n), 12)),
                      (SELECT count(*) FROM audit_bulk WHERE n > (SELECT 0))
               FROM audit_bulk""",
    "receipts": """SELECT (SELECT count(*) FROM audit_receipts),
                          (SELECT count(*) FROM audit_orders),
                          (SELECT count(*) FROM audit_receipts JOIN audit_orders USING (txn))""",
    "pgbench": BOOKS}
TABLES = """SELECT oid::regclass FROM pg_class
            WHERE relkind IN ('r', 'm') AND relnamespace = 'public'::regnamespace"""
MUCH_LOG = [*["BEGIN", "UPDATE audit_ballast SET n = n + 1", "ROLLBACK"] * 6,
            "UPDATE audit_ballast SET n = n + 1 WHERE id % 100 = 0"]
QUEUED_BYTES = "SELECT value FROM baton_counters WHERE name = 'change_bytes_queued'"
SPARED_READS = "SELECT coalesce(sum(value), 0) FROM baton_counters WHERE name = 'page_reads_spared'"
OWN_ID = "SELECT pg_current_xact_id() AS xid"
COPY_QUEUE = "COPY audit_queue FROM STDIN"
NEXT_SERIAL = "SELECT nextval('audit_serial') AS serial"


def digest(table: str) -> str:
    return f"SELECT count(*), sum(hashtextextended(whole::text, 0)) FROM {table} whole"


def lock(lane: int) -> str:
    return f"SELECT lane, n, txn AS writer FROM audit_lanes WHERE lane = {lane} FOR UPDATE"


def enter(lane: int) -> str:
    return f"""INSERT INTO audit_entries SELECT lane, n, txn FROM audit_lanes WHERE lane = {lane}
               RETURNING serial"""


def queue_rows(lane: int) -> str:
    return f"""SELECT lane, n, slot, txn, abs(txn * 7 + slot) % 1000 AS tag, {PADDING} AS pad
               FROM generate_series(0, {SLOTS - 1}) slot, audit_lanes WHERE lane = {lane}"""


def trim(lane: int) -> str:
    return f"""DELETE FROM audit_queue WHERE lane = {lane}
               AND n = (SELECT n - {WINDOW} FROM audit_lanes WHERE lane = {lane})"""


def count_up(lane: int, txn: int, count: int | None = None) -> str:
    """Without `count`, the server adds one to whatever it finds."""
    return f"""UPDATE audit_lanes SET n = {count or 'n + 1'}, previous = txn, txn = {txn}
               WHERE lane = {lane} RETURNING lane, n - 1, previous AS writer"""


def advance(lane: int, txn: int, count: int | None = None) -> list[str]:
    return [count_up(lane, txn, count), enter(lane), f"INSERT INTO audit_queue {queue_rows(lane)}",
            trim(lane)]


def routines() -> list[str]:
    """With these, `call` does what `advance` does, after a try that it undoes. So does `pay`."""
    lane, txn = 111, 222

    def body(*steps: str) -> str:
        return ";".join(steps).replace(str(lane), "its_lane").replace(str(txn), "its_txn")

    return [
        "DROP TABLE IF EXISTS audit_calls", "CREATE TABLE audit_calls (lane int)",
        f"""CREATE OR REPLACE FUNCTION audit_enqueue() RETURNS trigger LANGUAGE plpgsql AS $$
            DECLARE its_lane int := NEW.lane;
            BEGIN {body(*advance(lane, txn)[2:])}; RETURN NULL; END $$""",
        """CREATE TRIGGER enqueue BEFORE INSERT ON audit_calls
           FOR EACH ROW EXECUTE FUNCTION audit_enqueue()""",
        f"""CREATE OR REPLACE FUNCTION audit_advance(its_lane int, its_txn bigint)
            RETURNS SETOF record LANGUAGE plpgsql AS $$ BEGIN
                BEGIN
                    UPDATE audit_lanes SET n = n + 1, txn = -its_txn WHERE lane = its_lane;
                    INSERT INTO audit_calls VALUES (its_lane);
                    RAISE 'undo';
                EXCEPTION WHEN raise_exception THEN NULL;
                END;
                RETURN QUERY {body(count_up(lane, txn))};
                INSERT INTO audit_calls VALUES (its_lane);
                PERFORM pg_notify('audit', its_txn::text);
            END $$""",
        f"""CREATE OR REPLACE PROCEDURE audit_pay(lanes int[], its_txn bigint)
            LANGUAGE plpgsql AS $$ DECLARE its_lane int; unused record;
            BEGIN
                UPDATE audit_lanes SET n = n + 1, txn = -its_txn WHERE lane = lanes[1];
                ROLLBACK;
                FOREACH its_lane IN ARRAY lanes LOOP
                    {body(count_up(lane, txn))} INTO unused;
                    {body(enter(lane))} INTO unused;
                    INSERT INTO audit_calls VALUES (its_lane);
                END LOOP;
                COMMIT;
            END $$"""]


def pay(lanes: list[int], txn: int) -> str:
    return f"CALL audit_pay(ARRAY{lanes}, {txn})"


def call(lane: int, txn: int) -> list[str]:
    return [f"SELECT * FROM audit_advance({lane}, {txn}) AS (lane int, n bigint, writer bigint)",
            enter(lane)]


def merge(lane: int, txn: int) -> list[str]:
    """Does what `advance` does."""
    return [
        f"""MERGE INTO audit_lanes l USING (VALUES ({lane})) wanted (lane) ON l.lane = wanted.lane
            WHEN MATCHED THEN UPDATE SET n = l.n + 1, previous = l.txn, txn = {txn}""",
        enter(lane),
        f"""MERGE INTO audit_queue q
            USING ({queue_rows(lane)}) r CROSS JOIN (VALUES (0), ({WINDOW})) ages (age)
            ON (q.lane, q.n, q.slot) = (r.lane, r.n - age, r.slot)
            WHEN MATCHED THEN DELETE
            WHEN NOT MATCHED AND age = 0
                THEN INSERT VALUES (r.lane, r.n, r.slot, r.txn, r.tag, r.pad)"""]


def receipt(txn: int) -> str:
    return f"INSERT INTO audit_receipts VALUES ({txn})"


def order(txn: int) -> str:
    return f"INSERT INTO audit_orders VALUES ({txn})"


def reshape(chance: random.Random, count: int, txn: int) -> list[str]:
    """One of several ways to give the shaped table the shape for `count`."""
    old, new, alter = f"c{count - 1}", f"c{count}", "ALTER TABLE audit_shaped"
    rename = f"{alter} RENAME {old} TO {new}"
    recreate = ["DROP TABLE audit_shaped",
                f"CREATE TABLE audit_shaped (id int PRIMARY KEY, {new} bigint)", fill_shaped(txn)]
    return advance(SHAPE_LANE, txn, count) + chance.choice([
        [f"{alter} ADD {new} bigint DEFAULT {txn}", f"{alter} DROP {old}"],
        [rename, f"UPDATE audit_shaped SET {new} = {txn}"],
        [rename, f"{alter} ALTER {new} DROP DEFAULT",
         f"{alter} ALTER {new} TYPE numeric USING {txn}"],
        [rename, "TRUNCATE audit_shaped", fill_shaped(txn)],
        [rename, "TRUNCATE audit_shaped",
         f"CREATE MATERIALIZED VIEW audit_made AS {shaped_rows(txn)}",
         "CREATE TEMP TABLE audit_staged ON COMMIT DROP AS TABLE audit_made",
         "DROP MATERIALIZED VIEW audit_made", "INSERT INTO audit_shaped TABLE audit_staged"],
        recreate])


def reload(batch: int, size: int) -> list[str]:
    return ["BEGIN", "LOCK audit_bulk IN EXCLUSIVE MODE", "DELETE FROM audit_bulk",
            f"""INSERT INTO audit_bulk SELECT {batch}, n, {size}, repeat(md5('{batch} ' || n), 12)
                FROM generate_series(1, {size}) n"""]


def upkeep(chance: random.Random, turn: int) -> list[str]:
    """Changes to the queue, under its writers, that must not change any answer."""
    build = f"audit_tag_{turn % 2} ON audit_queue (tag, pad)"
    build += chance.choice(["", " INCLUDE (lane, n, slot, txn)"])
    drop = f"DROP INDEX IF EXISTS audit_tag_{turn % 2}"
    alter = "ALTER TABLE audit_queue"
    return chance.choice([
        [drop, f"CREATE INDEX CONCURRENTLY {build}", f"DROP INDEX IF EXISTS audit_tag_{~turn % 2}"],
        [f"{drop}; CREATE INDEX {build}; DROP INDEX IF EXISTS audit_tag_{~turn % 2}"],
        [f"{alter} ALTER tag TYPE int", f"{alter} ALTER tag TYPE bigint"],
        [f"{alter} ALTER pad SET STORAGE {chance.choice(['MAIN', 'EXTERNAL'])}"],
        [f"ALTER TABLE audit_{chance.choice(['bulk', 'lanes'])} "
         f"SET (row_order = {chance.choice(['key', 'insertion'])})"],
        ["CHECKPOINT"]])
