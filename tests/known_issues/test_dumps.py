"""What a dump lacks."""

from expected import bug, known_issue
from test_dump_misfits import copy_of


@known_issue("A dump by 0.4.0 does not restore if a view calls a function that returns that view's "
             "rows")
def test_an_older_dump_of_a_circle_is_restored(standalone, start_cluster, baton, tmp_path):
    source = start_cluster(replicas=0, program="baton-previous")
    source.psql("""CREATE VIEW v AS SELECT 1 AS n;
        CREATE FUNCTION compute() RETURNS SETOF v LANGUAGE sql AS 'SELECT 2';
        CREATE OR REPLACE VIEW v AS SELECT n FROM compute()""")
    source.run(source.program, "dump", "-f", tmp_path / "dump")
    done = baton("restore", "-f", tmp_path / "dump", env=standalone.environment())
    with bug():
        assert done.returncode == 0, done.stderr
    assert standalone.rows("TABLE v") == [(2,)]


@known_issue("An extension's comment is not dumped")
def test_an_extension_keeps_its_comment(standalone, start_cluster, baton, tmp_path):
    comment = """SELECT obj_description(oid, 'pg_extension') FROM pg_extension
                 WHERE extname = 'pgcrypto'"""
    standalone.psql("CREATE EXTENSION pgcrypto; COMMENT ON EXTENSION pgcrypto IS 'For tokens'")
    assert standalone.rows(comment) == [("For tokens",)]
    target = copy_of(standalone, start_cluster, baton, tmp_path / "dump")
    with bug():
        assert target.rows(comment) == [("For tokens",)]
