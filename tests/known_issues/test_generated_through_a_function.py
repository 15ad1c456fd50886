"""The upgrade does not look for corrected functions in the bodies that a definition calls."""

from expected import bug, known_issue


@known_issue("The upgrade leaves a generated column stale, with no warning, if the corrected "
             "expression is in a user's function")
def test_the_column_is_recomputed(start_cluster, build):
    node = start_cluster(replicas=0, program="baton-previous")
    node.psql(r"""CREATE FUNCTION odd(t text) RETURNS bool IMMUTABLE LANGUAGE sql
          AS $$ SELECT t ~* '\x17f' $$;
        CREATE TABLE words (t text, direct bool GENERATED ALWAYS AS (t ~* '\x17f') STORED,
          wrapped bool GENERATED ALWAYS AS (odd(t)) STORED);
        INSERT INTO words VALUES ('s')""")
    node.stop()
    node.program = build / "baton"
    node.start()
    assert node.rows("SELECT odd(t), direct FROM words") == [(False, False)]
    with bug():
        assert node.rows("SELECT wrapped FROM words") == [(False,)]
