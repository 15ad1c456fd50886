"""A primary key that a restore has left with NULLs or duplicates still binds, and misleads none."""

import pytest
from psycopg import errors
from test_dump_fidelity import OLD_DUMPS
from test_dump_misfits import copy_of, refusal, restore


@pytest.fixture
def restored(standalone, baton):
    restore(baton, standalone, OLD_DUMPS / "generated_keys")
    return standalone


def test_the_key_takes_no_more_nulls(restored, start_cluster, baton, tmp_path):
    for node in (restored, copy_of(restored, start_cluster, baton, tmp_path / "dump")):
        for write in ["INSERT INTO mark VALUES ('plain')", "COPY mark FROM STDIN;\nplain\n\\.",
                      "UPDATE mark SET word = 'plain' WHERE sign = '-'",
                      "MERGE INTO mark USING (SELECT) s ON false WHEN NOT MATCHED THEN "
                      "INSERT VALUES ('plain')"]:
            with pytest.raises(Exception, match="violates not-null"):
                node.psql(write)
        node.psql("""UPDATE mark SET word = 'Zoë!' WHERE sign IS NULL;
                     ALTER TABLE mark ALTER sign SET NOT NULL;
                     ALTER TABLE mark ALTER sign DROP EXPRESSION""")


def test_grouping_by_the_key_shows_no_row_in_place_of_another(restored):
    restored.psql("""
        CREATE TABLE t (a text, b text, k text GENERATED ALWAYS AS (nullif(a, '')) STORED);
        INSERT INTO t VALUES ('', NULL), ('', 'b'), ('a', 'c');
        SET baton.as_stored = on; ALTER TABLE t ADD PRIMARY KEY (k)""")
    for query in ["TABLE towns", "SELECT name FROM town GROUP BY rest",
                  "SELECT b FROM t GROUP BY k"]:
        assert refusal(restored, query) is errors.CardinalityViolation
    assert restored.rows("SELECT a, count(*) FROM t GROUP BY k ORDER BY k") == [("a", 1), ("", 2)]
    restored.psql("DELETE FROM town WHERE name = (SELECT max(name) FROM town)")
    assert restored.rows("SELECT name FROM towns") == restored.rows("SELECT name FROM town")


def test_the_key_stays_generated_so_that_a_dump_can_carry_its_rows(restored):
    for column in ["mark ALTER sign", "town ALTER rest"]:
        assert refusal(restored, f"ALTER TABLE {column} DROP EXPRESSION"
                       ) is errors.ObjectNotInPrerequisiteState
