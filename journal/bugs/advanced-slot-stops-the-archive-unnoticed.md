# Advancing the slots after a recovery stopped the archive, with no alarm

**Found by** an independent tester (a model).

**How it showed.** After `baton recover` and the manual's `pg_replication_slot_advance` over all slots, no log
was archived and no backup was taken.

**Cause.** The archiver made a new slot only when the primary refused the old one. The advance lifted that
refusal, and the archiver then passed over the slot by a test of its own, silently and for ever.

**Fix.** A slot from before the last recovery is given up, whoever has vouched for it.

**Test.** `test_vouching_for_the_slot_after_a_recovery_stops_nothing`, in tests/e2e/test_archive_outcome.py.
