"""Row variables in a body that changes their table."""

import psycopg
import pytest
from expected import bug, known_issue
from test_reloaded_rows import TABLE, block


@known_issue("A row variable brings a dropped column's value back into a new column of its name")
def test_an_erased_value_stays_erased(standalone):
    standalone.psql(TABLE)
    standalone.psql(block("DELETE FROM t RETURNING * INTO r", "ALTER TABLE t DROP k, ADD k int",
                          "INSERT INTO t SELECT r.*"))
    with bug():
        assert standalone.rows("TABLE t") == [(1, "a", None)]


@pytest.mark.parametrize("then, target", [("NULL", "part"), ("ALTER TABLE t RENAME TO u", "u")])
@known_issue("A body that drops a column gets 40001 for a new row of a partition or renamed table")
def test_a_new_row_fits_a_table_that_the_body_changed(standalone, then, target):
    standalone.psql("""CREATE TABLE t (id int, v text, k int) PARTITION BY RANGE (id);
                       CREATE TABLE part PARTITION OF t DEFAULT""")
    with standalone.connect() as session, bug(psycopg.errors.SerializationFailure):
        session.execute(f"""DO $$BEGIN ALTER TABLE t DROP v, ADD z int; {then};
                            INSERT INTO {target} SELECT (ROW(9, 1, 2)::{target}).*; END$$""")
