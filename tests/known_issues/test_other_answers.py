"""Statements whose result or SQLSTATE is not PostgreSQL's."""

import psycopg
from expected import bug, known_issue


def outcome(node, sql):
    """The last statement's first value, or the SQLSTATE."""
    with node.connect() as session:
        try:
            result = session.execute(sql)
        except psycopg.DatabaseError as error:
            return error.sqlstate
        while result.nextset():
            pass
        return result.fetchone()[0] if result.description else "done"


@known_issue("unaccent() leaves the accents of letters beyond U+017F")
def test_unaccent_knows_vietnamese(standalone):
    standalone.psql("CREATE EXTENSION unaccent")
    with bug():
        assert outcome(standalone, "SELECT unaccent('Nguy\u1ec5n')") == "Nguyen"
