# The model test counted pages while a rollback was still running

**Seen.** `ModelTest` with seed 4 failed once on a very busy machine: pages were left after everything had been deleted. Twenty-eight reruns passed.

**Cause.** A rollback of over 1 MB [goes on in the background](../cancelling.md), and holds the horizon until it ends. That seed starts one at step 1,478 of 1,500.
The test waited for background rollbacks only in the runs that cut the power, where they had first appeared.

We first suspected the writers that are open at the end, then a merge that judged a page which was being evicted. Neither was it.
A pause of 20 ms after each change that the background undoes made it fail, with the horizon held by `rollback in the background`.

**Fix.** It always waits for them. With the same pause it passes, and what it asserts is unchanged.
