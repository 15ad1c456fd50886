# A second change of a row excused a stale read of it

**Found by** an independent tester's fuzzer, before any release had it.

**How it showed.** One serializable statement waited for a hot row and took its newer version, then read that row from its old snapshot, and then changed it again by a
trigger. It committed a ledger entry of "100 -> 1110", where every serial order gives "1100 -> 1110".

**Cause.** A row leaves the read set when the transaction changes it, because the change proves that nobody has committed it since the snapshot. I took any change that
met no conflict for that proof. A change of the transaction's own version proves nothing.

**Fix.** `RowAccess::write` decides it, from the stamp that it replaces. That must be of a transaction that the snapshot has.

**Test.** The last case of `serializable_retries.case`, the theme "hot rows" of the generated schedules, and `BROKEN_SECOND_CHANGE_FORGETS` in `models/serializable_locks.pml`.
The model had only one change of a row, and the themes none that came after a read in one statement.
