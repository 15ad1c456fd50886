"""Whatever Baton has stored, a dump brings back unchanged. So does one by an older release."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import psycopg
import pytest
from harness import PATIENCE_SECONDS, wait_until
from random_database import (History, HistoryOfEverything, HistoryWithPartitions,
                             HistoryWithRoutines, describe)
from relay import Relay

OLD_DUMPS = Path(__file__).with_name("old_dumps")
LARGE = 16 << 20
SEEDS = range(int(os.environ.get("BATON_SEEDS", 4)))


@pytest.fixture
def move(standalone, start_cluster, tmp_path):
    """Dumps the standalone node, and returns a node that has the dump restored."""
    def run(*choice, target=None):
        folder = tmp_path / "dump"
        shutil.rmtree(folder, ignore_errors=True)
        standalone.run(standalone.program, "dump", "-f", folder)
        target = target or start_cluster(replicas=0)
        target.run(target.program, "restore", "-f", folder, *choice)
        return target
    return run


def assert_same(source, target):
    with source.connect() as one, target.connect() as other:
        before, after = describe(one), describe(other)
    assert before == after, f"lost: {before - after}; new: {after - before}"


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("history", [History, HistoryWithPartitions, HistoryWithRoutines])
def test_a_random_database_comes_back(standalone, move, history, seed):
    with standalone.connect() as session:
        history(session, seed).run(600)
    assert_same(standalone, move())


@pytest.mark.parametrize("seed", SEEDS)
def test_every_kind_of_object_comes_back(standalone, start_cluster, tmp_path, seed):
    with standalone.connect() as session:
        HistoryOfEverything(session, seed).run(900)
    folder, target = tmp_path / "dump", start_cluster(replicas=0)
    standalone.run(standalone.program, "dump", *["--format=csv"] * (seed % 2), "-f", folder)
    target.run(target.program, "restore", "-f", folder)
    assert_same(standalone, target)


class HistoryForPgDump(HistoryOfEverything):
    """Without what pg_dump does not carry: an identity's own type, comments on inherited
    constraints, an identity whose index is gone, and the database's settings."""

    LEFT_OUT = re.compile("AS bigint$|COMMENT ON CONSTRAINT|USING INDEX|DATABASE baton|ROLE ALL")

    def change(self):
        return self.insert() if self.LEFT_OUT.search(sql := super().change()) else sql

    def change_others(self):
        return self.insert() if self.LEFT_OUT.search(sql := super().change_others()) else sql


@pytest.mark.parametrize("seed", SEEDS)
def test_every_kind_of_object_survives_pg_dump(standalone, start_cluster, tmp_path, seed):
    with standalone.connect() as session:
        HistoryForPgDump(session, seed).run(600)
        session.execute("""
            CREATE TABLE z (id int PRIMARY KEY) PARTITION BY LIST (id);
            CREATE TABLE part PARTITION OF z DEFAULT;
            ALTER TABLE z REPLICA IDENTITY USING INDEX z_pkey;
            CREATE FUNCTION z() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
            CREATE TRIGGER z AFTER INSERT ON z FOR EACH ROW EXECUTE FUNCTION z();
            ALTER TABLE part DISABLE TRIGGER z;
            CREATE TABLE a (r regclass CHECK (r <> 'z'::regclass));
            CREATE TABLE b (r regclass, g bool GENERATED ALWAYS AS (r = 'z'::regclass) STORED);
            CREATE TABLE c (r regclass) PARTITION BY LIST ((r = 'z'::regclass))""")
        # pg_dump repeats a grant as its grantor, who must reach the table and be no superuser.
        session.execute("""DO $$ DECLARE step text; BEGIN FOR step IN
            SELECT DISTINCT format('ALTER ROLE %s NOSUPERUSER; GRANT USAGE ON SCHEMA %s TO %1$s',
                                   grantor::regrole, relnamespace::regnamespace)
            FROM pg_class c JOIN pg_attribute ON attrelid = c.oid, aclexplode(relacl || attacl)
            WHERE grantor <> relowner LOOP EXECUTE step; END LOOP; END $$""")
    script, target = tmp_path / "dump.sql", start_cluster(replicas=0)
    standalone.run("pg_dumpall", "--roles-only", "--no-role-passwords", "-l", "baton", "-f", script)
    target.run("psql", "-f", script)
    standalone.run("pg_dump", "-f", script)
    target.run("psql", "-v", "ON_ERROR_STOP=1", "-f", script)
    assert_same(standalone, target)


def test_what_once_spoiled_dumps_comes_back(standalone, move):
    standalone.psql((OLD_DUMPS / "awkward.sql").read_text())
    standalone.psql("""
        CREATE TABLE tuned (n int UNIQUE WITH (fillfactor = 60) DEFERRABLE) WITH (fillfactor = 70);
        CREATE TABLE fees (amount int, fee numeric(9,1) GENERATED ALWAYS AS (amount / 3.0) STORED);
        INSERT INTO fees VALUES (1); ALTER TABLE fees ALTER fee TYPE numeric(9,3)""")
    assert_same(standalone, move())


