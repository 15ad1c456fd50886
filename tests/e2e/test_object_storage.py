"""Backups, archived log and dumps in an S3-compatible store."""

import itertools
import re
import secrets
import ssl
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from email.utils import formatdate

import object_store
import pytest
import test_backup
import test_encryption
from harness import wait_until
from object_store import ACCESS_KEY, SECRET_KEY, Gateway, error
from payers import Payers
from test_backup import MARKS, Vault, mark

key_file, restore, seaweedfs = test_encryption.key_file, test_backup.restore, object_store.seaweedfs

# It does not compress, and is enough for several parts of a backup or of an upload.
NOISE = """CREATE TABLE noise AS SELECT n, (SELECT string_agg(gen_random_uuid()::text, '')
             FROM generate_series(n, n + 49)) AS pad FROM generate_series(1, 12000) n"""
NOISE_DIGEST = "SELECT count(*), md5(string_agg(md5(pad), '' ORDER BY n)) FROM noise"


class Bucket(Vault):
    def __init__(self, baton, server, gateway):
        self.server, self.gateway = server, gateway
        self.prefix = f"a b+c&d=é%20/{secrets.token_hex(4)}"
        super().__init__(baton, f"s3://ledgers/{self.prefix}")

    def keys(self, folder=""):
        return self.server.keys(f"{self.prefix}/{folder}".rstrip("/"))

    def archived(self):
        return max((int(key[-16:], 16) for key in self.keys("log") if key[-17:-16] == "-"),
                   default=0)

    def receive_from(self, cluster, more=""):
        cluster.stop()
        for file in cluster.folder.glob("node*.toml"):
            file.write_text(f"archive_dir = '{self.folder}'\n{more}\n{file.read_text()}\n"
                            f"[s3]\nendpoint = '{self.gateway.url}'\n"
                            f"access_key = '{ACCESS_KEY}'\nsecret_key = '{SECRET_KEY}'\n")
        cluster.start()
        wait_until(lambda: self.keys("log"), "archiving has begun")

    def wait_for(self, cluster):
        (position,), = cluster.rows("SELECT pg_current_wal_lsn() - '0/0'")
        wait_until(lambda: self.archived() >= position, "the log is archived")


@pytest.fixture
def vault(baton, seaweedfs, monkeypatch):
    with Gateway(seaweedfs) as gateway:
        for name in ("ENDPOINT_URL_S3", "SESSION_TOKEN", "CA_BUNDLE"):
            monkeypatch.delenv(f"AWS_{name}", raising=False)
        monkeypatch.setenv("AWS_ENDPOINT_URL", gateway.url)
        monkeypatch.setenv("AWS_REGION", "us-east-1")
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", ACCESS_KEY)
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET_KEY)
        monkeypatch.setenv("no_proxy", "127.0.0.1")
        yield Bucket(baton, seaweedfs, gateway)


@pytest.mark.sanitize
def test_a_cluster_comes_back_from_the_store_alone(cluster, vault, restore, key_file):
    cluster.load_night(1000)
    vault.receive_from(cluster, f"archive_key_file = '{key_file}'\nbackup_interval = '1d'")
    with Payers(cluster, 1000) as payers:
        wait_until(lambda: vault.keys("backups"), "it has taken the first backup")
        cluster.kill(cluster.primary())
        payers.wait_for(200)
        with cluster.connect() as session:
            session.execute("BEGIN; LOCK TABLE accounts, transfers")
            then = session.execute("SELECT memo FROM transfers ORDER BY id").fetchall()
            moment, = session.execute("SELECT clock_timestamp()::text").fetchone()
            session.execute("DELETE FROM transfers; COMMIT")
    vault.wait_for(cluster)
    cluster.stop()
    assert not any(b"test 1" in vault.server.get(key) for key in vault.keys("log"))
    assert "no key was given" in vault.refusal("verify")
    assert "the log is sound" in vault.run("verify", "--key-file", key_file)
    restored = restore("--time", moment, "--key-file", key_file)
    assert restored.rows("SELECT memo FROM transfers ORDER BY id") == then
    restored.check_night()
    assert len(vault.keys("forks")) == 1


@pytest.mark.parametrize("form", ["plain", "--compress", "--key-file"])
def test_a_dump_goes_up_in_parts_and_comes_back(start_cluster, vault, baton, key_file, form):
    source, target = start_cluster(replicas=0), start_cluster(replicas=0)
    source.psql(f"{NOISE}; CREATE TABLE empty (n int)")
    key = [form, key_file] if form == "--key-file" else []
    sent = []
    vault.gateway.handle = lambda request, pass_on: sent.append(request.path) or pass_on()
    source.run(source.program, "dump", "-f", vault.folder, *([form] if form[2] == "c" else key))
    assert any("partNumber=2" in path for path in sent)
    assert "not empty" in baton("dump", "-f", vault.folder, env=source.environment()).stderr
    target.run(target.program, "restore", "-f", vault.folder, *key)
    assert target.rows(NOISE_DIGEST) == source.rows(NOISE_DIGEST)


