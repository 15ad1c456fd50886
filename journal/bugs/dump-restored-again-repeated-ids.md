# A dump that was restored again after a recovery gave lost transactions' IDs again

**Found by** an independent tester (a model).

**How it showed.** A table was copied back from a restored backup, and `baton recover` then went on from a node that had missed the copy. When the
dump was restored once more, 488 lost payments' IDs were given again, and `pg_xact_status` called them committed.

**Cause.** The high bits of an ID tell histories apart, since they go by the epoch of the last loss. Skipping past a dump's IDs replaced them with
the dump's, in both histories alike.

**Fix.** A skip moves the high bits only by multiples of 8,192, so what is left over is still the epoch of the last loss. Two histories can share IDs
only if those epochs differ by such a multiple, which no one restore or recovery brings about unless thousands of epochs lie between. Adding the epoch to the dump's high bits was rejected:
two different dumps could then land on the same sum.

Still open: IDs go back if the skip itself is lost, so a poller's cursor is ahead of new rows, and a lost ID gets 22023 instead of `aborted`. A skip can go as far as
2^62 and what survives is the same whatever it was, so no jump that is worked out from the log passes it. A fixed larger jump only moves the problem, since the dump
comes from a restored backup that made that jump too. Keeping each skip in etcd and in the backups' folder could work, and was not tried.

**Test.** `test_a_skip_that_was_lost_and_is_made_again_gives_other_ids` in `tests/e2e/test_skipped_ids.py`. What was left open is
[mended since](../ids-after-a-lost-skip.md), which made this rounding needless.

**Cost.** Copying rows back from a restored backup moves the live cluster's IDs by 2^53, where it was 2^51 on average. So there is room for about 500 such copies
in a cluster's life instead of 2,000, after which `baton restore` reports that IDs can skip no further. The IDs no longer fit a `double`.
