# Two kinds of test could fail with nothing wrong

**Found by** an independent tester (a model).

**`LockNotice.ComesShortlyBeforeTheTurnOfThoseFarBackInAQueue`** gave the next waiter five sleeps of 1 ms to act on its notice. The
holder now waits for the notice itself. The assertions are the same.

**A fresh SeaweedFS stalled for 20 s.** Of 48 starts, 25 took 22 s to pass the fixture's probe. The other 23 passed it in under
4 s, and then took 19.2 s over the first upload through S3, while the master logged "wait for volume servers to join back". No later
request of 23 on each server took a second. The probe went through the filer. It is now a signed upload through S3, so the wait is over
before a test starts.
