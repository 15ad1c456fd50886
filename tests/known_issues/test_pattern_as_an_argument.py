"""The upgrade judges a function's body by its text."""

from expected import bug, known_issue
from test_generated_through_a_function import upgraded


@known_issue("The upgrade leaves a generated column stale if its function's text does not show the "
             "corrected expression, as when a pattern comes from a column")
def test_the_column_is_recomputed(start_cluster, build):
    node, _ = upgraded(start_cluster, build, r"""
        CREATE FUNCTION f(v text, p text) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT v ~* p';
        CREATE TABLE t (v text, p text, derived bool GENERATED ALWAYS AS (f(v, p)) STORED);
        INSERT INTO t VALUES ('s', '\x17f')""")
    assert node.rows("SELECT f(v, p) FROM t") == [(False,)]
    with bug():
        assert node.rows("SELECT derived FROM t") == [(False,)]
