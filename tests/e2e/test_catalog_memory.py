"""Definitions keep to their part of the memory, and a node can dump as many as it holds."""

from test_dump_misfits import restore

WIDE = ", ".join(f"c{i} int" for i in range(1000))
TABLES = "SELECT count(*) FROM pg_tables WHERE schemaname IN ('public', 'baton_restore')"


def dump_wide_tables(source, count, folder):
    source.psql(f"CREATE TABLE t0 ({WIDE});"
                + "".join(f"CREATE TABLE t{i} (LIKE t0);" for i in range(1, count)))
    source.run(source.program, "dump", "-f", folder)


def test_a_restore_of_more_than_the_node_can_hold_leaves_nothing(start_cluster, baton, tmp_path):
    dump_wide_tables(start_cluster(replicas=0, memory="2GB"), 220, tmp_path / "dump")
    target = start_cluster(replicas=0, memory="64MB")
    done = baton("restore", "-f", tmp_path / "dump", env=target.environment())
    assert done.returncode != 0 and "out of memory for definitions" in done.stderr
    assert target.rows(TABLES) == [(0,)]
    target.psql("CREATE TABLE small (id int)")


def test_a_node_dumps_all_that_a_restore_gave_it(start_cluster, baton, tmp_path):
    dump_wide_tables(start_cluster(replicas=0, memory="2GB"), 145, tmp_path / "first")
    target = start_cluster(replicas=0, memory="64MB")
    restore(baton, target, tmp_path / "first")
    done = baton("dump", "-f", tmp_path / "second", env=target.environment())
    assert done.returncode == 0, done.stderr
    assert (tmp_path / "second" / "manifest.json").read_text().count("c999") >= 145
