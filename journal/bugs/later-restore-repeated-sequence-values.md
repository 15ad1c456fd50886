# A restore to a later point ran into an earlier one's sequence values

**Found by** an independent tester (a model).

**How it showed.** A first restore went too far back and gave ten `serial` values. A second, to a later point, gave them again.

**Cause.** A counter skips further the longer ago the last surviving commit is. A later point shortens that time, so the second
history began below the first.

**Fix.** Each restore notes in the backups' folder when it was made, where it parted, and how long a loss it skipped for. The archiver
does the same for `baton recover`. A later restore skips for the other's loss, plus the time since (a minute at least), plus the time
between the two points if its own is the earlier. A note does not count if the old cluster went on for 12 hours beside it, or else daily
trials would each add to the last, until little margin was left.

A floor drawn from absolute time was rejected. Without a note, the start must rise with the clock alone, whatever the point, and so
the range must last for the product's life. A quarter of an `int` over 30 years is one value in two seconds, where the margin is now 1,500
a second. Counting from the oldest backup was rejected too: `prune` moves it, and a week of backups cuts that margin to 24.

It stays a margin, and no exact fix exists. Nothing tells a restore how many values another has drawn, which may be all of them. What is
left: a restore that finds no note, a second recovery that keeps more than a first which is itself wholly lost, and a restore from
before a recovery, which begins one whole skip below a restore from after it.

**Test.** `tests/e2e/test_two_restores.py`. A restore that finds no note [has no fix](../limits-after-a-loss.md#a-second-look).

**Cost.** A restore writes one small file to the folder, and warns if it cannot. Larger gaps after an earlier restore, still at most an
eighth of what a sequence has left. No existing format changes.
