"""Workloads that put generated expressions and queries inside functions, triggers and policies."""

from collections.abc import Callable, Iterator

from expressions import Value
from outcomes import Statement
from queries import Queries, table_source
from schemas import Table, random_cell
from sqltypes import quote

Round = Callable[[Queries], Iterator[Statement]]


def start_definition(queries: Queries) -> Table:
    queries.start_statement()
    queries.expressions.use_parameters = False
    queries.expressions.subquery_rate = 0
    return queries.random.choice(queries.tables)


def functions(queries: Queries) -> Iterator[Statement]:
    """An expression over a row's fields or over variables, whose errors may be caught."""
    table, maker = start_definition(queries), queries.expressions
    declared = "".join(f"v_{column.name} {column.type.name} := r.{column.name}; "
                       for column in table.columns)
    scope = [*table_source(table, "r").values,
             *(Value(f"v_{column.name}", column.type.kind) for column in table.columns)]
    target = queries.random.choice(table.columns)
    value = maker.make(target.type.kind, scope, queries.random.randint(1, 2))
    handler = queries.random.choice(("", "EXCEPTION WHEN data_exception THEN RETURN NULL;"))
    yield Statement.of(
        f"CREATE FUNCTION f(r {table.name}) RETURNS {target.type.name} LANGUAGE plpgsql AS $f$ "
        f"DECLARE {declared} BEGIN FOR i IN 1..2 LOOP v_{target.name} := {value}; "
        f"EXIT WHEN ({maker.condition(scope, 1)}); END LOOP; RETURN v_{target.name}; "
        f"{handler} END $f$")
    yield Statement.of(f"SELECT id, f(r) FROM {table.name} r")
    yield Statement.of("DROP FUNCTION f")


def inlined(queries: Queries) -> Iterator[Statement]:
    """One expression as a function in SQL, in the places where its body replaces the call."""
    table, maker, pick = start_definition(queries), queries.expressions, queries.random.choice
    columns = queries.random.sample(table.columns, min(3, len(table.columns)))
    scope = [Value(pick([f"${place}", f"p{place}", f"f.p{place}"]), column.type.kind)
             for place, column in enumerate(columns, 1)]
    declared = ", ".join(f"p{place} {each.type.name}" for place, each in enumerate(columns, 1))
    yield Statement.of(
        f"CREATE FUNCTION f({declared}) RETURNS bool {pick(['', 'STABLE'])} {pick(['', 'STRICT'])} "
        f"LANGUAGE sql AS $f$ SELECT {maker.condition(scope, queries.random.randint(0, 2))} $f$")
    given = (pick([f"r.{each.name}", f"({random_cell(queries.random, each)})::{each.type.name}"])
             for each in columns)
    call, rows = f"f({', '.join(given)})", f"{table.name} r"
    yield from map(Statement.of, (
        f"SELECT id FROM {rows} WHERE {pick(['', 'NOT'])} {call}",
        f"SELECT count({call}), bool_or({call}) FROM {rows}",
        f"CREATE VIEW calling AS SELECT n, id FROM (VALUES (0), (1)) v (n) LEFT JOIN {rows} "
        f"ON id % 2 = n AND {call} IS NOT FALSE", "TABLE calling", "DROP FUNCTION f CASCADE"))
    column, fields = columns[0], table_source(table, "r").values
    inner = maker.condition([*fields, Value("given", column.type.kind)], 1)
    yield from map(Statement.of, (
        f"CREATE FUNCTION f(given {column.type.name}) RETURNS SETOF {table.name} STABLE "
        f"LANGUAGE sql AS $f$ SELECT * FROM {rows} WHERE {inner} "
        f"{pick(['', 'ORDER BY id DESC LIMIT 5'])} $f$",
        f"CREATE FUNCTION g(r {table.name}) RETURNS bool STABLE LANGUAGE sql "
        f"AS $f$ SELECT {maker.condition(fields, 1)} $f$",
        f"SELECT * FROM f({random_cell(queries.random, column)}) r WHERE g(r)",
        "DROP FUNCTION f, g"))


