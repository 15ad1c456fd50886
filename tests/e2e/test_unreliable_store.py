"""A store may be slow, leave a request unanswered, apply one late, or fail on one object."""

import contextlib
import re
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

import pytest
import test_object_storage as stored
from harness import wait_until
from object_store import Gateway, Passer, call, error
from test_backup import MARKS, filler, mark
from test_incremental_backups import DIGEST, await_protection

vault, restore, seaweedfs = stored.vault, stored.restore, stored.seaweedfs
PAGES = r"/parts/\w+/(?!00000000)\w+$"


def meddle(vault, method, path, how, times=1):
    """Gives `how` the first such requests. Returns the paths of all of them, as they come."""
    seen, counting = [], threading.Lock()

    def handle(request, pass_on):
        with counting:
            matches = request.command == method and re.search(path, request.path)
            seen.extend([request.path] * bool(matches))
            is_hit = matches and len(seen) <= times
        return how(request, pass_on) if is_hit else pass_on()

    vault.gateway.handle = handle
    return seen


def take(vault, cluster):
    return vault.run("take", "--dir", cluster.folder)


@pytest.fixture
def archived(standalone, vault):
    vault.receive_from(standalone)
    standalone.psql("CREATE TABLE marks (n int)")
    take(vault, standalone)
    return standalone


@pytest.mark.long
def test_an_unreadable_head_is_read_round(archived, vault, restore, tmp_path):
    meddle(vault, "GET", "log/head$", lambda *_: error(500, "InternalError"), times=10**6)
    mark(archived, 1)
    vault.wait_for(archived)
    position = mark(archived, 2)
    vault.wait_for(archived)
    archived.stop()
    with ThreadPoolExecutor() as pool:
        unsure = pool.submit(vault.refusal, "restore", "--data-dir", tmp_path / "new")
        assert restore("--position", position).rows(MARKS) == [(1,), (2,)]
    assert "give its position" in unsure.result()


@pytest.mark.long
def test_an_older_backup_stands_in_for_an_unreadable_one(archived, vault, restore):
    mark(archived, 1)
    take(vault, archived)
    vault.wait_for(archived)
    archived.stop()
    newest = vault.keys("backups")[-1].removeprefix(vault.prefix)
    meddle(vault, "GET", newest, lambda *_: error(500, "InternalError"), times=10**6)
    assert restore().rows(MARKS) == [(1,)]


@pytest.mark.long
def test_throttling_is_waited_out_and_is_no_damage(standalone, vault, restore):
    standalone.psql("CREATE TABLE marks AS SELECT 1 AS n")
    take(vault, standalone)
    mark(standalone, 2)
    older = set(vault.keys("parts"))
    take(vault, standalone)
    newest = min(set(vault.keys("parts")) - older).removeprefix(vault.prefix)
    tries = meddle(vault, "GET", newest, lambda *_: error(503, "SlowDown"), times=8)
    assert restore().rows(MARKS) == [(1,), (2,)]
    assert len(tries) > 8


class SlowLink(Passer):
    """Takes 64 kB a second."""

    def setup(self):
        super().setup()
        self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        self.fast, self.rfile = self.rfile, self
        self.readline, self.close = self.fast.readline, self.fast.close

    def read(self, length):
        body = b""
        while chunk := self.fast.read(min(length - len(body), 16 << 10)):
            body += chunk
            time.sleep(len(chunk) / 64e3)
        return body


@pytest.mark.long
def test_a_slow_upload_is_not_silent(archived, vault):
    vault.gateway.RequestHandlerClass = SlowLink
    vault.gateway.handle = lambda *_: None  # Until all of it is there for one piece.
    archived.psql(filler(1000))
    cut = meddle(vault, "GET", "log/head$", lambda *_: None)
    wait_until(lambda: cut, "it must connect again")
    with (archived.folder / "node0.log").open() as log:
        log.read()
        vault.wait_for(archived)
        assert "does not answer" not in log.read()


@pytest.mark.long
def test_a_piece_that_was_stored_too_late_is_not_sent_again(archived, vault):
    vault.wait_for(archived)
    meddle(vault, "PUT", "/log/0", lambda _, pass_on: time.sleep(11) or pass_on(), times=10**6)
    mark(archived, 1)
    wait_until(lambda: archived.status()[0]["archive_backlog_bytes"] == 0, "the head has moved")


@pytest.mark.long
def test_a_backup_outlasts_a_silent_store(standalone, vault):
    def be_silent_at_first(request, pass_on):
        began.append(time.monotonic())
        time.sleep(max(0, began[0] + 40 - time.monotonic()))
        return pass_on()

    standalone.psql(f"{filler(170_000)}; CHECKPOINT")  # More than can be on its way at once.
    began = []
    tries = meddle(vault, "PUT", PAGES, be_silent_at_first, times=10**6)
    take(vault, standalone)
    assert len(set(tries)) < len(tries)
    vault.run("verify")


@pytest.mark.long
def test_a_backup_follows_shards_that_move(start_cluster, vault, restore):
    def shares():
        return [len(node["shards"]) for node in cluster.status()[3:]]

    def return_a_server(request, pass_on):
        with returning:
            if not cluster.restarted:
                for server in (5, 6, 7):
                    cluster.start_node(server)
                wait_until(lambda: max(shares()) < 30, "the shards have moved")
        return pass_on()

    cluster = start_cluster(memory="64MB", options=["--page-servers=5", "--page-copies=2"])
    for server in (5, 6, 7):
        wait_until(lambda: sum(shares()) == 128 and min(shares()[:2]) > 20, "they are placed")
        cluster.kill(server)
    wait_until(lambda: shares()[:2] == [64, 64], "two servers have everything")
    cluster.psql(f"{filler(3000)}; CHECKPOINT")
    returning = threading.Lock()
    meddle(vault, "PUT", PAGES, return_a_server, times=10**6)
    assert "goes on without" in take(vault, cluster)
    await_protection(cluster)
    assert restore().rows(DIGEST) == cluster.rows(DIGEST)


