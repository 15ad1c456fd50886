# A restored cluster took another's positions for its own

**Found by** a review (a model) of how a restore picks its epoch.

**How it showed.** A consumer that started at a position of one restored cluster, on another with a lower epoch, was accepted, and
every commit lay before its start. That is half of all pairs. The rest was read and not seen: with equal epochs, one time in 4,096,
`WAIT FOR LSN` and `pg_xact_status` would answer for the other's commits. Logs and tokens were safe, by their nonce and key.

**Cause.** After a loss, positions and transaction IDs go by the epoch. A restore drew it at random, above that of its point only, so it
could also be at or below that of a later `baton recover`. A stream took any position ahead of the log as one still to come.

**Fix.** A restore draws above every recovery in the archive, and claims the number by creating
[its note](later-restore-repeated-sequence-values.md), so no two from one folder share one. A stream refuses a start that is more than
half a jump beyond the primary's log. Making each epoch higher than the last restore's was rejected: with a random step, hourly trials would
use up the 23 bits in half a year, and without one, two copies of a folder would always give the same number.

Chance still decides where there is no note, and for a recovery that comes after the restore.

**Test.** `test_a_restore_takes_no_epoch_that_another_has` and `test_no_stream_starts_at_a_position_of_another_restore`, in
`tests/e2e/test_two_restores.py`.

**Cost.** None.
