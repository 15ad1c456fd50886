"""A body replaces a column of a table that its session is still reading."""

import pytest

BILLS = """CREATE {0} TABLE bill (id int, legacy int, amount int) {1};
    CREATE TABLE archive (LIKE bill); CREATE TABLE paid (amount int);
    INSERT INTO bill VALUES (1, 0, 10), (2, 0, 10);"""
PARTITIONED = BILLS.format(
    "", "PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF bill DEFAULT")
PAY = """IF r.id = 1 THEN ALTER TABLE archive DROP legacy, ADD cents int;
           ALTER TABLE bill DROP legacy, ADD cents int; END IF;
         b = r; INSERT INTO paid VALUES (b.amount);"""
LOOP = "FOR r IN TABLE bill LOOP"


@pytest.mark.parametrize("tables, kind, loop", [
    (PARTITIONED, "part", LOOP), (PARTITIONED, "archive", LOOP),
    (BILLS.format("TEMP", ""), "bill", LOOP),
    (PARTITIONED, "bill", "OPEN c FOR TABLE bill; LOOP FETCH c INTO r; EXIT WHEN NOT FOUND;")],
    ids=["partition", "copy", "temporary", "fetch"])
def test_a_record_keeps_its_fields(standalone, tables, kind, loop):
    standalone.psql(f"""{tables}
        DO $$DECLARE c refcursor; r record; b {kind}; BEGIN {loop} {PAY} END LOOP; END$$""")
    assert standalone.rows("TABLE paid") == [(10,), (10,)]


def test_a_callers_record_keeps_its_fields(standalone):
    standalone.psql(f"""{PARTITIONED}
        CREATE FUNCTION pay(r record) RETURNS void LANGUAGE plpgsql
          AS $$DECLARE b bill; BEGIN {PAY} END$$;
        SELECT pay(s) FROM (TABLE bill) s""")
    assert standalone.rows("TABLE paid") == [(10,), (10,)]


def test_a_loop_that_only_names_the_table_is_no_reader(standalone):
    standalone.psql(PARTITIONED + """DO $$DECLARE r record; BEGIN
        FOR r IN SELECT 'bill'::regclass LOOP ALTER TABLE bill DROP legacy, ADD cents int; END LOOP;
        INSERT INTO paid VALUES ((ROW(3, 20, 0)::bill).amount); END$$""")
    assert standalone.rows("TABLE paid") == [(20,)]
