# The cluster version

Both upgrades before 0.4.0 stopped every node and had no way back, since a folder was converted as it opened. A later release can only
do better if 0.4.0 already knows when to stop, so the mechanism has to ship before anything needs it.

## Where it changes

| Option | Outcome |
|---|---|
| A key in etcd alone | Rejected. A backup or a record that is made again would lose it, and replicas must change formats at the same record as the primary |
| A log record of its own, at any moment | Rejected on paper. Sessions would be half way through work in the old format, a cut could take the record back, and an old voter would have acknowledged it before its replay found out |
| In the checkpoint's state | It travels with copies for nothing, but is known only after replay, by when the node may have voted |
| **In an epoch's first record, and in etcd's record of that epoch** | Chosen |

So raising it is a switchover, whose swap in etcd sets both the epoch and the version. No write spans the change, and a voter learns of the
version in the very step that fences it. It costs the primary's sessions once more, in a procedure that has just done so anyway.

The log's control file keeps the highest version that it has seen, so a folder refuses an old release even without etcd. A record
that an operator makes again starts at the first version, and the primary raises it to its log's.

The command looks at every member first, but safety does not rest on that, since a node can be put back a moment later. The model and the
simulation raise the version without looking. Spin searches 1.4 million states in all four scenarios, and catches an old node that goes on and an election that forgets the
version.

## Why an upgrade at peak seemed to hang

`bench/run_peak.py --rate 70000 --cases upgrade` ran out of time, and had printed nothing. A node takes no checkpoint as it stops, so each of the 21 restarts
replayed up to a turn of log, and then what had been written meanwhile. At 8,000 a second, a restart's time grew with the log, from 0.5 to 1.5 s in 26 s.

A checkpoint at every stop was rejected: with a large cache, systemd would kill the node half way, and a voter would be away for all of it. A `CHECKPOINT` before the
stop does the same work while the node still serves. With that, three rounds at 50,000 a second took 21 s on 32 cores. With page servers they took 61 s, since
those cannot be asked for one, and their restarts grew from under 2 s to 6.6.

## Testing against a release that does not exist

| Option | Cost |
|---|---|
| Build everything again with a flag | A whole build, three times with the sanitizers |
| A hidden setting | None, but the released program could be told to lie |
| **Link the same libraries with one other object** | One link |

That build speaks one more protocol and can raise the version, but has no new format. So the test shows that the procedure loses nothing and
that the gate shuts. It cannot show that a future release keeps to the old formats: that needs the same test with the real earlier program.
