"""Wide values that are kept apart from their rows."""

from random import Random

import psycopg
import pytest
from harness import wait_until
from oracle import postgres_session
from small_disks import filled, move_to_small_disk, needs_own_mounts, roomy_cluster
from test_definitions_across_releases import change_program
from test_dumping_postgresql import conninfo

WIDE = "repeat(md5(g::text), 30)"


@pytest.fixture
def roomy_three(start_cluster):
    with roomy_cluster(start_cluster, replicas=2) as cluster:
        yield cluster


def share_apart(node, table):
    return node.rows(
        f"SELECT 1 - pg_relation_size('{table}')::float8 / pg_table_size('{table}')")[0][0]


@needs_own_mounts
def test_only_a_large_table_with_narrow_columns_gives_up_its_wide_values(roomy_node):
    """The first 64 MB are left to the background."""
    for table, columns, values, rows in (
            ("mixed", "n int, body text", f"g, {WIDE}", 140_000),
            ("small", "n int, body text", f"g, {WIDE}", 30_000),
            ("all_wide", "body text", WIDE, 90_000)):
        roomy_node.psql(f"CREATE TABLE {table} (id int PRIMARY KEY, {columns});"
                        f"INSERT INTO {table} SELECT g, {values} FROM generate_series(1, {rows}) g")
        assert roomy_node.rows(
            f"SELECT count(*) FROM {table} t (g) WHERE body = {WIDE}") == [(rows,)]
    assert share_apart(roomy_node, "mixed") > 0.4
    assert max(share_apart(roomy_node, "small"), share_apart(roomy_node, "all_wide")) < 0.01


def test_a_dump_keeps_the_settings_and_a_restore_obeys_them(start_cluster, tmp_path, baton):
    source, target = start_cluster(replicas=0), start_cluster(replicas=0)
    source.psql(f"""CREATE TABLE t (id int PRIMARY KEY, "a b" text, kept text)
                      WITH (row_order = insertion);
                    ALTER TABLE t ALTER "a b" SET STORAGE EXTERNAL, ALTER kept SET STORAGE MAIN;
                    INSERT INTO t SELECT g, {WIDE}, g FROM generate_series(1, 3000) g""")
    source.run(source.program, "dump", "-f", tmp_path / "dump", "--part-rows", "700")
    target.run(target.program, "restore", "-f", tmp_path / "dump")
    for query in ("TABLE t ORDER BY id", "SELECT pg_relation_size('t_pkey') > 0",
                  "SELECT attstorage FROM pg_attribute WHERE attrelid = 't'::regclass"):
        assert target.rows(query) == source.rows(query)
    assert share_apart(target, "t") > 0.8
    with postgres_session() as postgres:
        restored = baton("restore", "-f", tmp_path / "dump", "-d", conninfo(postgres))
        assert restored.returncode == 0, restored.stderr
        everything = "TABLE t ORDER BY id"
        assert postgres.execute(everything).fetchall() == source.rows(everything)


@pytest.mark.sanitize
@needs_own_mounts
def test_existing_rows_move_unnoticed_through_a_failover(roomy_three):
    def moved():
        return dict(cluster.rows("SELECT name, value FROM baton_counters"))["rows_moved_apart"]

    cluster = roomy_three
    cluster.psql(f"""
        CREATE TABLE t (id int PRIMARY KEY, n int, body text);
        INSERT INTO t SELECT g, g, {WIDE} FROM generate_series(1, 8000) g;
        CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'fired'; END$$;
        CREATE TRIGGER refuse BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION refuse()""")
    same = ("SELECT count(DISTINCT ctid), min(ctid), max(ctid), baton_digest('t'), "
            "baton_check('t'), sum(hashtext(body)), "
            "(SELECT sum(id) FROM t TABLESAMPLE BERNOULLI (9) REPEATABLE (1)) FROM t")
    before = cluster.rows(same)
    with cluster.connect() as old:
        old.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        cluster.psql("ALTER TABLE t ALTER body SET STORAGE EXTERNAL")
        wait_until(lambda: share_apart(cluster, "t") > 0.3, "the values are copied")
        assert moved() == 0 and cluster.rows(same) == before
        cluster.kill(cluster.primary())
        old.close()
    cluster.wait_until_all_serve()
    wait_until(lambda: cluster.rows(same) == before and share_apart(cluster, "t") > 0.9,
               "the new primary has moved them, and merged the leaves")
    assert cluster.rows(same) == before


@needs_own_mounts
def test_a_move_refuses_nobody_a_lock(roomy_node):
    roomy_node.psql(f"""CREATE TABLE t (id int PRIMARY KEY, body text);
                        ALTER TABLE t ALTER body SET STORAGE MAIN;
                        INSERT INTO t SELECT g, {WIDE} FROM generate_series(1, 20000) g""")
    with roomy_node.connect() as session:
        session.execute("ALTER TABLE t ALTER body SET STORAGE EXTERNAL")

        def has_moved():
            for _ in range(20):
                session.execute("BEGIN; LOCK TABLE t IN SHARE MODE NOWAIT; ROLLBACK")
            return share_apart(roomy_node, "t") > 0.7
        wait_until(has_moved, "the values lie apart")


