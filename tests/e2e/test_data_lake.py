"""A dump's manifest gives each column's type, and the manual's views read money exactly."""

import json
import re
import shutil
import subprocess
import sys

import publishers
import pytest
from driver.processes import ROOT
from manual_checks import check_examples

start_postgres = publishers.start_postgres

PAGE = ROOT / "docs/data-lake.md"
DUCKDB = shutil.which("duckdb", path=ROOT / "build-tools/duckdb/bin") or "duckdb"


@pytest.mark.parametrize("server", ["baton", "postgresql"])
def test_types_are_listed_as_the_files_have_them(standalone, start_postgres, tmp_path, server):
    source = standalone if server == "baton" else start_postgres()
    source.psql("""CREATE DOMAIN price AS numeric(12,4); CREATE DOMAIN "net price" AS price;
        CREATE TYPE state AS ENUM ('new');
        CREATE TABLE t (gone int, twice int GENERATED ALWAYS AS (id * 2) STORED, id int,
                        "a,""B" "net price", all_prices price[], s state, code varchar(3));
        ALTER TABLE t DROP gone; CREATE TABLE other (n int); CREATE VIEW v AS TABLE t""")
    standalone.run(standalone.program, "dump", "-d", publishers.conninfo_of(source),
                   "--format=csv", "-T", "other", "-f", tmp_path / "dump")
    table, = json.loads((tmp_path / "dump/manifest.json").read_text())["contents"]["tables"]
    assert table["object"] == {"schema": "public", "name": "t"}
    assert [(each["name"], each["type"], each["base_type"]) for each in table["columns"]] == [
        ("id", "integer", "integer"), ('a,"B', 'public."net price"', "numeric(12,4)"),
        ("all_prices", "public.price[]", "numeric(12,4)[]"), ("s", "public.state", "public.state"),
        ("code", "character varying(3)", "character varying(3)"), ("twice", "integer", "integer")]
    assert (tmp_path / "dump/000001.csv").read_text() == 'id,"a,""B",all_prices,s,code,twice\n'


def test_duckdb_prints_what_the_manual_shows(standalone, tmp_path):
    check_examples(PAGE, ROOT, standalone, tmp_path)
    command, shown = re.search(r"\$ (duckdb .*)\n +(.*\n)", PAGE.read_text()).groups()
    assert subprocess.run(command.replace("duckdb", DUCKDB, 1), shell=True, cwd=tmp_path,
                          text=True, check=True, stdout=subprocess.PIPE).stdout == shown


AWKWARD = {
    "quotes": ("""SELECT '{"a": "b"}'::jsonb AS "say ""x""\", '' AS empty, NULL::text AS none""",
               "*", [['{"a": "b"}', "", None]]),
    "a column that the folder names": ("SELECT date '2027-01-05' AS day", "day::text",
                                       [["2027-01-05"]]),
    "times before the year 1": (
        "SELECT timestamptz '0001-01-01 00:00+01' AS a, date '0044-03-15 BC' AS b,"
        "timestamp(3) '0002-01-01 10:00:00.5 BC' AS c", "epoch(a)::bigint, year(b), c::text",
        [[-62135600400, -43, "0002-01-01 (BC) 10:00:00.5"]]),
    "numbers that do not fit": (
        'SELECT 0.00123::numeric(3,5) AS id, 1 AS "ID", \'NaN\'::numeric(18,2) AS unread',
        "#1, #2", [["0.00123", 1]]),
    "a return in a name": ('SELECT 1 AS U&"a\\000D"', "#1", [[1]]),
    "a large row": ("SELECT repeat('x', 3000000) AS pdf", "length(pdf)", [[3000000]]),
    "values that look like rows": (
        "SELECT n, repeat(E'1,a\\n', 50000) AS file FROM generate_series(1, 200) n",
        "count(*), sum(length(file))::int", [[200, 40000000]]),
}


@pytest.mark.parametrize("rows, columns, expected", AWKWARD.values(), ids=AWKWARD)
def test_the_views_read_awkward_values(standalone, tmp_path, rows, columns, expected):
    folder = "day=2027-01-31"
    standalone.psql(f"CREATE TABLE t AS {rows}")
    standalone.run(standalone.program, "dump", "--format=csv", "-f", tmp_path / folder)
    recipe = re.search(r"<<'END'\n(.*?)^END$", PAGE.read_text(), re.S | re.M)[1]
    views = subprocess.check_output([sys.executable, "-", folder], input=recipe, text=True,
                                    cwd=tmp_path)
    answer = subprocess.check_output(
        [DUCKDB, "-json", "-c", f"{views} SELECT {columns} FROM public.t"], cwd=tmp_path)
    assert [list(row.values()) for row in json.loads(answer)] == expected
