# A primary that stood still in short turns, or lost its cores to its host, never handed over

**Found by** two independent testers (models).

**How it showed.** Under a quota of 1 ms in 10, commits fell from 11,614 to 383 a second. On virtual machines they fell with the time that the host took.

**Cause.** Only stops of over 20 ms counted, and only waits in the guest's own queue.

**Fix.** A node also reads how long its control groups were throttled, and the stolen time of the cores that it may use.
Adding up short late wakings instead would have counted any busy machine as stopped.

**What remains.** A primary that still gets a third of its cores stays, as before. Stolen time was tested only with made-up counters.

**Test.** `MeteredCpu`.