def test_errors_and_lost_answers_are_retried(standalone, vault, restore):
    seen = set()

    def fail_at_first(request, pass_on, kinds=itertools.cycle(range(4))):
        if (same := (request.command, request.path)) in seen:
            return pass_on()
        seen.add(same)
        return [lambda: error(503, "SlowDown"), lambda: pass_on() and None,
                lambda: error(500, "InternalError"), lambda: None][next(kinds)]()

    standalone.psql(NOISE)
    vault.gateway.handle = fail_at_first
    vault.run("take", "--dir", standalone.folder)
    seen.clear()
    assert restore().rows(NOISE_DIGEST) == standalone.rows(NOISE_DIGEST)
    assert len(vault.keys("forks")) == 1


def test_a_write_whose_answer_is_lost_is_known_for_our_own(standalone, vault, restore):
    seen = set()

    def lose_the_first_answer(request, pass_on):
        answer, same = pass_on(), (request.command, request.path, request.headers["If-Match"])
        return answer if request.command == "GET" or same in seen else seen.add(same)

    vault.gateway.handle = lose_the_first_answer
    assert "waiting" not in vault.attempt("take", "--dir", standalone.folder).stderr
    restore()
    assert len(vault.keys("forks")) == 1
    standalone.psql(NOISE)
    standalone.run(standalone.program, "dump", "-f", f"{vault.folder}/dump")
    standalone.run(standalone.program, "restore", "--check", "-f", f"{vault.folder}/dump")


@pytest.mark.parametrize("fault", ["full", "silent"])
def test_a_store_in_trouble_raises_the_alarm_and_delays_no_commit(standalone, vault, restore,
                                                                  fault):
    over = threading.Event()

    def in_trouble(request, pass_on):
        if fault == "silent":
            return over.wait() and None
        return error(403, "QuotaExceeded") if request.command == "PUT" else pass_on()

    vault.receive_from(standalone)
    standalone.psql("CREATE TABLE marks (n int)")
    vault.run("take", "--dir", standalone.folder)
    vault.gateway.handle = in_trouble
    try:
        mark(standalone, 1)
        wait_until(lambda: test_backup.cannot_archive(standalone), "it says so")
        mark(standalone, 2)
    finally:
        vault.gateway.behave()
        over.set()
    vault.wait_for(standalone)
    wait_until(lambda: not standalone.status()[0]["archive_broken"], "the alarm is over")
    assert restore().rows(MARKS) == [(1,), (2,)]


def test_trouble_before_the_first_piece_leaves_no_gap(standalone, vault, restore):
    def refuse_pieces(request, pass_on):
        is_piece = request.command == "PUT" and "/log/0" in request.path
        return error(403, "QuotaExceeded") if is_piece else pass_on()

    vault.gateway.handle = refuse_pieces
    vault.receive_from(standalone, "backup_interval = 'off'")
    wait_until(lambda: test_backup.cannot_archive(standalone), "it says so")
    standalone.psql("CREATE TABLE marks (n int)")
    vault.run("take", "--dir", standalone.folder)
    position = mark(standalone, 1)
    mark(standalone, 2)
    vault.gateway.behave()
    vault.wait_for(standalone)
    assert restore("--position", position).rows(MARKS) == [(1,)]


def as_if_an_hour_later(request, pass_on):
    status, headers, body = pass_on()
    earlier = formatdate(time.time() - 3600, usegmt=True)
    return status, [(n, earlier if n == "Last-Modified" else v) for n, v in headers], body


@pytest.mark.parametrize("fate", ["killed", "overtaken"])
def test_an_interrupted_upload_is_never_taken_for_a_backup(standalone, vault, restore, build, fate):
    held, go_on = threading.Event(), threading.Event()

    def hold_the_second_part(request, pass_on):
        if request.command == "PUT" and request.path.endswith("0001"):
            held.set()
            go_on.wait()
        return pass_on()

    standalone.psql(NOISE)
    vault.gateway.handle = hold_the_second_part
    with subprocess.Popen([build / "baton", "backup", "take", "--dir", standalone.folder,
                           "-f", vault.folder], stderr=subprocess.PIPE, text=True) as first:
        try:
            wait_until(lambda: held.is_set() and vault.keys("parts"), "it is half way")
            if fate == "killed":
                first.kill()
            assert "holds no backup" in vault.refusal("verify")
            vault.gateway.handle = as_if_an_hour_later
            vault.run("take", "--dir", standalone.folder)
        finally:
            go_on.set()
        assert fate == "killed" or "has lapsed" in first.stderr.read()
    assert first.returncode != 0
    assert restore().rows(NOISE_DIGEST) == standalone.rows(NOISE_DIGEST)
    vault.run("take", "--dir", standalone.folder)
    assert len({key.split("/")[-2] for key in vault.keys("parts")}) == len(vault.keys("backups"))