def guarded(changes: Round, queries: Queries) -> Iterator[Statement]:
    """Changes, while a trigger skips some rows and a policy hides and refuses others."""
    table, maker = start_definition(queries), queries.expressions
    skipped = maker.condition(table_source(table, "new").values, 0)
    seen = maker.condition(table_source(table, table.name).values, 0)
    yield Statement.of(
        "CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS $f$ BEGIN "
        f"IF ({skipped}) AND new.id % 2 = 0 THEN RETURN NULL; END IF; RETURN new; END $f$")
    yield from map(Statement.of, (
        f"CREATE TRIGGER skip BEFORE INSERT OR UPDATE ON {table.name} "
        "FOR EACH ROW EXECUTE FUNCTION skip()",
        f"CREATE POLICY seen ON {table.name} USING (({seen}) OR id % 3 > 0)",
        f"ALTER TABLE {table.name} ENABLE ROW LEVEL SECURITY", "CREATE ROLE tenant",
        "GRANT USAGE ON SCHEMA generated TO tenant",
        "GRANT ALL ON ALL TABLES IN SCHEMA generated TO tenant", "SET ROLE tenant"))
    for _ in range(8):
        yield from changes(queries)
    yield from map(Statement.of, (
        "RESET ROLE", "DROP OWNED BY tenant", "DROP ROLE tenant", "DROP FUNCTION skip CASCADE",
        f"DROP POLICY seen ON {table.name}", f"ALTER TABLE {table.name} DISABLE ROW LEVEL SECURITY",
        f"SELECT * FROM {table.name}"))


def calls(queries: Queries) -> Iterator[Statement]:
    """A set of rows by way of each kind of body and argument, for a role with few rights."""
    table, pick = start_definition(queries), queries.random.choice
    column = pick(table.columns)
    scope = [*table_source(table, "r").values, Value("given", column.type.kind)]
    rows = (f"SELECT * FROM {table.name} r WHERE {queries.expressions.condition(scope, 1)} "
            "OR id = ANY (more)")
    dynamic = quote(rows.replace("given", "$1").replace("more", "$2"))
    body = pick([f"sql AS $f$ {rows} $f$", *(
        f"plpgsql AS $f$ DECLARE one record; BEGIN {steps}; END $f$" for steps in (
            f"RETURN QUERY {rows}", f"RETURN QUERY EXECUTE {dynamic} USING given, more",
            f"FOR one IN {rows} LOOP RETURN NEXT one; END LOOP"))])
    yield Statement.of(
        f"CREATE FUNCTION f(given {column.type.name} = {random_cell(queries.random, column)}, "
        f"VARIADIC more int[] = '{{1}}') RETURNS SETOF {table.name} {pick(['', 'STABLE'])} "
        f"{pick(['', 'STRICT'])} {pick(['', 'SECURITY DEFINER'])} LANGUAGE {body}")
    cell = random_cell(queries.random, column)
    for arguments in ("", f"{cell}, 2, 3", f"given => {cell}, VARIADIC more => ARRAY[4]"):
        yield Statement.of(pick([f"SELECT * FROM f({arguments})", f"SELECT (f({arguments})).id"]))
    yield from map(Statement.of, (
        "CREATE ROLE caller", "GRANT USAGE ON SCHEMA generated TO caller",
        f"REVOKE ALL ON FUNCTION f FROM {pick(['PUBLIC', 'caller', 'caller'])}", "SET ROLE caller",
        "SELECT id FROM f()", "RESET ROLE", "DROP OWNED BY caller", "DROP ROLE caller",
        "DROP FUNCTION f"))


def procedures(change: Callable[[Queries, Table], str], queries: Queries) -> Iterator[Statement]:
    """Changes on either side of a commit, a rollback or a handler."""
    table, pick = start_definition(queries), queries.random.choice
    body = (f"$f$ DECLARE n int; BEGIN {change(queries, table)}; "
            f"{pick(['COMMIT', 'ROLLBACK', 'NULL'])}; BEGIN {change(queries, table)}; "
            "GET DIAGNOSTICS n = ROW_COUNT; IF n % 2 = 1 THEN RAISE 'odd'; END IF; "
            f"EXCEPTION WHEN {pick(['OTHERS', 'raise_exception', 'unique_violation'])} THEN "
            f"EXECUTE {quote(change(queries, table))}; END; END $f$")
    yield from map(Statement.of, pick([
        [f"DO {body}"],
        [f"CREATE PROCEDURE p() LANGUAGE plpgsql AS {body}", "CALL p()", "DROP PROCEDURE p"]]))
    yield Statement.of(f"TABLE {table.name}")


