# Rules for two regions

## Problem

Testers showed six ways to two writers, three to commits that were given up unasked, and three to repeated values. [The first design](standby-region.md) had been mended one bug at a time.
Most had one of three causes: a partner was known by its name, one node could lengthen another's lease, and two histories' epochs could cross.

## Who the partner is

The record has the partner's cluster id, from cluster version 7 on. Another id grants no lease and is not followed, but a promotion that it shows is obeyed.

| When another id is taken on | |
|---|---|
| Whenever it calls | That was the bug |
| Only after `baton forget --standby` | Safe, but it breaks the manual's rebuild. Not built |
| Whenever it is at the recorded addresses | The last standby may have been forced before it was lost. A region that was down meanwhile would open with no loss marked. Not built |
| **There, by a primary in office, or else after `forget`** | A region that is open has its lease or an operator's word. Built |

An offer names the taker's generation and not its id. That also covers a record which is made again from nodes that missed the switch.

## The lease

| Option | |
|---|---|
| The longest that any voter reports | One stopped clock reopens the region. That was the bug |
| The primary's own | The same, if the stopped clock is the primary's. The simulation shows it with `kVotersNeedNoLease` |
| A voter without one hangs up | It would lose its snapshots' lease after a minute, and could not catch up. Not built |
| **A voter without one reports only what is saved already, and confirms nothing** | No message changes. Built |

A primary can then lack a lease that its voters have, so it hands over. It may still win an election, since it may have the best log.
A region that is shut replaces no voter: they only seem to lag.

The word of `reopen` has two parts. A node may lead without a lease until the region has had a primary. It may follow without one until it sees the standby itself.
With only the first, a region whose primary alone reached the standby could not be reopened at all.

A new standby gets 10 s. The price is that a healthy primary stops when it loses the standby's etcd, and that a forced promotion takes 12 s longer.

## How far sequences skip

The log counts its losses, and a counter skips once for each. A loss of ten years skips further than any shorter one, so it serves as a whole range.
A forced promotion notes in the record how many losses its history is to have: the most that it knows of, one for each promotion that it may have missed, and its own. Its primary logs the difference.
The log's form is unchanged, and a restore passes those losses by the note that the archive has.

| A region that is forced | May have missed |
|---|---|
| A standby that follows | None |
| One that has offered or given back the turn | One for each offer |
| One that is in charge | One more than that |

`models/forced_turns.pml` found two faults in the first rule. A standby that still counted an old offer could be handed the turn again, so the command now brings its record up to date first.
The other stays. After a switch the two regions drop the count a moment apart. If they are cut in that moment, one is forced, and the other is forced twice, two can have the same range. Keeping the count for good would cost every ordinary forced promotion a range.

The skip by time followed the manual only for wide sequences. Following it exactly would stop at a sixteenth after 134 s for an `int`, and two later recoveries would then skip alike. So the slow curve stays, as a third sixteenth.

## Which log is the later

| Option | |
|---|---|
| Each turn has its own range of epochs | Positions have room for 2^23 epochs, and no range is safe from records that are made again. Not built |
| Each folder notes the turn that it last followed | A node that has just begun to follow may have less than one that was down. Not built |
| **The log that has the last forced promotion** | The record has its epoch, and the log has a loss just after that. Built |

## Also tried

| | |
|---|---|
| `bench/time_regions.py --round-trip-ms 250`, with a small load on a busy machine | Both switches and the forced promotion worked, with the default lease |
| Each member of the standby's etcd stopped for 4 s, twice, with a lease of 2 s | The region in charge never shut. A voter's read now goes on to the next member as soon as one is late |
| 1,200 seeds of each of the four simulations | Two alarms, both the checker's own. It held a primary that had already stood down, and one of an earlier turn, to the log of a later forced promotion |
