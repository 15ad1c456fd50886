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


def test_moving_in_and_back(standalone, start_postgres, build, tmp_path):
    def await_payments(server):
        count = "SELECT count(*) FROM payments"
        wanted = server.rows(count)[0][0] + 200
        wait_until(lambda: server.rows(count)[0][0] >= wanted, "payments are made")

    old = start_postgres()
    manual = ManualPage("subscriptions.md", build, tmp_path, OLD=conninfo_of(old),
                        NEW=conninfo_of(standalone))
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
