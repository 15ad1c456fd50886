"""`baton dump` and `baton restore`."""

import contextlib
import json
import shutil
import statistics
import subprocess
import threading
from pathlib import Path

import psycopg
import psycopg2
import pytest
from harness import PATIENCE_SECONDS
from payers import Payers
from psycopg2.extras import LogicalReplicationConnection
from relay import Relay

ACCOUNTS = 20_000
INTO_THE_FIRST_PART = 100_000  # Bytes.
ODD_TABLE = '"we""ird; DROP SCHEMA public; --"."../Täble\n\'x\'"'
USER_TABLES = "SELECT count(*) FROM pg_class WHERE relname IN ('accounts', 'transfers', 'holds')"


@pytest.fixture
def folder(tmp_path):
    yield tmp_path / "dump"
    shutil.rmtree(tmp_path / "dump", ignore_errors=True)


def run(cluster, command, folder, *options):
    return cluster.run(cluster.program, command, "-f", folder, *options)


def manifest(folder):
    return json.loads((folder / "manifest.json").read_text())["contents"]


def contents(cluster, relation):
    return sorted(cluster.psql(f"COPY (SELECT * FROM {relation}) TO STDOUT").splitlines())


@pytest.mark.sanitize
def test_a_dump_under_load_restores_into_a_new_cluster(start_cluster, folder):
    source = start_cluster()
    source.load_night(ACCOUNTS)
    with Payers(source, ACCOUNTS) as payers:
        payers.wait_for(200)
        acknowledged = len(payers.acknowledged)
        run(source, "dump", folder, "-j", "64", "--part-rows", "1000")
    assert len(manifest(folder)["parts"]) > 64
    source.stop()

    target = start_cluster()
    run(target, "restore", folder, "-j", "8")
    target.check_night()
    assert target.rows("SELECT count(*) FROM transfers")[0][0] >= ACCOUNTS + acknowledged
    assert target.rows("SELECT count(*) FROM pg_class WHERE relname = 'transfers_to_account_id'"
                       ) == [(1,)]
    with Payers(target, ACCOUNTS) as payers:  # The identities carry on past the restored rows.
        payers.wait_for(50)
    target.check_night()


def test_definitions_and_awkward_values_survive(start_cluster, folder):
    source, target = start_cluster(replicas=0), start_cluster(replicas=0)
    source.psql(Path(__file__).with_name("dump_schema.sql").read_text())
    run(source, "dump", folder, "--part-rows", "7")
    run(target, "restore", folder)
    for relation in (ODD_TABLE, "parent", "child", "keyless", "extremes", "empty", "older",
                     "seat"):
        assert contents(target, relation) == contents(source, relation), relation
    assert sum("Täble" in part["table"] for part in manifest(folder)["parts"]) == 8

    run(target, "dump", folder / "again")
    first, second = (manifest(path)["definitions"] for path in (folder, folder / "again"))
    for step, statements in first.items():
        assert sorted(second[step], key=str) == sorted(statements, key=str)

    with target.connect() as session:
        assert session.execute("SELECT nextval('unused')").fetchone() == (42,)
        assert session.execute("INSERT INTO parent (code) VALUES ('new') RETURNING id"
                               ).fetchone()[0] >= 310
        for sql, error in [
                ("INSERT INTO parent (code) VALUES ('c1')", psycopg.errors.UniqueViolation),
                ("INSERT INTO parent (code) VALUES (NULL)", psycopg.errors.NotNullViolation),
                ("UPDATE parent SET amount = 0", psycopg.errors.CheckViolation),
                ("INSERT INTO child (parent) VALUES (1)", psycopg.errors.ForeignKeyViolation)]:
            with pytest.raises(error):
                session.execute(sql)


