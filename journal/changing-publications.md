# Changing a subscription's publications

**The problem.** A change is sent by the publications that had its table when it was written. A subscriber that turns from `p` to `q`
while it is behind misses what was written to a table before that joined `q`, and says `following`.

| Option | What happened |
|---|---|
| Let given-up names go on answering in the stream ([0.5.0](bugs/moved-table-lost-its-backlog.md)) | It could not work on PostgreSQL. On Baton five more losses were found: the table left again, the name was renamed and dropped, the stream began on a lagging replica, a write came while no publication had the table, and another publication took the name |
| [Drain the old publication](stream-leads.md#draining-a-publication-that-is-given-up) beside the new | It failed two of the net's three pairs. It too mixed two lists in one stream |
| Refuse the statement while behind | Safe, but a stream whose publication has been dropped never catches up. Not built |
| Always wait, and stop every kept table otherwise | It would stop the commonest use, which is to get round a stuck table with a narrower publication that has long been there. Not built |
| **Prove, else wait, else stop the table** | Chosen. No stream has two lists, and nothing new is stored |

**The proof.** On PostgreSQL, the publication's row and the table's place in it are older than the slot's `catalog_xmin`. That lags, which
is why it was once set aside, but here a miss only leads to the wait. On Baton, the commit that last grew the publication is before
the slot's confirmed position.

Two guesses about Baton were wrong. Comparing the position of the growth with the confirmed one misses a transaction that writes, adds the
table, and commits later. Comparing it with the restart position is sound, but that moves only every 4 MB, so a quiet publisher never gave a proof.
The log between the two is now searched for the commit.

**The wait** is for a position after the new list was read. PostgreSQL's `ADD TABLE` does not wait for writers, whose earlier rows are
decoded without it, so the position comes from a temporary slot, which does wait. A standby's position would do as well as a primary's, since the order
is the log's. The primary is preferred only because a lagging standby may not show the table yet.

**The cure had to be mended too.** After the copy, a publication that is newer than the backlog still made the publisher refuse that backlog.
Once it has refused, the stream now starts at the oldest table's copy.

**What 0.5.0 left.** Its stored names are judged once, by the same proof. A subscriber that still runs 0.5.0 and sends them is refused.

**Cost.** A table may be stopped though it has missed nothing, as when the old publication is dropped just after the new one was made.
A clean comparison lifts that.

**Tests.** `tests/e2e/test_moving_tables.py`.
