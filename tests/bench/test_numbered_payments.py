"""The killed night's check finds a lost payment, though one with no reply makes up the count."""

import pytest
from driver import data, numbered_payments
from driver.pgbench import pgbench

ACCOUNTS, CLIENTS = 1000, 3
MISTAKES = {
    "": "SELECT",
    "1 payments were acknowledged and lost": "DELETE FROM transfers WHERE memo = 'invoice {told}'",
    "1 payments were stored twice": "INSERT INTO transfers VALUES "
                                    "(DEFAULT, 1, 2, 1, now(), 'invoice {told}')",
    "1 payments were stored, but refused or never sent":
        "INSERT INTO transfers VALUES (DEFAULT, 1, 2, 1, now(), 'invoice {unsent}')",
}


@pytest.mark.parametrize("problem", MISTAKES)
def test_only_each_writers_next_payment_is_in_doubt(standalone, tmp_path, problem):
    cluster = standalone.cluster()
    data.load(cluster, ACCOUNTS, most_streams=1)
    arguments = [f"--define=accounts={ACCOUNTS}", f"--client={CLIENTS}", "--jobs=2",
                 "--transactions=50", "--file=pipelined/pay.sql@80", "--file=pipelined/hold.sql@20"]
    with pgbench(cluster, cluster.primary, tmp_path / "writes",
                 numbered_payments.numbering(arguments, CLIENTS, tmp_path)) as writers:
        assert writers.finish() is None
    told, in_doubt = numbered_payments.acknowledged_and_in_doubt(writers.log_files(), CLIENTS)
    with cluster.connect(cluster.primary) as session:
        session.execute("INSERT INTO transfers VALUES "
                        f"(DEFAULT, 1, 2, 1, now(), 'invoice {in_doubt[0]}')")
        session.execute(MISTAKES[problem].format(told=told[-1], unsent=in_doubt[0] + CLIENTS))
    found = numbered_payments.check_invoices(cluster, numbered_payments.numbered_rows(ACCOUNTS),
                                             told, in_doubt)
    assert found == (1, [problem] if problem else [])
