# A voter that was deposed during its replay skipped the rest of its log

**Found by** an independent tester (a model).

**How it showed.** A voter won an election after a restart, and stalled for 2 s before it opened. It then had 1 to 8 of
16 confirmed commits, for good, and stayed trusted. Under load it aborted instead, when a new record met a page that
lacked the skipped ones.

**Cause.** A store that has led leaves its cache to the next one, which skips all log up to the saved position. Having
led was judged by having a feed, which a winner has before its replay ends.

**Fix.** The storage keeps its pages only after `end_replay`, which only a promotion calls, and which asserts that
replay has reached the log's end. For folders that 0.4.0 has damaged, `baton check` now compares a digest of each table
on all nodes, under one snapshot. A node that two sound voters outvote marks its folder, restarts without opening it,
sets it aside and takes a copy.

**Not built.** A folder cannot tell by itself, since its log and its checksums are sound. A page with an older position
than a peer's would prove which side has skipped, with no majority, but any later change to the page hides that. Two
voters with the same damage, one copied from the other, outvote a sound third, which is why nothing is erased. A node
that aborts in replay is not disowned for that: if the one that skipped has led, it is the sound ones that abort.

**Test.** `OneThatIsDeposedDuringItsReplaySkipsNoLog` in `tests/txn/kept_pages_test.cpp`, and
`tests/cluster/test_skipped_log.py`.

**Cost.** Such a voter replays again from its checkpoint. `baton check` reads each table twice.