def flip_a_byte(file):
    text = bytearray(file.read_bytes())
    text[text.index(b"1", len(text) // 2)] = ord("2")
    file.write_bytes(text)


def drop_the_last_row(file):
    file.write_bytes(b"".join(file.read_bytes().splitlines(keepends=True)[:-1]))


def cut_in_half(file):
    file.write_bytes(file.read_bytes()[:file.stat().st_size // 2])


def raise_the_version(file):
    file.write_text(file.read_text().replace('"version": 3', '"version": 4'))


def test_a_damaged_dump_is_refused_before_anything_is_loaded(start_cluster, folder, baton):
    source, target = start_cluster(replicas=0), start_cluster(replicas=0)
    source.load_night(2000)
    run(source, "dump", folder)
    part = max(manifest(folder)["parts"], key=lambda part: part["digest"]["bytes"])["file"]
    for name, damage, complaint in [
            (part, flip_a_byte, f"{part} is damaged"),
            (part, drop_the_last_row, f"{part} is damaged"),
            (part, Path.unlink, f"{part}: No such file"),
            ("manifest.json", flip_a_byte, "manifest.json is damaged"),
            ("manifest.json", cut_in_half, "manifest.json is damaged"),
            ("manifest.json", raise_the_version, "this program reads up to version 3"),
            ("manifest.json", Path.unlink, "did not finish")]:
        whole = (folder / name).read_bytes()
        damage(folder / name)
        refused = baton("restore", "-f", folder, env=target.environment())
        assert refused.returncode == 1 and complaint in refused.stderr
        assert target.rows(USER_TABLES) == [(0,)]
        (folder / name).write_bytes(whole)
    assert "checked 104000 rows" in run(target, "restore", folder, "--check")


def test_nothing_is_overwritten(standalone, folder, baton):
    standalone.load_night(2000)
    run(standalone, "dump", folder)
    again = baton("dump", "-f", folder, env=standalone.environment())
    assert again.returncode == 1 and "is not empty" in again.stderr

    standalone.psql("DROP TABLE accounts, transfers")
    clash = baton("restore", "-f", folder, env=standalone.environment())
    assert clash.returncode == 1 and "already exists" in clash.stderr
    assert standalone.rows(USER_TABLES) == [(1,)]


@pytest.mark.parametrize("victim", ["dump", "node"])
def test_a_dump_that_is_cut_short_cannot_be_restored(standalone, folder, baton, victim):
    def strike():
        dump.kill() if victim == "dump" else standalone.kill(0)
        return True

    standalone.load_night(ACCOUNTS)
    with Relay(standalone.address(), INTO_THE_FIRST_PART, strike) as relay:
        dump = subprocess.Popen([standalone.program, "dump", "-f", folder, "-j", "1",
                                 "-d", f"port={relay.port}"], env=standalone.environment())
        assert dump.wait(PATIENCE_SECONDS) != 0
    assert list(folder.iterdir())
    refused = baton("restore", "--check", "-f", folder)
    assert refused.returncode == 1 and "did not finish" in refused.stderr


def test_a_dead_replicas_work_is_redone_from_the_same_snapshot(start_cluster, folder, baton):
    source = start_cluster()
    source.load_night(ACCOUNTS)
    killed = threading.Event()

    def kill_replica():
        payers.wait_for(200)  # So that a newer snapshot would not balance.
        source.kill(2)
        killed.set()
        return True

    def hold_back():
        killed.wait(PATIENCE_SECONDS)

    with (Payers(source, ACCOUNTS) as payers,
          Relay(source.address(1), INTO_THE_FIRST_PART, hold_back) as survivor,
          Relay(source.address(2), INTO_THE_FIRST_PART, kill_replica) as victim):
        hosts = f"host=127.0.0.1,127.0.0.1 port={survivor.port},{victim.port}"
        dump = baton("dump", "-d", hosts, "-f", folder, "-j", 2, "--part-rows", 5000,
                     env=source.environment())
    assert dump.returncode == 0 and "starts again elsewhere" in dump.stderr

    target = start_cluster(replicas=0)
    run(target, "restore", folder)
    target.check_night()


def test_a_dump_outlives_its_exporter_and_a_failover(start_cluster, folder, baton):
    source = start_cluster()
    source.load_night(ACCOUNTS)

    def kill_primary():
        source.kill(0)
        payers.wait_for(200)

    with (Payers(source, ACCOUNTS) as payers,
          Relay(source.address(1), INTO_THE_FIRST_PART, kill_primary) as replica):
        hosts = (f"host=127.0.0.1,127.0.0.1 port={replica.port},{source.port} "
                 "target_session_attrs=read-write")  # The one worker takes the first host.
        dump = baton("dump", "-d", hosts, "-f", folder, "-j", 1, "--part-rows", 5000,
                     "--no-discover", env=source.environment())
    assert dump.returncode == 0, dump.stderr
    assert source.primary() != 0

    target = start_cluster(replicas=0)
    run(target, "restore", folder)
    target.check_night()


def test_a_worker_returns_to_a_replica_that_serves_again(cluster, folder):
    cluster.load_night(ACCOUNTS)
    visits = []

    def cut_the_first_three():
        visits.append(None)
        return len(visits) <= 3

    with (Relay(cluster.address(1), 20_000, cut_the_first_three) as replica,
          Relay(cluster.address(), None, None, bytes_a_second=50_000) as slow_primary):
        hosts = (f"host=127.0.0.1,127.0.0.1 port={replica.port},{slow_primary.port} "
                 "target_session_attrs=read-write")
        run(cluster, "dump", folder, "-d", hosts, "-j", "1", "--part-rows", "200", "--no-discover")
    assert len(visits) == 4


def test_a_primary_among_the_named_hosts_gives_no_rows(cluster, folder):
    cluster.load_night(ACCOUNTS)
    rows_came = threading.Event()
    with Relay(cluster.address(), INTO_THE_FIRST_PART, rows_came.set) as primary:
        hosts = (f"host=127.0.0.1,127.0.0.1 port={cluster.address(1).port},{primary.port} "
                 "target_session_attrs=any")
        run(cluster, "dump", folder, "-d", hosts, "-j", "2", "--part-rows", "2000")
    assert not rows_came.is_set()


def test_workers_find_the_replicas_by_themselves(cluster, folder):
    cluster.load_night(ACCOUNTS)
    rows_came_from_the_primary = threading.Event()
    with Relay(cluster.address(), INTO_THE_FIRST_PART, rows_came_from_the_primary.set) as primary:
        run(cluster, "dump", folder, "-d", f"port={primary.port}")
        assert not rows_came_from_the_primary.is_set()
        run(cluster, "dump", folder / "again", "-d", f"port={primary.port}", "--no-discover")
        assert rows_came_from_the_primary.is_set()
    first, second = ([{**part, "place": None} for part in manifest(each)["parts"]]
                     for each in (folder, folder / "again"))
    assert first == second


def test_comments_and_publications_are_restored(start_cluster, folder):
    source, target = start_cluster(replicas=0), start_cluster(replicas=0)
    source.psql("""
        CREATE SCHEMA books; CREATE TABLE books.keyless (n int);
        CREATE TABLE books.keyed (id serial PRIMARY KEY, n int CONSTRAINT sane CHECK (n > 0));
        CREATE VIEW books.seen AS SELECT n FROM books.keyless; COMMENT ON VIEW books.seen IS 'v';
        COMMENT ON TABLE books.keyed IS 'It''s {keyed}'; COMMENT ON COLUMN books.keyed.n IS 'n';
        COMMENT ON CONSTRAINT sane ON books.keyed IS 'c'; COMMENT ON SCHEMA books IS 's';
        CREATE PUBLICATION few FOR TABLE books.keyed WITH (publish = 'insert, delete');
        CREATE PUBLICATION "all of it" FOR ALL TABLES;
        ALTER TABLE books.keyless REPLICA IDENTITY FULL""")
    run(source, "dump", folder)
    run(target, "restore", folder)
    for query in ("SELECT relname, relreplident FROM pg_class WHERE relname = 'keyless'",
                  "SELECT classoid, objsubid, description FROM pg_description",
                  "SELECT pubname, puballtables, pubinsert, pubupdate FROM pg_publication",
                  "SELECT pubname, tablename FROM pg_publication_tables"):
        assert sorted(target.rows(query)) == sorted(source.rows(query)) != []


def test_the_primary_is_spared_when_it_is_listed_and_not_needed_when_it_is_not(cluster, folder):
    cluster.load_night(ACCOUNTS)
    cluster.wait_for_replicas()
    rows_came_from_the_primary = threading.Event()
    replicas = f"{cluster.address(1).port},{cluster.address(2).port}"
    with Relay(cluster.address(), INTO_THE_FIRST_PART, rows_came_from_the_primary.set) as primary:
        for name, ports in (("all", f"{primary.port},{replicas}"), ("replicas", replicas)):
            hosts = ",".join("127.0.0.1" for _ in ports.split(","))
            run(cluster, "dump", folder / name, "-j", "6", "--part-rows", "1000",
                "-d", f"host={hosts} port={ports} target_session_attrs=read-write")
    assert not rows_came_from_the_primary.is_set()


def test_parts_are_even_for_any_key_or_none(standalone, folder):
    standalone.psql("""
        CREATE TABLE keyless AS SELECT n, md5(n::text) FROM generate_series(1, 100000) n;
        CREATE TABLE lopsided (n bigint PRIMARY KEY, filler text);
        INSERT INTO lopsided TABLE keyless; INSERT INTO lopsided VALUES (9e18);
        CREATE TABLE one_tenant (tenant int, n int, filler text, PRIMARY KEY (tenant, filler));
        INSERT INTO one_tenant SELECT 1, * FROM keyless""")
    run(standalone, "dump", folder, "--part-rows", "2000")
    for table, total in (("keyless", 100_000), ("lopsided", 100_001), ("one_tenant", 100_000)):
        rows = [part["digest"]["rows"] for part in manifest(folder)["parts"]
                if part["object"]["name"] == table]
        assert sum(rows) == total and len(rows) > 20
        assert max(rows) <= 2 * statistics.median(rows)


def test_a_range_needs_the_right_to_read_the_table(standalone):
    standalone.psql("CREATE TABLE secret AS SELECT 1 AS n; CREATE ROLE stranger")
    with standalone.connect() as session:
        session.execute("SET ROLE stranger")
        for sql in ("SELECT baton_split('secret', 1, 9)", "COPY secret TO STDOUT (KEY_FROM '00')"):
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                session.execute(sql)


def test_a_dump_in_a_slots_snapshot_ends_where_its_changes_start(standalone, folder):
    standalone.psql("CREATE TABLE t AS SELECT 1 AS n")
    login = {key: standalone.environment()[f"PG{key.upper()}"]
             for key in ("host", "port", "user", "password")}
    with contextlib.closing(psycopg2.connect(connection_factory=LogicalReplicationConnection,
                                             dbname="baton", **login)) as stream:
        cursor = stream.cursor()
        cursor.execute("CREATE_REPLICATION_SLOT s LOGICAL pgoutput EXPORT_SNAPSHOT")
        _, start, token, _ = cursor.fetchone()
        standalone.psql("INSERT INTO t VALUES (2)")
        assert "1 rows" in run(standalone, "dump", folder, "--snapshot", token)
    assert manifest(folder)["position"] == start
    assert standalone.rows(f"SELECT '{manifest(folder)['time']}' < now()") == [(True,)]


def test_compressed_parts_restore_and_are_checked(start_cluster, folder, baton):
    source, target = start_cluster(replicas=0), start_cluster(replicas=0)
    source.load_night(ACCOUNTS)
    source.psql("CREATE TABLE empty (n int)")
    run(source, "dump", folder, "--compress")
    part = max(manifest(folder)["parts"], key=lambda part: part["digest"]["bytes"])
    file = folder / part["file"]
    assert file.stat().st_size < part["digest"]["bytes"]
    run(target, "restore", folder)
    target.check_night()
    whole = file.read_bytes()
    for damaged in (whole[:-1], whole + b"x", whole[:999] + b"damage" + whole[1005:], b""):
        file.write_bytes(damaged)
        assert "is damaged" in baton("restore", "--check", "-f", folder).stderr


@pytest.mark.parametrize("chosen_in", ["dump", "restore"])
def test_tables_and_schemas_can_be_chosen(start_cluster, folder, baton, chosen_in):
    source, target = start_cluster(replicas=0), start_cluster(replicas=0)
    source.psql("""
        CREATE SCHEMA books; CREATE ROLE reader; CREATE TABLE payer (id serial PRIMARY KEY);
        CREATE TABLE books.debit (id serial PRIMARY KEY, payer int REFERENCES payer);
        CREATE TABLE books.scratch (n int); CREATE INDEX ON books.scratch (n);
        INSERT INTO payer DEFAULT VALUES; INSERT INTO books.debit (payer) VALUES (1);
        GRANT SELECT ON payer, books.debit, books.scratch TO reader;
        COMMENT ON TABLE payer IS 'p'; CREATE PUBLICATION p FOR TABLE payer, books.debit""")
    for number, (choice, relations) in enumerate([
            (["-t", "books.deb*"], "debit debit_id_seq debit_pkey"),
            (["-n", "books", "-T", "debit"], "scratch scratch_n_idx"),
            (["-N", "books"], "payer payer_id_seq payer_pkey")]):
        run(source, "dump", folder / str(number), *choice * (chosen_in == "dump"))
        run(target, "restore", folder / str(number), *choice * (chosen_in == "restore"))
        assert target.psql("SELECT string_agg(relname, ' ' ORDER BY relname) FROM pg_class "
                           "WHERE oid >= 16384").strip() == relations
        if number == 0:
            assert target.rows("SELECT *, has_table_privilege('reader', 'books.debit', 'SELECT'), "
                               "nextval('books.debit_id_seq') > 1 FROM books.debit"
                               ) == [(1, 1, True, True)]
        target.psql("DROP SCHEMA IF EXISTS books CASCADE")
    misspelt = baton(chosen_in, "-f", folder / ("0" if chosen_in == "restore" else "new"),
                     "-t", "debt", env=source.environment())
    assert misspelt.returncode == 1 and 'no table matches "debt"' in misspelt.stderr


@pytest.mark.parametrize("victim", ["restore", "node"])
def test_an_interrupted_restore_carries_on(start_cluster, folder, baton, victim):
    source, target = start_cluster(replicas=0), start_cluster(replicas=0)
    source.load_night(ACCOUNTS)
    source.psql("CREATE TABLE keyless AS SELECT * FROM accounts")
    run(source, "dump", folder / "whole", "--part-rows", "1000")
    run(source, "dump", folder / "other", "-t", "keyless")
    parts = manifest(folder / "whole")["parts"]
    sent = sum(part["digest"]["bytes"] for part in parts)

    def strike():
        restore.kill() if victim == "restore" else target.kill(0)
        return True

    for _ in range(2):
        with Relay(target.address(), sent // 3, strike, counts_requests=True) as relay:
            restore = subprocess.Popen([target.program, "restore", "-f", folder / "whole", "-j1",
                                        "-d", f"port={relay.port}"], env=target.environment())
            assert restore.wait(PATIENCE_SECONDS) != 0
        if victim == "node":
            target.start_node(0)
            target.wait_until_all_serve()
    other = baton("restore", "-f", folder / "other", env=target.environment())
    assert other.returncode == 1 and "unfinished restore of another dump" in other.stderr
    last = baton("restore", "-f", folder / "whole", env=target.environment())
    assert last.returncode == 0 and "carrying on" in last.stderr
    assert f" {len(parts)} of " not in last.stderr
    target.check_night()
    assert contents(target, "keyless") == contents(source, "keyless")
    assert target.rows("SELECT to_regnamespace('baton_restore')") == [(None,)]
