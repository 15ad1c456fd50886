# A refused connection is no proof of death

A voter promises a primary not to elect another for a while, and the primary answers reads under that
promise. The promise used to end as soon as the primary's port refused a connection, which is why a
killed primary was replaced in 58 ms. But a firewall that rejects gives the same refusal for a primary
that is alive. It then answered stale reads for up to a second. The manual told operators to drop packets
and never reject them. With rejecting cuts, the simulation shows the stale read at once.

| Option | Killed primary | Verdict |
|---|---|---|
| Keep the 1 s lease, and always wait | About 1.5 s, by arithmetic | Misses the target of 1 s |
| Believe only a clean close of an idle connection | As before | A packet filter cannot forge that, but a proxying firewall can |
| A second process that tells the voters when the first has ended | As before | Not built. It dies with its container or unit, which is the usual case |
| A lease of 400 ms and a promise of 480 ms, always waited out (kept) | 520 to 714 ms, below | Rests on nothing but clocks |

A refusal still starts the election, so the swap in etcd and the fencing run while the promise does. A
switchover does not wait, since the old primary itself says that it has stopped.

Two things had to change for the shorter lease. The clock that guards a promise against jumps added 250 ms,
so it now moves in steps of 50. And an idle voter returned a lease up to 150 ms late, on a timer of its own,
so it now answers each of the primary's beacons as it comes.

The price, beside the slower failover: a primary's reads wait whenever no voter has answered for 400 ms, so the
round trip to the nearer voter must be well under 250 ms.

The lease is on `CLOCK_BOOTTIME`, which counts a suspend. A test that hides a pause from the monotonic clock
got a stale row before, and an error now.

## When etcd's leader dies with the primary

The packaged deployment has a member of etcd on each voter's machine. etcd's default election takes 1 to 2 s,
so `baton init` now sets 250 ms. That is not enough alone: a member passes a write to the dead leader, and
does not repeat it for the new one. So a voter asks again after 100 ms, or three times what the last answer took,
and a quarter longer each time. Other nodes keep their 2 s, so that a thousand of them do not swamp a slow etcd.

Killing both on an idle cluster, until a commit worked again, on a machine that was busy with builds:

| | Trials | Least | Median | Most |
|---|---|---|---|---|
| Before | 8 | 1,064 ms | 1,202 ms | 1,764 ms |
| After, with the promise waited out | 20 | 520 ms | 563 ms | 714 ms |

## An empty etcd

Whichever node came first with a new folder used to found the cluster. After etcd had lost its data, that could
be a voter with a replaced disk. Putting the cluster's id in the settings would not help, since the same files
are installed again on the new disk. But no cluster opens before all its first voters are up, so it costs nothing
to found it only then, when all have come with new folders and no node has come with data.
