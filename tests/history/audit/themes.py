"""The tables and statements that schedules.py makes its transactions of.

Every statement gives one result for one state of the database. In them, {k} and {j} are among the
few keys that are fought over, {lo} to {hi} is a range of those, and {v} is a number that is used
only once. " | " separates statements that follow each other, with other sessions' in between.
"""

from dataclasses import dataclass, field

KEYS = 8


@dataclass(frozen=True)
class Theme:
    create: list[str]
    tables: list[str]  # Whose rows are compared at the end.
    reads: list[str]
    writes: list[str]
    # These lock all that their effect depends on, so they may be at any isolation level.
    blind: list[str] = field(default_factory=list)


def table(name: str, more: str = "", options: str = "", rows: int = 200) -> list[str]:
    """Half of the keys that are fought over are absent. The other rows make indexes worth using."""
    return [f"CREATE TABLE {name} (id int PRIMARY KEY, g int, v int {more}) {options}",
            f"""INSERT INTO {name} (id, g, v) SELECT n, n, n FROM generate_series(-{rows}, {rows}) n
                WHERE n % 2 = 0 OR n NOT BETWEEN 0 AND {KEYS}"""]


def put(name: str) -> str:
    return (f"INSERT INTO {name} (id, g, v) VALUES ({{k}}, {{j}}, {{v}}) "
            "ON CONFLICT (id) DO UPDATE SET g = excluded.g, v = excluded.v")


def blind(name: str) -> list[str]:
    return [put(name), f"{put(name)} | DELETE FROM {name} WHERE id = {{k}}",
            f"COPY {name} (id, g, v) FROM STDIN <{{k}} {{j}} {{v}}"]


def changes(name: str) -> list[str]:
    return [f"INSERT INTO {name} (id, g, v) VALUES ({{k}}, {{j}}, {{v}})",
            f"UPDATE {name} SET v = {{v}} WHERE id = {{k}}",
            f"UPDATE {name} SET g = {{j}} WHERE id = {{k}}",
            f"UPDATE {name} SET id = {{j}} WHERE id = {{k}}",
            f"DELETE FROM {name} WHERE id = {{k}}", put(name)]


POINT = "SELECT * FROM t WHERE id = {k}"
RANGE = "SELECT * FROM t WHERE id BETWEEN {lo} AND {hi}"
FEW = f"id BETWEEN 0 AND {KEYS}"
INDEX = "CREATE INDEX ON t (g)"
AFTER_A_LOCK = [f"{start}SELECT v FROM t WHERE id = 0 FOR SHARE | {read}"
                for start in ("", "DECLARE c{v} CURSOR FOR SELECT 1 | ")
                for read in ("TABLE w", "TABLE w", "TABLE x", "SELECT * FROM u WHERE id = {k}",
                             "SELECT {k}::d", "SELECT (NULL::shape).*",
                             "SAVEPOINT a | INSERT INTO c VALUES ({v}, {k}) | ROLLBACK TO a")]


def routine(head: str, body: str) -> str:
    return f"CREATE OR REPLACE FUNCTION {head} LANGUAGE plpgsql AS $$ {body} $$"


