"""0.5.0 took `ARRAY[a, b]` of a domain over an array for two dimensions. What it stored stays."""

DEFINITIONS = """CREATE DOMAIN ints AS int[];
    CREATE TABLE t (a ints CHECK (cardinality(ARRAY[a, a]) = 4),
                    n int GENERATED ALWAYS AS (cardinality(ARRAY[a, a])) STORED);
    CREATE INDEX ON t (cardinality(ARRAY[a, a]));
    CREATE VIEW v AS SELECT n, cardinality(ARRAY[a, a]) FROM t;
    INSERT INTO t VALUES ('{1,2}')"""


def test_its_definitions_work_and_are_restored(start_cluster, standalone, build, baton, tmp_path):
    old = start_cluster(replicas=0, program="baton-0.5.0")
    old.psql(DEFINITIONS)
    old.stop()
    old.program = build / "baton"
    old.start()
    for command, server in ("dump", old), ("restore", standalone):
        done = baton(command, "-f", tmp_path / "dump", env=server.env())
        assert done.returncode == 0, done.stderr
    for server in old, standalone:
        server.psql("INSERT INTO t VALUES ('{3,4}')")
        assert server.rows("TABLE v") == [(4, 4), (4, 4)]
        assert server.rows("SELECT indisvalid FROM pg_index WHERE indrelid = 't'::regclass") == [
            (True,)]
