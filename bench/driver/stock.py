"""The workloads that come with pgbench and sysbench, with a check of what each leaves behind."""

import re

from .cluster import Cluster
from .options import Options
from .processes import RunError, run

PGBENCH_SCALE = 100
SYSBENCH_TABLES = 8
SYSBENCH_ROWS = 250_000


def number_in(text: str, pattern: str) -> float:
    found = re.search(pattern, text)
    if not found:
        raise RunError(f"no result in:\n{text}")
    return float(found[1])


def has_table(cluster: Cluster, name: str) -> bool:
    return bool(cluster.ask(cluster.primary,
                            f"SELECT count(*) FROM pg_class WHERE relname = '{name}'"))


def pgbench_tpcb(cluster: Cluster, options: Options, prepared: bool) -> float:
    """Transactions a second."""
    def pgbench(*arguments: str) -> str:
        return run([cluster.program("pgbench"), *arguments, cluster.primary.conninfo],
                   env=cluster.environment)

    if not has_table(cluster, "pgbench_history"):
        pgbench("--initialize", "--quiet", f"--scale={PGBENCH_SCALE}")
    rows = "SELECT count(*) FROM pgbench_history"
    before = cluster.ask(cluster.primary, rows)
    printed = pgbench("--no-vacuum", f"--protocol={'prepared' if prepared else 'simple'}",
                      f"--client={options.clients}", f"--jobs={options.threads}",
                      f"--time={options.seconds}")
    sums = {cluster.ask(cluster.primary, f"SELECT sum({column}) FROM pgbench_{table}")
            for table, column in (("accounts", "abalance"), ("tellers", "tbalance"),
                                  ("branches", "bbalance"), ("history", "delta"))}
    added = cluster.ask(cluster.primary, rows) - before
    if len(sums) != 1 or added != number_in(printed, r"actually processed: (\d+)"):
        raise RunError(f"WRONG: pgbench left sums of {sums} and {added} new rows:\n{printed}")
    return number_in(printed, r"tps = ([\d.]+)")


def sysbench_read_write(cluster: Cluster, options: Options, prepared: bool) -> float:
    """Transactions a second."""
    def sysbench(*arguments: str) -> str:
        # With an empty password, libpq takes the one in the environment.
        return run(["sysbench", "oltp_read_write", "--db-driver=pgsql",
                    f"--pgsql-host={cluster.primary.host}", f"--pgsql-port={cluster.primary.port}",
                    f"--pgsql-user={login['PGUSER']}", f"--pgsql-db={login['PGDATABASE']}",
                    f"--tables={SYSBENCH_TABLES}", f"--table-size={SYSBENCH_ROWS}", *arguments],
                   env=login)

    login = cluster.environment
    if not has_table(cluster, "sbtest1"):
        sysbench(f"--threads={SYSBENCH_TABLES}", "prepare")
        with cluster.connect(cluster.primary) as session:
            for table in range(1, SYSBENCH_TABLES + 1):
                session.execute(f"VACUUM ANALYZE sbtest{table}")
    printed = sysbench(f"--db-ps-mode={'auto' if prepared else 'disable'}",
                       f"--threads={options.clients}", f"--time={options.seconds}", "run")
    for table in range(1, SYSBENCH_TABLES + 1):
        rows = cluster.ask(cluster.primary, f"SELECT count(*) FROM sbtest{table}")
        if rows != SYSBENCH_ROWS:
            raise RunError(f"WRONG: sysbench left {rows} rows in sbtest{table}")
    return number_in(printed, r"transactions:.*\(([\d.]+) per sec")
