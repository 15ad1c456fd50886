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
