"""A table several times the node's memory, so that its leaves are read while they are packed."""

ROWS = 200_000


def counter(node, name):
    return node.status()[0]["counters"][name]


def test_short_codes_are_stored_first_and_rows_of_every_layout_are_read(start_cluster):
    node = start_cluster(replicas=0, memory="32MB")
    node.psql(f"""CREATE TABLE coded (id int PRIMARY KEY, name text, gone char(2), code char(3));
        INSERT INTO coded SELECT id, md5(id::text) || repeat('x', id % 9), 'zz',
            (ARRAY['USD', 'EUR', NULL])[id % 3 + 1] FROM generate_series(1, {ROWS}) id;
        ALTER TABLE coded DROP gone, ADD land varchar(2) DEFAULT 'NL';
        UPDATE coded SET code = 'åß€', land = 'D' WHERE id % 3000 = 0;
        ALTER TABLE coded ALTER land TYPE text;
        INSERT INTO coded VALUES (0, md5('0'), 'EUR', 'a longer land')""")
    changed = ROWS // 3000
    assert set(node.rows("SELECT code, land, count(*) FROM coded GROUP BY 1, 2")) == {
        ("USD", "NL", ROWS // 3 - changed), ("EUR", "NL", ROWS // 3 + 1),
        (None, "NL", ROWS // 3 + 1), ("åß€", "D", changed), ("EUR", "a longer land", 1)}
    assert node.rows("SELECT count(*) FROM coded "
                     "WHERE name = md5(id::text) || repeat('x', id % 9)") == [(ROWS + 1,)]
    node.psql("CREATE TABLE one (name text, code char(3));"
              "INSERT INTO one VALUES ('then the name', 'XTS'); CHECKPOINT")
    with min((node.folder / "node0" / "pages").glob("?" * 16)).open("rb") as pages:
        assert b"XTSthen the name" in pages.read()


def test_scans_of_some_columns_and_joins_see_every_change(start_cluster):
    node = start_cluster(replicas=0, memory="32MB")
    node.psql(f"""CREATE TABLE wide (id int PRIMARY KEY, a text, n bigint, b text, m int, c text);
        INSERT INTO wide SELECT id, repeat('a', id % 7), id - 1000, (id % 13)::text,
            nullif(id % 5, 0), md5(id::text) || md5((-id)::text) || md5((id + 0.5)::text)
        FROM generate_series(1, {ROWS}) id""")
    rows = {id: {"a": "a" * (id % 7), "n": id - 1000, "b": str(id % 13), "m": id % 5 or None,
                 "later": 7} for id in range(1, ROWS + 1)}

    def check():
        assert node.rows("SELECT count(*), sum(n), count(m) FROM wide") == [
            (len(rows), sum(row["n"] for row in rows.values()),
             sum(row["m"] is not None for row in rows.values()))]
        assert node.rows("SELECT id, b FROM wide WHERE m = 3 AND id > 50 ORDER BY id") == [
            (id, row["b"]) for id, row in rows.items() if row["m"] == 3 and id > 50]
        for _ in range(3):
            assert node.rows(f"SELECT id, a, n FROM wide WHERE id IN {looked_up} ORDER BY id") == [
                (id, rows[id]["a"], rows[id]["n"]) for id in looked_up if id in rows]

    def change(first, assignments, apply):
        ids = tuple(range(first, ROWS, 211))
        node.psql(f"UPDATE wide SET {assignments} WHERE id IN {ids}")
        for id in ids:
            apply(rows[id])

    looked_up = tuple(range(1, ROWS, 2110))
    check()
    change(1, "n = -n, m = 3", lambda row: row.update(n=-row["n"], m=3))
    check()
    # The row keeps its length, and the end of a wanted column moves.
    change(3, "b = b || left(c, 2), c = substr(c, 3), m = 3",
           lambda row: row.update(m=3, b=None))
    for id, b in node.rows(f"SELECT id, b FROM wide WHERE id IN {tuple(range(3, ROWS, 211))}"):
        assert len(b) == len(str(id % 13)) + 2
        rows[id]["b"] = b
    check()
    node.psql("ALTER TABLE wide ADD later int DEFAULT 7")
    change(5, "later = 8", lambda row: row.update(later=8))
    node.psql("DELETE FROM wide WHERE id % 1000 = 1")
    rows = {id: row for id, row in rows.items() if id % 1000 != 1}
    check()
    assert node.rows("SELECT sum(later) FROM wide") == [
        (sum(row["later"] for row in rows.values()),)]
    assert counter(node, "page_misses") > 1000
    assert counter(node, "row_cache_hits") > 0
