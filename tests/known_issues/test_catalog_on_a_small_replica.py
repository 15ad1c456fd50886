"""A replica cannot refuse definitions that its primary has accepted."""

import re

from expected import bug, known_issue
from test_memory import peak_resident_mb


@known_issue("A replica with much less `memory` than its primary passes its limit if there are "
             "very many tables")
def test_it_keeps_to_its_memory(start_cluster):
    cluster = start_cluster(memory="2GB")
    settings = cluster.folder / "node2.toml"
    settings.write_text(re.sub(r"(?m)^memory.*", "memory = '32MB'", settings.read_text()))
    cluster.kill(2)
    replica = cluster.start_node(2)
    cluster.wait_until_all_serve()
    columns = ", ".join(f"c{number} int" for number in range(400))
    cluster.psql("".join(f"CREATE TABLE t{number} ({columns});" for number in range(700)))
    cluster.psql("CREATE TABLE filler AS SELECT repeat('x', 1000) FROM generate_series(1, 30000)")
    cluster.wait_for_replicas()
    assert cluster.rows("TABLE t1", 2) == []
    with bug():
        assert peak_resident_mb(replica.pid) <= 32 * 1.1 + 64
