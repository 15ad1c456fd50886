"""A dump that says it is whole is whole, and one that could be is finished."""

import contextlib
import re
import socket
import threading

import object_store
import psycopg
import pytest
import test_object_storage
from driver.processes import free_ports
from harness import wait_until
from relay import Relay
from test_dump_machines import output_of, parts_in, start_dump

seaweedfs, vault = object_store.seaweedfs, test_object_storage.vault

ROWS = "CREATE TABLE t AS SELECT md5(n::text) FROM generate_series(1, 40000) n"


def test_a_part_that_starts_again_is_not_removed_from_a_bucket(standalone, vault, baton):
    """The store could apply the removal after the part has been written."""
    standalone.psql(ROWS)
    requests, cuts = [], iter([True])
    vault.gateway.handle = lambda request, pass_on: (
        requests.append(f"{request.command} {request.path}") or pass_on())
    with Relay(standalone.address(), 500_000, lambda: next(cuts, False)) as relay:
        done = baton("dump", "-j1", "-f", vault.folder, "-d", f"port={relay.port}", "--no-discover",
                     env=standalone.environment())
    assert done.returncode == 0 and "starts again" in done.stderr
    written = max(number for number, each in enumerate(requests) if ".copy" in each)
    assert not [each for each in requests[:written] if re.search(r"\?delete|^DELETE .*copy$", each)]


def test_the_parts_of_a_machine_that_is_lost_at_the_end_are_written_again(standalone, baton,
                                                                          tmp_path):
    standalone.psql(ROWS)
    address, let_go = f"127.0.0.1:{free_ports(1)}", threading.Event()
    first, second = tmp_path / "first", tmp_path / "second"
    with Relay(standalone.address(), 400_000, lambda: not let_go.wait()) as relay:
        options = ["-j1", "-d", f"port={relay.port}", "--no-discover"]
        leader = start_dump(standalone, first, *options, "--listen", address, "--machines=2")
        joiner = start_dump(standalone, second, *options, "--join", address)
        wait_until(lambda: len(parts_in(second)) >= 2, "the joiner has finished a part")
        (second / "place.json").mkdir()  # It writes that file only once every part is finished.
        let_go.set()
        output_of(joiner, status=1)
        output_of(leader)
    assert "checked 40000 rows" in baton("restore", "--check", "-f", first).stdout


class LaterRelease(Relay):
    def pass_on(self, source, sink, _):
        with contextlib.suppress(OSError):
            while chunk := source.recv(65536):
                sink.sendall(re.sub(rb"\(Baton \d", b"(Baton 9", chunk))
            sink.shutdown(socket.SHUT_RDWR)


def test_a_server_of_a_later_release_is_refused(standalone, baton, tmp_path):
    with LaterRelease(standalone.address(), None, None) as relay:
        done = baton("dump", "-f", tmp_path / "dump", "-d", f"port={relay.port} sslmode=disable",
                     env=standalone.environment())
    assert done.returncode == 1 and "dump with the server's release" in done.stderr


@pytest.mark.parametrize("guard", [
    "ALTER TABLE t ENABLE ROW LEVEL SECURITY", "CREATE RULE r AS ON DELETE TO t DO INSTEAD NOTHING",
    "CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1'"])
def test_a_dump_that_knows_no_guards_is_refused(standalone, build, tmp_path, guard):
    """That of release 0.3.0 asks for its position without having read pg_policy."""
    standalone.psql(f"CREATE TABLE t (n int); SELECT baton_snapshot_position(); {guard}")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        standalone.rows("SELECT baton_snapshot_position()")
    standalone.run(build / "baton-0.4.0", "dump", "-f", tmp_path / "dump")
