# A row that was written here came back in a copy

**Found by** asking what else the known stop with 23505 could do.

**How it showed.** Two sides followed each other with `origin = none`. A row was written here between `copy_again` and the copy, and reached the other side.
A table with no key then had it twice. And if it was deleted here, and the delete arrived after the snapshot, it was back here alone. The state was `following`.

**Cause.** Only the command waited for this side's writes to be delivered, and the snapshot came later.

**Fix.** The snapshot is taken under a lock on the table, once they are delivered. If the table has rows then, it is doubted. Emptying it again lost: nothing proves that those rows will come back.

**Left.** With a key, the copy still stops with 23505. A first copy does not wait, since the slots here may be any consumer's. It brings back a deleted row in the same way, which `tests/known_issues/test_subscribers.py` shows.
Waiting only for the slots that the publisher's subscriptions name was not tried. A side that waits to copy confirms nothing, so two that add a table at once would wait for each other.

**Test.** `tests/e2e/test_copying_again.py`.
