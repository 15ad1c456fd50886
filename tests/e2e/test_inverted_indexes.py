"""An inverted index changes no answer."""

import json
import threading
from random import Random

import pytest

WORDS = ["", "a", "ab", "abc", "Abcd", "b%c_d", "éAbc", "1"]
SEARCHES = {"doc": ["doc @> %s::jsonb", "%s::jsonb <@ doc", "doc -> 'a' @> %s::jsonb"],
            "word": ["doc ? %s", "name = %s", "name LIKE '%%' || %s || '_%%'", "name ILIKE %s"],
            "words": ["doc ?| %s::text[]", "doc ?& %s::text[]", "tags @> %s::text[]",
                      "tags && %s::text[]", "tags = %s::text[]"]}


def document(random, depth=2):
    kind = random.randrange(3) if depth else 0
    if kind == 0:
        return random.choice([None, True, 1, 1.0, 2.5, *WORDS])
    items = [document(random, depth - 1) for _ in range(random.randrange(3))]
    return items if kind == 1 else {random.choice(WORDS): item for item in items}


def value(random, kind):
    if random.random() < 0.05:
        return None
    if kind == "words":
        return random.sample([None, *WORDS], random.randrange(3))
    return json.dumps(document(random)) if kind == "doc" else "".join(random.sample(WORDS, 2))


def change(session, random):
    row = [random.randrange(300), *(value(random, kind) for kind in SEARCHES)]
    session.execute("INSERT INTO t VALUES (%s, %s, %s, %s) ON CONFLICT (id) DO UPDATE SET "
                    "doc = excluded.doc, name = excluded.name, tags = excluded.tags", row)
    if random.random() < 0.1:
        session.execute("DELETE FROM t WHERE id = -1 - %s", row[:1])
        session.execute("UPDATE t SET id = -1 - id WHERE id = %s", row[:1])


@pytest.mark.parametrize("key", ["PRIMARY KEY", "UNIQUE"])
def test_searches_agree_with_scans_after_changes_and_concurrent_builds(standalone, key):
    standalone.psql(f"""CREATE TABLE t (id int {key}, doc jsonb, name text, tags text[]);
        INSERT INTO t SELECT i, '{{"z": 0}}', 'zzz', '{{z}}' FROM generate_series(1000, 4000) i;
        CREATE INDEX words ON t USING gin (tags, name gin_trgm_ops)""")
    random = Random(1)
    builder = threading.Thread(target=standalone.psql, args=["""
        CREATE INDEX CONCURRENTLY docs ON t USING gin (doc);
        CREATE INDEX CONCURRENTLY parts ON t USING gin ((doc -> 'a') jsonb_path_ops)"""])
    with standalone.connect() as session:
        for step in range(600):
            change(session, random)
            if step == 300:
                builder.start()
        builder.join()
        found = 0
        for kind in list(SEARCHES) * 25:
            for search in SEARCHES[kind]:
                query, sought = "SELECT id FROM t WHERE ({}){} ORDER BY id + 0", value(random, kind)
                rows = session.execute(query.format(search, ""), [sought]).fetchall()
                assert rows == session.execute(query.format(search, "::int = 1"),
                                               [sought]).fetchall(), (search, sought)
                found += bool(rows)
        assert found > 100
    for index, search in {"docs": "doc ? 'q'", "parts": "doc -> 'a' @> '7'",
                          "words": "name LIKE '%qrs%' OR tags && '{q}'"}.items():
        assert f"using {index}" in standalone.psql(f"EXPLAIN SELECT id FROM t WHERE {search}")
    assert standalone.rows("SELECT baton_check('t')") == [([],)]
