"""Objects that depend on others, and statements that change those others."""

BASE = """
    CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TYPE price AS (net int, tax int);
    CREATE DOMAIN amount AS int DEFAULT 4 CHECK (VALUE < 1000); CREATE SEQUENCE s;
    CREATE TABLE src (id int PRIMARY KEY, a int, b int);
    INSERT INTO src VALUES (1, 10, 20), (2, 30, 40);
    CREATE VIEW pair AS SELECT 5 AS a, 6 AS b;
    CREATE FUNCTION base(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 1';
    CREATE FUNCTION above(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN public.base($1); END';
    CREATE FUNCTION srcs() RETURNS SETOF src STABLE LANGUAGE sql AS 'TABLE public.src';
    CREATE FUNCTION pairs() RETURNS SETOF pair STABLE LANGUAGE sql AS 'TABLE public.pair';
    CREATE FUNCTION one(n int, OUT r src) IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN r.a := n + 10; r.b := n + 21; END';
    CREATE FUNCTION two(n int, OUT r pair) IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN r.a := n + 10; r.b := n + 21; END';
    CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN new.v := -1; RETURN new; END';
    CREATE TABLE nums AS SELECT generate_series(1, 4) AS n"""

# Each gives an integer for the column n.
IMMUTABLE = ["base(n)", "above(n)", "(one(n)).a", "(one(n)).b", "(two(n)).a",
             "CASE WHEN n > 1 AND 'glad'::mood > 'sad' THEN 1 ELSE 0 END"]
STABLE = ["(ROW(n, 7, 8)::src).a", "('(1,2,3)'::src).b", "(ROW(n, 7)::price).tax",
          "(n * 100)::amount::int", "length('s'::regclass::text)", "length('glad'::mood::text)"]
QUERIES = [f"({query})::int" for query in [
    "SELECT sum(a) FROM src", "SELECT sum(b) FROM srcs()", "SELECT a FROM pair",
    "SELECT a FROM pairs()", "SELECT sum(y) FROM srcs() x(w, y)",
    "SELECT sum(b) FROM src x(w, b, a)", "SELECT sum((x).a) FROM (SELECT src AS x FROM src) q",
    "SELECT max(a) FROM (SELECT a FROM src GROUP BY id) q",
    "SELECT count(*) FROM src NATURAL JOIN pair"]]

TABLES = ["CREATE TABLE dep (n int, v int)",
          "CREATE TABLE dep (n int, v int) PARTITION BY LIST (n);"
          "CREATE TABLE dep1 PARTITION OF dep DEFAULT"]
# Each makes `dep`, or adds to that table, and has the kinds of expression that it can hold.
VIEWS = ["CREATE VIEW dep AS SELECT n, {} AS v FROM nums",
         "CREATE MATERIALIZED VIEW dep AS SELECT n, {} AS v FROM nums"]
PARTS = [
    ("CREATE INDEX ON dep (({0}))", IMMUTABLE),
    ("CREATE INDEX ON dep (n) WHERE {0} % 2 = 0", IMMUTABLE),
    ("ALTER TABLE dep ADD g int GENERATED ALWAYS AS ({0}) STORED", IMMUTABLE),
    ("ALTER TABLE dep ADD CHECK (n < 5 OR {0} % 2 = 0)", IMMUTABLE + STABLE),
    ("ALTER TABLE dep ALTER v SET DEFAULT {1}", IMMUTABLE + STABLE),
    ("CREATE FUNCTION given(x int DEFAULT {1}) RETURNS int LANGUAGE sql AS 'SELECT x';"
     "ALTER TABLE dep ALTER v SET DEFAULT given()", IMMUTABLE + STABLE),
    ("CREATE DOMAIN own AS int DEFAULT {1}; ALTER TABLE dep ADD w own", IMMUTABLE + STABLE),
    ("CREATE TRIGGER mark BEFORE INSERT ON dep FOR EACH ROW WHEN ({2} % 2 = 0) "
     "EXECUTE FUNCTION mark()", IMMUTABLE + STABLE),
    ("ALTER TABLE dep ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON dep USING ((n + {0}) % 3 > 0)",
     IMMUTABLE + STABLE + QUERIES)]

REPLACE = "CREATE OR REPLACE FUNCTION base(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1*2'"


def of_columns(prefix: str, rename: str = "RENAME", a: str = "a", b: str = "b") -> list[str]:
    steps = [f"{prefix} {rename} {old} TO {new}" for old, new in [(a, "z"), (b, a), ("z", b)]]
    return [steps[0], ";".join(steps)]


def drops(*objects: str) -> list[str]:
    return [f"{each} {how}" for each in objects for how in ["RESTRICT", "CASCADE"]]


# By the words in an expression that they matter to.
CHANGES = {
    "src one": [
        *of_columns("ALTER TABLE src"),
        *drops("DROP TABLE src", "ALTER TABLE src DROP a", "ALTER TABLE src DROP b",
               "ALTER TABLE src DROP id", "ALTER TABLE src DROP CONSTRAINT src_pkey"),
        "ALTER TABLE src ADD c int DEFAULT 9", "ALTER TABLE src ALTER a TYPE numeric",
        "ALTER TABLE src ALTER b TYPE text", "ALTER TABLE src RENAME TO former",
        "ALTER TABLE src SET SCHEMA other", "TRUNCATE src"],
    "pair two": [
        *of_columns("ALTER VIEW pair"), *drops("DROP VIEW pair"), "ALTER VIEW pair RENAME TO duo",
        "CREATE OR REPLACE VIEW pair AS SELECT 7 AS a, 9 AS b, 1 AS c;GRANT ALL ON pair TO reader"],
    "base above": [
        REPLACE, f"DROP FUNCTION base; {REPLACE}", f"ALTER FUNCTION base RENAME TO old; {REPLACE}",
        f"ALTER FUNCTION base SET SCHEMA other; {REPLACE}",
        f"DROP FUNCTION base CASCADE; {REPLACE}"],
    "mood": [
        "ALTER TYPE mood RENAME VALUE 'glad' TO 'happy'", "ALTER TYPE mood RENAME TO humour",
        "ALTER TYPE mood ADD VALUE 'calm' BEFORE 'glad'", "ALTER TYPE mood SET SCHEMA other",
        *drops("DROP TYPE mood")],
    "price": [
        *of_columns("ALTER TYPE price", "RENAME ATTRIBUTE", "net", "tax"),
        "ALTER TYPE price ADD ATTRIBUTE fee int", "ALTER TYPE price RENAME TO cost",
        *drops("DROP TYPE price")],
    "amount": [
        "ALTER DOMAIN amount ADD CHECK (VALUE < 550)", "ALTER DOMAIN amount RENAME TO total",
        *drops("DROP DOMAIN amount")],
    "regclass": [
        "ALTER SEQUENCE s RENAME TO ss", "ALTER SEQUENCE s SET SCHEMA other",
        *drops("DROP SEQUENCE s")]}
