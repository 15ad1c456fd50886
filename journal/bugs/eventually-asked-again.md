# A test's wait asked again after its condition had held

**Found by** `PooledBundles.AStartReadsAShortJournalAndTheRestComesBackAfterwards`, once, under AddressSanitizer on a loaded machine.

**How it showed.** A wait of 60 s gave up after under 2 s.

**Cause.** `eventually` left its loop when the condition held, and then returned a new look at it. That test's condition adds to a journal and asks whether it is short, so the next look can fail.

**Fix.** It returns at the first look that holds, as the replication tests' wait of that name does.

**Not explained.** In the same run, LeakSanitizer once reported one thread's parser memory as a test program ended. The blocks were those that a thread frees as it exits.
A guess is that an idle thread of `run_blocking` was leaving just then. libpg_query also takes a new key of `pthread_key_create` for each thread and never gives it back, of which a process has 1,024.
