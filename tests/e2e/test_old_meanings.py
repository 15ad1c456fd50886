"""What release 0.4.0 stored or dumped means the same after an upgrade or a restore."""

import psycopg
import pytest


@pytest.fixture
def carried_over(start_cluster, build, tmp_path):
    """The old node upgraded, and restores of its dumps from before and after that."""
    def carry(sql):
        node = start_cluster(replicas=0, program="baton-0.4.0")
        node.psql(sql)
        node.run(node.program, "dump", "-f", tmp_path / "before")
        node.stop()
        node.program = build / "baton"
        node.start()
        node.run(node.program, "dump", "-f", tmp_path / "after")
        yield node
        for dump in "before", "after":
            target = start_cluster(replicas=0)
            target.run(target.program, "restore", "-f", tmp_path / dump)
            yield target
    return carry


def test_a_star_in_values_stays_a_row(carried_over):
    sql = """CREATE TABLE t AS SELECT 1 AS a, 2 AS b;
        CREATE VIEW field AS SELECT (x.column1).b FROM t, LATERAL (VALUES (t.*)) x;
        CREATE VIEW whole AS SELECT x.*, 'VALUES (t.*)' AS words
          FROM t, LATERAL (VALUES (t.*, ROW(t.*)::text), (t.*, NULL)) x;
        CREATE MATERIALIZED VIEW kept AS
          SELECT n, r::text FROM t, LATERAL (VALUES (0, t.*)) x(n, r);
        CREATE TYPE two AS (a int, b int);
        CREATE FUNCTION f() RETURNS TABLE (p two, n int) LANGUAGE sql AS 'SELECT (1, 2)::two, 3';
        CREATE VIEW split AS SELECT * FROM f();
        CREATE ROLE app; GRANT SELECT ON t TO app; ALTER TABLE t ENABLE ROW LEVEL SECURITY;
        CREATE POLICY p ON t USING ((SELECT (x.column1).b FROM (VALUES (t.*)) x) = 2)"""
    for node in carried_over(sql):
        assert node.rows("TABLE field") == [(2,)]
        assert node.rows("TABLE whole") == [("(1,2)", "(1,2)", "VALUES (t.*)"),
                                            ("(1,2)", None, "VALUES (t.*)")]
        node.psql("REFRESH MATERIALIZED VIEW kept")
        assert node.rows("TABLE kept") == [(0, "(1,2)")]
        assert node.rows("TABLE split") == [(1, 2, 3)]
        assert node.psql("SET ROLE app; SELECT a FROM t").split() == ["1"]


def test_partitions_take_their_tables_domains(carried_over):
    sql = """CREATE DOMAIN cents AS numeric(8, 0) NOT NULL CHECK (VALUE > 0);
        CREATE DOMAIN small AS int CHECK (VALUE < 10);
        CREATE TABLE entry (id int NOT NULL, amount cents DEFAULT 4, more cents[], n int)
          PARTITION BY LIST (id);
        CREATE TABLE middle PARTITION OF entry DEFAULT PARTITION BY LIST (n);
        CREATE TABLE part PARTITION OF middle DEFAULT;
        CREATE TABLE own (n small, id int NOT NULL, amount cents, more cents[]);
        ALTER TABLE entry ATTACH PARTITION own FOR VALUES IN (9);
        INSERT INTO part VALUES (1, 5), (2, -5), (3, NULL)"""
    for node in carried_over(sql):
        assert node.rows("SELECT amount FROM entry ORDER BY id") == [(5,), (-5,), (None,)]
        for row in "part VALUES (4, -1)", "part VALUES (4, NULL)", "own VALUES (10, 9, 1)":
            with pytest.raises(psycopg.IntegrityError):
                node.rows(f"INSERT INTO {row} RETURNING id")


def test_a_domain_keeps_its_bases_default(carried_over):
    sql = """CREATE DOMAIN amount AS int DEFAULT 3;
        CREATE DOMAIN fee AS amount NOT NULL; CREATE DOMAIN toll AS fee;
        CREATE DOMAIN amounts AS amount[]; CREATE DOMAIN tip AS amount DEFAULT 1;
        CREATE TABLE t (a fee, b toll, c amounts, d tip)"""
    for node in carried_over(sql):
        assert node.rows("INSERT INTO t DEFAULT VALUES RETURNING *") == [(3, 3, None, 1)]


