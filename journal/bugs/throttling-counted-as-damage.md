# Throttling counted as damage

**Found by** an independent tester (a model), with a mock store.

**How it showed.** Nine seconds of 503 `SlowDown` on one file of a backup made a restore turn to an older backup. It then ended with "the archive has no log".

**Cause.** Throttling used up a request's eight tries like any other failure, and a file that keeps failing while the store answers other requests is taken to be damaged.

**Fix.** Throttling uses up no tries. It is waited out for five minutes, and then gives an I/O error, which nothing takes for damage. A throttled request shows no
progress, so an archiver still leaves the work to another node after 10 s.

**Test.** `test_throttling_is_waited_out_and_is_no_damage`. No test waits for the five minutes.

**Cost.** A command takes five minutes to fail on a store that answers only 503. It says meanwhile that it is waiting.
