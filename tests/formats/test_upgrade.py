"""What an earlier release derived with a function or an order that has since been corrected is
worked out again before anyone reads it. The folders come from make_outdated.py.
"""

import tarfile
from pathlib import Path

import psycopg
import pytest
from test_dump_fidelity import assert_same

OUTDATED = Path(__file__).parent / "outdated"
LARGEST = "'FFFFFFFF/FFFFFFFF'"


@pytest.fixture
def open_folder(start_cluster, tmp_path):
    def start(release):
        with tarfile.open(OUTDATED / f"{release}.tar.xz") as archive:
            archive.extractall(tmp_path / "cluster0")
        return start_cluster(replicas=0)

    return start


def assert_refused(node, sql, error):
    with pytest.raises(error), node.connect() as session:
        session.execute(sql)


def keep_stale_values(node, table):
    """Its column `code` cannot be computed again, since rows refer to it."""
    assert_refused(node, f"SELECT code FROM {table}", psycopg.errors.ObjectNotInPrerequisiteState)
    node.psql(f"ALTER TABLE {table} ALTER code DROP EXPRESSION")


def test_indexes_on_corrected_functions_are_rebuilt(open_folder):
    node = open_folder("0.1.0")
    assert node.rows("SELECT DISTINCT score FROM payment "
                     "WHERE width_bucket(score, 0, 100, 100) = 30") == [(29,)]
    assert_refused(node, "INSERT INTO payment VALUES (2001, 0, 'INV-7')",
                   psycopg.errors.UniqueViolation)
    node.psql("DELETE FROM payment WHERE id IN (7, 29)")
    node.run(node.program, "check")


def test_times_at_an_abbreviation_are_worked_out_again(open_folder):
    node = open_folder("0.3.0")
    assert node.rows("SELECT id, local::text FROM call "
                     "WHERE at AT TIME ZONE zone = '2010-07-01 10:00'") == [
                         (7, "2010-07-01 10:00:00")]
    node.run(node.program, "check")


def test_what_the_last_upgrade_missed_is_mended(open_folder):
    node = open_folder("0.3.0-then-0.4.0")
    assert node.rows("SELECT id FROM trades WHERE at = '2010-07-01 09:00Z'") == [(1,)]
    assert node.rows("SELECT conname FROM pg_constraint WHERE NOT convalidated") == [("eight",)]
    assert node.rows("SELECT indexrelid FROM pg_index WHERE NOT indisvalid") == []
    node.run(node.program, "check")


def test_lists_of_columns_and_constants_are_worked_out_again(open_folder):
    node = open_folder("0.4.0")
    assert node.rows("SELECT unnest(baton_check('loan'))") == []
    assert node.rows("SELECT is_usual FROM app.offer") == [(True,)]


@pytest.mark.parametrize("table", ["person", "offer"])
def test_indexes_that_need_an_applications_settings_are_kept(open_folder, table):
    with open_folder("0.4.0").connect() as session:
        session.execute("SET search_path = app; SET TimeZone = 'Asia/Tokyo'")
        assert session.execute("SELECT unnest(baton_check(%s::regclass))", [table]).fetchall() == []
        with pytest.raises(psycopg.errors.UniqueViolation):
            session.execute(f"INSERT INTO {table} VALUES (2, 'aB')")


def test_an_index_is_rebuilt_with_its_own_schemas_functions(open_folder):
    with open_folder("0.4.0").connect() as session:
        session.execute("SET search_path = app")
        assert session.execute("SELECT unnest(baton_check('quote'))").fetchall() == []
        assert session.execute("SELECT baton_upgrade_state(indexrelid) FROM pg_index "
                               "WHERE indrelid = 'quote'::regclass").fetchall() == [(None,)]


def test_older_views_come_to_depend_on_the_fields_that_they_read(open_folder):
    node = open_folder("0.3.0-then-0.4.0")
    assert_refused(node, "ALTER TABLE rate DROP id", psycopg.errors.DependentObjectsStillExist)


def test_a_view_whose_types_have_changed_is_not_refreshed(open_folder):
    node = open_folder("0.3.0-then-0.4.0")
    assert_refused(node, "REFRESH MATERIALIZED VIEW kept", psycopg.errors.InvalidObjectDefinition)
    assert node.rows("TABLE kept") == [(7,)]


def test_large_log_positions_take_their_places(open_folder):
    node = open_folder("0.1.0")
    assert node.rows("SELECT id FROM mark ORDER BY at DESC LIMIT 3") == [(0,), (-1,), (2000,)]
    assert node.rows("SELECT note FROM spot ORDER BY at DESC LIMIT 2") == [("n0",), ("n-1",)]
    assert node.rows(f"SELECT note FROM spot WHERE at = {LARGEST}") == [("n0",)]
    assert node.rows("SELECT at::text FROM spot WHERE upper(note) = 'N5'") == [("0/5",)]
    assert_refused(node, f"INSERT INTO spot VALUES ({LARGEST})", psycopg.errors.UniqueViolation)
    assert_refused(node, "DELETE FROM spot", psycopg.errors.ForeignKeyViolation)
    node.psql(f"INSERT INTO visit VALUES ({LARGEST})")


