"""A domain's newer rule does not cancel a report on a replica."""


def test_a_report_fills_and_changes_its_temporary_tables(start_cluster):
    cluster = start_cluster()
    cluster.psql("CREATE DOMAIN cents AS int; CREATE TABLE payment AS SELECT 5::cents AS n")
    cluster.wait_for_replicas()
    with cluster.connect((cluster.primary() + 1) % 3) as report:
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        cluster.psql("DELETE FROM payment; ALTER DOMAIN cents ADD CHECK (VALUE >= 100)")
        cluster.wait_for_replicas()
        report.execute("""CREATE TEMP TABLE mine AS TABLE payment; INSERT INTO mine TABLE mine;
                          ALTER TABLE mine ADD fee cents DEFAULT 1""")
        assert report.execute("TABLE mine").fetchall() == [(5, 1), (5, 1)]
