# A new replica answered from a half-replayed copy, and cancelled its first reports

**Found by** an independent tester (a model).

**How it showed**: A replica that had copied its pages from another replica gave rows that no snapshot had, or
ended with `version N is gone`. Even once it had replayed the copy, its first snapshots failed with 40001 and
could not be imported.

**Cause**: It opened at the primary's position from before the copy, since a relay's answer names none, but
the copied pages are as new as the copy's end. And a replica has no lease until its first report, so the floor
had moved on, and nothing told the replica where it was then held.

**Fix**: One test guards the door, `Follower::may_take_clients`. Replay must have passed the saved position
that the folder had when it opened, which no stored page is newer than, and which the control file keeps
through restarts. And a node's first standing asks for a confirmation, as an import does, and its oldest
snapshot must have reached the confirmed floor. That also covers a replica that restarts after its lease has
lapsed. A page server now copies shards only once it has recovered, too: a page map that is ahead of its
replay could leave pages out.

**Test**: `Opening.ANewReplicaWaitsForASnapshotThatThePrimaryKeeps` and
`Opening.AFolderHasNotRecoveredBeforeReplayHasPassedItsPages`.

**Cost**: A replica opens one round trip to the primary later, and after a copy only when it has replayed up
to its first report. Not measured.
