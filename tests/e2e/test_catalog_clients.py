"""Stock tools that read pg_catalog: psql's describe commands, pg_dump and SQLAlchemy."""

import re
from pathlib import Path

import pytest
import sqlalchemy
from payers import Payers

SCHEMA = (Path(__file__).parent / "dump_schema.sql").read_text() + """
    CREATE VIEW drawn (number) AS SELECT nextval('unused');
    CREATE UNIQUE INDEX ON keyless (f, at) INCLUDE (yes) NULLS NOT DISTINCT WHERE yes;
    COMMENT ON COLUMN parent.code IS 'It''s short';"""


@pytest.fixture
def described(standalone):
    standalone.psql(SCHEMA)
    return standalone


def plain_dump(cluster):
    return re.sub(r"(?m)^\\(un)?restrict .*", "", cluster.run("pg_dump"))


def test_psql_describes_a_table(described):
    assert described.run("psql", "-XA", "-c", r"\d child") == """\
Table "public.child"
Column|Type|Collation|Nullable|Default
parent|bigint||not null|
line|integer||not null|nextval('child_line_seq'::regclass)
note|text|||
Indexes:
    "child_pkey" PRIMARY KEY, btree (parent, line)
    "child_note" btree (note DESC, line)
    "child_upper" UNIQUE, btree (upper(note)) WHERE line > 10
Foreign-key constraints:
    "child_parent_fkey" FOREIGN KEY (parent) REFERENCES parent(id) ON DELETE CASCADE
"""


def test_psql_lists_and_describes_the_other_kinds_of_object(described):
    shown = {
        r"\dt+": "public|keyless|table", r"\di": "one_code|index", r"\ds": "unused|sequence",
        r"\dv": "newer|view", r"\dn+": "standard public schema", r"\l": "|UTF8|",
        r"\du": "Superuser", r"\dp": "public|parent|table", r"\d+ parent": "It's short",
        r"\d parent_id_seq": "bigint|10|1|9223372036854775807|3|no|1",
        r"\d one_code": "code|character varying(8)|yes|code", r"\sv drawn": "nextval('unused'",
        r"\df": "(0 rows)", r"\dT": "(0 rows)", r"\dx": "plpgsql", r"\dd": "(0 rows)",
    }
    for command, expected in shown.items():
        assert expected in described.run("psql", "-XA", "-c", command), command


def test_what_pg_restore_makes_of_a_dump_dumps_the_same(described, start_cluster, tmp_path):
    described.run("pg_dump", "-Fd", "-j4", "-f", tmp_path / "dump")
    target = start_cluster(replicas=0)
    target.psql("CREATE SEQUENCE shifts_the_oids; DROP SEQUENCE shifts_the_oids")
    target.run("pg_restore", "--exit-on-error", "-j4", "-d", target.env()["PGDATABASE"],
               tmp_path / "dump")
    for cluster in (described, target):
        assert cluster.rows("SELECT number FROM drawn") == [(42,)]
        cluster.psql("DROP VIEW drawn")  # Restoring spells out the * that names its columns.
    assert "CREATE TABLE public.parent" in plain_dump(target)
    assert plain_dump(target) == plain_dump(described)


@pytest.mark.parametrize("role", ["primary", "sync"])
def test_pg_dump_takes_one_snapshot_under_load(cluster, start_cluster, tmp_path, role):
    cluster.load_night(2000)
    with Payers(cluster, 2000) as payers:
        payers.wait_for(100)
        cluster.run("pg_dump", "-Fd", "-j64", "-f", tmp_path / "dump",
                    node=cluster.with_role(role)[0])
    target = start_cluster(replicas=0)
    target.run("pg_restore", "--exit-on-error", "-j4", "-d", target.env()["PGDATABASE"],
               tmp_path / "dump")
    target.check_night()
    assert target.rows("SELECT nextval('transfers_id_seq') > max(id) FROM transfers") == [(True,)]


def test_sqlalchemy_reflects_tables(described):
    env = described.environment()
    engine = sqlalchemy.create_engine(sqlalchemy.engine.URL.create(
        "postgresql+psycopg2", env["PGUSER"], env["PGPASSWORD"], env["PGHOST"], int(env["PGPORT"]),
        env["PGDATABASE"]))
    inspector = sqlalchemy.inspect(engine)
    assert sorted(inspector.get_view_names()) == ["drawn", "newer", "older"]
    columns = inspector.get_columns("parent")
    assert [(column["name"], str(column["type"]), column["nullable"]) for column in columns] == [
        ("id", "BIGINT", False), ("code", "VARCHAR(8)", False), ("amount", "NUMERIC(12, 2)", True)]
    assert columns[0]["identity"]["increment"] == 3
    assert columns[1]["comment"] == "It's short"
    assert inspector.get_pk_constraint("child")["constrained_columns"] == ["parent", "line"]
    [key] = inspector.get_foreign_keys("child")
    assert (key["referred_table"], key["options"]) == ("parent", {"ondelete": "CASCADE"})
    assert inspector.get_unique_constraints("parent")[0]["column_names"] == ["code"]
    assert inspector.get_check_constraints("parent")[0]["sqltext"] == "amount > (0)::numeric"
    with pytest.warns(sqlalchemy.exc.SAWarning, match="expression-based"):
        [index] = inspector.get_indexes("child")
    assert index["column_names"] == ["note", "line"]
    assert index["column_sorting"] == {"note": ("desc",)}
    engine.dispose()
