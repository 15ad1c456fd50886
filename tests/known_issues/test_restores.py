"""What a restore still gets wrong."""

from expected import bug, known_issue


@known_issue("A dump by 0.4.0 is refused if a view reads a function that returns that view's rows")
def test_an_old_dump_of_a_view_in_a_circle(start_cluster, baton, tmp_path):
    source = start_cluster(replicas=0, program="baton-previous")
    source.psql("""CREATE VIEW report AS SELECT 1 AS n;
        CREATE FUNCTION f() RETURNS SETOF report LANGUAGE sql AS 'SELECT 2';
        CREATE OR REPLACE VIEW report AS SELECT n FROM f()""")
    source.run(source.program, "dump", "-f", tmp_path / "dump")
    target = start_cluster(replicas=0)
    done = baton("restore", "-f", tmp_path / "dump", env=target.environment())
    assert target.rows("SELECT 1") == [(1,)]
    with bug():
        assert done.returncode == 0, done.stderr
