"""Generated schemas in which every kind of object depends on every other, with several owners.
Set BATON_SEEDS for more of them."""

import contextlib
import itertools
import random
import socket

import psycopg
import pytest
from relay import Relay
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
    "CREATE TABLE {new} (n int)" + FILL + "; ALTER TABLE {new} ENABLE ROW LEVEL SECURITY;"
    "ALTER TABLE {new} FORCE ROW LEVEL SECURITY; CREATE POLICY p ON {new} USING (true);"
    "CREATE POLICY q ON {new} AS RESTRICTIVE USING (n = 1 AND EXISTS (TABLE {old}))",
    "CREATE TABLE {new} (n int)" + FILL + "; CREATE TRIGGER t BEFORE INSERT ON {new} FOR EACH ROW "
    "WHEN ({f}(NEW.n) > 0) EXECUTE FUNCTION refuse()",
    "CREATE TABLE {new} (n int)" + FILL + "; REVOKE DELETE ON {new} FROM CURRENT_USER;"
    "CREATE RULE r AS ON INSERT TO {new} DO INSTEAD NOTHING",
    "CREATE SEQUENCE {new}_s; CREATE DOMAIN {new}_d AS int DEFAULT nextval('{new}_s') + {f}(1);"
    "CREATE TYPE {new}_e AS ENUM ('a'); CREATE TABLE {new} (n int, d {new}_d, e {new}_e[] "
    "DEFAULT '{{a}}')" + FILL,
    "CREATE FUNCTION {new}_f(int, int) RETURNS int LANGUAGE sql AS 'SELECT $1 + {f}($2)';"
    "CREATE AGGREGATE {new}_a(int) (sfunc = {new}_f, stype = int, initcond = 0);"
    "CREATE VIEW {new} AS SELECT {new}_a(1) AS n FROM (TABLE {old} LIMIT 1) one",
    "CREATE FUNCTION {new}_f(anyelement) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {f}(1)';"
    "CREATE VIEW {new} AS SELECT {new}_f(1) AS n;"
    "CREATE FUNCTION {new}_f(int) RETURNS int LANGUAGE sql AS 'SELECT 0'",
    "CREATE VIEW {new} AS SELECT 1 AS n;"
    "CREATE FUNCTION {new}_f() RETURNS SETOF {new} LANGUAGE sql AS 'SELECT {f}(2)';"
    "CREATE OR REPLACE VIEW {new} AS SELECT n FROM {new}_f()",
    "CREATE TABLE {new} (n int) PARTITION BY LIST (n); CREATE TABLE {new}_h PARTITION OF {new} "
    "DEFAULT PARTITION BY LIST (({f}(n) > 0)); CREATE TABLE {new}_p PARTITION OF {new}_h "
    "FOR VALUES IN (true); CREATE INDEX ON {new} (n) WHERE {f}(n) % 2 = 0" + FILL,
]
# Literals that name the earlier function {f} and relation {old}, a role and a schema.
NAMES = {"regclass": "{old}", "regproc": "{f}", "regprocedure": "{signature}", "regtype": "int4",
         "regrole": "{owner}", "regnamespace": "{owner}", "regclass[]": "{{{old},pg_class}}",
         "regproc[]": "{{{f},NULL}}", "regprocedure[]": '{{"{signature}"}}',
         "regtype[]": "{{{old},{old}[]}}", "regrole[]": "{{{owner}}}",
         "regnamespace[]": "{{{owner}}}", "handler": "{f}", "names": "({old},{f},{old},{owner})",
         "names[]": '{{"({old},{f},,)"}}'}
# Each makes the relation {new}, which gives such a {literal} of that {type} as its column x.
NAMERS = [
    "CREATE VIEW {new} AS SELECT {literal}::{type} AS x",
    "CREATE MATERIALIZED VIEW {new} AS SELECT {literal}::{type} AS x",
    "CREATE TABLE {new} (n int, x {type} DEFAULT {literal} CHECK (x = {literal}::{type}))" + FILL,
    "CREATE DOMAIN {new}_d AS {type} DEFAULT {literal} CHECK (VALUE = {literal}::{type});"
    "CREATE TABLE {new} (n int, x {new}_d)" + FILL,
    "CREATE FUNCTION {new}_f(x {type} = {literal}) RETURNS text LANGUAGE sql AS 'SELECT x::text';"
    "CREATE VIEW {new} AS SELECT {new}_f() AS x",
    "CREATE TABLE {new} AS SELECT {literal}::{type} AS x;"
    "CREATE POLICY p ON {new} USING (x = {literal}::{type}); CREATE TRIGGER t BEFORE INSERT "
    "ON {new} FOR EACH ROW WHEN (NEW.x = {literal}::{type}) EXECUTE FUNCTION refuse()",
]
IMMUTABLE_NAMER = (
    "CREATE TABLE {new} (n int, x {type} GENERATED ALWAYS AS ({literal}) STORED);"
    "CREATE INDEX ON {new} (n) WHERE x = {literal}::{type}" + FILL)
