"""An index that is made again from its shown definition serves the statements that it served."""

import re
from random import Random
from typing import Any

from driver.cluster import Session
from outcomes import Statement, run
from test_differential import FIRST_SEED, LAST_SEED

INDEXES_FOR_A_SEED = 150
SCHEMA = """CREATE TYPE state AS ENUM ('1', '2'); CREATE DOMAIN phase AS state;
    CREATE DOMAIN email AS varchar(9); CREATE DOMAIN code AS char(3);
    CREATE DOMAIN cents AS numeric(9, 2); CREATE DOMAIN count AS int CHECK (VALUE > 0);
    CREATE DOMAIN counts AS int[];
    CREATE FUNCTION of_cents(cents) RETURNS cents IMMUTABLE LANGUAGE sql AS 'SELECT $1';
    CREATE FUNCTION of_email(email) RETURNS email IMMUTABLE LANGUAGE sql AS 'SELECT $1';
    CREATE FUNCTION of_text(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT $1';
    CREATE FUNCTION of_all(VARIADIC int8[]) RETURNS int8 IMMUTABLE LANGUAGE sql AS 'SELECT $1[1]';
    CREATE TABLE t (id int, c_int int, c_big int8, c_real real, c_dec numeric(6, 1), c_cents cents,
      c_count count, c_text text, c_var varchar(5), c_char char(4), c_email email, c_code code,
      c_state state, c_phase phase, c_ints int[], c_counts counts, c_vars varchar(3)[]);
    SET enable_seqscan = off"""
LEAVES = {
    "number": ["c_int", "c_big", "c_real", "c_dec", "c_cents", "c_count", "1", "-2", "2.5", "'1'"],
    "string": ["c_text", "c_var", "c_char", "c_email", "c_code", "'1'", "'2'"],
    "label": ["c_state", "c_phase", "'1'", "'2'", "'2'::state"],
    "numbers": ["c_ints", "c_counts"],
    "strings": ["c_vars", "'{1}'"],
    "test": ["c_int > 0"],
}
# The operands that are named "same" have one kind, which in a test is any.
CHOICES = ["coalesce({same}, {same})", "greatest({same}, {same})", "nullif({same}, {same})",
           "CASE WHEN {test} THEN {same} ELSE {same} END"]
FORMS = {
    "number": ["{number} / {number}", "round({number})", "of_cents({number})", "length({string})",
               "of_all({number}, {number})", "of_all(VARIADIC {numbers})", "({numbers})[1]",
               "{number}::cents", *CHOICES],
    "string": ["lower({string})", "{string} || {string}", "of_email({string})", "of_text({string})",
               "{string}::varchar(2)", *CHOICES],
    "label": CHOICES,
    "numbers": ["ARRAY[{number}, {number}]", "array_append({numbers}, {number})"],
    "strings": ["ARRAY[{string}, {string}]"],
    "test": ["{same} = {same}", "{same} > {same}", "{same} IS DISTINCT FROM {same}",
             "{same} IN ({same}, {same}, {same})", "{same} NOT IN ({same}, {same}, {same})",
             "{same} IN ('1', '2')", "{same} NOT IN ('1', '2')", "{same} BETWEEN {same} AND {same}",
             "{same} NOT BETWEEN {same} AND {same}", "{string} LIKE {string}",
             "{same} NOT BETWEEN SYMMETRIC {same} AND {same}", "{number} = ANY ({numbers})",
             "{string} <> ALL ({strings})", "{test} AND {test}", "{test} OR {test}", "NOT {test}"],
}


def draw(random: Random, kind: str, depth: int) -> str:
    if kind != "test" and random.random() > depth / 2 or depth < 0:
        return random.choice(LEAVES[kind])
    same = random.choice(["number", "string", "label"]) if kind == "test" else kind

    def operand(name: re.Match[str]) -> str:
        return draw(random, same if name[1] == "same" else name[1], depth - 1)

    return "(" + re.sub(r"{([a-z]+)}", operand, random.choice(FORMS[kind])) + ")"


def served(session: Session, index: str, query: str) -> set[str]:
    plan = run(session, Statement(f"EXPLAIN {query}"))
    names = {"query"} if "restored" in str(plan.rows) else set()
    with session.transaction(force_rollback=True):
        upsert = run(session, Statement(f"EXPLAIN INSERT INTO t VALUES (1) ON CONFLICT {index} "
                                        "DO NOTHING"))
    return names if upsert.sqlstate else names | {"upsert"}


def test_restored_indexes(standalone: Any) -> None:
    lost, seen = [], {"query": 0, "upsert": 0}
    with standalone.connect() as session:
        session.execute(SCHEMA.encode())
        for seed in range(FIRST_SEED, LAST_SEED + 1):
            random = Random(seed)
            for _ in range(INDEXES_FOR_A_SEED):
                kind = random.choice(["number", "string", "test", "test", "test"])
                text = draw(random, kind, 2)
                if kind == "test" and random.random() < 0.7:
                    index, query = f"(id) WHERE {text}", f"SELECT * FROM t WHERE id = 1 AND {text}"
                else:
                    index, query = f"({text})", f"SELECT * FROM t WHERE {text} > '1'"
                with session.transaction(force_rollback=True):
                    made = run(session, Statement(f"CREATE UNIQUE INDEX restored ON t {index}"))
                    if made.sqlstate:
                        continue
                    before = served(session, index, query)
                    shown = run(session, Statement("SELECT pg_get_indexdef('restored'::regclass)"))
                    session.execute(f"DROP INDEX restored; {shown.rows[0][0]}".encode())
                    if missed := before - served(session, index, query):
                        lost.append(f"{missed} {index} as {shown.rows[0][0]}")
                    seen = {name: count + (name in before) for name, count in seen.items()}
    assert not lost, "\n".join(sorted(lost, key=len))
    assert min(seen.values()) > (LAST_SEED - FIRST_SEED + 1) * INDEXES_FOR_A_SEED / 4
