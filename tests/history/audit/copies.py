"""Takes dumps and backups under the faults. Each that succeeds is restored, and read as a view."""

import contextlib
import itertools
import random
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import clients, postings, recorder
from .lab import Lab
from .records import Incident, Operation
from .wire import Failure, Session

NO_NODE = -1
MOST_RESUMES = 8


class Copier:
    def __init__(self, lab: Lab, load: recorder.Load):
        self.lab = lab
        self.load = load
        self.chance = random.Random(0)
        self.dump_seconds = 1.0  # Of the last one that was not interrupted.

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        stopping = threading.Event()
        with ThreadPoolExecutor(1) as pool:
            copying = pool.submit(self.keep_copying, stopping)
            try:
                yield
            finally:
                stopping.set()
        copying.result()

    def keep_copying(self, stopping: threading.Event) -> None:
        """The run ends with one of each, so that some succeed however many the faults cut short."""
        ways = [self.dump, self.resumed_dump, *([] if self.lab.servers else [self.backup])]
        folders = (self.lab.folder / f"copy{number}" for number in itertools.count())
        for way in itertools.cycle(ways):
            if stopping.wait(1):
                break
            self.copy(way, next(folders))
        for way in ways:
            if problem := self.copy(way, next(folders)):
                self.lab.journal.add(Incident(f"after the run, a {way.__name__} failed: {problem}"))

    def copy(self, way: Callable[[Path, Operation], None], folder: Path) -> str:
        """Returns why it failed, if it did."""
        # Only a backup promises every commit from before it began, as a primary does.
        operation = Operation("copy", way.__name__, NO_NODE, way == self.backup, time.monotonic())
        folder.mkdir()
        try:
            way(folder, operation)
        except Failure as failure:
            operation.message = str(failure)[-300:]
        operation.end = operation.end or time.monotonic()
        self.lab.journal.add(operation)
        if operation.views or operation.outcome != "ok":
            shutil.rmtree(folder)
        return operation.message

    def dump(self, folder: Path, operation: Operation) -> None:
        self.take(operation, *self.dump_command(folder))
        self.dump_seconds = operation.end - operation.start
        self.restore_dump(folder, operation)

    def resumed_dump(self, folder: Path, operation: Operation) -> None:
        """It is killed twice, and resumed after that and after any fault that ends it."""
        command = [*self.dump_command(folder), "--resume"]
        for _ in range(2):
            with contextlib.suppress(subprocess.TimeoutExpired):
                subprocess.run([self.lab.program, *command], capture_output=True, check=False,
                               timeout=self.chance.uniform(0.2, 0.7) * self.dump_seconds)
        for _ in range(MOST_RESUMES):
            with contextlib.suppress(Failure):
                self.take(operation, *command)
                break
            time.sleep(1)
        else:
            self.take(operation, *command)
        self.restore_dump(folder, operation)

    def dump_command(self, folder: Path) -> list[str]:
        return ["dump", f"--folder={folder / 'dump'}", "--jobs=2", "--part-rows=2000",
                "--patience=10", "--resume-within=60",
                f"--dbname={recorder.any_of(self.load.hosts)}"]

    def restore_dump(self, folder: Path, operation: Operation) -> None:
        where = f"--folder={folder / 'dump'}"
        with self.lab.spare_node(folder) as host:
            recorder.on_primary([host], "SELECT 1")
            self.run("restore", where, "--jobs=2", f"--dbname={recorder.any_of([host])}")
            read(host, operation)

    def backup(self, folder: Path, operation: Operation) -> None:
        where = f"--folder={folder / 'backup'}"
        self.take(operation, "backup", "take", where, f"--dir={self.lab.folder}")
        self.run("backup", "restore", where, f"--data-dir={folder / 'data'}")
        with self.lab.spare_node(folder) as host:
            read(host, operation)

    def take(self, operation: Operation, *arguments: str) -> None:
        self.run(*arguments)
        operation.outcome, operation.end = "ok", time.monotonic()

    def run(self, *arguments: str) -> None:
        done = subprocess.run([self.lab.program, *arguments], text=True, capture_output=True,
                              timeout=3 * recorder.PATIENCE_SECONDS, check=False)
        if done.returncode < 0:
            self.lab.journal.add(Incident(f"baton {arguments} ended with {done.returncode}"))
        if done.returncode:
            raise Failure(done.stderr)


def read(host: str, operation: Operation) -> None:
    with recorder.retry(lambda: Session(host, recorder.PATIENCE_SECONDS)) as session:
        session.ask(clients.BEGIN_READ)
        view = clients.read_view(session, with_scans=True)
        view.totals = clients.read_totals(session)
        if session.row("SELECT to_regclass('books.posting')")[0]:
            operation.odd_rows = postings.read_odd_rows(session)
    view.end = operation.end
    operation.views.append(view)
