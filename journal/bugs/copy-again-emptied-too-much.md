# `copy_again` emptied what no copy brought back

**Found by** an independent tester (a model), in unreleased code.

**How it showed.** Five ways, each after the command had succeeded.

- Partitions that were subscribed under their own names were emptied with their root, and stayed empty.
- With `origin = none` both ways, rows that the other side had yet to apply were gone here for good.
- Another subscription's backlog, from before the table had moved, overwrote the copy.
- The slot was gone, or the table lacked a column, so no copy followed.

**Cause.** The command emptied the table at once, and checked only that no other subscription listed it.

**Fix.** `copy_guard` widens the list to every subscribed relative, and refuses in the other cases. Two-way, it first waits up to 15 s for the
slots here to pass the last commit. It cannot tell which slot is the publisher's, so any consumer that is behind makes it refuse.

Emptying the table inside the copy's own transaction would cover every failing copy. But a large table is copied in many transactions. So a copy that
fails on a row, as for a missing label, still leaves the table empty until that is mended.

**Test.** The last four in `tests/e2e/test_copying_again.py`.

**Cost.** Two more queries on the publisher.