RIGHTS = """
    SELECT rolname, c.oid::regclass::text, what FROM pg_roles r, pg_class c,
      unnest('{SELECT,INSERT,UPDATE,DELETE,TRUNCATE,TRIGGER,REFERENCES}'::text[]) what
    WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'v', 'm', 'S') AND r.oid >= 16384
      AND relname <> 'done' AND has_table_privilege(r.oid, c.oid, what)
      AND (NOT relrowsecurity OR relowner = r.oid AND NOT relforcerowsecurity)
    UNION SELECT rolname, proname, proowner::regrole::text FROM pg_roles r, pg_proc p
    WHERE p.oid >= 16384 AND r.oid >= 16384 AND has_function_privilege(r.oid, p.oid, 'EXECUTE')
    UNION SELECT rolname, nspname, what FROM pg_roles r, pg_namespace n,
      unnest(ARRAY['USAGE', 'CREATE']) what
    WHERE r.oid >= 16384 AND nspname <> 'baton_restore' AND has_schema_privilege(r.oid, n.oid, what)
    UNION SELECT rolname, '', what FROM pg_roles r, unnest(ARRAY['CONNECT', 'CREATE', 'TEMP']) what
    WHERE r.oid >= 16384 AND has_database_privilege(r.oid, current_database(), what)
    UNION SELECT member::regrole::text, roleid::regrole::text, '' FROM pg_auth_members"""


def grow(session, seed, steps):
    """Gives the names of the relations and of the functions."""
    pick = random.Random(seed).choice
    session.execute("""CREATE ROLE staff; CREATE ROLE guest; GRANT ALL ON SCHEMA public TO staff;
        CREATE ROLE auditor IN ROLE pg_read_all_data; CREATE ROLE etl IN ROLE pg_write_all_data;
        CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TABLE root AS SELECT 1 AS n; GRANT SELECT ON root TO staff""")
    session.execute(f"REVOKE ALL ON {pick(['SCHEMA public', 'DATABASE baton'])} FROM PUBLIC")
    for owner in OWNERS:
        session.execute(f"CREATE ROLE {owner} IN ROLE staff; CREATE SCHEMA AUTHORIZATION {owner};"
                        f"GRANT USAGE ON SCHEMA {owner} TO staff")
    functions, relations = ["abs"], ["root"]
    for number in range(steps):
        owner = pick(OWNERS)
        new, name = (f"{pick(['', owner + '.'])}{kind}{pick(range(10))}_{number}" for kind in "rf")
        session.execute(f"SET ROLE {owner}; SET search_path = public")
        session.execute(pick(KINDS).format(new=new, f=pick(functions), old=pick(relations)))
        session.execute(f"GRANT SELECT{pick(['', ', INSERT (n)', ', INSERT, DELETE'])} ON {new} "
                        f"TO {pick(['staff', 'PUBLIC'])}")
        relations.append(new)
        session.execute(FUNCTION.format(
            name=name, parameters=pick(["a int", f"a int, r {pick(relations)} = NULL"]),
            security=pick(["", "SECURITY DEFINER"]), value=f"a + (SELECT sum(n) FROM {new})"))
        functions.append(name)
    return relations, functions


def lean_on(session, functions):
    """Makes the oldest tables, which no function reads, depend on all that is newer."""
    session.execute("RESET ROLE; ALTER TABLE oldest OWNER TO ann;"
                    "ALTER TABLE oldest_p OWNER TO ann; SET ROLE ann")
    for name in functions[-8:]:
        session.execute(f"CREATE INDEX ON oldest ({name}(n));"
                        f"ALTER TABLE oldest ADD CHECK ({name}(n) > 0)")


def assert_restored(source, target, functions):
    assert_same(source, target)
    probe = "SET ROLE staff; SELECT " + ", ".join(f"{name}(1)" for name in functions)
    assert target.psql(probe) == source.psql(probe)
    target.run(target.program, "check")


