"""Taking full backups of a local Baton cluster, one after another, beside the writers."""

import shutil
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor

from .cluster import Cluster
from .options import Options
from .processes import on_cores, run


def await_writers(cluster: Cluster, end: float) -> None:
    """They take seconds to log in, and an idle cluster's backup has no limit on its rate."""
    next_id = "SELECT txid_snapshot_xmax(txid_current_snapshot())"
    first = cluster.ask(cluster.primary, next_id)
    while time.time() < end and cluster.ask(cluster.primary, next_id) < first + 1000:
        time.sleep(0.2)


def back_up_until(cluster: Cluster, options: Options, end: float) -> list[float]:
    """Return the seconds that each took. The command shares the replicas' cores."""
    assert options.folder
    await_writers(cluster, end)
    program, seconds = options.build / "baton", []
    with tempfile.TemporaryDirectory(dir=options.back_up_to) as scratch:
        vault = f"{scratch}/vault"
        while (began := time.time()) < end:
            shutil.rmtree(vault, ignore_errors=True)
            run(on_cores(options.replica_cores,
                         [program, "backup", "take", "--dir", options.folder, "-f", vault]))
            seconds.append(time.time() - began)
        run([program, "backup", "verify", "-f", vault])
    return seconds


def start_backups(cluster: Cluster, options: Options, end: float) -> Future[list[float]]:
    return ThreadPoolExecutor().submit(back_up_until, cluster, options, end)
