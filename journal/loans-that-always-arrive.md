# Loans that always arrive

**The problem.** An independent tester (a model) showed three ways in which a borrowed page never entered the pool, and one in which it ended the node.
All four are about the *arrival*: the loan, and the records that replay queues for its page until the copy is installed.

## A blank copy

A server that copies a shard takes only the pages in use. It later lends a freed page as a blank with position 0, and the borrower applied its queued records to that.

| Option | |
|---|---|
| Skip every record up to the answer's `reflects` | Unsafe. For a blank that is the lender's saved position, which its replay may not have reached. A new map of free pages would lose allocations (`BROKEN_BLANK_MAP_SKIPS`) |
| The lender stamps the blank with the position that it had replayed | Safe, but a shard's copy and the comparison of nodes both take position 0 for the end of the maps. It would also leave the crash in place beside a lender of 0.6.0 |
| **The borrower decides by the kind of page** | Chosen. It needs no new message |

The log makes every page before it changes it, except the maps and the fixed roots, which are never freed. A record that makes a page voids the arrival.
So if an ordinary page comes blank, all its queued records lead up to its freeing, and if a map comes blank, none of them is in it.
The model found one more need: the blank must keep the position, or a recovery applies the old records to the stored page (`BROKEN_BLANK_AT_ZERO`).

## A busy page

A copy from a lender that is one second behind lacks one second of records, whenever it is asked for. So the borrower must keep those, read them again, or wait.

| Option | |
|---|---|
| Ask again when the queue passes 4 MB, as before | Never ends |
| Queue only the page's own part of each record | Gains a small factor, so the same hang comes at a longer lag |
| Let the queue grow | A lender may be 2 GiB behind |
| Read the log again at the installation | A borrowing replica keeps as little as 4 MB of log |
| **Queue up to a share of the heap, and then let replay wait** | Chosen |

Replay waits only while a lender's reports show it moving, so a stuck lender costs it 2 s at most. Two servers cannot wait for each other for good:
each asks for a position that it has itself passed, and one that waits stands still.
If it is the borrower that lags, nothing waits, since records that the copy has are no longer queued.

This is the one case in which a query can hold replay up. It takes a lender's lag, and at least 4 MB of records for pages that are on their way.
At first even a query that had timed out could do so, which a tester pointed out. Now replay goes on once nobody has wanted the page for a second.

## Nobody waits any longer

An arrival used to be voided by any waiter's error. Merely keeping it would not do: a busy page's queue would overflow before the next statement came.
So such an arrival *lingers*, and replay or the tending thread installs it. Replay also installs any whose queue has passed 64 kB, so a waiter that is short of CPU loses nothing.

Nothing here was timed. Replay has one more load of a flag for each batch.
