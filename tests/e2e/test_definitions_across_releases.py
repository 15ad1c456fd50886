"""Indexes and definitions that release 0.4.0 made, after every node has stopped for the upgrade."""

TABLE = """CREATE DOMAIN cash AS numeric(8, 2);
    CREATE FUNCTION third(anyelement) RETURNS anyelement IMMUTABLE LANGUAGE sql AS 'SELECT $1 / 3';
    CREATE TABLE t (id int, x cash); CREATE INDEX ON t (third(x));
    INSERT INTO t SELECT i, i FROM generate_series(1, 3000) i"""
LOOKUP = "SELECT id FROM t WHERE third(x) = third(1::cash)"


def change_program(cluster, program):
    cluster.stop()
    cluster.program = program
    cluster.start()


def test_every_node_reads_this_releases_keys(start_cluster, build):
    cluster = start_cluster(program="baton-0.4.0")
    cluster.psql(TABLE)
    change_program(cluster, build / "baton")
    for node in range(3):
        assert "_idx" in str(cluster.rows(f"EXPLAIN {LOOKUP}", node))
        assert cluster.rows(LOOKUP, node) == [(1,)]
    cluster.psql("DELETE FROM t WHERE id = 2")
    assert cluster.rows("SELECT unnest(baton_check('t'))") == []


def test_an_old_star_keeps_its_fields_beside_new_definitions(start_cluster, build):
    cluster = start_cluster(program="baton-0.4.0")
    cluster.psql("""CREATE TYPE price AS (amount int, currency text); CREATE TABLE t ();
        CREATE FUNCTION priced() RETURNS TABLE (p price, n int) LANGUAGE sql
          AS 'SELECT NULL::price, 2';
        CREATE VIEW star AS SELECT * FROM priced(); CREATE DOMAIN cents AS int;
        CREATE FUNCTION f(int) RETURNS int LANGUAGE sql AS 'SELECT 1'""")
    change_program(cluster, build / "baton")
    cluster.psql("""CREATE VIEW whole AS SELECT p, n FROM priced();
        CREATE VIEW by_place AS SELECT b FROM priced() x(a, b);
        CREATE POLICY p ON t USING (EXISTS (SELECT FROM priced() WHERE p IS NULL));
        CREATE FUNCTION f(cents) RETURNS int LANGUAGE sql AS 'SELECT 2'""")
    assert cluster.rows("TABLE star") == [(None, None, 2)]
    assert cluster.rows("SELECT *, f(1), f(1::cents) FROM whole, by_place") == [(None, 2, 2, 1, 2)]


def test_the_upgrade_guesses_no_time_zone(start_cluster, build):
    lookup = "SELECT id FROM t WHERE day_of(at) = '2020-01-02' AND rate IN (usual, 0.1, 0.5)"
    node = start_cluster(replicas=0, program="baton-0.4.0")
    node.psql("""SET TimeZone = 'Asia/Tokyo';
        CREATE FUNCTION day_of(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql
          AS 'SELECT $1::date';
        CREATE TABLE t AS SELECT id, timestamptz '2019-12-31 20:00Z' + id * interval '1 day' AS at,
          0.1::real AS rate, 0.2::real AS usual FROM generate_series(1, 3000) id;
        CREATE INDEX by_day ON t (day_of(at)) WHERE rate IN (usual, 0.1, 0.5)""")
    change_program(node, build / "baton")
    with node.connect() as session:
        session.execute("SET TimeZone = 'Asia/Tokyo'; DELETE FROM t WHERE id = 2")
        assert session.execute(lookup).fetchall() == [(1,)]
        session.execute("REINDEX TABLE t")
        assert "by_day" in str(session.execute(f"EXPLAIN {lookup}").fetchall())
        assert session.execute(lookup).fetchall() == [(1,)]


def test_a_type_keeps_its_oid(start_cluster, build):
    kept = "SELECT typname FROM kept JOIN pg_type USING (oid) ORDER BY 1"
    make = "CREATE DOMAIN {0} AS int; INSERT INTO kept VALUES ('{0}'::regtype), ('{0}[]'::regtype)"
    cluster = start_cluster(program="baton-0.4.0")
    cluster.psql("CREATE TABLE kept (oid oid);" + make.format("a"))
    change_program(cluster, build / "baton")
    cluster.psql(make.format("b"))
    assert cluster.psql(kept).split() == ["_a", "_b", "a", "b"]


def test_only_a_new_type_gets_a_signed_oid(start_cluster, build):
    node = start_cluster(replicas=0, program="baton-0.4.0")
    node.psql("CREATE TYPE price AS (n int); CREATE TABLE t AS SELECT 'price'::regtype::oid")
    change_program(node, build / "baton")
    node.psql("CREATE TYPE fee AS (n int)")
    assert node.rows("SELECT typname FROM t JOIN pg_type USING (oid)") == [("price",)]
    assert node.rows("SELECT 'fee'::regtype::int > 0") == [(True,)]


def test_a_policy_that_an_old_release_took_is_taken(start_cluster, build):
    policy = "CREATE POLICY p{0} ON t USING (EXISTS (SELECT * FROM f() WHERE n + {0} = id))"
    cluster = start_cluster(program="baton-0.4.0")
    cluster.psql("""CREATE TYPE price AS (amount int, currency text); CREATE ROLE ann;
        CREATE TABLE t AS SELECT generate_series(1, 3) AS id; GRANT SELECT ON t TO ann;
        CREATE FUNCTION f() RETURNS TABLE (p price, n int) LANGUAGE sql AS 'SELECT NULL::price, 2';
        ALTER TABLE t ENABLE ROW LEVEL SECURITY;""" + policy.format(0))
    change_program(cluster, build / "baton")
    assert cluster.psql("SET ROLE ann; TABLE t").split() == ["2"]
    assert cluster.psql(policy.format(1) + "; SET ROLE ann; TABLE t").split() == ["2", "3"]


def test_an_old_view_with_a_rows_star_follows_a_rename(start_cluster, build):
    cluster = start_cluster(program="baton-0.4.0")
    cluster.psql("""CREATE TABLE t AS SELECT 1 AS a, 2 AS b;
        CREATE FUNCTION f() RETURNS SETOF t LANGUAGE sql AS 'TABLE t';
        CREATE VIEW v AS SELECT (f()).*; CREATE VIEW w AS SELECT a FROM (SELECT (f()).*) s""")
    change_program(cluster, build / "baton")
    cluster.psql("ALTER TABLE t RENAME a TO old; ALTER TABLE t RENAME b TO a")
    assert cluster.rows("SELECT v.a, b, w.a FROM v, w") == [(1, 2, 1)]