@pytest.mark.parametrize("is_pruned", [False, True])
def test_a_late_manifest_costs_no_backup(standalone, vault, restore, build, is_pruned):
    held, go_on = threading.Event(), threading.Event()

    def hold_the_manifest(request, pass_on):
        if request.command == "PUT" and request.path.endswith("/manifest"):
            held.set()
            go_on.wait()
        return pass_on()

    standalone.psql("CREATE TABLE marks AS SELECT 1 AS n")
    ends = [None]
    wait_until(lambda: ends.append(vault.run("take", "--dir", standalone.folder))
               or ends[-4:] == ends[-1:] * 4, "backups end in the same place")
    vault.gateway.handle = hold_the_manifest
    with subprocess.Popen([build / "baton", "backup", "take", "--dir", standalone.folder,
                           "-f", vault.folder], stderr=subprocess.PIPE, text=True) as first:
        try:
            wait_until(held.is_set, "it has only its manifest to write")
            vault.gateway.handle = as_if_an_hour_later
            if is_pruned:
                standalone.psql("CREATE TABLE later ()")
            vault.run("take", "--dir", standalone.folder)
            if is_pruned:
                vault.run("prune", "--keep=1")
        finally:
            go_on.set()
        assert "has lapsed" in first.stderr.read()
    vault.run("verify")
    assert restore().rows(MARKS) == [(1,)]


def test_lists_and_deletes_go_on_past_a_thousand_names(standalone, vault, restore):
    vault.receive_from(standalone)
    standalone.psql("CREATE TABLE marks (n int)")
    vault.run("take", "--dir", standalone.folder)
    mark(standalone, 1)
    vault.wait_for(standalone)
    standalone.stop()
    older = [f"{vault.prefix}/log/{0:016x}-{1:016x}.{n}" for n in range(1100)]
    with ThreadPoolExecutor(4) as pool:
        assert all(pool.map(lambda key: vault.server.put(key, b""), older))
    assert restore().rows(MARKS) == [(1,)]
    vault.run("prune", "--keep=1")
    assert not set(older) & set(vault.keys("log"))
    vault.run("verify")


def test_a_pruned_backup_is_gone(standalone, vault):
    for table in "ab":
        standalone.psql(f"CREATE TABLE {table} ()")
        vault.run("take", "--dir", standalone.folder)
    assert "removed 1 of 2" in vault.run("prune", "--keep=1")
    assert len(re.findall("is sound", vault.run("verify"))) == 1
    assert len({key.split("/")[-2] for key in vault.keys("parts")}) == 1


@pytest.mark.parametrize("name, value, why", [
    ("AWS_SECRET_ACCESS_KEY", "wrong", "SignatureDoesNotMatch"),
    ("AWS_SECRET_ACCESS_KEY", SECRET_KEY + "\r", "line ends"),
    ("AWS_ACCESS_KEY_ID", "", "AWS_ACCESS_KEY_ID"),
    ("AWS_ENDPOINT_URL", "", "AWS_ENDPOINT_URL")])
def test_a_mistake_in_the_access_is_named(vault, monkeypatch, name, value, why):
    monkeypatch.setenv(name, value)
    assert why in vault.refusal("verify")


def test_a_missing_bucket_is_not_taken_for_an_empty_one(vault):
    vault.folder = "s3://other/ledger"
    assert "NoSuchBucket" in vault.refusal("verify")


def test_the_stores_certificate_is_checked(standalone, vault, monkeypatch, tmp_path):
    certificate, key = tmp_path / "store.crt", tmp_path / "store.key"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj", "/CN=store",
                    "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", certificate],
                   check=True, capture_output=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(certificate, key)
    with Gateway(vault.server, tls) as gateway:
        monkeypatch.setenv("AWS_ENDPOINT_URL", gateway.url)
        assert "certificate" in vault.refusal("take", "--dir", standalone.folder)
        monkeypatch.setenv("AWS_CA_BUNDLE", str(certificate))
        vault.run("take", "--dir", standalone.folder)
        vault.run("verify")
