"""Plays the steps of one history on a publisher and a subscriber."""

import contextlib
import re
import threading
from collections import Counter
from collections.abc import Callable, Iterable

import psycopg
from harness import paused  # type: ignore[import]

from . import verdict
from .ends import BatonEnd, End, Link
from .shapes import GATE, Published, read_published
from .steps import OF_PUBLICATION, WRITE, Step, definitions_in
from .subscription import CHANGE_OF_LIST, Failure, Subscription

# A statement here may rightly wait for the stream or an open transaction, which is then let go.
HOLD_SECONDS = 0.5


class Trial:
    def __init__(self, publisher: End, subscriber: BatonEnd, tally: Counter[str]) -> None:
        self.publisher, self.subscriber, self.tally = publisher, subscriber, tally
        self.link = Link(publisher)
        self.subscription = Subscription(publisher, subscriber, self.link, tally)
        self.steps: list[Step] = []
        self.owed: list[str] = []  # Definitions that the subscriber has yet to repeat.
        self.is_disabled = False
        self.pause = contextlib.ExitStack()
        self.holds = contextlib.ExitStack()
        self.open_transaction = contextlib.ExitStack()
        self.has_open_transaction = False
        self.steady: set[str] = set()  # Published and in the same shape since the last check.
        self.left: dict[str, tuple[Published, verdict.Rows]] = {}  # With their rows at leaving.

    def play(self, steps: Iterable[Step]) -> Failure | None:
        try:
            self.subscription.clear()
            for step in steps:
                self.steps.append(step)
                getattr(self, f"do_{step.verb}")(*filter(None, [step.argument]))
            if reports := self.publisher.bug_reports() + self.subscriber.bug_reports():
                raise Failure("a node has hit a bug", reports)
        except verdict.Senseless as reason:
            self.tally[f"cut short since {reason}"] += 1
        except Failure as failure:
            return failure
        except psycopg.Error as error:
            return Failure(f"a command has failed with {error.sqlstate}", error)
        finally:
            self.pause.close()
            self.holds.close()
            self.open_transaction.close()
            self.subscription.drop()
            self.link.close()
        return None

    def succeeds(self, side: str, action: Callable[[], object]) -> bool:
        """Steps are drawn with little care, so many are refused."""
        try:
            action()
        except psycopg.Error as error:
            if not error.sqlstate or error.sqlstate.startswith(("XX", "57014")):
                raise
            self.tally[f"refused {side} with {error.sqlstate}"] += 1
            return False
        self.tally[f"done {side}"] += 1
        return True

    def let_go(self) -> None:
        self.do_commit()
        self.holds.close()

    def succeeds_here(self, action: Callable[[], object]) -> bool:
        self.pause.close()
        timer = threading.Timer(HOLD_SECONDS, self.let_go)
        timer.start()
        try:
            return self.succeeds("here", action)
        finally:
            timer.cancel()
            timer.join()

    def repeat_definitions(self) -> None:
        while self.owed and self.succeeds_here(lambda: self.subscriber.rows(self.owed[0])):
            self.owed.pop(0)
            self.subscription.note_fed()

    def note_departures(self, sql: str, before: dict[str, Published]) -> None:
        """A table that leaves must still get the changes that were made until then."""
        now = read_published(self.publisher, self.subscription.names)
        for name in self.steady - now.keys():
            if re.fullmatch(r"ALTER PUBLICATION \w+ (DROP|SET) TABLE [^;]*", sql) and not (
                    self.has_open_transaction):
                self.left[name] = before[name], before[name].rows_at(self.publisher)
        self.steady = {name for name in self.steady if now.get(name) == before[name]}
        self.left = {name: kept for name, kept in self.left.items() if not any(
            each.name in now for each in kept[0].table.family() + kept[0].table.ancestors())}

    def do_there(self, sql: str) -> bool:
        before = {}
        if definitions_in(sql) or OF_PUBLICATION.search(sql) and WRITE.search(sql):
            self.steady, self.left = set(), {}
        elif OF_PUBLICATION.search(sql):
            before = read_published(self.publisher, self.subscription.names)
            self.steady &= before.keys()
        patience = "SET LOCAL lock_timeout = 100; " if self.has_open_transaction else ""
        whole = f"BEGIN; {patience}{sql}; COMMIT" if "; " in sql else patience + sql
        if not self.succeeds("there", lambda: self.publisher.rows(whole)):
            self.publisher.rows("ROLLBACK")
            return False
        if not WRITE.match(sql) or OF_PUBLICATION.search(sql):
            self.note_departures(sql, before)
        return True

    def do_here(self, sql: str) -> bool:
        return self.succeeds_here(lambda: self.subscriber.rows(sql))

    def do_later(self, sql: str) -> None:
        if self.do_there(sql) and (definitions := definitions_in(sql)):
            self.owed.append(definitions)

    def do_both(self, sql: str) -> None:
        self.do_later(sql)
        self.repeat_definitions()

    def do_ahead(self, sql: str) -> None:
        self.do_commit()
        self.repeat_definitions()
        is_possible = self.succeeds("there", lambda: self.publisher.rows(f"BEGIN; {sql}"))
        self.publisher.rows("ROLLBACK")
        if is_possible and not self.owed and self.do_here(definitions_in(sql)):
            self.subscription.note_fed()
            self.do_there(sql)

    def do_open(self, sql: str) -> None:
        self.do_commit()
        if not WRITE.match(sql):
            self.steady, self.left = set(), {}
        session = self.open_transaction.enter_context(self.publisher.connect())
        self.has_open_transaction = self.succeeds("there", lambda: session.execute(f"BEGIN; {sql}"))

    def do_commit(self) -> None:
        self.open_transaction.close()
        self.has_open_transaction = False

    def do_subscribe(self, argument: str) -> None:
        names, word, options = argument.partition(" WITH ")
        self.subscription.names, self.subscription.options = names.split(", "), word + options
        if not self.succeeds("here", self.subscription.create):
            raise verdict.Senseless("it cannot subscribe")

    def do_alter(self, action: str) -> None:
        self.repeat_definitions()
        self.succeeds_here(lambda: self.subscription.alter(action))
        if CHANGE_OF_LIST.match(action):
            self.left = {}
            self.steady &= read_published(self.publisher, self.subscription.names).keys()

    def do_behind(self, how: str) -> None:
        self.pause.close()
        if how == "disabled":
            self.is_disabled |= self.do_here("ALTER SUBSCRIPTION s DISABLE")
        elif how == "paused":
            self.pause.enter_context(paused(self.subscriber.pid()))
        elif how == "held":
            self.link.allow(0)
            self.holds.callback(self.link.allow, None)
        else:
            session = self.holds.enter_context(contextlib.closing(self.subscriber.connect()))
            self.succeeds_here(lambda: session.execute(f"BEGIN; LOCK {GATE} IN SHARE MODE"))
            self.do_there(f"INSERT INTO {GATE} VALUES (1)")

    def do_leak(self, length: str) -> None:
        if self.link.allowance is not None:
            self.link.allow(int(length))

    def do_resume(self) -> None:
        self.pause.close()
        self.holds.close()
        if self.is_disabled:
            self.is_disabled = not self.do_here("ALTER SUBSCRIPTION s ENABLE")

    def do_wait(self) -> None:
        self.do_commit()
        self.do_resume()
        self.subscription.catch_up()

    def do_cut(self) -> None:
        self.link.cut()

    def do_kill(self, side: str) -> None:
        self.restart(side, crashes=True)

    def do_restart(self, side: str) -> None:
        self.restart(side, crashes=False)

    def restart(self, side: str, crashes: bool) -> None:
        self.do_commit()
        self.pause.close()
        if side == "publisher" and not crashes:
            self.link.cut()  # PostgreSQL would wait for a held stream's answer.
            self.holds.close()
        (self.publisher if side == "publisher" else self.subscriber).restart(crashes)

    def do_check(self) -> None:
        self.do_commit()
        self.do_resume()
        if self.owed:
            self.subscription.catch_up()
            self.repeat_definitions()
        if self.owed:  # The rows here do not fit a definition.
            self.subscription.drop()
            self.subscription.empty_all()
            self.repeat_definitions()
            if self.owed:
                raise verdict.Senseless("a definition is refused here")
            verdict.start_afresh(self.subscription)
        verdict.require_same_outline(self.subscription)
        stop = self.subscription.catch_up()
        self.tally["stopped" if stop else "following"] += 1
        if not stop:
            self.require_equal()
        verdict.bring_up_to_date(self.subscription)
        self.steady, self.left = set(self.subscription.followed()), {}

    def do_flows(self) -> None:
        self.do_commit()
        self.do_resume()
        if stop := self.subscription.catch_up():
            reason = re.sub(r'"[^"]*"', "_", stop.message.partition(" | ")[0])
            raise Failure(f"it has stopped needlessly, since {reason}", stop)
        self.tally["following"] += 1
        self.require_equal()
        self.subscription.fed = set()

    def require_equal(self) -> None:
        verdict.require_equal(self.subscription, "it is following, and differs")
        for name, (sent, theirs) in self.left.items():
            if sent.has_every_change:
                sent.condition = "true"
                verdict.require_same("a table that has left lacks changes", name, sent.columns,
                                     sent.rows_at(self.subscriber), theirs)
