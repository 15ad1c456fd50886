# Waits that remain

Each of these holds somebody up for longer than PostgreSQL would, or than they asked. The cures were worked through on paper unless a row says otherwise.

| Wait | Cure that was considered | Why it lost |
|---|---|---|
| `LOCK TABLE` of a partition conflicts with that of its sibling | Lock the tables above only in SHARE mode | Two sessions that each lock a partition, and then truncate it or write through the table, would deadlock. Today they take turns. This was tried, since `IN SHARE MODE` locks just so, and one got 40P01 |
| | Lock nothing above, and have writers lock each partition that they touch | A waiting writer would hold the table, and deadlock with the locker's `TRUNCATE`. It would also keep a snapshot from before its wait, and miss the rows that the locker put back |
| | Stop the table's writers at a lock of another name, which lockers share | Two lockers that each write through the table and then truncate would still deadlock. So any cure needs the next one |
| DDL on one partition stops the writers of all | The same, with DDL locking only the partition | That would cure both. But a writer has its plan and snapshot before it knows its partitions, so it would have to start again in the middle of a statement |
| A change that follows a write in its transaction keeps its locks while it waits, as in PostgreSQL | Give way as other changes do | [That was built, and deadlocked](bugs/waiting-change-stops-all-writers.md) |
| So does one whose trigger or function waits | Undo it and run it again | The function would run twice. Firing a `TRUNCATE`'s triggers before its locks would let rows in that they never see |
| A concurrent index build that failed waits for open writers, to drop its index | Give the error at once, and drop it in the background | Until then the index would refuse duplicates, and a retry with `IF NOT EXISTS` would report success, which is [the bug that the wait fixed](bugs/timed-out-concurrent-index-stays.md) |
| The replies of `setval`, an advisory unlock, a slot's change, a message or a signal wait for stalled voters whatever the timeout | Send 57014, or the reply | The first would deny an effect that stays. The second could show what a failover loses. The wait ends when the primary steps down. In a try, `setval` outlasted a timeout of 0.1 s by the whole pause of 1.5 s, and then succeeded. `tests/known_issues/test_slow_machines.py` shows it |
| A statement and its held reply can take twice `statement_timeout` | Give the reply what is left of the limit | That [counted the client's own pause](bugs/held-reply-timed-out-wrongly.md). Counting only time at work could be right, and was not tried |
| One huge token, or one copy of 70 MB, cannot be cancelled | Yield inside it | They end by themselves, and [a yield would raise the peak of memory](bugs/long-date-pattern-holds-worker.md) |
| A row with a NULL searches all of a multi-column `IN` | A set for each pattern of NULLs | Their number doubles with each column. The search can be cancelled: over 3 million rows it obeyed a timeout of 1 s |
| A frozen restore holds up others from its folder | Take its lock after a time | Once it woke, two restores [could give the same sequence values](bugs/simultaneous-restores-missed-each-other.md) |
| A table whose unique key awaits its upgrade refuses inserts | Take them unchecked | That admits duplicates |
| A subscriber with a generated key cannot follow updates | Send the whole old row | [That was tried before](bugs/generated-key-cannot-be-subscribed.md), and stopped subscribers that had worked |
