# A first copy brought back a row that was deleted here

**Found by** reading the fix for [`copy_again`](copy-again-emptied-too-much.md).

**How it showed.** Two sides followed each other with `origin = none`. A row was deleted here, and the other side still had it when the copy's snapshot was taken. It came back here, and was then deleted there.

**Cause.** Only a table that was copied again waited for this side's writes to be delivered.

**Fix.** `stream/removals` reads the log that the slots here have yet to deliver, and that of the copy's own time if the table has rows. A delete, a new key or a `TRUNCATE` of the table in it is a doubt.

**Not chosen.** Waiting for the slots, as `copy_again` does. Two sides that each begin with a copy would wait for each other, and any idle slot would hold up the copy.

**Test.** `tests/e2e/test_copying_again.py`.

**Cost.** Only with `origin = none`, for a table that is also published from here: one reading of that log.