def test_a_late_manifest_does_not_replace_a_newer_one(standalone, vault, restore):
    standalone.psql("CREATE TABLE marks AS SELECT 1 AS n")
    held = []

    def two_end_in_one_place():
        meddle(vault, "PUT", "/manifest$", lambda _, pass_on: held.append(pass_on))
        return take(vault, standalone) == take(vault, standalone)

    wait_until(two_end_in_one_place, "the node is idle")
    held[-1]()
    assert restore().rows(MARKS) == [(1,)]


def test_a_lost_manifest_is_an_error_and_not_a_shorter_history(standalone, vault, tmp_path):
    for table in "ab":
        standalone.psql(f"CREATE TABLE {table} ()")
        take(vault, standalone)
    call(vault.server.filer, "DELETE", quote(f"/buckets/ledgers/{vault.keys('backups')[-1]}"))
    assert "manifest is missing" in vault.refusal("verify")
    assert "manifest is missing" in vault.refusal("restore", "--data-dir", tmp_path / "new")


@pytest.mark.parametrize("reading", ["/parts/", "/log/0"])
def test_verify_passes_over_what_is_pruned_meanwhile(archived, vault, reading):
    def prune_first(request, pass_on):
        vault.run("prune", "--keep=1")
        return pass_on()

    for number in (1, 2, 3):
        mark(archived, number)
        vault.wait_for(archived)
    take(vault, archived)
    mark(archived, 4)
    vault.wait_for(archived)
    archived.stop()
    end = int(vault.keys("backups")[0].split("/")[-2], 16)
    piece = next(key[-33:] for key in vault.keys("log") if int(key[-16:], 16) > end)
    meddle(vault, "GET", piece if reading == "/log/0" else reading, prune_first)
    assert "the log is sound" in vault.run("verify")
    assert len(vault.keys("backups")) == 1


@pytest.mark.parametrize("answer", [
    (200, [], b"<DeleteResult><Error><Code>InternalError</Code></Error></DeleteResult>"),
    error(409, "OperationAborted"), (408, [], b"")], ids=["one_key", "aborted", "timeout"])
def test_a_passing_error_of_a_delete_is_retried(standalone, vault, answer):
    tries = meddle(vault, "POST", "delete", lambda *_: answer)
    take(vault, standalone)
    assert len(tries) > 1


def test_a_delete_does_not_mind_a_key_that_is_gone(standalone, vault):
    gone = b"<DeleteResult><Error><Key>a</Key><Code>NoSuchKey</Code></Error></DeleteResult>"
    tries = meddle(vault, "POST", "delete", lambda _, pass_on: pass_on() and (200, [], gone))
    take(vault, standalone)
    assert tries


def trickle(request, pass_on):
    body = pass_on()[2]
    with contextlib.suppress(OSError):
        request.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(body))
        for byte in body[:8]:
            request.wfile.write(bytes([byte]))
            time.sleep(5)
        request.wfile.write(body[8:])


@pytest.mark.parametrize("end, tries", [(lambda _, pass_on: pass_on() and None, 2),
                                        pytest.param(trickle, 1, marks=pytest.mark.long)],
                         ids=["lost", "slow"])
def test_the_answer_to_an_uploads_end_may_be_lost_or_slow(standalone, vault, end, tries):
    def end_only_once(request, pass_on):
        return end(request, pass_on) if len(seen) == 1 else error(404, "NoSuchUpload")

    standalone.psql(filler(4000))
    seen = meddle(vault, "POST", "uploadId", end_only_once, times=2)
    standalone.run(standalone.program, "dump", "-j1", "-f", vault.folder)
    assert len(seen) == tries
    standalone.run(standalone.program, "restore", "--check", "-f", vault.folder)


def test_giving_up_the_lock_never_removes_the_next_one(standalone, vault):
    def let_another_take_it(request, pass_on):
        pass_on()
        vault.server.put(lock, b"another 1\n")

    lock = f"{vault.prefix}/lock"
    meddle(vault, "DELETE", "/lock$", let_another_take_it)
    take(vault, standalone)
    assert vault.server.get(lock) == b"another 1\n"


def test_the_locks_delete_is_sent_once(standalone, vault):
    tries = meddle(vault, "DELETE", "/lock$", lambda _, pass_on: pass_on() and None)
    take(vault, standalone)
    assert len(tries) == 1


def test_a_dump_never_removes_the_next_ones_mark(standalone, vault):
    def let_another_take_it(request, pass_on):
        answer = pass_on()
        if taken or not (request.command == "DELETE" or "?delete" in request.path):
            return answer
        taken.append(vault.server.put(name, b"another"))

    taken, name = [], f"{vault.prefix}/unfinished"
    vault.gateway.handle = let_another_take_it
    standalone.psql("CREATE TABLE marks AS SELECT 1 AS n")
    standalone.run(standalone.program, "dump", "-f", vault.folder)
    assert taken and vault.server.get(name) == b"another"


@pytest.mark.parametrize("variable", ["http_proxy", "all_proxy"])
def test_no_proxy_gets_what_is_for_loopback(standalone, vault, monkeypatch, variable):
    with Gateway(vault.server) as proxy:
        proxy.handle = lambda *_: error(403, "WentToTheProxy")
        for name in ("no_proxy", "NO_PROXY"):
            monkeypatch.delenv(name, raising=False)
        monkeypatch.setenv(variable, proxy.url)
        take(vault, standalone)
