"""`baton dump --format csv` gives files that any CSV reader takes, and that still restore."""

import csv
import json
import random
from pathlib import Path
from typing import Any

import pytest

PIECES = ['"', ",", "\n", "\r", "\t", "\\", "\\N", "\\.", "N", " ", "\b", "\v", "\f", "é", "\ufeff"]
QUERY = "SELECT * FROM t ORDER BY 1"


@pytest.mark.parametrize("options", [[], ["--compress"]])
def test_values_survive(standalone: Any, tmp_path: Path, options: list[str]) -> None:
    chance = random.Random(1)
    texts = [None, "", '"\n' * 200_000,
             *("".join(chance.choices(PIECES, k=chance.randrange(5))) for _ in range(500))]
    standalone.psql('CREATE TABLE t (id int PRIMARY KEY, "a,""b" text, c text); '
                    "CREATE TABLE nothing (); INSERT INTO nothing DEFAULT VALUES; "
                    "CREATE TABLE one AS VALUES (NULL), (''); CREATE TABLE vacant (a int)")
    with standalone.connect() as session:
        session.cursor().executemany("INSERT INTO t VALUES (%s, %s, %s)",
                                     list(zip(range(len(texts)), texts, reversed(texts))))
    rows = standalone.rows(QUERY)
    folder = tmp_path / "dump"
    standalone.run(standalone.program, "dump", "--format", "csv", *options, "-f", folder)

    if not options:
        csv.field_size_limit(1 << 20)
        parts = json.loads((folder / "manifest.json").read_text())["contents"]["parts"]
        name, = (part["file"] for part in parts if part["table"] == '"public"."t"')
        with open(folder / name, encoding="utf-8", newline="") as file:
            assert list(csv.reader(file)) == [
                ["id", 'a,"b', "c"], *([str(n), a or "", c or ""] for n, a, c in rows)]

    standalone.psql("DROP TABLE t, nothing, one, vacant")
    standalone.run(standalone.program, "restore", "-f", folder)
    assert standalone.rows(QUERY) == rows
    assert standalone.rows("SELECT * FROM one, nothing ORDER BY 1") == [("",), (None,)]
