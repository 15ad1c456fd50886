"""Composite values."""

import asyncio

import asyncpg
from expected import bug, known_issue


@known_issue("asyncpg cannot send a composite that has a field of a composite type or a domain")
def test_asyncpg_sends_a_nested_composite(standalone):
    standalone.psql("CREATE TYPE place AS (zip int); CREATE TYPE party AS (home place)")
    env = standalone.environment()

    async def send():
        session = await asyncpg.connect(host=env["PGHOST"], port=env["PGPORT"], user=env["PGUSER"],
                                        password=env["PGPASSWORD"], database=env["PGDATABASE"])
        try:
            with bug(asyncpg.DataError):
                assert await session.fetchval("SELECT (($1::party).home).zip", ((150,),)) == 150
        finally:
            await session.close()

    asyncio.run(send())
