"""A batch of JSON takes memory by its text, and not by a tree of all its values."""

import json

import pytest

ROWS = 195_000
COLUMNS = "AS r(id int, account int, cents numeric, note text, at timestamptz)"


@pytest.mark.parametrize("rows", [
    f"jsonb_to_recordset(%s::jsonb) {COLUMNS}",
    f"""(SELECT %s::json AS body) sent, json_to_recordset(
        CASE json_typeof(body) WHEN 'array' THEN body ELSE json_build_array(body) END) {COLUMNS}"""
], ids=["jsonb", "json_typeof"])
def test_20_mb_fit_a_node_of_1_gb(start_cluster, rows):
    batch = [dict(id=n, account=n % 1000, cents=n / 100, note=f"pay {n}", at="2026-01-01T00:00:00Z")
             for n in range(ROWS)]
    with start_cluster(replicas=0, memory="1GB").connect() as session:
        assert session.execute(f"SELECT count(r.id) FROM {rows}",
                               [json.dumps(batch)]).fetchone() == (ROWS,)
