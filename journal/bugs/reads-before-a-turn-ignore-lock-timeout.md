# The reads before a waiter's turn ignored `lock_timeout`

**Found by** an independent tester (a model), from the code.

**How it showed.** A session far back in a row's queue reads its pages again shortly before its turn. On a hung disk it then outstayed `lock_timeout`.

**Cause.** The wait looked at its deadline only between those reads.

**Fix.** The deadline interrupts them.

**Test.** `LockNotice.ItsReadsObeyTheLockTimeout`.
