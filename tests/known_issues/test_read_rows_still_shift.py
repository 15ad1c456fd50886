"""A body replaces a column of a table that it is still reading."""

import pytest
from expected import bug, known_issue


@pytest.mark.parametrize("kind, loop", [
    ("part", "FOR r IN TABLE bill LOOP"),
    ("bill", "OPEN c FOR TABLE bill; LOOP FETCH c INTO r; EXIT WHEN NOT FOUND;")],
    ids=["partition", "fetch"])
@known_issue("A record's fields shift if its body replaces a column while it fetches from that "
             "table, or assigns a loop's rows to a partition's type")
def test_a_record_keeps_its_fields(standalone, kind, loop):
    standalone.psql(f"""
        CREATE TABLE bill (id int, legacy int, amount int) PARTITION BY RANGE (id);
        CREATE TABLE part PARTITION OF bill DEFAULT; CREATE TABLE paid (amount int);
        INSERT INTO bill VALUES (1, 0, 10), (2, 0, 10);
        DO $$DECLARE c refcursor; r record; b {kind}; BEGIN {loop}
          IF r.id = 1 THEN ALTER TABLE bill DROP legacy, ADD cents int; END IF;
          b = r; INSERT INTO paid VALUES (b.amount); END LOOP; END$$""")
    with bug():
        assert standalone.rows("TABLE paid") == [(10,), (10,)]
