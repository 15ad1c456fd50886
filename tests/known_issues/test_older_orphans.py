"""A NOT VALID foreign key leaves the orphans that were there before it alone."""

import pytest
from psycopg import errors


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="a deferred check remembers a key, and not the row that had it")
def test_a_withdrawn_child_casts_no_blame_on_an_older_orphan(standalone):
    standalone.psql("""CREATE TABLE parent (id int PRIMARY KEY);
                       CREATE TABLE child (id int PRIMARY KEY, parent int, note text);
                       INSERT INTO child VALUES (1, 7);
                       ALTER TABLE child ADD FOREIGN KEY (parent) REFERENCES parent
                           DEFERRABLE INITIALLY DEFERRED NOT VALID""")
    with standalone.connect() as session:
        session.execute("""BEGIN; INSERT INTO child VALUES (2, 7); DELETE FROM child WHERE id = 2;
                           UPDATE child SET note = 'seen'""")
        try:
            session.execute("COMMIT")
        except errors.ForeignKeyViolation as refusal:
            raise AssertionError(refusal) from refusal
