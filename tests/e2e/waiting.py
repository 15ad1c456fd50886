"""Makes statements wait, for a lock or for the disk, and watches them meanwhile."""

import contextlib
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import wait_until
from log_devices import lodge_logs
from psycopg.pq import DiagnosticField


def send(session, sql):
    session.pgconn.send_query(sql.encode())


def has_answer(session):
    session.pgconn.consume_input()
    return not session.pgconn.is_busy()


def outcome(session):
    """The SQLSTATE of the statement that was sent, or None if it succeeds."""
    wait_until(lambda: has_answer(session), "it has answered")
    *_, last = iter(session.pgconn.get_result, None)
    return (last.error_field(DiagnosticField.SQLSTATE) or b"").decode() or None


def until_waiting(watcher, event="Lock", sessions=1):
    count = "SELECT count(*) FROM pg_stat_activity WHERE %s IN (wait_event_type, wait_event)"
    wait_until(lambda: watcher.execute(count, [event]).fetchone()[0] >= sessions, "they wait")


@contextlib.contextmanager
def slow_writers(node, *writes):
    """Meanwhile eight sessions repeat each write, in transactions that overlap."""
    done, under_way = threading.Event(), set()

    def repeat(write):
        with node.connect() as session:
            while not done.is_set():
                session.execute(f"{write}; SELECT pg_sleep(0.1 + random() / 10)")
                under_way.add(session.info.backend_pid)

    with ThreadPoolExecutor(8 * len(writes)) as pool:
        writers = [pool.submit(repeat, write) for write in 8 * writes]
        try:
            wait_until(lambda: len(under_way) == len(writers), "all write")
            yield
        finally:
            done.set()
            for writer in writers:
                writer.result()


class HangingDisk:
    """Its `node` has run `setup`, and has then been restarted."""

    def __init__(self, start_cluster, folder, device, setup):
        library, self.flag = folder / "disk.so", folder / "hung"
        subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("hanging_disk.c"),
                        "-o", library], check=True)
        self.node = start_cluster(replicas=0, memory="32MB")
        self.node.psql(f"{setup}; CHECKPOINT")
        self.node.stop()
        lodge_logs(self.node, device)
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(library))
            patch.setenv("HUNG", str(self.flag))
            self.node.start()

    @contextlib.contextmanager
    def hung(self):
        self.flag.touch()
        try:
            yield
        finally:
            self.flag.unlink()
