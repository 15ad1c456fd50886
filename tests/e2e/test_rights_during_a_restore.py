"""An unfinished restore is closed to those who need no grant, too."""

import pytest
import test_unfinished_restores
from psycopg import errors
from test_dump_fidelity import assert_same
from test_dump_misfits import refusal, restore
from test_unfinished_restores import FILLER, interrupt_restore

half_restore = test_unfinished_restores.half_restore
ETL = "CREATE ROLE etl IN ROLE pg_write_all_data;"


@pytest.mark.parametrize("in_target", ["", ETL], ids=["the dump's role", "the target's role"])
def test_no_role_writes_before_the_rules_stand(standalone, start_cluster, baton, tmp_path,
                                               in_target):
    standalone.psql(FILLER + ETL + "CREATE TABLE t (n int CHECK (n > 0))")
    standalone.run(standalone.program, "dump", "-f", tmp_path / "dump")
    target = start_cluster(replicas=0)
    target.psql(in_target + "CREATE TABLE earlier (n int)")
    interrupt_restore(target, tmp_path / "dump")
    with target.connect() as session:
        session.execute("CREATE TABLE later (n int); SET ROLE etl")
        session.execute("INSERT INTO earlier VALUES (1); INSERT INTO later VALUES (1)")
        writes = ["INSERT INTO t VALUES (1)", "UPDATE t SET n = 2", "DELETE FROM t"]
        for sql in [*writes, "COPY t FROM STDIN", "DELETE FROM baton_restore.done"]:
            with pytest.raises(errors.InsufficientPrivilege):
                session.execute(sql)
        restore(baton, target, tmp_path / "dump")
        for sql in writes:
            session.execute(sql)


def test_an_owner_is_bound_as_in_the_source(standalone, half_restore, baton, tmp_path):
    target = half_restore("""CREATE ROLE app; CREATE TABLE bill AS SELECT 'bob' AS tenant;
        ALTER TABLE bill OWNER TO app; REVOKE TRUNCATE ON bill FROM app;
        CREATE TABLE guarded (n int CHECK (n > 0)); ALTER TABLE guarded OWNER TO app;
        ALTER TABLE bill ENABLE ROW LEVEL SECURITY; ALTER TABLE bill FORCE ROW LEVEL SECURITY;
        CREATE POLICY own ON bill USING (tenant = current_user)""")
    assert target.rows("TABLE bill") == [("bob",)]
    assert "bob" not in target.psql("SET ROLE app; TABLE bill")
    for sql in ["TRUNCATE bill", "INSERT INTO guarded VALUES (0)"]:
        assert refusal(target, f"SET ROLE app; {sql}") is errors.InsufficientPrivilege
    restore(baton, target, tmp_path / "dump")
    assert_same(standalone, target)


def test_the_database_and_public_are_closed_as_in_the_source(half_restore):
    target = half_restore("""CREATE ROLE app; CREATE ROLE guest;
        REVOKE ALL ON DATABASE baton FROM PUBLIC; GRANT CONNECT ON DATABASE baton TO app;
        REVOKE ALL ON SCHEMA public FROM PUBLIC; GRANT USAGE ON SCHEMA public TO app""")
    assert target.rows("""SELECT has_database_privilege(r, 'baton', 'CONNECT'),
        has_schema_privilege(r, 'public', 'USAGE') FROM unnest(ARRAY['app', 'guest']) r""") == [
        (True, True), (False, False)]