def test_what_a_partition_has_of_its_own_comes_back(standalone, move):
    standalone.psql("""
        CREATE TABLE known (id int PRIMARY KEY);
        CREATE TABLE t (id serial REFERENCES known) PARTITION BY LIST (id);
        CREATE TABLE middle PARTITION OF t DEFAULT PARTITION BY LIST (id);
        ALTER TABLE t ADD CONSTRAINT positive CHECK (id > 0) NOT VALID;
        CREATE TABLE leaf PARTITION OF middle (id DEFAULT 7) DEFAULT;
        COMMENT ON CONSTRAINT positive ON middle IS 'a';
        COMMENT ON CONSTRAINT t_id_fkey ON leaf IS 'b'""")
    assert_same(standalone, move())
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        standalone.rows("CREATE TABLE u (key regclass) PARTITION BY RANGE (key)")


def test_a_function_may_have_the_name_of_a_type_or_table(standalone, move):
    standalone.psql("""
        CREATE TABLE bank (id int); CREATE FUNCTION bank() RETURNS int LANGUAGE sql AS 'SELECT 1';
        CREATE DOMAIN code AS int DEFAULT bank(); CREATE TYPE tag AS (code code);
        CREATE FUNCTION code(bank) RETURNS tag LANGUAGE sql AS 'SELECT NULL::tag';
        CREATE TABLE t (code code, tag tag); INSERT INTO t VALUES (DEFAULT, '(2)')""")
    assert_same(standalone, move())


def test_values_at_their_limits_come_back(standalone, move):
    standalone.psql("""
        CREATE TABLE t AS SELECT interval '-2562047788:00:54.775807' - interval '1 us' AS least,
          json_build_array((repeat('[', 256) || repeat(']', 256))::json) AS deep""")
    assert_same(standalone, move())


@pytest.mark.parametrize("value, sqlstate", [
    ("jsonb_set('[0]', '{0}', (repeat('[', 256) || repeat(']', 256))::jsonb)", "54001"),
    ("to_json(1e400::numeric)", "22P02"),
    ("timestamp '294276-12-31 23:59:59.9'::timestamp(0)", "22008")])
def test_a_value_that_could_not_be_read_back_cannot_be_made(standalone, value, sqlstate):
    with standalone.connect() as session, pytest.raises(psycopg.Error) as refusal:
        session.execute(f"SELECT {value}")
    assert refusal.value.sqlstate == sqlstate


