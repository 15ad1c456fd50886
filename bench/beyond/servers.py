"""One standalone server of either engine: with plenty of memory to load, or held to a limit."""

import contextlib
import dataclasses
from collections.abc import Iterator
from pathlib import Path

from driver.cluster import Cluster
from driver.main import local_baton
from driver.options import Options
from driver.postgres import PostgresServers, install

MB = 1 << 20


class TunedPostgres(PostgresServers):
    """The night's settings, but with its parts of the memory in proportion to the whole."""

    def __init__(self, options: Options, folder: Path, megabytes: int):
        super().__init__(options, options.pg_bin or install(), folder)
        self.megabytes = megabytes

    def settings(self, index: int) -> dict[str, str | int]:
        shares = {"shared_buffers": 4, "effective_cache_size": 1, "work_mem": 64,
                  "maintenance_work_mem": 8, "autovacuum_work_mem": 32, "wal_buffers": 64}
        return {**super().settings(index), "max_connections": self.options.clients + 20,
                "huge_pages": "off",  # A cgroup would not count them.
                **{name: f"{max(1, self.megabytes // share)}MB" for name, share in shares.items()}}


@contextlib.contextmanager
def server(options: Options, folder: Path, megabytes: int) -> Iterator[Cluster]:
    if options.engine == "baton":
        with local_baton(dataclasses.replace(options, memory=f"{megabytes}MB"), folder) as cluster:
            yield cluster
        return
    postgres = TunedPostgres(options, folder, megabytes)
    try:
        yield postgres.start()
    finally:
        postgres.stop()
