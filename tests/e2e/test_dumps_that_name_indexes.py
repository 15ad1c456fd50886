"""A definition or a value may name an index, which a restore would rather build last."""

import pytest
from test_dump_fidelity import assert_same
from test_dump_misfits import copy_of

GENERATED = "ALTER TABLE {} ADD {} bool GENERATED ALWAYS AS (r = {}) STORED;"
NAMERS = {
    "a generated column": GENERATED.format("t", "g", "'plain'::regclass"),
    "its own keys": "ALTER TABLE t ADD UNIQUE (r) DEFERRABLE;"
                    + GENERATED.format("t", "g", "ANY ('{t_pkey,t_r_key}'::regclass[])"),
    "awkward names": r"""CREATE SCHEMA "a.b"; CREATE TABLE "a.b".u (n int);
                         CREATE INDEX "I'm ""{x}"", \" ON "a.b".u (n);
                         CREATE INDEX "select" ON "a.b".u (n);"""
                     + GENERATED.format("t", "g", '''$$"a.b"."select"$$::regclass''')
                     + GENERATED.format("t", "h", r'''ANY ($${{"\"a.b\".\"I'm \"\"{x}\"\", \\\""}}$$
                                                           ::regclass[])'''),
    "columns and indexes in turn":
        GENERATED.format("t", "g", "'plain'::regclass")
        + """CREATE TABLE u (r regclass); ALTER TABLE t ADD later serial;
             CREATE INDEX second ON t (later) WHERE r = 'v'::regclass;
             CREATE INDEX third ON u (r) WHERE r = 'second'::regclass;"""
        + GENERATED.format("u", "g", "'third'::regclass") + "CREATE INDEX fourth ON u (g);"
        + GENERATED.format("t", "h", "'fourth'::regclass"),
    "a column that is called like the type": """
        CREATE TABLE u (regtype text); CREATE UNIQUE INDEX ON u (regtype);
        CREATE TABLE w (regclass text REFERENCES u (regtype))""",
    "all else": """
        CREATE TABLE u (r regclass); CREATE INDEX second ON u (r) WHERE r = 'v'::regclass;
        CREATE INDEX third ON t (id) WHERE r = 'second'::regclass;
        CREATE INDEX fourth ON u (r) WHERE r = 'third'::regclass;
        ALTER TABLE u ADD CHECK (r <> 'third'::regclass), ALTER r SET DEFAULT 'fourth';
        INSERT INTO u DEFAULT VALUES;
        CREATE OR REPLACE VIEW v AS SELECT id, 'fourth'::regclass AS r FROM t""",
}


@pytest.mark.parametrize("namer", NAMERS)
def test_what_names_an_index_comes_back(standalone, start_cluster, baton, tmp_path, namer):
    standalone.psql(f"""
        CREATE TABLE t (id int PRIMARY KEY, r regclass); CREATE INDEX plain ON t (r);
        CREATE VIEW v AS SELECT id FROM t; INSERT INTO t VALUES (1, 'plain'), (2, 't_pkey');
        {NAMERS[namer]}""")
    assert_same(standalone, copy_of(standalone, start_cluster, baton, tmp_path / "dump"))
