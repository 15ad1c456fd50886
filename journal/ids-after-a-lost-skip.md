# Transaction IDs after a skip is lost

Restoring a dump moves transaction IDs past the dump's. If `baton recover` or a restore from a backup then gave up the log with
that skip, IDs went back below it. An outbox poller's cursor was then ahead of every new row, and `pg_xact_status` called lost IDs
"in the future". An expected-failure test showed it. Reading the code showed a second way: each restore took a random step of up
to 4,096 × 2^40, so of two restores from one backup the later had the lower IDs half the time.

What survives a loss is the same whatever was lost, so only something outside the log can bound the lost IDs. None of the options
needed measuring.

| Option | Outcome |
|---|---|
| A larger fixed jump | Fails. The dump may come from a restored backup, which has made the same jump |
| Note each skip in etcd and in the backups' folder | Half of it was chosen. A node without `archive_dir` does not know where its backups are, and that is the very case of the test |
| Have `take` tell the node its folder | The node may not reach it, and a copy of the folder would lack the note |
| Raise the epoch past the skip | Positions go by the epoch too, and have no bits to spare |
| The clock, for every loss | One rule, but `recover` would rest on a clock where it had not, and every recovery would take IDs past what a `double` holds |
| Note each jump in etcd before the node opens | An extra round to etcd inside promotion. Noting the *lead* of IDs over the epoch needs none, since the epoch is there already |
| **etcd's lead where there is an etcd, and the clock where there may be no witness** | Chosen |

The lead is a field of the cluster record, not a key of its own. So every folder remembers it, and an etcd that has gone back is
noticed by the means that exist. Raising it is a swap that changes no voter and no epoch. The simulation raises it every two seconds
through its storms, and checks that no later record lowers it.

The calendar starts above 2^62, because release 0.3.0 took skips up to there and their dumps must still restore. It gives 2^21 IDs
to a millisecond, which lasts until 2091. Notes in the backups' folder keep two restores 2^40 apart, and cover a wrong clock.

Skips used to be rounded up by as much as 2^53, so that two histories which made the same skip would differ. That is gone: the
second skip now finds IDs past it already.

That left IDs ahead of the calendar after quick restores and after a new record, which [was a bug of its own](ids-behind-the-calendar.md).
With no witness and no clock, two restores of one backup cannot be told apart at all.

**Cost.** After a restore an ID takes 9 bytes in a log record, where it took 8, and never fits a `double`.
