"""A routine with words dropped, doubled or swapped runs or gets an ordinary error."""

import os
import random
import re
from collections import Counter

import psycopg
import pytest

SCHEMA = """
    CREATE TABLE t (id int PRIMARY KEY, note text, tags int[]);
    CREATE TYPE pair AS (a int, b text); CREATE DOMAIN small AS int CHECK (VALUE < 100);
    INSERT INTO t VALUES (1, 'one', '{1,2}'), (2, NULL, NULL)"""
TRIGGER = """CREATE TRIGGER g BEFORE INSERT OR UPDATE OR DELETE ON t FOR EACH ROW
    EXECUTE FUNCTION f(); INSERT INTO t VALUES (7); UPDATE t SET note = 'x'; DELETE FROM t"""
ROUTINES = [
    ("FUNCTION f(n int, OUT s text)", "SELECT f(3)", """
     <<top>> DECLARE a int[] := '{1,2}'; c CONSTANT numeric(4,1) NOT NULL DEFAULT 1.26; i small = 0;
       m ALIAS FOR $1; r int[]; BEGIN s := '';
     <<outer>> FOR x IN REVERSE 9..1 BY 3 LOOP CONTINUE outer WHEN x = 6; s := s || x; END LOOP;
     WHILE i < m LOOP i := i + 1; a[i + 2] := top.c; END LOOP; a := a[1:2];
     FOREACH r SLICE 1 IN ARRAY ARRAY[[1, 2], [3, 4]] LOOP EXIT WHEN r[1] = 3; END LOOP;
     CASE n WHEN 1, 2 THEN NULL; ELSE ASSERT n > 0, 'no'; END CASE;
     IF n = 1 THEN RETURN; ELSIF n = 3 THEN s := s || f(n - 1); ELSE s := a; END IF; END top"""),
    ("FUNCTION f(p pair) RETURNS SETOF t", "SELECT * FROM f((1, 'b'))", """
     DECLARE w t%ROWTYPE; v t.note%TYPE; r record; k bigint; q pair[]; BEGIN
     SELECT * INTO STRICT w FROM t WHERE id = p.a; w.id := 3; w.tags[4] := 9; q[1] := p;
     INSERT INTO t VALUES (w.*) RETURNING note, id INTO v, p.a; GET DIAGNOSTICS k = ROW_COUNT;
     FOR r IN SELECT * FROM t LOOP r.note := v; RETURN NEXT r; END LOOP; r := p;
     FOR k, v IN EXECUTE 'SELECT $1, $2' USING k, r.b LOOP PERFORM k + 1; END LOOP;
     EXECUTE 'SELECT $1' INTO k USING FOUND::int; RETURN QUERY SELECT * FROM t WHERE id > k;
     RETURN QUERY EXECUTE 'TABLE t'; RETURN NEXT w; END"""),
    ("PROCEDURE f(INOUT n int)", "CALL f(1)", """
     #variable_conflict use_column
     DECLARE c SCROLL CURSOR (low int) FOR SELECT * FROM t WHERE id >= low; d refcursor; w t;
       e text; BEGIN OPEN c(low := n); FETCH LAST FROM c INTO w; MOVE BACKWARD 1 IN c; CLOSE c;
     FOR r IN c(2) LOOP n := n + r.id; END LOOP; OPEN d FOR EXECUTE 'SELECT 1'; FETCH d INTO n;
     BEGIN UPDATE t SET id = 1; RAISE EXCEPTION 'a % b', w USING ERRCODE = '22012', HINT = e;
     EXCEPTION WHEN unique_violation OR SQLSTATE '22012' THEN
       GET STACKED DIAGNOSTICS e = MESSAGE_TEXT; RAISE DEBUG '% %', SQLERRM, e;
     WHEN OTHERS THEN RAISE; END; END"""),
    ("FUNCTION f() RETURNS trigger", TRIGGER, """
     DECLARE r record := NEW; BEGIN IF TG_OP = 'DELETE' THEN RETURN OLD; END IF;
     NEW.note := concat(OLD.note, TG_NAME, TG_ARGV[0], r.id); NEW.tags[2] := TG_NARGS;
     IF NEW IS DISTINCT FROM OLD THEN SELECT NEW.id, 'y', NEW.tags INTO NEW; END IF;
     RETURN NEW; END"""),
]
WORD = re.compile(r"'[^']*'|\$?\w+(?:\.\d+)?|<<|>>|:=|::|\.\.|\|\||>=|\S")
ALL_WORDS = WORD.findall(" ".join(body for _, _, body in ROUTINES) + " COMMIT ; ROLLBACK ; ' /* \"")
NAMES = "n s a c i r w v k p q d e x t id note tags NEW OLD NULL FOUND top 0 2147483647".split()


def damaged(body, chance):
    words = WORD.findall(body)
    for _ in range(chance.choice((1, 1, 2, 3))):
        at, source = chance.randrange(len(words)), chance.randrange(len(ALL_WORDS))
        if chance.random() < 0.5 and (names := [i for i, w in enumerate(words) if w in NAMES]):
            words[chance.choice(names)] = chance.choice(NAMES)
        else:
            words[at:at + chance.randrange(3)] = ALL_WORDS[source:source + chance.randrange(4)]
    return " ".join(words[:at] if chance.random() < 0.05 else words)


@pytest.mark.sanitize
def test_no_body_harms_the_node(standalone):
    def outcome(head, use, body):
        try:
            session.execute(f"BEGIN; CREATE {head} LANGUAGE plpgsql AS $x${body}$x$; {use}")
            return "ran"
        except psycopg.Error as error:
            assert error.sqlstate and not error.sqlstate.startswith("XX"), body
            return error.sqlstate
        finally:
            if not session.closed:
                session.execute("ROLLBACK")

    chance = random.Random(int(os.environ.get("BATON_FUZZ_SEED", 0)))
    with standalone.connect() as session:
        session.execute(SCHEMA)
        assert [outcome(*routine) for routine in ROUTINES] == ["ran"] * len(ROUTINES)
        session.execute("SET statement_timeout = '200ms'")  # Some never end.
        outcomes = Counter(outcome(head, use, damaged(body, chance))
                           for head, use, body in ROUTINES * 250)
    assert 0 < outcomes["42601"] < 900, outcomes
