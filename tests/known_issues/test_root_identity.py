"""A partition of PostgreSQL whose replica identity is not its root's."""

import publishers
import pytest
from expected import bug, known_issue
from harness import wait_until
from publishers import catch_up, subscribe

start_postgres = publishers.start_postgres
TABLES = """CREATE TABLE t (id int, k int, v text) PARTITION BY LIST (k);
    ALTER TABLE t REPLICA IDENTITY FULL;
    CREATE TABLE t1 PARTITION OF t (PRIMARY KEY (id)) FOR VALUES IN (1);
    CREATE TABLE t2 PARTITION OF t (PRIMARY KEY (id)) DEFAULT;"""


@known_issue("A delete can take another row if PostgreSQL publishes a partition through a "
             "root with another replica identity")
@pytest.mark.parametrize("identity", ["DEFAULT"])
def test_no_other_row_is_deleted(standalone, start_postgres, identity):
    source = start_postgres()
    source.psql(TABLES + f"""ALTER TABLE t1 REPLICA IDENTITY {identity};
        INSERT INTO t VALUES (1, 1, 'a'), (1, NULL, NULL);
        CREATE PUBLICATION p FOR TABLE t WITH (publish_via_partition_root)""")
    standalone.psql(TABLES)
    subscribe(standalone, source)
    catch_up(standalone, source)
    source.psql("DELETE FROM t WHERE k = 1")
    wait_until(lambda: standalone.rows("""SELECT 1 FROM baton_subscriptions
        WHERE state = 'stopped' OR (SELECT count(*) FROM t) = 1"""), "it deletes or stops")
    with bug():
        assert (1, None, None) in standalone.rows("TABLE t")
