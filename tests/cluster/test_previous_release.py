"""A cluster of an earlier release's own program is upgraded one node at a time, and back."""

import pytest
import test_backup
from driver.processes import ROOT
from payers import Payers
from publishers import catch_up, subscribe
from test_rolling_upgrade import ACCOUNTS, await_versions, install, raise_version

restore, vault = test_backup.restore, test_backup.vault

SHARED = "CREATE TABLE incoming (n int PRIMARY KEY); CREATE TABLE outgoing (n int PRIMARY KEY);"
# Each primary writes through the kinds of object in sample.sql, and makes some of its own.
STEP = """
    INSERT INTO outgoing VALUES ({n});
    INSERT INTO books.accounts (owner) VALUES ('step {n}');
    INSERT INTO books.transfers (day, account, memo) VALUES ('2024-03-01', 10 + {n}, 'Step');
    INSERT INTO books.notes (id, mood, account) VALUES (10 + {n}, 'even', 1);
    INSERT INTO books.events (id, price, details) VALUES (100 + {n}, (1, 'EUR'), '{{"shop": 3}}');
    UPDATE books.events SET id = -id WHERE id = 20 + {n};
    DELETE FROM books.accounts WHERE id = 200 + {n};
    REFRESH MATERIALIZED VIEW books.marks;
    CREATE DOMAIN count{n} AS int CHECK (last_digit(VALUE) >= 0);
    CREATE TABLE made{n} (id count{n} PRIMARY KEY, price price, flags bit(5))
      PARTITION BY LIST (id);
    CREATE TABLE part{n} PARTITION OF made{n} DEFAULT;
    CREATE TRIGGER stamp BEFORE INSERT ON made{n} FOR EACH ROW EXECUTE FUNCTION stamp();
    CREATE POLICY own ON made{n} USING (id > 0);
    CREATE FUNCTION made{n}(count{n}) RETURNS SETOF made{n} LANGUAGE sql AS 'TABLE made{n}';
    CREATE VIEW seen{n} AS SELECT * FROM made{n}(1);
    CREATE PUBLICATION told{n} FOR TABLE made{n};
    INSERT INTO made{n} VALUES ({n}, (2, 'USD'))"""
RELATIONS = """SELECT oid::regclass::text FROM pg_class
               WHERE relkind IN ('r', 'p', 'm', 'v') AND oid >= 16384"""
SLOTS_INSERTS = """
    SELECT count(*) FROM pg_logical_slot_peek_binary_changes(
      'consumer', NULL, NULL, 'proto_version', '1', 'publication_names', 'ledger')
    WHERE chr(get_byte(data, 0)) = 'I'"""


def contents(cluster, node=None):
    with cluster.connect(node) as session:
        return {name: sorted(session.execute(f"SELECT whole::text FROM {name} whole"))
                for name, in session.execute(RELATIONS).fetchall()}


@pytest.mark.long
@pytest.mark.parametrize("options", [[], ["--page-servers=2", "--page-copies=2"]],
                         ids=["full copies", "page servers"])
@pytest.mark.parametrize("old, version", [("baton-0.5.0", 5), ("baton-0.6.0", 6)])
def test_it_is_upgraded_put_back_and_upgraded_under_load(start_cluster, build, baton, vault,
                                                         restore, options, old, version):
    cluster = start_cluster(options=options, program=old)
    vault.receive_from(cluster)
    cluster.load_night(ACCOUNTS)
    cluster.psql((ROOT / "tests/formats/sample.sql").read_text())
    cluster.psql("ALTER SUBSCRIPTION away SET (slot_name = NONE); DROP SUBSCRIPTION away")
    cluster.run(cluster.program, "backup", "take", "-f", vault.folder, "--dir", cluster.folder)
    neighbour = start_cluster(replicas=0, program=old)
    cluster.psql(SHARED + "CREATE PUBLICATION p FOR TABLE outgoing")
    neighbour.psql(SHARED + "CREATE PUBLICATION p FOR TABLE incoming")
    subscribe(cluster, neighbour)
    subscribe(neighbour, cluster)

    steps = 0

    def take_step():
        nonlocal steps
        steps += 1
        payers.wait_for(50)
        cluster.psql(STEP.format(n=steps))
        neighbour.psql(f"INSERT INTO incoming VALUES ({steps})")

    with Payers(cluster, ACCOUNTS, sessions=4) as payers:
        for program, newest in ("baton", 7), (old, version), ("baton", 7):
            primary = cluster.primary()
            for node in sorted(range(len(cluster.status())), key=lambda node: node == primary):
                install(cluster, node, build / program)
                take_step()
            await_versions(cluster, "newest_version", newest)
            await_versions(cluster, "cluster_version", version)
            catch_up(cluster, neighbour)
            catch_up(neighbour, cluster)
            vault.wait_for(cluster)
        raise_version(cluster, baton)
        take_step()
    payers.check()

    catch_up(cluster, neighbour)
    catch_up(neighbour, cluster)
    assert cluster.rows("SELECT count(*) FROM incoming") == [(steps,)]
    assert neighbour.rows("SELECT count(*) FROM outgoing") == [(steps,)]
    assert cluster.rows(SLOTS_INSERTS) == [(steps,)]
    cluster.wait_for_replicas()
    expected = contents(cluster)
    assert len(expected[f"seen{steps}"]) == 1
    for node in range(3):
        assert contents(cluster, node) == expected
        cluster.run(build / "baton", "check", node=node)
    vault.wait_for(cluster)
    cluster.stop()
    assert contents(restore()) == expected


def test_a_partition_that_was_written_with_other_casts_goes_back(start_cluster, build, tmp_path):
    def install_everywhere(program):
        for node in range(3):
            install(cluster, node, build / program)

    cluster = start_cluster(program="baton-0.5.0")
    install_everywhere("baton")
    for table, value, rest in ("whole", "s", "PARTITION BY LIST (k)"), ("part", "s::text", ""):
        cluster.psql(f"""
            CREATE TABLE {table} (k int, s varchar(9) CONSTRAINT early CHECK (lower({value}) > ''),
                                  g text GENERATED ALWAYS AS (lower({value})) STORED) {rest};
            CREATE INDEX ON {table} (lower({value})) WHERE upper({value}) > ''""")
    cluster.psql("""ALTER TABLE part ADD CONSTRAINT late CHECK (upper(s::text) > '');
                    ALTER TABLE whole ATTACH PARTITION part DEFAULT;
                    ALTER TABLE whole ADD CONSTRAINT late CHECK (upper(s) > '');
                    INSERT INTO whole VALUES (1, 'A')""")
    install_everywhere("baton-0.5.0")
    cluster.psql("CREATE INDEX ON whole (k)")
    target = start_cluster(replicas=0, program="baton-0.5.0")
    cluster.run(target.program, "dump", "-f", tmp_path / "dump")
    target.run(target.program, "restore", "-f", tmp_path / "dump")
    assert target.rows("TABLE whole") == [(1, "A", "a")]
    assert target.rows("SELECT count(*) FROM pg_indexes WHERE tablename = 'part'") == [(2,)]
