"""A history is a list of steps, and is written as one `verb: argument` on each line.

    there: SQL       On the publisher alone. If it fails there, the step does nothing.
    here: SQL        On the subscriber alone.
    both: SQL        On the publisher, and then its definitions on the subscriber.
    ahead: SQL       On the subscriber, and then on the publisher.
    later: SQL       As `both`, but the subscriber gets it only before its next definition or check.
    open: SQL        On the publisher, in a transaction that stays open until `commit` or `check`.
    subscribe: p1    Starts the subscription. It may end with WITH (...).
    alter: ACTION    ALTER SUBSCRIPTION, after emptying the tables that this newly takes in.
    behind: HOW      The subscriber falls behind: disabled, paused, locked or held.
    leak: BYTES      A held link passes that much more.
    resume:          It may catch up.
    wait:            It has caught up or stopped.
    cut:             The link's connections are closed.
    kill: SIDE       The publisher or the subscriber crashes, and starts again.
    restart: SIDE    The same with a clean stop.
    check:           It must be equal or stopped, and equal after the cure.
    flows:           It must be equal.
"""

import re
from collections.abc import Callable, Iterable
from typing import NamedTuple

WRITE = re.compile(r"INSERT|UPDATE|DELETE|TRUNCATE")
OF_PUBLICATION = re.compile(r"\w+ PUBLICATION")
OF_SAVEPOINT = re.compile(r"SAVEPOINT|RELEASE")
KEPT = {"subscribe", "flows"}  # Without a wait, a migration may earn its stop.


class Step(NamedTuple):
    verb: str
    argument: str = ""

    def __str__(self) -> str:
        return f"{self.verb}: {self.argument}".rstrip()


def definitions_in(sql: str) -> str:
    """The statements that a subscriber repeats."""
    return "; ".join(each for each in sql.split("; ")
                     if not any(kind.match(each) for kind in (WRITE, OF_PUBLICATION, OF_SAVEPOINT)))


def script_of(steps: Iterable[Step]) -> str:
    return "".join(f"{step}\n" for step in steps)


def read_script(script: str) -> list[Step]:
    lines = (line.strip().partition(":") for line in script.splitlines())
    return [Step(verb, argument.strip()) for verb, _, argument in lines
            if verb and not verb.startswith("#")]


def shrink(steps: list[Step], fails: Callable[[list[Step]], bool]) -> list[Step]:
    """Leaves out ever shorter runs of steps. The last step, which is the check, stays."""
    length = max(len(steps) // 3, 1)
    while True:
        before = len(steps)
        end = len(steps) - 1
        while end > 0:
            start = max(end - length, 0)
            fewer = steps[:start] + [step for step in steps[start:end] if step.verb in KEPT]
            if len(fewer) < end and fails(fewer + steps[end:]):
                steps = fewer + steps[end:]
            end = start
        if length == 1 and len(steps) == before:
            return steps
        length = max(length // 2, 1)
