"""Either end of a subscription, with the faults that each kind of server can be given."""

import contextlib
import os
import shutil
import signal

import psycopg
from harness import wait_until
from small_disks import MOUNT, filled, move_to_small_disk

RUN_UNLESS_HELD = MOUNT + """ && while :; do
    setpriv --pdeathsig=KILL "$2" serve --config "$1.toml" &
    echo $! > "$1.pid"; wait $!; touch "$1.ended"
    while [ -e "$1.ended" ]; do sleep 0.02; done; done"""


class End:
    faults = ()

    def __init__(self, server):
        self.server = server

    def rows(self, sql):
        """Tries again while a disk that was full is still taken to be."""
        def attempt():
            with (contextlib.suppress(psycopg.errors.DiskFull, psycopg.errors.DeadlockDetected,
                                      psycopg.errors.InsufficientResources),
                  self.connect() as session):
                cursor = session.execute(sql)
                return [cursor.fetchall() if cursor.description is not None else []]
        return wait_until(attempt, f"there is room for {sql}")[0]

    def connect(self):
        def attempt():
            with contextlib.suppress(psycopg.OperationalError):
                return self.server.connect()
        return wait_until(attempt, "it takes a connection")


class PostgresEnd(End):
    faults = ("going_back",)

    def __init__(self, server):
        super().__init__(server)
        server.psql("ALTER SYSTEM SET wal_retrieve_retry_interval = 50; SELECT pg_reload_conf()")

    def crash(self):
        self.server.stop()
        self.server.start()

    def going_back(self):
        return self.server.going_back()

    def is_following(self):
        return not self.rows("SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r'")

    def lasting_error(self):
        last = (self.server.folder / "log").read_text().rpartition("ERROR:")[2].split("\n")[0]
        return last if "publication" in last or "duplicate key" in last else None


class BatonEnd(End):
    def is_following(self):
        return self.rows("SELECT state FROM baton_subscriptions") == [("following",)]

    def lasting_error(self):
        return self.rows("""SELECT error_code, error_message FROM baton_subscriptions
                            WHERE error_code !~ '^(08|40|53|57|55006)'""")


class ClusterEnd(BatonEnd):
    def crash(self):
        primary = self.server.primary()
        self.server.kill(primary)
        self.server.primary()
        self.server.start_node(primary)
        self.server.wait_until_all_serve()


class NodeEnd(BatonEnd):
    """On a small disk of its own."""

    faults = ("going_back", "full_disk")

    def __init__(self, server, stack):
        super().__init__(server)
        stack.callback(lambda: server.restarted[-1].kill())
        self.disk = move_to_small_disk(server, 0, RUN_UNLESS_HELD, megabytes=512)

    @contextlib.contextmanager
    def down(self):
        ended = self.server.folder / "node0.ended"
        os.kill(int((self.server.folder / "node0.pid").read_text()), signal.SIGKILL)
        wait_until(ended.exists, "it has ended")
        yield
        ended.unlink()
        self.connect().close()

    def crash(self):
        with self.down():
            pass

    def full_disk(self):
        return filled(self.disk, 0)

    @contextlib.contextmanager
    def going_back(self):
        image = self.server.folder / "image"
        with self.down():
            shutil.copytree(self.disk, image)
        yield
        with self.down():
            for entry in self.disk.iterdir():
                shutil.rmtree(entry) if entry.is_dir() else entry.unlink()
            shutil.copytree(image, self.disk, dirs_exist_ok=True)
        shutil.rmtree(image)
