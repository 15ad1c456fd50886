# A rolling upgrade needed `CHECKPOINT` by hand

**Found by** the benchmark of an upgrade at peak load.

**How it showed.** Each restart replayed up to 1 GiB of log, and a page server takes no SQL to prevent that.

**Cause.** A clean stop took no checkpoint.

**Fix.** A follower that has over 32 MiB to replay takes one first, for up to 25 s, while it still votes, answers and lends. Taking it after it had stopped following
would have made that time part of its absence, and after 10 s it is replaced. A primary stops at once, as it may be sick.

**Test.** `tests/cluster/test_last_checkpoint.py`.

**Cost.** A stop takes that much longer.
