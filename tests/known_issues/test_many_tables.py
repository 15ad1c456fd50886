"""The definitions of tables are not held to the node's memory limit."""

import contextlib

import psycopg
import pytest
from test_memory import peak_resident_mb

MEMORY_MB = 32


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="nothing refuses a table whose definition does not fit")
def test_a_node_stays_within_its_memory_however_many_tables_it_is_given(start_cluster):
    node = start_cluster(replicas=0, memory=f"{MEMORY_MB}MB")
    pid = node.status()[0]["pid"]
    columns = ", ".join(f"c{number} text" for number in range(1500))
    with node.connect() as session:
        for number in range(600):
            with contextlib.suppress(psycopg.errors.OutOfMemory):
                session.execute(f"CREATE TABLE t{number} ({columns})")
            assert peak_resident_mb(pid) <= MEMORY_MB * 1.1 + 64, f"after {number} tables"
