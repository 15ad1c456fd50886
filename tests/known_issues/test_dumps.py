"""What a dump lacks."""

from expected import bug, known_issue
from test_dump_misfits import copy_of


@known_issue("An extension's comment is not dumped")
def test_an_extension_keeps_its_comment(standalone, start_cluster, baton, tmp_path):
    comment = """SELECT obj_description(oid, 'pg_extension') FROM pg_extension
                 WHERE extname = 'pgcrypto'"""
    standalone.psql("CREATE EXTENSION pgcrypto; COMMENT ON EXTENSION pgcrypto IS 'For tokens'")
    assert standalone.rows(comment) == [("For tokens",)]
    target = copy_of(standalone, start_cluster, baton, tmp_path / "dump")
    with bug():
        assert target.rows(comment) == [("For tokens",)]
