"""Writes under a foreign key that lock many more rows than the node has memory for entries."""

import psycopg
import pytest

ROWS = 100_000


def test_bulk_writes_work_and_keep_their_parents(start_cluster):
    node = start_cluster(replicas=0, memory="32MB")
    with node.connect() as loader, node.connect() as other:
        loader.execute(f"""
            CREATE TABLE parent (id int PRIMARY KEY, code int UNIQUE, balance int);
            CREATE TABLE child (id int PRIMARY KEY, code int REFERENCES parent (code)
                                ON UPDATE CASCADE ON DELETE CASCADE);
            INSERT INTO parent SELECT g, g, 0 FROM generate_series(1, {ROWS}) g""")
        other.execute("SET lock_timeout = '50ms'")
        with loader.transaction():
            with loader.cursor().copy("COPY child FROM STDIN") as copy:
                copy.write("".join(f"{row}\t{row}\n" for row in range(1, ROWS + 1)))
            assert other.execute(f"UPDATE parent SET balance = 1 WHERE id = {ROWS}").rowcount == 1
            for row in (1, ROWS // 2, ROWS):
                with pytest.raises(psycopg.errors.LockNotAvailable):
                    other.execute(f"DELETE FROM parent WHERE id = {row}")
        assert loader.execute("UPDATE parent SET code = -code").rowcount == ROWS
        assert node.rows("SELECT count(*) FROM child WHERE code = -id") == [(ROWS,)]
        assert loader.execute("SELECT FROM child FOR UPDATE").rowcount == ROWS
        assert loader.execute("DELETE FROM parent").rowcount == ROWS
        assert node.rows("SELECT count(*) FROM child") == [(0,)]
