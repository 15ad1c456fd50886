"""Runs seeds and scripts on one pair of servers."""

import contextlib
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .drawing import Drawing
from .ends import BatonEnd, End, started_baton, started_postgres
from .hazards import Hazards
from .migrations import Migrations
from .steps import Step, script_of, shrink
from .subscription import Failure
from .trial import Trial

MODES: dict[str, type[Drawing]] = {"hazards": Hazards, "migrations": Migrations}
PUBLISHERS = ["baton", "postgres"]


@dataclass
class Find:
    failure: Failure
    steps: list[Step]

    def __str__(self) -> str:
        return f"# {' '.join(str(self.failure).split())}\n{script_of(self.steps)}"


class Pair:
    def __init__(self, publisher: End, subscriber: BatonEnd) -> None:
        self.publisher, self.subscriber = publisher, subscriber
        self.tally: Counter[str] = Counter()

    def trial(self) -> Trial:
        return Trial(self.publisher, self.subscriber, self.tally)

    def run_seed(self, mode: str, seed: int, rounds: int, only: str = "") -> Find | None:
        trial = self.trial()
        failure = trial.play(MODES[mode](seed, trial.subscription).history(rounds, only))
        return Find(failure, trial.steps) if failure else None

    def replay(self, steps: list[Step]) -> Find | None:
        trial = self.trial()
        failure = trial.play(steps)
        return Find(failure, trial.steps) if failure else None

    def shrunk(self, find: Find) -> Find:
        def fails_alike(steps: list[Step]) -> bool:
            nonlocal find
            again = self.replay(steps)
            if again and again.failure.kind == find.failure.kind:
                find = again
            return find is again

        shrink(find.steps, fails_alike)
        return find


@contextlib.contextmanager
def started_pair(program: Path, folder: Path, publisher: str, replicas: int = 0) -> Iterator[Pair]:
    with (started_postgres() if publisher == "postgres"
          else started_baton(program, folder / "publisher", replicas) as source,
          started_baton(program, folder / "subscriber", replicas) as subscriber):
        yield Pair(source, subscriber)
