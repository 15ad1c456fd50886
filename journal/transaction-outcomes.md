# Telling a client what became of its commit

## Problem

A client whose connection closes during COMMIT cannot know the outcome. `pg_xact_status` would tell it, but
there was nothing to answer from. Rollback restores rows, so no table of outcomes exists. And a new primary
goes on from the highest ID in its log, so an ID with no saved record is given again.

## Keeping an ID

A new kind of record would do, but replay already has one that raises the next ID: any later transaction's
end. So a transaction that shows an ID before it has written commits an empty one above it, and its reply
depends on that. Reserving IDs in blocks would save the wait, but each skipped ID is a transaction that the
next primary must roll back.

## Keeping outcomes

| Option | Why not |
|---|---|
| A bit for every commit | It is work for the payments path |
| A list of recent rollbacks in the checkpoint | It is copied while no transaction can end |
| A ring with a place for each ID that was shown | With 65,536 places it lasts 1.6 s at 40,000 commits a second, little more than a failover |
| A ring with a place for each rollback | How long an outcome lasts is left to chance |

Kept: a rollback sets its bit in a ring of bitmaps among the counters, just before its abort record. That is
one small logged change for each rollback of a writer, and none for a commit. The ring covers 2^26 IDs, or 28
minutes at that rate. A block that has been taken over answers "unknown", and so do IDs from before the first
that was shown, since an earlier release set no bits.
