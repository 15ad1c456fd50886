# A standby region

## Problem

In a trial of 0.5.0, losing the main site took a backup of the distant replica, a new cluster with new secrets, and room for two copies. The old region then
reopened by itself and took writes beside the new one, and there was no way back.

## Who leads a standby

An epoch is both an election term and a log record, so a standby cannot hold the usual elections while it follows.

| Option | |
|---|---|
| Elect a head, by terms that are not log records | The head would have to keep leases, confirm imports and forward fresh reads, and a replica can be ahead of a new head. That is a second `Feed`, and a second kind of tip in every rule of the election. Not built |
| Enrol its nodes in the source's etcd, as replicas that never vote | Every list of members would need a filter: shares of reports, dumps, `recover`, the inquiry. Not built |
| **Its nodes take places in the source's relay tree, under other names** | One root takes the log, and standings, tickets and names already pass through relays. Its own etcd only says that it is a standby. Built |

The price is that a standby's node that restarts during the source's outage answers nothing, as any replica does then. And a standby replaces no voter.

## How the regions hear of each other

The first sketch had a conversation between nodes, with addresses in the settings. But peer ports can change at every start, and a node's word that it is still
a standby is only as good as its last look at its own etcd. **So each region reads the other's etcd.** One linearizable read finds the primary and its address, gives the superuser's
password, shows a promotion, and is the lease. The forced promotion's swap is then also the durable end of the lease, with no further state.

## The planned switch

| Option | |
|---|---|
| A closing epoch, whose primary writes its first record and never opens | It has a plain final position. But the standby must find that primary and connect again, about ten round trips, and there is a third state to undo. Not built |
| Stop the store's writers, cleanup and sequences, and take the appended end | Anything that appends later breaks it. Not built |
| **Stop counting acknowledgements, and take the most that was counted** | Nothing else need stop, since an unsaved tail is cut as after any failover. One swap ends the region's turn. Built |

The saved position would not do. An acknowledgement can be ahead of the primary's own sync, so saved log still grows after the last one. The simulation catches that within 30 seeds.

Undoing needs the other region's etcd. The model shows why: a command that has read the offer may swap at any later time.

## What the model and the simulation found

`models/regions.pml` catches nine broken variants. A tenth was not caught, and so showed a wrong guess: a forced promotion took two turns, in case one was on offer. One is enough.

The simulation runs two of its clusters on one clock. Its first runs found these:

| Found | Fix |
|---|---|
| A region that had stood down, and was forced before it got any log, chose an epoch below the other's. The other's nodes then refused to give their commits up | A standby's record keeps the partner's last epoch |
| The same, when it had handed over and heard nothing since | It skips twice as many epochs |
| A clock that jumped forward cut the wait for the lease short, and both regions wrote. Three seeds of 600 | The wait counts only short steps, as a voter's promise does |

One more came from writing its checks. A primary's swap could record the lease while the answer was lost, so the standby would believe in a lease that the primary did not obey. It now obeys from when it proposes.

Four kinds of false alarm were the simulation's own. Three compared a deposed primary with the history of a later forced promotion, and one took a process's turn from a record that it had not yet acted on.

## Staying shut

A primary that merely did not serve would be taken for stalled, and be replaced every 5 s. In a few hours that would use up the thousand epochs that a forced promotion skips. So a shut region holds no election.
A voter's own 15 s are renewed only by a working primary or by the partner. Its word to the others lasts half a second and is not passed on, or two voters would keep each other open for ever.

## Measured

`bench/time_regions.py --accounts 300000 --seconds 7`, alternately with and without `--alone`, on a machine that ran nothing else.
Both regions and the clients share 32 AMD EPYC cores and one disk, with 70 ms between the regions.

| | Run 1 | Run 2 | Run 3 | Must | Goal |
|---|---|---|---|---|---|
| Lag, p99, ms | 45 | 46 | 48 | 250 | 100 |
| The pause in a switch there, s | 1.15 | 0.97 | 0.81 | 5 | 1 |
| And back, s | 0.90 | 0.89 | 1.03 | 5 | 1 |
| A forced promotion, s | 0.62 | 0.57 | 0.73 | 10 | 3 |
| The most commits a second: alone, then with a standby | 97,678, 95,781 | 103,824, 95,688 | 92,327, 88,209 | 5% less | |
| Their p99 at 40,000 a second, ms: the same | 3.37, 3.69 | 3.29, 3.59 | 3.69, 4.39 | 5% more | |

