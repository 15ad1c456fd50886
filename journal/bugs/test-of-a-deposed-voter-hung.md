# The test of a voter that is deposed during its replay hung now and then

**Found by** `OneThatIsDeposedDuringItsReplaySkipsNoLog`, which ran out of time in CI. With 15 copies on five cores, about one run in
ten hung.

**Cause.** The test was wrong. Its hook stalled replay inside a batch until replay was told to stop. A checkpoint that began just then
waited for the batch, and a store that closes waits for its checkpointer before it stops replay. Real waits inside a batch, for saved log
or a borrowed page, are ended first by `begin_shutdown`. One for room lasts until there is some, but does not depend on the closing.

**Fix.** The hook stalls replay between batches. The rows, the seed and the assertions are the same. It passed 120 runs under the same
load, and both of its sizes still fail when the fix that it guards is taken out.

**Lesson.** The test had no sleep, so nobody took it for one that involves timing, and it was never run under load.
