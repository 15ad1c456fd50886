"""A dump's manifest gives each column's type, and the manual's views read money exactly."""

import json
import re
import shutil
import subprocess

import publishers
import pytest
from driver.processes import ROOT
from manual_checks import check_examples

start_postgres = publishers.start_postgres

PAGE = ROOT / "docs/data-lake.md"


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


@pytest.mark.skipif(not shutil.which("duckdb"), reason="DuckDB is not installed")
def test_duckdb_prints_what_the_manual_shows(standalone, tmp_path):
    check_examples(PAGE, ROOT, standalone, tmp_path)
    command, shown = re.search(r"\$ (duckdb .*)\n +(.*\n)", PAGE.read_text()).groups()
    assert subprocess.run(command, shell=True, cwd=tmp_path, text=True, check=True,
                          stdout=subprocess.PIPE).stdout == shown