def test_comparisons_of_rows_are_worked_out_again(carried_over):
    node = next(carried_over("""CREATE TYPE price AS (amount numeric, currency text);
        CREATE TABLE t AS SELECT id, ROW(id, 'EUR')::price AS p FROM generate_series(0, 3000) id;
        CREATE INDEX ON t (id) WHERE p = ROW(0, 'EUR');
        CREATE TABLE u (p price,
          free bool GENERATED ALWAYS AS (p IS NOT DISTINCT FROM ROW(0, 'EUR')) STORED);
        INSERT INTO u VALUES ('(0,EUR)')"""))
    assert node.rows("SELECT id FROM t WHERE p = ROW(0, 'EUR')") == [(0,)]
    assert node.rows("SELECT free FROM u") == [(True,)]


def test_a_comparison_of_unlike_records_stops_no_dump(carried_over):
    sql = """CREATE TYPE price AS (amount int, currency text);
        CREATE TABLE t (p price CHECK (p <> ROW(0.0, 'EUR'))); INSERT INTO t VALUES ('(1,EUR)');
        CREATE TABLE u AS SELECT 1 AS id, p FROM t; CREATE INDEX ON u (id) WHERE p <> ROW(0, 0);
        CREATE VIEW v AS SELECT * FROM t WHERE p <> ROW(0.0, 'EUR')"""
    for node in carried_over(sql):
        assert node.rows("SELECT * FROM t, u") == [("(1,EUR)", 1, "(1,EUR)")]
        with pytest.raises(psycopg.errors.DatatypeMismatch):
            node.rows("TABLE v")


def test_a_view_that_groups_unlike_records_stops_no_dump(carried_over):
    sql = """CREATE VIEW united AS SELECT x::text FROM (SELECT ROW(1) UNION SELECT ROW(true)) s(x);
        CREATE VIEW grouped AS SELECT count(*) FROM (VALUES (ROW(1)), (ROW(1.5))) v(x) GROUP BY x;
        CREATE VIEW above AS TABLE grouped"""
    for node in carried_over(sql):
        for view in "united", "above":
            with pytest.raises(psycopg.errors.DatatypeMismatch):
                node.rows(f"TABLE {view}")


def test_a_recursive_view_may_start_with_a_domain(carried_over):
    sql = """CREATE DOMAIN id AS int NOT NULL; CREATE TABLE t (id id, parent int);
        INSERT INTO t VALUES (1, NULL), (2, 1);
        CREATE VIEW v AS WITH RECURSIVE r(id, child) AS (SELECT id, id FROM t WHERE id = 2
          UNION ALL SELECT t.parent, r.id FROM t JOIN r ON t.id = r.id) TABLE r"""
    for node in carried_over(sql):
        assert node.rows("TABLE v") == [(2, 2), (1, 2), (None, 1)]


def test_a_corrected_partition_key_hides_no_row(carried_over):
    key = "(rate IN (usual, 0.1, 0.5))"
    query = f"SELECT id FROM t WHERE {key} = true ORDER BY id"
    node = next(carried_over(f"""
        CREATE TABLE t (id int, rate real, usual real) PARTITION BY LIST ({key});
        CREATE TABLE usual PARTITION OF t FOR VALUES IN (true);
        CREATE TABLE odd PARTITION OF t FOR VALUES IN (false);
        INSERT INTO t VALUES (1, 0.1, 0.2), (2, 0.5, 0.2)"""))
    assert node.rows(query) == [(1,), (2,)]
    assert "no longer fit their partitions" in (node.folder / "node0.log").read_text()
    node.psql("UPDATE t SET rate = rate")
    node.stop()
    node.start()
    assert node.rows(query) == [(1,), (2,)]
    assert "odd" not in str(node.rows(f"EXPLAIN {query}"))


def test_a_polymorphic_index_takes_its_domains_scale(carried_over):
    node = next(carried_over("""CREATE DOMAIN cash AS numeric(8, 2);
        CREATE FUNCTION third(anyelement) RETURNS anyelement IMMUTABLE LANGUAGE sql
          AS 'SELECT $1 / 3';
        CREATE TABLE t (id int, x cash); CREATE INDEX ON t (third(x));
        INSERT INTO t SELECT i, i FROM generate_series(1, 3000) i"""))
    assert node.rows("SELECT id FROM t WHERE third(x) = third(1::cash)") == [(1,)]