def test_large_values_come_back_on_small_nodes(standalone, move):
    with standalone.connect() as session:
        session.execute("CREATE TABLE t (id int PRIMARY KEY, file bytea, gap int, note text)")
        session.execute("INSERT INTO t VALUES (1, %b, NULL, 'x')", [os.urandom(LARGE)])
        session.execute("INSERT INTO t VALUES (2, '', NULL, %b)",
                        ["\\N\tplain é😀 text\n" * (LARGE // 22)])
    digest = "SELECT md5(file), gap, md5(note) FROM t ORDER BY id"
    assert move().rows(digest) == standalone.rows(digest)


def test_a_column_that_takes_rows_past_their_limit_is_refused(standalone):
    with standalone.connect() as session:
        session.execute(f"CREATE TABLE t ({', '.join(f'c{n} bigint' for n in range(970))}); "
                        "INSERT INTO t DEFAULT VALUES")
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            for number in range(30):
                session.execute(f"ALTER TABLE t ADD d{number} bigint")
        session.execute("UPDATE t SET c0 = 1")


def test_names_in_literals_follow_their_objects(standalone, move):
    standalone.psql("""
        CREATE SCHEMA old; CREATE ROLE old; CREATE TABLE old.t (n int); SET search_path = old;
        CREATE VIEW public.v AS SELECT 'old'::regnamespace AS s, 'old'::regrole AS r,
          '{t}'::regclass[] AS c, n FROM t;
        ALTER SCHEMA old RENAME TO new; ALTER ROLE old RENAME TO new;
        ALTER TABLE new.t RENAME n TO m; INSERT INTO new.t VALUES (1)""")
    assert move().psql("TABLE v") == "new|new|{new.t}|1\n"


def test_a_dump_of_version_2_comes_back_and_makes_no_superuser(standalone, start_cluster):
    standalone.psql((OLD_DUMPS / "awkward.sql").read_text())
    target = start_cluster(replicas=0)
    target.run(target.program, "restore", "-f", OLD_DUMPS / "awkward")
    assert target.rows("SELECT rolsuper FROM pg_roles WHERE rolname = 'climber'") == [(False,)]
    assert target.rows("SELECT xid < pg_current_xact_id() FROM outbox") == [(True,)]
    target.psql("DROP ROLE climber")
    assert_same(standalone, target)


def test_transaction_ids_go_on_past_the_dumps(standalone, move):
    standalone.psql("CREATE TABLE outbox (xid xid8 DEFAULT pg_current_xact_id()); CREATE ROLE r;"
                    + "INSERT INTO outbox DEFAULT VALUES;" * 200)
    target = move()
    target.kill(0)
    target.start_node(0)
    target.wait_until_all_serve()
    assert target.rows("SELECT count(*) FROM outbox "
                       "WHERE xid < pg_snapshot_xmin(pg_current_snapshot())") == [(200,)]
    assert target.rows("SELECT pg_xact_status(xid) FROM outbox ORDER BY xid DESC LIMIT 1"
                       ) == [(None,)]
    with target.connect() as session, pytest.raises(psycopg.errors.InsufficientPrivilege):
        session.execute("SET ROLE r; SELECT baton_skip_transaction_ids('9000')")


def test_a_settings_name_cannot_hold_another_setting(standalone):
    with standalone.connect() as session, pytest.raises(psycopg.errors.InvalidName):
        session.execute('CREATE ROLE r; ALTER ROLE r SET "search_path=x".y = 1')


def test_one_table_brings_its_enum_unless_that_is_there(standalone, move):
    standalone.psql((OLD_DUMPS / "awkward.sql").read_text())
    target = move("-t", "books.entry")
    target.psql("DROP TABLE books.entry")
    move("-t", "books.entry", target=target)
    assert target.rows("SELECT state::text, has_table_privilege('junior', 'books.entry', 'SELECT') "
                       "FROM books.entry") == [("open", True)]


def test_a_refused_restore_of_version_1_leaves_sequences_alone(standalone, baton):
    folder = Path(__file__).parents[1] / "formats/samples/0.1.0/dump"
    standalone.run(standalone.program, "restore", "-f", folder)
    standalone.psql("SELECT setval('books.accounts_id_seq', 9000)")
    assert "already exists" in baton("restore", "-f", folder, env=standalone.environment()).stderr
    assert standalone.rows("SELECT nextval('books.accounts_id_seq')") == [(9001,)]


def test_of_two_dumps_that_start_together_one_gets_the_folder(standalone, baton, tmp_path):
    standalone.psql("CREATE TABLE t AS SELECT 1 AS n")
    first = []

    def overtake():
        standalone.psql("INSERT INTO t VALUES (2)")
        first.append(baton("dump", "-f", tmp_path / "dump", env=standalone.environment()))

    with Relay(standalone.address(), 1, overtake) as relay:
        second = subprocess.run([standalone.program, "dump", "-f", tmp_path / "dump", "-j1",
                                 "-d", f"port={relay.port}"], env=standalone.environment(),
                                timeout=PATIENCE_SECONDS)
    assert (first[0].returncode, second.returncode) == (0, 1)
    assert "checked 2 rows" in baton("restore", "--check", "-f", tmp_path / "dump").stdout


@pytest.mark.parametrize("given_in", ["string", "environment"])
def test_an_address_for_one_host_is_not_used_for_the_others(cluster, baton, given_in):
    primary = cluster.primary()
    other = (primary + 1) % 3
    cluster.kill(other)
    file = cluster.folder / f"node{other}.toml"
    file.write_text(file.read_text().replace("host = '127.0.0.1'", "host = '127.0.0.2'"))
    cluster.start_node(other)
    cluster.wait_until_all_serve()
    option, variable = (["-d", "hostaddr=127.0.0.1"], {}) if given_in == "string" else (
        [], {"PGHOSTADDR": "127.0.0.1"})
    environment = {**cluster.environment(), **variable}
    wait_until(lambda: ("127.0.0.2",) in cluster.rows("SELECT host FROM baton_nodes"),
               "its new address is known")
    checked = baton("check", *option, env=environment)
    assert checked.returncode == 0 and "127.0.0.2" in checked.stdout, checked.stdout


def test_indexes_and_generated_columns_may_name_any_table_or_view(standalone, move):
    standalone.psql("""
        CREATE TABLE early (id serial PRIMARY KEY, r regclass); CREATE TABLE late (n int);
        CREATE VIEW report AS SELECT id FROM early;
        ALTER TABLE early ADD known bool GENERATED ALWAYS AS
          (r IN ('early'::regclass, 'late'::regclass, 'report'::regclass)) STORED,
          ADD ticket int GENERATED ALWAYS AS IDENTITY;
        CREATE VIEW everything AS SELECT * FROM early JOIN report USING (id);
        CREATE INDEX of_views ON early (id) WHERE r = 'everything'::regclass;
        COMMENT ON INDEX of_views IS 'few'; INSERT INTO early (r) VALUES ('late')""")
    assert_same(standalone, move())


def test_a_public_schema_that_was_made_anew_stays_closed(standalone, move):
    standalone.psql("DROP SCHEMA public; CREATE SCHEMA public; CREATE ROLE guest")
    assert move().rows("SELECT has_schema_privilege('guest', 'public', 'USAGE')") == [(False,)]
