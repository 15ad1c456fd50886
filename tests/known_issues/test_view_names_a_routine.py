"""A routine's literal is stored by name, and nothing can read that while it describes a view."""

import psycopg
import pytest
from expected import bug, known_issue

FUNCTION = "CREATE FUNCTION h(int) RETURNS int LANGUAGE sql AS 'SELECT 1'"


def dump(node, baton, folder, literal):
    node.psql(f"{FUNCTION}; CREATE VIEW w AS SELECT has_function_privilege({literal}, 'EXECUTE')")
    return baton("dump", "-f", folder / "dump", env=node.environment())


@pytest.mark.parametrize("literal", ["'h'::regproc", "'h(int)'::regprocedure"])
@known_issue("A view with a `regproc` or `regprocedure` literal stops every dump")
def test_the_database_can_be_dumped(standalone, baton, tmp_path, literal):
    done = dump(standalone, baton, tmp_path, literal)
    with bug():
        assert done.returncode == 0, done.stderr


def test_control_with_text(standalone, baton, tmp_path):
    assert dump(standalone, baton, tmp_path, "'h(int)'::text").returncode == 0


@known_issue("A `regproc` default fails once its function is renamed, and so does a restore")
def test_a_default_follows_a_rename(standalone):
    standalone.psql(f"""{FUNCTION}; CREATE TABLE job (id int, fn regproc DEFAULT 'h');
                        ALTER FUNCTION h RENAME TO h2""")
    with bug(psycopg.errors.UndefinedFunction):
        assert standalone.rows("INSERT INTO job VALUES (1) RETURNING fn") == [("h2",)]
