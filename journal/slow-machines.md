# Slow, and not dead

A commit waits for the primary's own sync and for one round trip. So a slow voter cost nothing, but a primary with a slow disk or link
kept its place for as long as it made any progress. A relay with a slow link kept its children for as long as it did not fall behind.

## Telling a slow primary from an overloaded one

A needless handover ends every session at the worst moment, and the successor is just as overloaded.

| Rule | Outcome |
|---|---|
| Commit latency, or a high percentile of syncs | Rejected. Overload raises both |
| The median sync against the voters' | Rejected. The primary also reads, which its voters hardly do |
| Each second's quickest sync or round trip, against the voters' | Kept, but not enough: a disk with a cap on requests, or a full link, makes every one wait |
| Only while it carries no more than it did when it was quick | Kept. The kernel's counts include reports and dumps, which the log's rate would miss |
| A trial: hold new statements for up to 300 ms, and stay if it gets quick | Kept, for a load that has crept just past the limit |
| No trial if the traffic has fallen to a third | Kept, since a device that has lost its bandwidth is quick when it is idle |

These were argued and then tried in the simulation, whose measurements are made up. No real capped disk has been tried.
A machine that was slow from the start of its term stays, so an operator can still put the primary at a distant site.

## The one that stayed

One of the first six slowed primaries, on a busy machine, had not handed over after 25 s. Its log was not kept, and twelve more tries did not
repeat it. Reading found two ways for it to happen, and the simulation then showed both:

- One quick sample, or one slow second of a voter's, lets a primary pass its trial, and the next came a minute later. The pause now starts at 4 s and doubles.
- A load that rose just before the disk slowed, or after, counted as overload for ever. But the voters write the same log and pages, so what their
  disks carry is no excuse. Their beacons now say how much that is. A link has no such measure, since a primary's always carries more.

## A slow link under a rising load

So a link that slowed as the load rose was taken for a full one, for as long as the load lasted.

| Option | Outcome |
|---|---|
| The interface's stated speed | Rejected. Virtual ones give none, and the narrow place may be further on |
| Count whatever it has carried, even while slow, as its capacity | Rejected. It helps while the load goes on rising, but one step up looks just like a full link |
| Give a busy link the trial too | Not enough. A dump goes on through it, and would be ended by a handover |
| The same, and count it only if the traffic is no longer above the most that it has carried while quick | Passed the simulation. On a real link capped at 24 Mbit/s, 2,000 sessions caused a handover in two minutes. Our reading: a full link has quick seconds too, so that most soon is its capacity, and the replies under way can take the whole 300 ms to drain |
| **Count the 300 ms from when the traffic has fallen to half of that**, and give up if it has not in 400 ms | Kept. A primary now reads its network's counts ten times a second |

The rules from before this change handed over on the capped link too, after 162 s. The simulation had missed that, because its queues emptied at once.

A disk whose reads have crept up to its cap would fail in the same way, so its trial now waits for its reads to fall. Only the simulation shows that. Its writes do not count,
since checkpoints go on and the voters have them too. A disk that is busier than ever gets no trial, and meanwhile neither does a busy link.

With a network namespace for each node, the load rose from 200 to 11,000 payments a second just as the primary's messages began to take 15 ms longer. It handed over after 6 s, where it had
stayed for all 40 s before.

The handover is a switchover, which the Spin model already lets begin at any moment. So the model did not change.

## A slow relay

A replica's position says little of its delay, since standings wait up to 100 ms in each relay. Clocks cannot be compared either. So a pulse
carries the primary's time, a standing returns it, and whoever holds either back adds for how long. That leaves the round trip.

The primary names a replica whose round trip has grown, and that one then counts itself as behind. The rules for a relay that lags
do the rest. Moving each child by an order of its own would be quicker by 3.5 s, and was not worth a second mechanism.

## Loss, too little CPU, and slow from the start

An audit found three primaries that stayed for good. With 5% loss the rate fell to a third, but each second's quickest round trip was as quick as ever. With 15% of a core it fell as far, and nothing looked at the CPU.

| For loss | Verdict |
|---|---|
| A high percentile of round trips | Rejected, as above |
| The kernel's count of resent segments | Not built. It says the same as the next, and is no use in the simulation |
| **Count the beacons that took 150 ms longer than the last two** | Kept. TCP waits 200 ms before it resends a lone packet, so one loss is one late beacon |

Where every link loses 1%, the primary's count sometimes beats the voters' by chance. With the same memory for both, we reckoned on a needless handover every 40 minutes. So the voters remember for a minute and the
primary for ten seconds. A full link drops packets too, and gets the trial. The usual 300 ms hold only six beacons, too few to show 5%, so for this trial they go every 3 ms.

The trial is no use for the CPU. Under a quota, a process that is given no statements is never throttled, and passes. Nor can the voters be compared, since they ask for little. What tells starvation from overload is how much it gets:
both wait, but an overloaded primary is using all that its workers could. Waiting shows in two ways. A quota or a paused machine stops every thread, which the protocol's own thread sees as late wakings. Another program on the same cores delays only the workers,
which the kernel counts. The second is ignored among nodes of one machine, or every crowded test would hand over.

A quota that is too small on all three shows only on whoever leads. So a node says for ten minutes why it gave up, and its successor stays. If that lapsed, the lead would move every ten minutes for ever. If it never did, a successor that
fell sick a day later would be stuck. So it lapses, unless the successor had the trouble in its first minute.

"Slow from the start" was left alone on purpose above, for a primary at a distant site. That primary is now kept only by zones, or by taking under 10 ms. The second was added when an older case showed that an operator could no longer keep the lead 5 ms away. Dropping the rule was not enough. For its first second a new primary is compared with times that its voters took to
itself, which gave it a quick past, so a past now takes three seconds. And the simulation showed that with no past, any read counted as overload. Only a trial can tell then.

With real faults (`bench/run_peak.py --cases lossy-link short-cpu --accounts 300000 --memory 256MB --rate 6000`, three runs in turn with dba5cdf4), a primary with 5% loss handed over after 4.6 to 4.7 s, and one with 15% of a core after 4.4 to 4.8 s.
Before, neither did in 16 s, and p99 stayed near 450 ms and 1.7 s. Each run had one handover. That loss was on loopback, whose traffic is not counted, so only the simulation has tried the trial for loss. The same goes for another program on the cores.