@needs_own_mounts
def test_a_move_waits_for_ample_room(start_cluster):
    node = start_cluster(replicas=0)
    folder = move_to_small_disk(node, 0, megabytes=1200)
    node.psql(f"""CREATE TABLE t (id int PRIMARY KEY, n int, body text);
                  INSERT INTO t SELECT g, g, {WIDE} FROM generate_series(1, 4000) g""")
    with filled(folder, 400 << 20):
        node.psql("ALTER TABLE t ALTER body SET STORAGE EXTERNAL")
        wait_until(lambda: "no more wide values" in (node.folder / "node0.log").read_text(),
                   "the move has paused")
        assert share_apart(node, "t") < 0.01
    wait_until(lambda: share_apart(node, "t") > 0.9, "it has gone on")


def test_a_new_rows_side_entry_needs_no_read(start_cluster):
    node = start_cluster(replicas=0, memory="32MB")
    noise = " || ".join(f"md5(g || '.{part}')" for part in range(8))
    add = f"INSERT INTO t SELECT g, 0, {noise} FROM generate_series"
    # The second load splits the leaves, which leaves room in them.
    node.psql(f"""CREATE TABLE t (id int PRIMARY KEY, n int, body text);
                  ALTER TABLE t ALTER body SET STORAGE EXTERNAL;
                  {add}(0, 1200000, 10) g; {add}(5, 1200000, 100) g""")
    with node.connect() as session:
        for number in range(1, 1_200_000, 3000):
            with session.transaction(force_rollback=number % 7 == 0):
                session.execute(f"{add}({number}, {number}) g")
    assert dict(node.rows("SELECT name, value FROM baton_counters"))["unread_inserts"] > 0
    wrong = f"SELECT baton_check('t'), count(*) FROM t t (g) WHERE body <> {noise}"
    assert node.rows(wrong) == [([], 0)]


def test_nothing_moves_until_the_version_is_raised(start_cluster, build, baton, monkeypatch):
    monkeypatch.setenv("BATON_DEBUG_SIDE", "all")
    cluster = start_cluster(memory="64MB", program="baton-0.5.0")
    change_program(cluster, build / "baton")
    fill = f"INSERT INTO t SELECT g, {WIDE} FROM generate_series(1, 3000) g"
    cluster.psql(f"CREATE TABLE t (n int, body text); {fill}")
    assert share_apart(cluster, "t") < 0.01
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="cluster version 6"):
        cluster.rows("ALTER TABLE t ALTER body SET STORAGE EXTERNAL")
    wait_until(lambda: baton("raise-version", "--dir", cluster.folder).returncode == 0,
               "the version is raised")
    wait_until(lambda: cluster.psql(fill) is not None and share_apart(cluster, "t") > 0.1,
               "values are kept apart")


@pytest.mark.sanitize
def test_scans_of_packed_leaves_find_each_rows_values(start_cluster, monkeypatch):
    monkeypatch.setenv("BATON_DEBUG_PACKING", "1")
    node, random = start_cluster(replicas=0), Random(1)
    with node.connect() as session:
        for table, storage in (("apart", "EXTERNAL"), ("plain", "MAIN")):
            session.execute(f"""
                CREATE TABLE {table} (id int PRIMARY KEY, n int, a text, short text, b text);
                ALTER TABLE {table} ALTER a SET STORAGE {storage}, ALTER b SET STORAGE {storage};
                INSERT INTO {table} SELECT g, g % 100, repeat(g || '.', g / 700 % 2 * 20), g % 7,
                    repeat(md5(g::text), g / 300 % 4) FROM generate_series(1, 6000) g""")
        for _ in range(60):
            first = random.randrange(6000)
            some = f"id BETWEEN {first} AND {first + random.choice((0, 30, 3000))}"
            change = random.choice((
                f"UPDATE {{}} SET a = repeat('x', {random.choice((1, 90))}) WHERE {some} AND n < 5",
                f"UPDATE {{}} SET n = (n + 1) % 100, short = n WHERE {some}",
                f"DELETE FROM {{}} WHERE {some} AND n = 7"))
            columns = random.choice(("a", "short", "b, n", "*"))
            test = random.choice(("true", "n = 3", "n < 50", "b > '8'", "a LIKE '1%' AND n > 20"))
            keys = random.choice((some, "true"))
            query = (f"SELECT {columns} FROM {{}} WHERE {keys} AND {test} "
                     f"ORDER BY id {random.choice(('ASC', 'DESC'))}")
            session.execute(change.format("apart") + ";" + change.format("plain"))
            expected = session.execute(query.format("plain")).fetchall()
            for _ in range(3):  # The third may come from stripes.
                assert session.execute(query.format("apart")).fetchall() == expected, query
    assert node.rows("SELECT baton_check('apart')") == [([],)]
