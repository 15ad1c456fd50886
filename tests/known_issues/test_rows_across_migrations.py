"""Rows that a function holds while their table loses a column."""

import pytest
from expected import bug, known_issue


@known_issue("A row's fields shift if a column is dropped while a function keeps the row as text, "
             "or before it assigns the row to a variable of another table")
@pytest.mark.parametrize("steps", [
    "kept := e; ALTER TABLE entry DROP legacy, ADD fee int; e := kept; RETURN e.credit",
    "ALTER TABLE entry DROP legacy; old := e; RETURN old.credit"], ids=["text", "other"])
def test_a_kept_row_keeps_its_fields(standalone, steps):
    standalone.psql(f"""
        CREATE TABLE entry AS SELECT 0 AS legacy, 10 AS debit, 20 AS credit;
        CREATE TABLE archive (LIKE entry);
        CREATE FUNCTION credit() RETURNS int LANGUAGE plpgsql AS $$
          DECLARE e entry; old archive; kept text; BEGIN SELECT * INTO e FROM entry; {steps};
          EXCEPTION WHEN serialization_failure THEN RETURN -1; END$$""")
    with bug():
        assert standalone.rows("SELECT credit()") in ([(20,)], [(-1,)])
