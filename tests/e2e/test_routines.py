"""Functions and triggers beside other sessions, on replicas, and across a failover."""

import threading
import time

import psutil
import psycopg
import pytest
from harness import paused, wait_until

LEDGER = """
    CREATE TABLE account (id int PRIMARY KEY, cents int); CREATE TABLE audit (id int, change int);
    INSERT INTO account SELECT i, 100 FROM generate_series(1, 4) i;
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO audit VALUES (NEW.id, NEW.cents - OLD.cents); RETURN NULL; END $$;
    CREATE TRIGGER noted AFTER UPDATE ON account FOR EACH ROW EXECUTE FUNCTION note();
    CREATE FUNCTION pay(payer int, payee int) RETURNS void LANGUAGE plpgsql AS $$
        DECLARE had int;
        BEGIN
            PERFORM FROM account WHERE id IN (payer, payee) ORDER BY id FOR UPDATE;
            SELECT cents INTO had FROM account WHERE id = payer;
            UPDATE account SET cents = had - 1 WHERE id = payer;
            UPDATE account SET cents = cents + 1 WHERE id = payee;
        END $$;
    CREATE FUNCTION total() RETURNS int LANGUAGE plpgsql STABLE AS $$
        DECLARE total int := 0;
        BEGIN
            FOR i IN 1..4 LOOP total := total + (SELECT cents FROM account WHERE id = i); END LOOP;
            RETURN total;
        END $$"""
UNEXPLAINED = """SELECT id FROM account a
    WHERE cents <> 100 + (SELECT coalesce(sum(change), 0) FROM audit WHERE id = a.id)"""


def test_payments_by_function_add_up_on_every_node_and_after_a_switchover(cluster):
    cluster.psql(LEDGER)
    cluster.wait_for_replicas()

    def pay(payer):
        with cluster.connect(0) as session:
            for i in range(60):
                session.execute("SELECT pay(%s, %s)", (payer, (payer + i % 3) % 4 + 1))

    payers = [threading.Thread(target=pay, args=(payer,)) for payer in (1, 1, 2, 3)]
    with cluster.connect(0) as primary, cluster.connect(1) as replica:
        for payer in payers:
            payer.start()
        while any(payer.is_alive() for payer in payers):
            for session in (primary, replica):
                assert session.execute("SELECT total()").fetchone() == (400,)
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            replica.execute("SELECT pay(1, 2)")
    cluster.switch_over(1)
    cluster.rows("SELECT pay(1, 2)", 1)
    assert cluster.rows("SELECT count(*) FROM audit", 1) == [(482,)]
    assert cluster.rows(UNEXPLAINED, 1) == []


@pytest.mark.parametrize("reader", [
    "SELECT total()",
    "DO $$ BEGIN RAISE EXCEPTION '%', (SELECT cents FROM account WHERE id = 1); END $$",
    "DO $$ BEGIN RAISE NOTICE '%', (SELECT cents FROM account WHERE id = 1); COMMIT; END $$"])
def test_a_function_shows_nothing_of_a_commit_that_is_not_saved(cluster, reader):
    cluster.psql(LEDGER + "; INSERT INTO account VALUES (5, 0)")
    heard = []
    with cluster.connect(0) as writer, cluster.connect(0) as session:
        session.add_notice_handler(lambda notice: heard.append(notice.message_primary))

        def read():
            try:
                heard.append(session.execute(reader).fetchone()[0])
            except psycopg.Error as error:
                heard.append(error.diag.message_primary)

        threads = [threading.Thread(target=writer.execute, args=["SELECT pay(1, 5)"]),
                   threading.Thread(target=read)]
        with paused(cluster.pid_of("node1")), paused(cluster.pid_of("node2")):
            for thread in threads:
                thread.start()
                time.sleep(0.15)
            early = list(heard)
        for thread in threads:
            thread.join()
    assert not {"99", 399} & set(early) and heard


@pytest.mark.parametrize("body", [
    "LOOP END LOOP", "LOOP BEGIN PERFORM 1 / 0; EXCEPTION WHEN others THEN END; END LOOP",
    "LOOP BEGIN LOOP END LOOP; EXCEPTION WHEN others THEN END; END LOOP", "LOOP COMMIT; END LOOP"])
def test_an_endless_loop_holds_up_nobody_and_obeys_a_cancel(standalone, body):
    errors = []
    with standalone.connect() as looping:
        def loop():
            with pytest.raises(psycopg.Error) as caught:
                looping.execute(f"DO $$ BEGIN {body}; END $$")
            errors.append(caught.value.sqlstate)

        thread = threading.Thread(target=loop, daemon=True)
        thread.start()
        wait_until(lambda: standalone.rows("SELECT FROM pg_stat_activity WHERE state = 'active' "
                                           "AND query LIKE 'DO%'"), "it loops")
        assert [standalone.rows("SELECT 1") for _ in range(16)] == [[(1,)]] * 16
        looping.cancel()
        thread.join(30)
        assert errors == ["57014"]
        looping.execute("SET statement_timeout = 50")
        loop()
        assert errors == ["57014"] * 2


def test_a_restore_runs_a_tables_functions_as_its_owner(standalone, start_cluster, build, tmp_path):
    standalone.psql("""
        CREATE ROLE clerk; CREATE SCHEMA s AUTHORIZATION clerk; SET ROLE clerk;
        CREATE FUNCTION s.own(a int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
            BEGIN ASSERT current_user = 'clerk', 'ran as ' || current_user; RETURN a; END $$;
        CREATE FUNCTION s.defined(a int) RETURNS int LANGUAGE sql IMMUTABLE SECURITY DEFINER
            AS 'SELECT s.own(a)';
        CREATE TABLE s.t (a int CHECK (s.own(a) = s.defined(a)));
        CREATE INDEX ON s.t (s.own(a)); INSERT INTO s.t VALUES (1)""")
    copy = start_cluster(replicas=0)
    standalone.run(build / "baton", "dump", "-f", tmp_path / "dump")
    copy.run(build / "baton", "restore", "-f", tmp_path / "dump")
    assert copy.rows("TABLE s.t") == [(1,)]


def test_a_session_with_no_search_path_shares_no_declarations(standalone):
    standalone.psql("""
        CREATE TABLE t (n int);
        CREATE FUNCTION f() RETURNS text LANGUAGE plpgsql
          AS 'DECLARE r t%ROWTYPE; BEGIN RETURN r.n; END'""")
    standalone.psql("ALTER ROLE CURRENT_USER SET search_path = ''")
    for _ in range(64):  # So that every worker has it.
        standalone.rows("SELECT public.f() FROM set_config('search_path', 'public, s' || "
                        "pg_backend_pid(), false)")
    with pytest.raises(psycopg.errors.UndefinedTable):
        standalone.rows("SELECT public.f()")


def test_calls_do_not_keep_dropped_definitions_in_memory(start_cluster):
    node = start_cluster(replicas=0, memory="64MB")
    with node.connect() as session:
        for turn in range(150):
            session.execute("CREATE FUNCTION one() RETURNS int LANGUAGE plpgsql "
                            "AS 'BEGIN RETURN 1; END'")
            session.execute(f"COMMENT ON FUNCTION one IS '{'x' * 500_000}'", prepare=False)
            session.execute(f"SELECT one() AS c{turn}, %s", [turn])
            session.execute("DROP FUNCTION one")
    used = psutil.Process(node.status()[0]["pid"]).memory_info()
    assert used.rss - used.shared < 64 << 20
