# Keeping transaction IDs behind the calendar

A restore with no witness starts its IDs at a number that goes by the clock. That passes all earlier IDs only if none was ahead of the calendar, and three
things took them there: each restore passed the last by 2^40, which is nine minutes; each recovery added as much for every epoch since the last loss; and a new record's
random step of 1,000 to 3,000 epochs came to 6 to 19 days. Tests showed [IDs going back](bugs/ids-went-back-with-a-right-clock.md) by all three routes.

Of three wishes, one must go: histories 2^40 apart, no waiting, and 63 bits.

| Option | Outcome |
|---|---|
| A faster calendar | An era a second needs 71 bits |
| Keep the jumps, and show no ID until the calendar has caught up | Right, but an outbox's inserts would stand still for nine minutes after a second restore, and for hours after a recovery with many epochs |
| Start a restore that finds no note further ahead | No use. The first restore finds none either |
| Jump to the calendar, always | A recovery would rest on a clock where it had not. Two quick ones on machines whose clocks differ would go back |
| **Jump to the calendar if what is known bears the clock out, and by eras otherwise** | Chosen |

Counting is never the trouble. The calendar gives two billion IDs a second, 20,000 times what a primary uses. So an earlier history is always far behind it.

What is known is the surviving log, the notes with the backups, and etcd. etcd's lead was too coarse, and says nothing once a jump has stopped short of its era. So the record has a
mark too, which the primary keeps up to 2^32 above its IDs once they are on the calendar. A skip waits for it. A recovery's jump is noted just after it, with no round to etcd inside promotion. If that is lost
too, the calendar covers it. The clock is believed unless one of these is over 10 s ahead of it.

A recovery's jump is whole turns of a change stream's 32 bits, so it can end 2 s ahead. The functions that show IDs wait that out, on replicas too. The wait is set when the jump
is made or replayed. Deriving it from each ID would be simpler, but a cluster that an earlier release took days ahead would then stall when the calendar came near.

**Cost.** Two restores that know of each other are 2^32 apart at least, not 2^40, and the second waits for that if it comes within 2 s. If the first lives on, it reaches the second's IDs
after running 20,000 times as long as lay between them, at 100,000 transactions a second. A wrong clock that happens to show a time just after the last known jump is believed.

## Version 5

The record has no mark there, and a [new record's step showed](bugs/ids-went-back-at-version-5.md) in the IDs. In its first epoch the lead now stands in for the mark.
`recover` makes it an era that is behind the calendar, or, if what the nodes remember allows IDs ahead of that, one that passes them all. 0.5.0 reads it as a lead, and goes further.

In any other recovery two pasts look alike. In one, the lost epochs were led by this release, and their IDs are behind the calendar. In the other, a node of 0.5.0 led one of them after
a loss, and jumped by eras. That leaves the record as it was, and its log is gone. Stopping at the calendar would repeat IDs with etcd whole, so those recoveries still go by eras,
and the manual says so. For the same reason `Record::spent` alone would not do as the sign of a new record: it stays set long after the cluster has opened.

A record that 0.5.0's `recover` made has no such lead. If this release opens on it, with a log from before a jump of 0.5.0 that is still ahead, it stops at the calendar, below that jump.

IDs that 0.5.0 has taken ahead stay there until the calendar passes them.