def stored_calls(changes: Round, queries: Queries) -> Iterator[Statement]:
    """Changes to a table whose default, check, index and view call a function that is replaced."""
    table, pick = start_definition(queries), queries.random.choice
    name, number = table.name, table.columns[1].name

    def define() -> str:
        value = f"n % {queries.random.randint(2, 5)}"
        return ("CREATE OR REPLACE FUNCTION f(n bigint) RETURNS bigint IMMUTABLE LANGUAGE "
                + pick([f"sql AS 'SELECT {value}'", f"plpgsql AS 'BEGIN RETURN {value}; END'"]))

    yield from map(Statement.of, (
        define(), f"ALTER TABLE {name} ALTER {number} SET DEFAULT f(7)",
        f"ALTER TABLE {name} ADD CHECK (f(id) + {number} <> 8) NOT VALID",
        f"CREATE INDEX by_f ON {name} (f({number})) WHERE f(id) > 0",
        f"CREATE VIEW v AS SELECT id FROM {name} WHERE f({number}) = 1 AND f(id) > 0"))
    yield Statement("DROP INDEX by_f", only_for_postgres=True)  # Its own would go wrong.
    for _ in range(2):
        yield from changes(queries)
        yield Statement.of(define())
        yield Statement.of("TABLE v")
    yield Statement.of("DROP FUNCTION f CASCADE")


NOTE = """CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $f$
    DECLARE seen text := concat(OLD, '>', NEW);
    BEGIN
        IF TG_NARGS > 0 THEN
            SELECT string_agg(c::text, ' ' ORDER BY id) INTO seen FROM changed c;
        END IF;
        INSERT INTO notes VALUES (TG_NAME, TG_WHEN, TG_LEVEL, TG_OP, TG_TABLE_NAME, seen);
        RETURN CASE TG_OP WHEN 'DELETE' THEN OLD ELSE NEW END;
    END $f$"""


def trigger(queries: Queries, table: Table, name: str) -> str:
    pick = queries.random.choice
    event, row = pick([("INSERT", "new"), ("UPDATE", "new"), ("UPDATE", "old"), ("DELETE", "old")])
    some = event + f" OF {pick(table.columns).name}" * (event == "UPDATE" and queries.chance(0.4))
    when = pick(["", f"WHEN ({queries.expressions.condition(table_source(table, row).values, 0)})"])
    start, on = f"TRIGGER {name} {pick(['BEFORE', 'AFTER'])}", f"ON {table.name}"
    return "CREATE " + pick([
        *[f"{start} {some} {on} FOR EACH ROW {when} EXECUTE FUNCTION note()"] * 2,
        f"{start} {some} OR TRUNCATE {on} EXECUTE FUNCTION note()",
        f"TRIGGER {name} AFTER {event} {on} REFERENCING {row} TABLE AS changed "
        "EXECUTE FUNCTION note(1)",
        f"CONSTRAINT TRIGGER {name} AFTER {some} {on} INITIALLY DEFERRED FOR EACH ROW {when} "
        "EXECUTE FUNCTION note()"])


def triggered(changes: Round, queries: Queries) -> Iterator[Statement]:
    """Changes under triggers of every kind, which write down what they see."""
    take_notes = "DELETE FROM notes RETURNING *"
    yield from map(Statement.of, (
        "CREATE TABLE notes (name text, time text, level text, op text, of text, seen text)", NOTE))
    for table in queries.tables:
        for number in range(5):
            start_definition(queries)
            yield Statement.of(trigger(queries, table, f"g{number}"))
    for _ in range(8):
        yield Statement.of("BEGIN")
        yield from changes(queries)
        yield from map(Statement.of, (take_notes, "COMMIT", take_notes))
    yield from map(Statement.of, ("BEGIN", "TRUNCATE t0, t1", take_notes, "ROLLBACK",
                                  "DROP FUNCTION note CASCADE", "DROP TABLE notes"))
