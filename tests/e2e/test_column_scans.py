"""A scan that reads packed leaves a column at a time gives what one that reads rows does."""

from random import Random

ROWS = 200_000
COLUMNS = {
    "shard": ("int", "g / 70000 - 1"),
    "id": ("bigint", "g * 3 - 100000"),
    "small": ("smallint", "nullif(g % 11 - 5, 0)"),
    "flag": ("boolean", "g % 5 = 0"),
    "amount": ("numeric(12, 2)", "CASE WHEN g % 9001 = 0 THEN 'NaN' ELSE (g % 999 - 99) / 4.0 END"),
    "at": ("timestamp", "timestamp '2030-01-01' + g * interval '1 s'"),
    "share": ("real", "nullif(g % 4, 3) / 2.0"),
    "code": ("char(2)", "(ARRAY['a', 'bc', 'b'])[1 + g % 3]"),
    "state": ("text", "CASE WHEN g / 9000 % 3 <> 0 OR g % 2 = 0 THEN 'settled ' || g % 2 END"),
    "loose": ("numeric", "g % 7 + 1"),
    "note": ("text", "md5(g::text) || md5((-g)::text)"),
}
FILTERS = ("true", "flag", "small IS NULL", "state = 'settled 1'", "small > 50",
           "shard = 1 AND id BETWEEN 400001 AND 470002", "shard IN (-1, 2) AND amount > 0")


def assert_same_both_ways(session, random, names):
    """Only a forward scan reads columns."""
    for _ in range(9):
        chosen = ", ".join(random.sample(names, random.randint(1, 3)))
        rows = f"SELECT row({chosen})::text AS line FROM wide WHERE {random.choice(FILTERS)}"
        forward, backward = (
            session.execute(f"SELECT line, count(*) FROM (SELECT left(md5(line), 2) AS line "
                            f"FROM ({rows} ORDER BY shard {way}, id {way} LIMIT {ROWS}) s) t "
                            f"GROUP BY 1 ORDER BY 1").fetchall()
            for way in ("ASC", "DESC"))
        assert forward == backward, rows


def test_columns_and_rows_agree(start_cluster):
    node, random = start_cluster(replicas=0, memory="32MB"), Random(1)
    definitions = ", ".join(f"{name} {kind}" for name, (kind, _) in COLUMNS.items())
    values = ", ".join(value for _, value in COLUMNS.values())
    node.psql(f"CREATE TABLE wide ({definitions}, PRIMARY KEY (shard, id))")
    node.psql(f"INSERT INTO wide SELECT {values} FROM generate_series(1, {ROWS}) g")
    node.psql("CHECKPOINT")
    names = [name for name in COLUMNS if name != "note"]
    with node.connect() as session, node.connect() as old:
        assert_same_both_ways(session, random, names)
        old.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        totals = "SELECT count(*), sum(small), sum(id), sum(shard) FROM wide"
        before = old.execute(totals).fetchall()
        session.execute("UPDATE wide SET small = 100 WHERE id % 3001 = 0")
        session.execute("UPDATE wide SET state = 'held for longer' WHERE id % 4001 = 0")
        session.execute("UPDATE wide SET small = NULL, code = 'z' WHERE id % 5003 = 0")
        deleted = session.execute("DELETE FROM wide WHERE id % 2003 = 0").rowcount
        session.execute("CHECKPOINT")
        assert session.execute("SELECT count(*) FROM wide").fetchall() == [(ROWS - deleted,)]
        assert old.execute(totals).fetchall() == before
        old.execute("COMMIT")
        assert_same_both_ways(session, random, names)
        session.execute("ALTER TABLE wide ADD added int DEFAULT 7, DROP share")
        session.execute("UPDATE wide SET added = id % 3 WHERE shard = 1")
        names[names.index("share")] = "added"
        assert_same_both_ways(session, random, names)
