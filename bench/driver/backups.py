"""Taking full backups of a local Baton cluster, one after another, beside the writers."""

import shutil
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor

from .options import Options
from .processes import on_cores, run


def back_up_until(options: Options, end: float) -> list[float]:
    """Return the seconds that each took. The command shares the replicas' cores."""
    assert options.folder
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


def start_backups(options: Options, end: float) -> Future[list[float]]:
    return ThreadPoolExecutor().submit(back_up_until, options, end)