def abilities(session, relations):
    """The rows that each role can really read, and the writes that it can make."""
    found = set()
    for role, relation, sql in itertools.product(
            [*OWNERS, "guest", "auditor", "etl"], relations,
            ["SELECT n FROM {}", "INSERT INTO {} (n) VALUES (3)", "DELETE FROM {}"]):
        with contextlib.suppress(psycopg.DatabaseError):
            session.execute(f"BEGIN; SET LOCAL ROLE {role}")
            done = session.execute(sql.format(relation))
            if done.rowcount > 0:
                found.update((role, sql.format(relation), row)
                             for row in (done if done.description else [()]))
        session.execute("ROLLBACK")
    return found


class Stepper(Relay):
    """Calls `action` before each of a client's transactions."""

    def pass_on(self, source, sink, until_action):
        with contextlib.suppress(OSError):
            while chunk := source.recv(65536):
                if until_action is not None and b"BEGIN ISOLATION" in chunk:
                    self.action()
                sink.sendall(chunk)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("seed", SEEDS)
def test_what_is_dumped_restores(standalone, start_cluster, baton, tmp_path, seed):
    """With one job, the moments between a restore's transactions are all that others can see."""
    def look():
        try:
            rights = set(watcher.execute(RIGHTS))
            moments.append(rights | (abilities(watcher, tables) if len(moments) % 15 == 14
                                     else set()))
        except Exception as error:
            moments.append({repr(error)})

    standalone.psql("CREATE TABLE oldest (n int) PARTITION BY LIST (n);"
                    "CREATE TABLE oldest_p PARTITION OF oldest DEFAULT" + FILL.format(new="oldest"))
    with standalone.connect() as session:
        relations, functions = grow(session, seed, 30)
        lean_on(session, functions)
    with standalone.connect() as session:
        tables = [name for name in relations if session.execute(
            "SELECT relkind <> 'v' FROM pg_class WHERE oid = %s::regclass", [name]).fetchone()[0]]
        allowed = set(session.execute(RIGHTS)) | abilities(session, tables)
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    target, moments = start_cluster(replicas=0), []
    with target.connect() as watcher, Stepper(target.address(), 0, look, True) as relay:
        done = baton("restore", "-f", tmp_path / "dump", "-j1", "-d", f"port={relay.port}",
                     env=target.environment())
    assert done.returncode == 0 and "warning" not in done.stderr, done.stderr
    assert len(moments) >= 15 and set().union(*moments) - allowed == set()
    assert_restored(standalone, target, functions)


@pytest.mark.parametrize("seed", SEEDS)
def test_it_restores_in_parallel_over_a_killed_restore(
        standalone, start_cluster, baton, tmp_path, seed):
    standalone.psql(FILLER)
    with standalone.connect() as session:
        _, functions = grow(session, seed, 30)
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    interrupt_restore(target := start_cluster(replicas=0), tmp_path / "dump")
    assert set(target.rows(RIGHTS)) <= set(standalone.rows(RIGHTS))
    said = restore(baton, target, tmp_path / "dump")
    assert "warning" not in said, said
    assert_restored(standalone, target, functions)


@pytest.mark.parametrize("seed", SEEDS)
def test_literals_name_the_same_objects(standalone, start_cluster, baton, tmp_path, seed):
    pick = random.Random(seed).choice
    with standalone.connect() as session:
        relations, (_, *functions) = grow(session, seed, 6)
        session.execute("""RESET ROLE; CREATE DOMAIN handler AS regproc;
            CREATE TYPE names AS (r regclass, p handler, t regtype, o regrole)""")
        for number, (kind, text) in enumerate(2 * [*NAMES.items()]):
            (signature,), = session.execute("SELECT %s::regproc::oid::regprocedure::text",
                                            [function := pick(functions)])
            literal = text.format(old=pick(relations), f=function, signature=signature,
                                  owner=pick(OWNERS))
            session.execute(pick(NAMERS + [IMMUTABLE_NAMER] * kind.startswith("reg")).format(
                new=f"n{number}", type=kind, literal=f"'{literal}'"))
        session.execute(f"ALTER FUNCTION {functions[-1]} RENAME TO renamed;"
                        "ALTER ROLE ann RENAME TO anna")
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    said = restore(baton, target := start_cluster(replicas=0), tmp_path / "dump")
    assert "warning" not in said, said
    assert_same(standalone, target)
    probe = "".join(f"SELECT x FROM n{number};" for number in range(2 * len(NAMES)))
    assert target.psql(probe) == standalone.psql(probe)
    target.run(target.program, "check")
