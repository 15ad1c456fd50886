"""A very small node's threads keep more than its fixed part allows for."""

import pytest
from expected import bug, known_issue
from test_memory import peak_resident_mb
from workers import restart_with_workers

ROW = "(gen_random_uuid(), gen_random_uuid(), random() * 1e6, repeat(md5(random()::text), 2))"


@pytest.mark.long
@known_issue("Inserts under random keys take a node of 48 MB more than 28 MB past its `memory`")
def test_it_stays_near_its_memory(start_cluster, tmp_path):
    node = start_cluster(replicas=0, memory="48MB")
    restart_with_workers(node, 12)
    node.psql("""CREATE TABLE t (id uuid PRIMARY KEY, key uuid UNIQUE, account int, note text);
                 CREATE INDEX ON t (account)""")
    script = tmp_path / "load.sql"
    script.write_text(f"INSERT INTO t VALUES {', '.join([ROW] * 20)};")
    node.run("pgbench", "-n", "-M", "prepared", "-c", "24", "-t", "1000", "-f", script)
    assert node.rows("SELECT count(*) FROM t") == [(24 * 1000 * 20,)]
    with bug():
        assert peak_resident_mb(node.status()[0]["pid"]) <= 48 + 28
