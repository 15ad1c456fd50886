"""A throwaway PostgreSQL of the version that Baton follows, reachable only by its own socket."""

import contextlib
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

import psycopg
from driver.cluster import Session
from driver.processes import run

PROGRAMS = Path("/usr/lib/postgresql/15/bin")


@contextlib.contextmanager
def postgres_session() -> Iterator[Session]:
    owner = "nobody" if os.geteuid() == 0 else None  # PostgreSQL refuses to run as root.
    with tempfile.TemporaryDirectory(prefix="baton-oracle-") as folder:
        if owner:
            shutil.chown(folder, owner)

        def as_owner(program: str, *arguments: str) -> None:
            run([PROGRAMS / program, "-D", f"{folder}/data", *arguments], user=owner, cwd=folder)

        as_owner("initdb", "--username=oracle", "--auth=trust", "--locale=C", "--encoding=UTF8",
                 "--lc-ctype=C.UTF-8", "--no-sync")
        as_owner("pg_ctl", "start", "-l", f"{folder}/log", "-o",
                 f"-k {folder} -p 5432 -c listen_addresses= -c fsync=off -c jit=off "
                 "-c autovacuum=off")  # Or its plans, and so its first error, depend on time.
        try:
            with psycopg.connect(host=folder, port=5432, user="oracle", dbname="postgres",
                                 autocommit=True, prepare_threshold=None) as session:
                yield session
        finally:
            as_owner("pg_ctl", "stop", "-m", "immediate")
