# A subscription is a session in the primary, which applies many transactions as one

## The problem

A trial move from PostgreSQL needed a slot, a dump in its snapshot, a restore, and a `pgoutput` applier that the tester had to write.
Without one, payments stop for as long as a dump and restore take.

## Where it runs

| Option | |
|---|---|
| A command that applies SQL | Half the code. But somebody must keep it running through failovers, it pays for parsing and a round trip, and it needs `session_replication_role` |
| **A fiber in the primary** | Follows failovers by itself, and writes rows with no plan |

libpq speaks to the publisher, so URIs, several hosts, TLS and every login method come with it. Its socket is watched only while a fiber waits.
Its non-blocking connect ignores `connect_timeout` and still waits for the name server, so each connect gets a thread.

## Whole and once

The position is a row in the subscription's own tree, written in the transaction that applies the changes. In the catalog's tree, each commit would outdate every plan.

Transactions are gathered for up to 20 ms, each under a savepoint. So a conflict keeps all before it, and `SKIP` has exactly one to leave out.
Applying on several cores would need an order between transactions that share a row. It was not built, since one core is already faster than PostgreSQL decodes.

PostgreSQL confirms positions that hold no change without storing them. Then a slot that is ahead of the subscriber proves nothing. Here even those are saved first,
at most four times a second, so a slot that is ahead always means lost changes: a recovery or restore here, a second consumer, or a slot made anew.
A standby that was promoted while behind is found by its timeline's history.

Three things that PostgreSQL passes over stop it: a missing row, that gap, and a published table that was never refreshed. Each would surface only after the cutover.

## Foreign keys and triggers

The writer gets a copy of the catalog in which the table has no foreign keys and only its replica triggers. So no other writer pays for a flag.
The cost is that statements inside those triggers do check keys and fire ordinary triggers, unlike PostgreSQL's.

An update assigns only the columns that differ from the stored row, or every index entry would be made and every check run for each payment.

## The first copy

Ranges of one table need transactions of their own, and the snapshot is gone after a crash. So a restart must take the partial rows out.

| Option | |
|---|---|
| One transaction for each table, as in PostgreSQL | One core for the accounts: about nine hours at 3 TB |
| Keep all ranges open, and commit them together | A crash between those commits still leaves a part |
| **Only for a table that is empty, with other writers refused meanwhile** | Emptying it again can lose nobody's rows |

## Comparing without a pause

Digests by SQL on both sides need writes stopped until both snapshots are taken, and agree only if both print each type alike.
`baton_compare_subscription` takes a temporary slot's snapshot, holds the subscription at that position for a moment, and reads the publisher's rows into our own types.

## Figures

`bench/time_subscribers.py` with 500,000 accounts, all three servers on three cores of a loaded machine. So only the CPU counts.

| µs of the subscriber's CPU | PostgreSQL 18 | Baton |
|---|---|---|
| A row of the first copy | 6.2 | 2.6 |
| A transaction of the night, in three backlogs | 38.7, 48.8, 47.0 | 13.8, 13.8, 14.2 |

## Beyond memory

One fiber applies the changes in order, so it would wait for each miss in turn. It looks ahead in the stream instead.
With 2 million accounts and 96MB, three backlogs each. The rates are from the same loaded machine, and only a hint.

| | Misses a transaction | µs of CPU | A second |
|---|---|---|---|
| Fetch the leaves of 64 KiB of messages together, then apply them | 1.5 | 45 to 55 | 10,100 to 13,500 |
| Other workers fetch for 192 KiB ahead | 2.0 to 2.5 | 85 to 89 | 3,300 to 8,100 |
| **The same for 64 KiB, and for more only with more memory** | 1.6 to 1.7 | 47 to 51 | 13,400 to 14,800 |

**Wrong guess:** that the second lost because it stopped looking ahead too soon. The clock was evicting the fetched pages before their turn, since a new page has no credit and a small pool's hand goes round fast.

## The publisher is the limit

On 32 cores, with 2 million accounts and two replicas each, Baton applied six backlogs at 1.9, 1.1, 3.5, 2.4, 1.3 and 1.2 times PostgreSQL's rate. In the three where that was measured, the publisher's sender used a whole core.
It spent 26 to 41 µs on a transaction for Baton, and 21 to 23 for PostgreSQL. From a Baton publisher, on two loaded cores, the ratio was 2.8 and 3.2.

A pause of 1 ms at each lull in a backlog, to spare commits and wake-ups, gave 1.6, 1.0 and 1.3. It was left out.

A likely cause of that difference is that a slow subscriber's window is shut, so the sender makes no packet for each message. Forcing that, by a window of 128 KiB and pauses of 30 ms, was slower on two
loaded cores: 35,000 to 52,000 a second against 57,000 to 76,000. That test was wrong: on shared cores, a pause only wastes time.

A client that throws the messages away showed it, by the sender's CPU for a transaction. Two runs each, on a loaded machine:

| | µs | Packets |
|---|---|---|
| Read at once, on cores that it shares | 19, 17 | 1.4 |
| The same with `binary = true` | 19, 17 | 1.3 |
| Pause for 2 ms, with the window open | 24, 23 | 3.9, 3.1 |
| **Pause for 30 ms, with a small window** | 13, 14 | 0.1 |

Packets of 1,500 bytes and pauses of 10 or 20 ms gave the same. So `stream/trickle` fixes the window, and the receiver pauses for 20 ms when it has run dry, is 200 ms behind,
and has been getting small packets. Without that last condition, wide rows would get one window for each pause.

On 32 cores the ratio was then 2.1, 1.7 and 2.2, with the sender still at a whole core and 16 to 21 µs. That was another host and half the accounts, so it is not the change's gain by itself.

Not built: a second sender on a copy of the slot, for the later half of a backlog. It must decode the first half too, so by arithmetic it gains about half, and it takes a slot and a spool.

## A first copy that wrote twice

An independent tester (a model) found that a split copy which started again kept what its replica triggers had written: 1,056,880 postings for a million rows.
A table whose rows fire a trigger, or call a function that is not immutable, is now copied in one transaction.
