"""The binary form of a composite names its fields' types."""

import asyncio
import struct

import asyncpg


def test_asyncpg_sends_a_nested_composite(standalone):
    standalone.psql("""CREATE DOMAIN code AS int; CREATE TYPE place AS (zip code);
        CREATE TYPE party AS (home place, others place[])""")
    env = standalone.environment()

    async def send():
        session = await asyncpg.connect(host=env["PGHOST"], port=env["PGPORT"], user=env["PGUSER"],
                                        password=env["PGPASSWORD"], database=env["PGDATABASE"])
        try:
            return await session.fetchrow("SELECT $1::party::text, $1", ((150,), [(7,)]))
        finally:
            await session.close()

    text, party = asyncio.run(send())
    assert text == '("(150)","{(7)}")'
    assert party["others"][0]["zip"] == 7


def test_binary_copy_names_a_fields_domain(standalone):
    standalone.psql("""CREATE DOMAIN cents AS int; CREATE TYPE price AS (amount cents);
        CREATE TABLE t (p price); INSERT INTO t VALUES (ROW(7))""")
    with (standalone.connect() as session,
          session.cursor().copy("COPY t TO STDOUT (FORMAT binary)") as copy):
        data = b"".join(copy)
    ending = struct.Struct("!Iiih")
    field_type, length, value, trailer = ending.unpack(data[-ending.size:])
    assert (length, value, trailer) == (4, 7, -1)
    assert standalone.rows(f"SELECT {field_type}::regtype::text") == [("cents",)]


def test_an_index_finds_a_regtype(standalone):
    standalone.psql("""CREATE TABLE t (r regtype PRIMARY KEY);
        INSERT INTO t SELECT generate_series(1, 5000); INSERT INTO t VALUES ('t')""")
    query = "SELECT r::text FROM t WHERE r = 't'::regtype"
    assert "Index" in standalone.psql(f"EXPLAIN {query}")
    assert standalone.rows(query) == [("t",)]
