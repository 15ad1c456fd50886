# The failover protocol

The machine was shared with other builds and tests for every figure here.

## The best log takes the epoch; nobody fetches

The first plan had a candidate fence a majority and then fetch the best log from another voter. On
paper that needs a second kind of stream, from a node that is not a primary, and a copy of pages when
the candidate's disk is empty. We built the other way only. Voters compare logs before the election,
the record in etcd names the process with the best one, and a candidate that turns out not to be best
gives the epoch up. The cost is one more round in that rare case. In a traced failover, the swap in
etcd took 3 ms and the new primary was open 14 ms after the second voter noticed.

Naming a process in the record, rather than crediting whoever wrote it, also solved three things that
we had expected to need code: a lost reply from etcd, a best voter that cannot reach etcd, and
switchover, which is the primary writing a record that names its heir.

## A primary that cannot save keeps its epoch

Dropping the store at once looked simplest. But if both synchronous replicas die and one returns, that
one is untrusted, and an ex-primary alone is no majority: the cluster would stay shut with all its
data present. So an ailing primary ends its sessions and lets others replace it, but goes on feeding
followers, and reopens if one catches up first.

## A switchover drains first

Handing over at full speed left 54 commits with an unknown outcome in 30 switchovers under 16 clients.
The read lease already makes statements wait, so the primary now withdraws it at least 20 ms before it
writes the record. The same run left none. The median gap in commits rose from 39 to 67 ms.

## What the simulation found, and what it missed

Its first version passed 2,000 seeds at once, which proved little: the cluster was down for most of
each run, at under three epochs a seed. With faults in bursts it reached seven, and still missed the
planted bug of trusting a voter at the saved position in 48 s of searching. Waiting for an election to
lose a commit needs too much luck. Checking at every tick that no two trusted voters both lack saved
log, with batches of random length, caught it at the second seed.

We then removed protections from the real protocol one at a time. Four of six went unnoticed, because
the voters' forecast hid the real count and joiners were never slow. After adding needless elections
and slow streams, failing seeds out of 2,000 were:

| Removed | Before | After |
|---|---|---|
| A vote waits for its lease promise | 0 | 36 stale reads |
| Only trusted votes make a majority | 0 | 27 lost commits |
| A vote waits until old streams have ended | 17 that did not heal | 122, and 1 lost commit |
| A restarted node reads etcd before it believes a peer | 1 lost commit | 0, so it has a test of its own |
| A new voter reaches the mark before the swap | 0 | 4 |
| A leaving voter stops being counted | 0 | 4 |

It found one real fault. An operator's vouching lived in each voter's memory, so a best voter that
restarted was named again and again and could not win (4 seeds of 5,000). It is now in the record.

It missed another, because it promoted in no time. Thirteen real nodes restarted with about 700 MB of
log each went through four epochs in 20 s: a primary that spent over 5 s replaying had saved nothing
meanwhile, and was taken for hung. Replay now counts as progress.

## Spin

One model with a spare, three epochs and two restarts did not finish in 90 s. Split into three nodes
with three epochs, and four nodes with two, it takes 929,473 states and 4 s.

## Bounding a voter's replay

The best log wins an election, and its node opens only once it has replayed it. Nothing limited that.

The first answer (commit `36e7f8c`) had a voter that stayed 4 MiB behind take log only as fast as it
replayed. It needed one wait in the follower and no message. But such a voter falls behind in *log*,
so if the other voter then dies, commits wait for all of that to be replayed. I saw this by reading
it, not in a run. Now voters always take log, and the primary acts on their beacons: a slow one gets
only saved log, so it never wins an election and is never far from saving again, and if both are slow
the writers wait.

Both versions first kept the limit in bytes. With replicas of 128 MB under a million accounts, on a
saturated 4-core machine, replay made only 5,000 to 9,000 transactions a second:

| Limit | Gaps after killing the primary, ms |
|---|---|
| 4 MiB, in the follower | 81, 2,412, 2,596 |
| 4 MiB, from the primary | Seven of 52 to 205, then 1,327, 2,303, 2,476, 2,721 and 2,949 |
| 250 ms at the voter's own speed (kept) | 63, 97, 103, 108, 232, 241 |

An older build with no limit at all gave 128 to 199 ms there, because its commits were as slow as its
replay. So these runs show the limit working, and not what its absence costs.

## A full disk waits

Stopping the process was safe, but every node of a cluster fills at about the same time, and none
restarts by itself. Unlike a failed sync, a refused allocation can be repeated. So the disk now waits
for room, which the rest of the system already knew how to survive as a hung disk. A margin of 64 MiB
makes the usual case a plain error instead. The first test of it found `baton status` hanging, behind
a lock that was held while the store closed.

## Five seconds for a hung disk

A failover takes a tenth of a second, so five seconds of stalled commits is already generous, and a
shorter limit would turn a cloud disk's hiccup into lost sessions. What was wrong was stepping down
when no successor could do better, as when all nodes share the stalled storage. Log is sent before it
is synced, so the primary can tell: if no voter has got past it, it now waits 20 s.

## Clock jumps

Nothing here reads the calendar. The monotonic clock can still jump forward, as when a virtual machine
is moved, and that ended a voter's lease promise early. 2,000 seeds with about 4,800 random jumps
missed it. A scripted case with both voters' clocks jumping beside a one-way cut gave a stale read at
once. A promise must now also run out on the clock that counts only the protocol's own steps.

## Finding a dead primary sooner

A voter learnt that the primary's port was closed from its second beacon after the crash. It now
beacons every 3 ms for a moment when its stream breaks. The gap was 96 to 148 ms in three trials
before, and 41 to 83 ms in twenty after.
