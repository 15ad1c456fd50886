"""The manual's move from PostgreSQL and back, as it is written, while payments go on."""

import publishers
from driver.manual import ManualPage
from harness import wait_until
from publishers import conninfo_of
from test_change_stream import printed_rows
from test_subscriptions import writing

start_postgres = publishers.start_postgres

BANK = """
    CREATE TYPE kind AS ENUM ('card', 'wire');
    CREATE TABLE accounts (id int PRIMARY KEY, balance numeric(18,2) NOT NULL DEFAULT 0);
    CREATE TABLE payments (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, kind kind,
                           account int REFERENCES accounts, at timestamptz DEFAULT now());
    INSERT INTO accounts SELECT generate_series(1, 1000)"""


def pay(chance):
    account = chance.randint(1, 1000)
    return f"""UPDATE accounts SET balance = balance + 1 WHERE id = {account};
               INSERT INTO payments (kind, account) VALUES ('wire', {account})"""


def contents(server):
    with server.connect() as session:
        session.execute("SET TimeZone = UTC")
        return [sorted(printed_rows(session, table)) for table in ("accounts", "payments")]


def manual_for(old, new, build, folder):
    return ManualPage("subscriptions.md", build, folder, OLD=conninfo_of(old), NEW=conninfo_of(new))


def test_the_first_step_lists_tables_that_have_no_way_back(standalone, start_postgres, build,
                                                           tmp_path):
    old = start_postgres()
    old.psql("CREATE TYPE noted AS (note json); CREATE TYPE source AS (origin regclass)")
    columns = {"derived": "int GENERATED ALWAYS AS (1) STORED", "nested": "noted[]",
               "sourced": "source", "plain": "jsonb"}
    for table, column in columns.items():
        old.psql(f"CREATE TABLE {table} (v {column}); ALTER TABLE {table} REPLICA IDENTITY FULL")
    manual = manual_for(old, standalone, build, tmp_path)
    assert columns.keys() - manual.run(manual.steps[0]).split() == {"plain", "sourced"}


def test_sequences_ids_and_composites_go_there_and_back(standalone, start_postgres, build,
                                                        tmp_path):
    old = start_postgres()
    old.psql("""CREATE TYPE currency AS ENUM ('EUR', 'USD'); CREATE TYPE side AS ENUM ('buy');
        CREATE TYPE price AS (cents int, currencies currency[], side side);
        CREATE TABLE t (id serial PRIMARY KEY, prices price[])""")
    manual = manual_for(old, standalone, build, tmp_path)
    define, *move, go_back = manual.steps
    manual.run(define)
    old.psql("SELECT setval('t_id_seq', 1001, false)")
    for step in move:
        manual.run(step)
    (row,) = standalone.rows("""INSERT INTO t (prices)
        VALUES (ARRAY[(5, '{USD,NULL,EUR,USD}', 'buy')::price, NULL]) RETURNING id, prices::text""")
    assert row[0] == 1001
    standalone.psql("""ALTER TYPE side RENAME VALUE 'buy' TO 'bid';
                       SELECT baton_skip_transaction_ids('20000')""")
    manual.run(go_back)
    assert old.rows("SELECT id, prices::text FROM t") == [row]
    assert old.rows("SELECT txid_current() > 20000") == [(True,)]


def test_moving_in_and_back(standalone, start_postgres, build, tmp_path):
    def await_payments(server):
        count = "SELECT count(*) FROM payments"
        wanted = server.rows(count)[0][0] + 200
        wait_until(lambda: server.rows(count)[0][0] >= wanted, "payments are made")

    old = start_postgres()
    manual = manual_for(old, standalone, build, tmp_path)
    define, follow, compare, prepare, switch, go_back = manual.steps
    run = manual.run
    old.psql(BANK + "; CREATE TABLE keyless (n int)")
    with writing(old, pay):
        assert run(define).startswith("keyless\ndumped")
        run(follow)
        assert run(compare) == ""
        run(prepare)
        await_payments(old)
    run(switch)
    assert contents(standalone) == contents(old)
    with writing(standalone, pay):
        await_payments(standalone)
    run(go_back)
    assert contents(old) == contents(standalone)
    with writing(old, pay):
        await_payments(old)
