"""Compares a subscriber's rows with its publisher's, and cures a stop as the manual says."""

import re
from collections import Counter

import psycopg

from .shapes import GATE, read_labels, read_outline, read_publications, read_published, read_tables
from .subscription import Failure, Stop, Subscription

MOST_CURES = 40
Rows = list[tuple[str, ...]]


class Senseless(Exception):
    """The history has made a set-up that nothing could follow, and ends there."""


def require_same(kind: str, name: str, columns: list[str], ours: Rows, theirs: Rows) -> None:
    if ours != theirs:
        extra, missing = (list(Counter(one) - Counter(other))[:3]
                          for one, other in ((ours, theirs), (theirs, ours)))
        raise Failure(kind, f"{name} {columns} has {extra!r:.300} and lacks {missing!r:.300}")


def require_equal(subscription: Subscription, kind: str) -> list[str]:
    """Of the tables that are published and have been taken in. Returns those that differ rightly:
    the operator has spoiled them, or a publication holds back some kind of change."""
    followed, excused = subscription.followed(), []
    for name, sent in read_published(subscription.publisher, subscription.names).items():
        if table := followed.get(name):
            theirs = sent.rows_at(subscription.publisher)
            sent.condition = "true"
            ours = sent.rows_at(subscription.subscriber)
            if sent.has_every_change and subscription.spoiled.isdisjoint(
                    each.oid for each in table.family()):
                require_same(kind, name, sent.columns, ours, theirs)
            elif ours != theirs:
                excused.append(name)
    return excused


def is_fresh(subscription: Subscription) -> bool:
    published = read_published(subscription.publisher, subscription.names)
    return (published.keys() == subscription.followed().keys()
            and usable_names(subscription) == subscription.names)


def require_sense(error: str) -> None:
    if "different column lists" in error:
        raise Senseless("a table has two column lists")


def require_same_outline(subscription: Subscription) -> None:
    has_enum = bool(read_labels(subscription.subscriber))
    if (read_outline(subscription.publisher, has_enum)
            != read_outline(subscription.subscriber, has_enum)):
        raise Senseless("the definitions differ")


def repeat_formulas(subscription: Subscription) -> None:
    """Gives columns here the generation expressions that they have on the publisher."""
    ours = read_tables(subscription.subscriber)
    for name, theirs in read_tables(subscription.publisher).items():
        for column in [] if theirs.parent else theirs.others():
            own, wanted = (re.sub(r"[() ]", "", table.formulas.get(column, ""))
                           for table in (ours[name], theirs))
            if own != wanted:
                subscription.subscriber.rows(f"ALTER TABLE {name} " + (
                    f"DROP {column}, ADD {column} {theirs.types[column]} GENERATED ALWAYS AS "
                    f"({wanted}) STORED" if wanted else f"ALTER {column} DROP EXPRESSION"))


def usable_names(subscription: Subscription) -> list[str]:
    """Its publications, without those that are gone."""
    if not (existing := list(read_publications(subscription.publisher))):
        raise Senseless("there is no publication")
    return [name for name in subscription.names if name in existing] or existing


def start_afresh(subscription: Subscription) -> None:
    subscription.drop()
    subscription.empty_all()
    subscription.names = usable_names(subscription)
    try:
        subscription.create()
    except psycopg.Error as error:
        require_sense(str(error))
        raise


def refresh(subscription: Subscription, again: list[str]) -> None:
    """A refusal is cured as a stop is. `again` has the tables to copy again."""
    try:
        if (names := usable_names(subscription)) != subscription.names:
            subscription.alter(f"SET PUBLICATION {', '.join(names)} WITH (refresh = false)")
        if again:
            subscription.copy_again(again)
        else:
            subscription.alter("REFRESH PUBLICATION")
    except psycopg.errors.SyntaxError:  # Releases up to 0.5.0 cannot copy a table again.
        start_afresh(subscription)
    except psycopg.Error as error:
        stop = Stop(error.sqlstate or "", str(error), error.diag.message_hint or "")
        more = [name for name in tables_to_copy(subscription, stop) if name not in again]
        if not more:
            raise Failure("its cure is refused", stop) from None
        refresh(subscription, again + more)


def tables_to_copy(subscription: Subscription, stop: Stop) -> list[str]:
    """Those of the hint, or else the published ones that the error is about."""
    require_sense(stop.message)
    if stop.code != "42704" and not stop.tables():
        raise Failure("its error names no table", stop)
    if hinted := re.search(r"copy_again = '([^']*)'", stop.hint):
        return hinted[1].split(", ")
    published = read_published(subscription.publisher, subscription.names)
    followed = {name: table for name, table in subscription.followed().items() if name in published}
    if stop.code == "42704":
        return [GATE, *followed]
    return [GATE] * ("gate" in stop.tables()) + [
        name for name, table in followed.items()
        if any(each.bare_name in stop.tables() for each in table.family() + table.ancestors())]


def cure(subscription: Subscription, stop: Stop, tried: list[str]) -> None:
    """`tried` has the cures that this same error has outlasted, and gets the next."""
    named = tables_to_copy(subscription, stop)
    is_hinted = "copy_again" in stop.hint
    if usable_names(subscription) != subscription.names or not is_hinted and not tried:
        tried.append("refresh")
        refresh(subscription, [])
    elif "copy" not in tried:
        tried.append("copy")
        refresh(subscription, named or [GATE])
    elif stop.code == "42704" and "wait" not in tried:  # One more try finds what it may leave out.
        tried.append("wait")
    elif (not named or stop.code == "42P01") and stop.position and "skip" not in tried:
        tried.append("skip")  # Its table is gone, or published no more.
        subscription.skip(stop.position)
    else:
        raise Failure("no cure ends its stop", f"{stop} after {tried}")


def cure_all(subscription: Subscription) -> None:
    cures: dict[Stop, list[str]] = {}
    for _ in range(MOST_CURES):
        if not (stop := subscription.catch_up()):
            return
        cure(subscription, stop, cures.setdefault(stop, []))
        subscription.tally[f"cure {cures[stop][-1]} for {stop.code}"] += 1
    raise Failure("no cure ends its stop", list(cures.items())[-2:])


def bring_up_to_date(subscription: Subscription) -> None:
    """Afterwards every published table is followed, and equal."""
    repeat_formulas(subscription)
    cure_all(subscription)
    require_equal(subscription, "it differs after the cure")
    for _ in range(MOST_CURES):
        if is_fresh(subscription):
            break
        refresh(subscription, [])
        cure_all(subscription)
    else:
        raise Failure("a refresh does not give it the published tables", subscription.followed())
    if excused := require_equal(subscription, "it differs after a refresh"):
        refresh(subscription, excused)
        cure_all(subscription)
        if excused := require_equal(subscription, "it differs after a new copy"):
            raise Failure("it differs after a new copy", excused)
    subscription.fed = set()
    subscription.note_fed()
    subscription.spoiled &= {table.oid for table in read_tables(subscription.subscriber).values()
                             if table.oid not in subscription.fed}
