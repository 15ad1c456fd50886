"""Generated schemas in which every kind of object depends on every other, with several owners.
Set BATON_SEEDS for more of them."""

import random

import pytest
from test_dump_fidelity import SEEDS, assert_same
from test_dump_misfits import restore
from test_unfinished_restores import FILLER, interrupt_restore

OWNERS = ["ann", "bob", "eve"]
# A function that fails, or that runs with a superuser's rights, gives another number.
FUNCTION = """CREATE FUNCTION {name}({parameters}) RETURNS int IMMUTABLE {security}
    LANGUAGE plpgsql AS $$BEGIN ASSERT current_user <> session_user; RETURN ({value}) % 1000 + 1;
    EXCEPTION WHEN OTHERS OR assert_failure THEN RETURN -1; END$$;
    REVOKE ALL ON FUNCTION {name} FROM PUBLIC; GRANT ALL ON FUNCTION {name} TO staff"""
FILL = "; INSERT INTO {new} (n) VALUES (1), (2)"
# Each makes the relation {new}, with a column n, from the earlier function {f} and relation {old}.
KINDS = [
    "CREATE TABLE {new} (n int CHECK ({f}(n) > 0), d int DEFAULT {f}(1))" + FILL,
    "CREATE TABLE {new} (n int, g int GENERATED ALWAYS AS ({f}(n)) STORED)" + FILL,
    "CREATE TABLE {new} (n int); CREATE UNIQUE INDEX ON {new} ({f}(n))" + FILL,
    "CREATE DOMAIN {new}_d AS int DEFAULT {f}(2) CHECK ({f}(VALUE) > 0);"
    "CREATE TYPE {new}_c AS (d {new}_d); CREATE TABLE {new} (n {new}_d, c {new}_c)" + FILL,
    "CREATE TABLE {new} (n int) PARTITION BY RANGE ({f}(n));"
    "CREATE TABLE {new}_p PARTITION OF {new} FOR VALUES FROM (0) TO (MAXVALUE)" + FILL,
    "CREATE TABLE {new} (n int PRIMARY KEY) PARTITION BY LIST (n);"
    "CREATE TABLE {new}_p PARTITION OF {new} DEFAULT; CREATE INDEX ON {new} ({f}(n))" + FILL
    + "; CREATE TABLE {new}_k (n int REFERENCES {new}); INSERT INTO {new}_k VALUES (1)",
    "CREATE TABLE {new} (n int, r regclass DEFAULT '{old}')" + FILL,
    "CREATE TABLE {new} (n int)" + FILL + "; ALTER TABLE {new} ENABLE ROW LEVEL SECURITY;"
    "CREATE POLICY p ON {new} USING (n = 1 AND {f}(n) > 0)",
    "CREATE VIEW {new} AS SELECT {f}(1) AS n, '{old}'::regclass AS r",
    "CREATE MATERIALIZED VIEW {new} AS SELECT {f}(1) AS n",
]
RIGHTS = """
    SELECT rolname, c.oid::regclass::text, what FROM pg_roles r, pg_class c,
      unnest(ARRAY['SELECT', 'INSERT']) what
    WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm') AND r.oid >= 16384
      AND has_table_privilege(r.oid, c.oid, what) AND (NOT relrowsecurity OR relowner = r.oid)
    UNION SELECT rolname, proname, proowner::regrole::text FROM pg_roles r, pg_proc p
    WHERE p.oid >= 16384 AND r.oid >= 16384 AND has_function_privilege(r.oid, p.oid, 'EXECUTE')"""


def grow(session, seed, steps):
    """Gives a query that calls every function."""
    pick = random.Random(seed).choice
    session.execute("CREATE ROLE staff; CREATE ROLE guest; GRANT ALL ON SCHEMA public TO staff")
    for owner in OWNERS:
        session.execute(f"CREATE ROLE {owner} IN ROLE staff; CREATE SCHEMA AUTHORIZATION {owner};"
                        f"GRANT USAGE ON SCHEMA {owner} TO staff")
    functions, relations = ["abs"], ["filler"]
    for number in range(steps):
        owner = pick(OWNERS)
        new, name = (f"{pick(['', owner + '.'])}{kind}{number}" for kind in "rf")
        session.execute(f"SET ROLE {owner}; SET search_path = public")
        session.execute(pick(KINDS).format(new=new, f=pick(functions), old=pick(relations)))
        session.execute(f"GRANT SELECT ON {new} TO {pick(['staff', 'PUBLIC'])}")
        relations.append(new)
        session.execute(FUNCTION.format(
            name=name, parameters=pick(["a int", f"a int, r {pick(relations)} = NULL"]),
            security=pick(["", "SECURITY DEFINER"]), value=f"a + (SELECT sum(n) FROM {new})"))
        functions.append(name)
    return "SET ROLE staff; SELECT " + ", ".join(f"{name}(1)" for name in functions)


@pytest.mark.parametrize("seed", SEEDS)
def test_what_is_dumped_restores(standalone, start_cluster, baton, tmp_path, seed):
    standalone.psql(FILLER)
    with standalone.connect() as session:
        probe = grow(session, seed, 30)
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    interrupt_restore(target := start_cluster(replicas=0), tmp_path / "dump")
    assert set(target.rows(RIGHTS)) <= set(standalone.rows(RIGHTS))
    said = restore(baton, target, tmp_path / "dump")
    assert "warning" not in said, said
    assert_same(standalone, target)
    assert target.psql(probe) == standalone.psql(probe)