def test_generated_columns_partial_indexes_and_checks_follow(open_folder):
    node = open_folder("0.2.0")
    assert node.rows("SELECT id FROM person WHERE letters = 'Müller'") == [(1,)]
    assert node.rows(r"SELECT id FROM person WHERE name ~ '^\w+$' AND id < 3") == [(1,)]
    assert node.rows("SELECT conname, convalidated FROM pg_constraint WHERE contype = 'c' "
                     "ORDER BY 1") == [("has_letters", True), ("one_word", False)]
    node.psql("DELETE FROM person WHERE id < 3")


def test_rows_that_now_clash_are_all_kept(open_folder):
    node = open_folder("0.2.0")
    assert node.rows(r"SELECT count(*) FROM tag WHERE regexp_replace(name, '^\w*', '') = ''") == [
        (2,)]
    assert node.rows("SELECT indexrelid::regclass::text FROM pg_index WHERE NOT indisvalid") == [
        ("one_ending",)]
    assert_refused(node, "INSERT INTO tag VALUES (3, 'tea')", psycopg.errors.UniqueViolation)
    node.psql("DELETE FROM tag")
    keep_stale_values(node, "town")
    assert node.rows("SELECT name FROM street JOIN town ON code = street.town") == [("Köln",)]


def test_a_table_whose_values_stay_is_not_copied(open_folder):
    node = open_folder("0.2.0")
    [(logged, size)] = node.rows(
        "SELECT pg_current_wal_lsn() - at, pg_relation_size('letter') FROM log_end")
    assert logged < size / 2
    assert node.rows("SELECT word, count(*) FROM letter GROUP BY 1") == [("dear", 3000)]


@pytest.mark.parametrize("gone", [1, 2])
def test_an_index_with_clashing_rows_lets_no_duplicate_in(open_folder, gone):
    node = open_folder("0.2.0")
    node.psql(f"DELETE FROM tag WHERE id = {gone}")
    assert_refused(node, "INSERT INTO tag VALUES (3, 'tea')", psycopg.errors.UniqueViolation)
    assert node.rows(r"""INSERT INTO tag VALUES (3, 'tea')
                         ON CONFLICT (regexp_replace(name, '^\w*', ''))
                         DO UPDATE SET name = 'a b' RETURNING id""") == [(3 - gone,)]
    node.psql("INSERT INTO tag VALUES (3, 'tea')")


def test_a_dump_carries_what_the_upgrade_left(open_folder, start_cluster, tmp_path):
    node = open_folder("0.2.0")
    node.run(node.program, "dump", "-f", tmp_path / "dump")
    target = start_cluster(replicas=0)
    target.run(node.program, "restore", "-f", tmp_path / "dump")
    for each in node, target:
        assert_refused(each, "INSERT INTO town (name) VALUES ('Köln')",
                       psycopg.errors.ObjectNotInPrerequisiteState)
        keep_stale_values(each, "town")
    assert_same(node, target)
    assert_refused(target, "INSERT INTO tag VALUES (3, 'tea')", psycopg.errors.UniqueViolation)


def test_a_key_of_large_log_positions_is_still_published_and_restored(open_folder, start_cluster,
                                                                      tmp_path):
    node = open_folder("0.1.0")
    node.psql("CREATE PUBLICATION spots FOR TABLE spot")
    node.psql("SELECT pg_create_logical_replication_slot('reader', 'pgoutput')")
    node.psql("UPDATE spot SET at = '1/0' WHERE at = '0/7'")
    [(update,)] = node.rows("""SELECT data FROM pg_logical_slot_get_binary_changes('reader', NULL,
        NULL, 'proto_version', '1', 'publication_names', 'spots') WHERE get_byte(data, 0) = 85""")
    assert update[5:6] == b"K" and b"0/7" in update
    node.run(node.program, "dump", "-f", tmp_path / "dump")
    target = start_cluster(replicas=0)
    target.run(node.program, "restore", "-f", tmp_path / "dump")
    assert_same(node, target)


def test_a_foreign_key_that_is_not_valid_gains_no_orphan(open_folder):
    node = open_folder("0.2.0-rare")
    keep_stale_values(node, "payee")
    assert node.rows("SELECT name FROM payment JOIN payee USING (code)") == [("Zoë",)]


def test_a_row_that_a_function_now_refuses_can_be_deleted(open_folder):
    node = open_folder("0.2.0-rare")
    node.run(node.program, "check")
    assert node.rows("DELETE FROM plan WHERE months IS NULL RETURNING 1") == [(1,)]
