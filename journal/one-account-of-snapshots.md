# One account of what snapshots keep

Testers found four ways in which the retention limit ended a snapshot that should have lasted, and two in which cleanup failed to keep up.
The limit, its warning and the status each had a sum of their own, and the limit was applied only when cleanup was idle.

## The limit

`SnapshotCosts` is now the only sum. A snapshot is ended when what it keeps, less its largest drop, is over

    all that is held, less that drop  +  what is free  -  the reserve

The two sides count the same bytes, so compression and drops cancel out. What is left is: the disk would be under its reserve even if cleanup were done.
As before, the limit is never under the reserve.

- The largest drop must leave both sides. If it left only the first, a snapshot that kept one huge table could fill the disk with versions and never be ended.
- "All that is held" is the peak since 10 s before what the slowest counted peer has replayed. Room comes back some time after cleanup has given it up, and meanwhile the next snapshots would be ended for it too.
  A huge table's files can take longer than that to shrink, which is not covered.
- The first page that the floor needs is found page by page. A binary search is cheaper, but a long transaction's pages lie among later ones, and it can miss by all of those.
  The search stands in only while the walk is over 4,096 pages behind, and errs towards keeping a snapshot.

## The brake

| Option | Why not |
|---|---|
| Slow writers by the backlog's size | After the nightly dump the backlog is gigabytes, and shrinking. Payments would be slowed for nothing |
| Slow every change, as for checkpoints | Updates and inserts cost cleanup next to nothing. And those who hold hot locks would wait with them |
| Count version bytes | After a purge, cheap updates would be held to the pace of the dear deletes before them |
| One queue for all who delete | A payment that changes an indexed value would wait behind a purge |

So a commit pays for the bytes that it deleted, after it is saved and its locks are free, and waiters share cleanup's progress equally.
None of the other options was built. Nobody waits unless more is ready than cleanup takes up at once, nor for a cleanup that has stood still for 2 s.
