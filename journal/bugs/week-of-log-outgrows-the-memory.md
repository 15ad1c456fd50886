# The schedule's prune passed the bound on memory

**Found by** an independent tester (a model).

**How it showed.** With a week of log, a node with 64MB took 172 MB.

**Cause.** A prune and a takeover held every name in the folder, several times over.

**Fix.** A depot gives its names one at a time, and a prune removes them by the thousand.

**Test.** `test_a_prune_does_not_hold_every_name_in_memory`, in tests/e2e/test_archive_outcome.py.