Lag cannot be under the 35 ms of one crossing. **The cost in p99 is missed:** 9 to 19%. The rate is 2 to 8% lower, which is within the spread of the runs alone.
The standby's three nodes replay and sync on the primary's cores and disk here, so they may be the cause. That is a guess: it takes a run with each region on its own machines. No larger size was timed.

### The primary's CPU

To test that guess, the primary's threads were counted under the same script, on three shared cores at 3,000 commits a second. The standby has three there: its sender, the reader of its reports, and the watch on its etcd.

| ms of CPU a second, in three runs | A parcel every 5 ms | Every 20 ms |
|---|---|---|
| The sender | 19.9, 16.1, 19.7 | 7.8, 7.1, 7.8 |
| All three | 23.4, 18.7, 22.5 | 11.0, 10.1, 10.9 |
| The whole primary | 674, 594, 660 | 582, 588, 747 |
| Their share | 3.1 to 3.5% | 1.5 to 1.9% |

Most of that is for each send, not for each byte, so the share should be less at a higher rate. No commit waits for those threads. That supports the guess, and does not prove it.
A standby now gets a parcel every 20 ms, which adds up to 15 ms to its lag. **The table above is from before that, and was not timed again.** On these crowded cores the lag's p99 was 170 to 258 ms before, and 176 to 239 ms after.

## Found by a tester

With real clusters: [two forced promotions repeated sequence values](bugs/second-forced-promotion-repeats-sequences.md), and there was
[no way back after the old region lost its etcd](bugs/no-way-back-after-a-lost-etcd.md). The simulation has neither sequences nor a record that is made again in a region.

A later tester found that [an operator's excuse](bugs/reopening-outlasted-the-next-lease.md) and [a lease](bugs/lease-outlived-its-standby.md) each outlived what they were given for. Neither the model nor the simulation had `baton reopen` or a change of standby.

Three smaller models came after their fixes: `rebuilt_region.pml`, `forced_margins.pml` and `standby_copies.pml`. Two fixes have none, since a model would only repeat their one condition: which of two addresses to read, and when a forced promotion ends.

## A region that has lost everything

With empty disks, an empty etcd and its first settings, a region that hears from nobody has just what it had at its first start, when it had to open. No program can tell those pasts apart.
So its partner [objects in that etcd](bugs/a-rebuilt-region-wrote.md), or makes it a standby if it comes too late.

## Two regions that are both forced

After an interrupted switch both are standbys with one log. Forced without hearing of each other, they skip the same margin: the winner's `serial` went on from 134,220,566, and the loser's from 134,221,428.
That was a known issue of 0.6.0, and [is fixed](region-rules.md).

Their turns differ by one, and the higher wins. That is always the one which offered the turn last, or gave it back. So a region can count the offers since either led, and first skip the longest margin that many times.
Epochs skip by the same count. It costs an eighth of an `int` and 3 × 10^14 of a `bigint` for each offer, if the loser is forced within ten years. A Spin model of that rule held, and failed with no count or with a count of at most one.

| Where the count is kept | |
|---|---|
| **Two new fields of the record:** the offers, which `handed_over` sets to 1 and `given_back` raises, and their sum in `Forcing`, which a later loss inherits. The skip's log record has it too | The one to build. It is a new stored form, and came too late for this release |
| In `partners_epoch`, and in a time of the loss that is a thousand years earlier for each offer | Built, and passed the test with one, two and three offers. Taken out, since it is a new form too, and a hidden one |
| Nowhere: odd values for one region and even for the other, or a half of the range each | The winner would have to keep to that for good, or reach the loser's values later |
| Nowhere: one loss that lasts for ever, if the turn was offered | It fails when the turn was given back, and leaves an `int` no room to grow with time, so a further loss would repeat it |

## Not built

- A way back that copies only the pages that differ. A node that had commits of its own takes a whole copy.
- Page servers. A copy needs a node with every page, and each region would need a placement of its own.
- Several standbys. Each pair would need its own turns, and a promotion would have to move the others.
- One copy across the link when several nodes start empty together. The tree cannot see how a copy is going.