THEMES = {
    "lookups": Theme(table("t"), ["t"], [
        POINT, "SELECT * FROM t WHERE id IN ({k}, {j})", f"{POINT} FOR UPDATE",
        f"{POINT} FOR KEY SHARE", f"{POINT} FOR SHARE",
        "SELECT EXISTS (SELECT FROM t WHERE id = {k} AND v % 2 = 0)"], changes("t"), blind("t")),
    "ranges": Theme(table("t"), ["t"], [
        RANGE, "SELECT * FROM t WHERE id > {k} ORDER BY id LIMIT 1",
        "SELECT * FROM t WHERE id < {k} ORDER BY id DESC LIMIT 2",
        "SELECT max(id) FROM t WHERE id <= {k}", "SELECT min(id) FROM t WHERE id >= {k} AND v > 9",
        "SELECT * FROM t WHERE id >= {k} ORDER BY id LIMIT 1 FOR UPDATE",
        "DECLARE c{v} CURSOR FOR SELECT * FROM t WHERE id >= {k} ORDER BY id | FETCH 1 FROM c{v} | "
        "FETCH 2 FROM c{v}"],
        [*changes("t"), "UPDATE t SET v = v + 1 WHERE id BETWEEN {lo} AND {hi} RETURNING *",
         "DELETE FROM t WHERE id BETWEEN {lo} AND {hi} AND v % 3 = 0",
         "INSERT INTO t SELECT n, n, {v} FROM generate_series({lo}, {hi}) n"], blind("t")),
    "indexes": Theme([*table("t"), INDEX, "CREATE INDEX ON t ((v % 1000)) WHERE g < 4"], ["t"], [
        "SELECT * FROM t WHERE g = {k}", "SELECT count(*) FROM t WHERE g BETWEEN {lo} AND {hi}",
        "SELECT g, id FROM t WHERE g > {k} ORDER BY g, id LIMIT 1",
        "SELECT sum(v) FROM t WHERE g = {k} OR id = {j}",
        "SELECT id FROM t WHERE v % 1000 > 0 AND g < 4"],
        [*changes("t"), "UPDATE t SET v = v + 1 WHERE g = {k} RETURNING *",
         "DELETE FROM t WHERE g = {k}"], blind("t")),
    "hot rows": Theme([*table("t"), routine(
        "pay() RETURNS int", "BEGIN UPDATE t SET v = v + 1 WHERE id = 0; RETURN 0; END")],
        ["t"], [POINT, RANGE], [
        "SELECT pay(), (SELECT v FROM t WHERE id = 0), pay()",
        "UPDATE t SET v = v + 1 WHERE id = 0", "UPDATE t SET v = v + {v} WHERE id = 2 RETURNING v",
        "UPDATE t SET g = v % 5, v = v + 1 WHERE id = 0 AND v % 3 <> 0 RETURNING *",
        "UPDATE t SET v = v + (SELECT v % 7 FROM t WHERE id = 2) WHERE id = 0 RETURNING v",
        "UPDATE t SET v = t.v + o.v % 7 FROM t o WHERE (t.id, o.id) = (2, 0) RETURNING t.v",
        "UPDATE t SET v = v + 1 WHERE id IN (0, 2, {k}) RETURNING *",
        "SELECT v FROM t WHERE id = 0 FOR UPDATE | UPDATE t SET v = v + 2 WHERE id = 0",
        "UPDATE t SET v = v + 1 WHERE id = 0 | SELECT * FROM t WHERE id IN (0, 2, 4)",
        "WITH u AS (UPDATE t SET v = v + 1 WHERE id = 0 RETURNING v) "
        "SELECT u.v, t.v FROM u, t WHERE id IN (0, 2)",
        "UPDATE t SET v = v + 1 WHERE id = 0 RETURNING v, "
        "(SELECT sum(v) FROM t WHERE id IN (2, 4))",
        "UPDATE t SET v = v + 1 WHERE id = 0 | UPDATE t SET v = v + 1 WHERE id = 4"],
        ["INSERT INTO t VALUES ({k}, 0, 1) ON CONFLICT (id) DO UPDATE SET v = t.v + 1",
         "UPDATE t SET v = v + 3 WHERE id = 0", "UPDATE t SET v = v + 3 WHERE id = 2"]),
    "joins": Theme([*table("t"), INDEX, *table("u")], ["t", "u"], [
        "SELECT * FROM t JOIN u ON u.id = t.g WHERE t.id = {k}",
        "SELECT * FROM u LEFT JOIN t ON t.g = u.id WHERE u.id BETWEEN {lo} AND {hi}",
        "SELECT n FROM generate_series({lo}, {hi}) n WHERE NOT EXISTS (SELECT FROM u WHERE id = n)",
        "SELECT count(*), sum(t.v - u.v) FROM t JOIN u USING (g)",
        "SELECT (SELECT v FROM u WHERE id = t.g) FROM t WHERE id = {k}",
        "WITH RECURSIVE r (id) AS (SELECT {k} UNION SELECT g FROM r JOIN u USING (id)) TABLE r"],
        [*changes("t"), *changes("u"),
         "UPDATE t SET v = u.v FROM u WHERE (t.id, u.id) = ({k}, {j})",
         "DELETE FROM t USING u WHERE t.id = {k} AND u.id = t.g"], blind("t") + blind("u")),
    "upserts": Theme([*table("t"), "CREATE UNIQUE INDEX ON t (g)"], ["t"], [POINT], [
        *changes("t"), "INSERT INTO t VALUES ({k}, {j}, {v}) ON CONFLICT DO NOTHING RETURNING *",
        "INSERT INTO t VALUES ({k}, {j}, {v}) ON CONFLICT (g) "
        "DO UPDATE SET v = t.v + 1 RETURNING *",
        "INSERT INTO t VALUES ({k}, {j}, {v}) ON CONFLICT (id) DO UPDATE SET v = {v} "
        "WHERE t.v % 2 = 0 RETURNING *",
        "INSERT INTO t VALUES (-1, {j}, 0) ON CONFLICT (g) DO UPDATE SET v = 1 / (t.v % 2) + {v}",
        "MERGE INTO t USING (VALUES ({k})) s (id) ON t.id = s.id WHEN MATCHED AND v % 2 = 0 THEN "
        "DELETE WHEN MATCHED THEN UPDATE SET v = v + 1 "
        "WHEN NOT MATCHED THEN INSERT VALUES (s.id, {j}, {v})"],
        ["SELECT FROM t WHERE false | INSERT INTO t VALUES ({k}, {j}, {v})"]),
    "savepoints": Theme([*table("t"), "CREATE UNIQUE INDEX ON t (g)", routine(
        "is_free(k int, j int) RETURNS bool",
        """BEGIN INSERT INTO t VALUES (k, j, 0); RAISE 'undo';
           EXCEPTION WHEN unique_violation THEN RETURN false;
                     WHEN raise_exception THEN RETURN true; END""")], ["t"], [
        "SELECT is_free({k}, {j})", "SELECT is_free({k}, 1000 + {v})",
        "SELECT is_free(1000 + {v}, {j})", f"SAVEPOINT a | {POINT} | ROLLBACK TO a",
        "SAVEPOINT a | UPDATE t SET v = v + 1 WHERE id = {k} RETURNING v | ROLLBACK TO a",
        "SAVEPOINT a | DELETE FROM t WHERE g = {k} RETURNING * | ROLLBACK TO a",
        "SAVEPOINT a | INSERT INTO t VALUES ({k}, {j}, 0) ON CONFLICT DO NOTHING | ROLLBACK TO a",
        "SAVEPOINT a | INSERT INTO t SELECT n, 1000 + n, 0 FROM generate_series({lo}, {hi}) n | "
        "ROLLBACK TO a",
        "SAVEPOINT a | COPY t (id, g, v) FROM STDIN <{k} {j} {v} | ROLLBACK TO a"], changes("t")),
    "exclusions": Theme([
        "CREATE TABLE t (id int PRIMARY KEY, r int4range, EXCLUDE USING gist (r WITH &&))",
        "CREATE TABLE u (id int PRIMARY KEY, g int UNIQUE DEFERRABLE INITIALLY DEFERRED)"],
        ["t", "u"], [
        "SELECT id FROM t WHERE r @> {k}",
        "SAVEPOINT a | INSERT INTO t VALUES ({v}, '[{lo},{hi}]') | ROLLBACK TO a",
        "SAVEPOINT a | INSERT INTO u VALUES ({v}, {k}) | SET CONSTRAINTS ALL IMMEDIATE | "
        "ROLLBACK TO a"],
        ["INSERT INTO t VALUES ({v}, '[{k},{k}]')", "DELETE FROM t WHERE r @> {k}",
         "INSERT INTO u VALUES ({v}, {k})", "DELETE FROM u WHERE g = {k}"]),
    "partitions": Theme([
        table("t", options="PARTITION BY RANGE (id)")[0], INDEX,
        "CREATE TABLE t0 PARTITION OF t FOR VALUES FROM (MINVALUE) TO (3)",
        "CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (3) TO (6)",
        "CREATE TABLE t2 PARTITION OF t FOR VALUES FROM (6) TO (MAXVALUE)", table("t")[1]],
        ["t", "t1"], [POINT, RANGE, "SELECT * FROM t WHERE g = {k}", "TABLE t1",
                      "SELECT * FROM t WHERE id > {k} ORDER BY id LIMIT 2",
                      "SELECT * FROM t WHERE id = (SELECT {k})"],
        [*changes("t") * 2, "ALTER TABLE t DETACH PARTITION t1", "TRUNCATE t1",
         *["ALTER TABLE t ATTACH PARTITION t1 FOR VALUES FROM (3) TO (6)"] * 2],
        [*blind("t"), "TRUNCATE t1", "ALTER TABLE t DETACH PARTITION t1",
         "ALTER TABLE t ATTACH PARTITION t1 FOR VALUES FROM (3) TO (6)"]),
    "side trees": Theme([
        *table("t", ", wide text, other text", rows=20),
        "ALTER TABLE t ALTER wide SET STORAGE EXTERNAL, ALTER other SET STORAGE EXTERNAL",
        "UPDATE t SET wide = repeat(md5(id::text), 20), other = repeat(md5(g::text), 20)"], ["t"],
        ["SELECT md5(wide) FROM t WHERE id = {k}", "SELECT left(other, 9) FROM t WHERE g = {k}",
         "SELECT id FROM t WHERE id BETWEEN {lo} AND {hi} AND wide < '8'"],
        [*changes("t"), "UPDATE t SET wide = repeat(md5('{v}'), 20) WHERE id = {k}",
         "UPDATE t SET wide = repeat(md5(wide), 20) WHERE id = 0 RETURNING left(wide, 9)",
         "UPDATE t SET other = wide, wide = other WHERE id = {k} RETURNING left(wide, 9)",
         "UPDATE t SET wide = '{v}' WHERE id = {k}"],
        ["INSERT INTO t VALUES ({k}, 0, 0, repeat(md5('{v}'), 20)) "
         "ON CONFLICT (id) DO UPDATE SET wide = excluded.wide"]),
    "rows in order of insertion": Theme([
        *table("t", options="WITH (row_order = insertion)"), INDEX,
        "CREATE TABLE u (g int, v int)"], ["t", "u"],
        [POINT, RANGE, "SELECT * FROM t WHERE g = {k}", "SELECT count(*), sum(v) FROM u"],
        [*changes("t"), "INSERT INTO u VALUES ({k}, {v})", "DELETE FROM u WHERE g = {k}"],
        [*blind("t"), "INSERT INTO u VALUES ({k}, {v})"]),
    "inverted indexes": Theme([
        *table("t", ", tags int[] GENERATED ALWAYS AS (ARRAY[g, -1000 - id]) STORED, doc jsonb "
                    "GENERATED ALWAYS AS (('{\"g\": ' || g::text || '}')::jsonb) STORED"),
        "CREATE INDEX ON t USING gin (tags)", "CREATE INDEX ON t USING gin (doc)"], ["t"],
        ["SELECT id, v FROM t WHERE tags @> ARRAY[{k}]",
         "SELECT count(*) FROM t WHERE tags && ARRAY[{k}, {j}]",
         "SELECT id FROM t WHERE tags @> ARRAY[{k}, -1000 - {j}]",
         "SELECT id FROM t WHERE doc @> '{{\"g\": {k}}}'"],
        [*changes("t"), "UPDATE t SET v = v + 1 WHERE tags @> ARRAY[{k}]"], blind("t")),
    "triggers": Theme([
        *table("t"), *table("u"), INDEX,
        routine("before() RETURNS trigger",
                "BEGIN NEW.v := coalesce((SELECT v FROM u WHERE id = NEW.g), -1); RETURN NEW; END"),
        routine("after() RETURNS trigger",
                """BEGIN UPDATE u SET v = v + (SELECT count(*) FROM t WHERE g = NEW.g)
                         WHERE id = NEW.id; RETURN NULL; END"""),
        routine("at_commit() RETURNS trigger",
                """BEGIN INSERT INTO notes SELECT sum(v) FROM u WHERE id IN (OLD.g, OLD.id);
                         RETURN NULL; END"""),
        routine("total(k int) RETURNS bigint STABLE",
                """DECLARE s bigint := 0; r record;
                   BEGIN FOR r IN SELECT v FROM u WHERE id IN (k, k + 1) LOOP s := s + r.v;
                         END LOOP; RETURN s; END"""),
        "CREATE FUNCTION inline(int) RETURNS SETOF u STABLE LANGUAGE sql "
        "AS 'SELECT * FROM u WHERE id = $1'",
        "CREATE TRIGGER a BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION before()",
        "CREATE TRIGGER b AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION after()",
        "CREATE CONSTRAINT TRIGGER c AFTER DELETE ON t INITIALLY DEFERRED "
        "FOR EACH ROW EXECUTE FUNCTION at_commit()"], ["t", "u"],
        ["SELECT total({k})", "SELECT * FROM inline({k})",
         "DO $$ BEGIN EXECUTE 'INSERT INTO notes SELECT v FROM u WHERE id = {k}'; END $$"],
        [*changes("t"), "UPDATE t SET g = total({j}) % 8 WHERE id = {k} RETURNING *",
         "COPY t (id, g, v) FROM STDIN <{k} {j} {v}"], blind("u")),
    "foreign keys": Theme([
        *table("u"),
        *(f"CREATE TABLE {name} (id int PRIMARY KEY, g int REFERENCES u {action}, v int)"
          for name, action in [("t", ""), ("c", "ON DELETE CASCADE ON UPDATE CASCADE"),
                               ("n", "ON DELETE SET NULL DEFERRABLE INITIALLY DEFERRED")]),
        "CREATE INDEX ON c (g)"], ["t", "u", "c", "n"],
        ["SAVEPOINT a | INSERT INTO t VALUES ({v}, {k}, 0) | ROLLBACK TO a",
         "SAVEPOINT a | COPY t (id, g, v) FROM STDIN <{v} {k} 0 | ROLLBACK TO a",
         "SAVEPOINT a | DELETE FROM u WHERE id = {k} | ROLLBACK TO a",
         "SELECT * FROM c WHERE g = {k}", "SELECT * FROM n WHERE id = {k}"],
        [*changes("u"), put("t"), put("c"), put("n"), *["DELETE FROM t WHERE g = {k}"] * 2,
         "DELETE FROM u WHERE id = {k} | SELECT * FROM c FULL JOIN n USING (id)"],
        [put("u"), put("t"), put("c")]),
    "whole tables": Theme(table("t", rows=3000), ["t"], [
        "SELECT count(*), sum(v) FROM t", "SELECT sum(v) FROM t WHERE g BETWEEN {lo} AND {hi}",
        "SELECT count(*) FROM t WHERE v > 5000", "SELECT g % 2, max(v) FROM t GROUP BY 1",
        "SELECT count(*) FROM t WHERE id BETWEEN -2000 AND {k}",
        "SET LOCAL debug_parallel_query = on | SELECT count(*), sum(v) FROM t WHERE g <> {k}",
        "COPY (SELECT sum(v) FROM t) TO STDOUT"],
        [*changes("t"), "UPDATE t SET v = 5000 + {v} WHERE id = {k} * 300"], blind("t")),
    "queues": Theme([*table("t", rows=3000), "DELETE FROM t WHERE id < 4"], ["t"], [
        "SELECT min(id) FROM t", "SELECT count(*) FROM t WHERE id < 0",
        "SELECT max(id) FROM t WHERE id < {k}"],
        ["DELETE FROM t WHERE id = (SELECT min(id) FROM t) RETURNING id",
         "INSERT INTO t VALUES (-300 * {k}, 0, {v}) ON CONFLICT DO NOTHING"],
        ["INSERT INTO t VALUES (-300 * {k} - 1, 0, 0) ON CONFLICT (id) DO UPDATE SET v = {v}"]),
    "schema changes": Theme([
        *table("t", rows=20), *table("u", rows=20), "CREATE VIEW w AS SELECT 0 AS n",
        "CREATE FUNCTION f() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 0'",
        "CREATE MATERIALIZED VIEW m AS SELECT sum(v) FROM t", "CREATE TYPE e AS ENUM ('a')"],
        ["t", "u", "m", "w"],
        [POINT, RANGE, "SELECT * FROM u WHERE id = {k}", "TABLE w", "TABLE m", "SELECT f()",
         "SELECT count(*) FROM x", "SELECT to_regclass('x') IS NULL", "SELECT enum_range(NULL::e)",
         "SELECT count(*) FROM pg_attribute WHERE attrelid = 'u'::regclass AND NOT attisdropped",
         "SELECT obj_description('u'::regclass, 'pg_class')"],
        [*changes("t"), *changes("u"), "REFRESH MATERIALIZED VIEW m",
         f"CREATE TABLE x AS SELECT * FROM t WHERE {FEW}", "DROP TABLE IF EXISTS x",
         "CREATE TABLE IF NOT EXISTS x (id int)",
         "CREATE TEMP TABLE k{v} ON COMMIT DROP AS SELECT * FROM t WHERE id = {k} | TABLE k{v}",
         "ALTER TABLE u ADD c int DEFAULT {v}", "TRUNCATE u",
         "SAVEPOINT a | ALTER TABLE u ADD CHECK (id <> {k}) | ROLLBACK TO a",
         "SAVEPOINT a | CREATE UNIQUE INDEX ON u (g) | ROLLBACK TO a"],
        [put("t"), put("u"), "TRUNCATE u", "ALTER TABLE u ADD c int DEFAULT {v}",
         "ALTER TABLE u DROP c", "ALTER TABLE u ALTER v TYPE bigint USING v + 1",
         "CREATE OR REPLACE VIEW w AS SELECT {v} AS n", "DROP TABLE x", "CREATE TABLE x (id int)",
         "CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT {v}'",
         "CREATE INDEX i ON t (g)", "DROP INDEX i", "ALTER TYPE e ADD VALUE 'v{v}'",
         "COMMENT ON TABLE u IS '{v}'", "ALTER TABLE u ALTER v SET DEFAULT {v}",
         "ALTER TABLE u SET (row_order = insertion)", "ALTER TABLE u SET (row_order = key)",
         f"DROP TABLE u | {table('u')[0]}"]),
    # A lock takes the reader past a commit that also changes the schema, or a cursor is open.
    "locks beside schema changes": Theme([
        *table("t", rows=20), *table("u", rows=20), "CREATE VIEW w AS SELECT 0 AS n",
        "CREATE TABLE c (id int PRIMARY KEY, g int REFERENCES u)", "CREATE DOMAIN d AS int",
        "CREATE TABLE shape (a int)"], ["t", "u", "w", "c"],
        [*AFTER_A_LOCK, POINT, "TABLE w", "SELECT {k}::d", "SELECT (NULL::shape).*"],
        [*AFTER_A_LOCK, *changes("u"), "DELETE FROM c WHERE g = {k}",
         "UPDATE t SET v = v + 1 WHERE id = 0 | INSERT INTO c VALUES ({v}, {k})"],
        [f"UPDATE t SET v = {{v}} WHERE id = 0 | {change}" for change in (
            *["CREATE OR REPLACE VIEW w AS SELECT {v} AS n"] * 4, "CREATE TABLE x (id int)",
            "DROP TABLE x", "ALTER TABLE shape ADD b int", "ALTER TABLE shape DROP b",
            "ALTER DOMAIN d ADD CONSTRAINT one CHECK (VALUE <> {k})",
            "ALTER DOMAIN d DROP CONSTRAINT one", put("u"), put("u"))]),
    # A snapshot moves after its own schema changes, and what they built must fit the newest rows.
    "migrations": Theme([
        *table("t", rows=20), *table("u", rows=20), "CREATE INDEX i ON t (g)",
        "CREATE MATERIALIZED VIEW m AS SELECT sum(v) FROM t"], ["t", "u", "m"],
        [POINT, "SELECT * FROM u WHERE id = {k}", "SELECT * FROM t WHERE g = {k}", "TABLE m"],
        [*changes("t"), *changes("u"),
         *(f"SELECT * FROM u WHERE id = {{k}} | {change} | SELECT * FROM t WHERE g = {{j}}"
           for change in ("REINDEX INDEX i", "ALTER TABLE t ALTER v TYPE int USING v + 1",
                          "LOCK TABLE t IN SHARE MODE | REFRESH MATERIALIZED VIEW m",
                          "COMMENT ON TABLE m IS '{v}' | UPDATE t SET v = v + 1 WHERE id = {k}",
                          "SAVEPOINT a | CREATE UNIQUE INDEX ON t (g) | ROLLBACK TO a"))],
        blind("t") + blind("u")),
}
